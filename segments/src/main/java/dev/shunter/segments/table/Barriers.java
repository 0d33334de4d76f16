package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BarrierRequest;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and times the barriers of one backend. Thread-safe. */
public final class Barriers {
  /** A load must succeed on an overloaded backend, which it relieves. */
  private static final long BACKGROUND_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();

  private final BackendAccess backend;
  private final BarrierTimes times;

  public Barriers(BackendAccess backend) {
    this.backend = backend;
    times = new BarrierTimes(backend.getScheduler()::getNanos);
  }

  public BarrierTimes getTimes() {
    return times;
  }

  /** As {@link CopySource#readBarrier}, in a slot that the caller holds. */
  public Map<CopySource.Scope, TableState> readStates(BarrierRequest request) {
    long startNanos = backend.getScheduler().getNanos();
    var states = backend.getCopySource().readBarrier(request);
    times.recordReading(request.scopes(), backend.getScheduler().getNanos() - startNanos);
    return states;
  }

  /** Reads the state of one table without delaying queries; null if it cannot be copied now. */
  @Nullable TableState readState(Table table) {
    return readStates(Set.of(table)).get(new CopySource.Scope(table, null));
  }

  /** Reads one barrier of whole tables without delaying queries. */
  public Map<CopySource.Scope, TableState> readStates(Set<Table> tables) {
    Set<CopySource.Scope> scopes =
        tables.stream().map(table -> new CopySource.Scope(table, null)).collect(Collectors.toSet());
    long deadlineNanos = System.nanoTime() + BACKGROUND_TIMEOUT_NANOS;
    return backend.runBarrier(
        tables.hashCode(),
        deadlineNanos,
        () -> readStates(BarrierRequest.createJoint(scopes, deadlineNanos)));
  }
}
