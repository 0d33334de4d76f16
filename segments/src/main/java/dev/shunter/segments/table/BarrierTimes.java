package dev.shunter.segments.table;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.UnloadedDuration;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** The durations of one backend's barriers, which decide what tables may share one. Thread-safe. */
public final class BarrierTimes {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** A table is slow if its own barrier exceeds both this and a multiple of the fastest table's. */
  private static final long SHORTEST_SLOW_NANOS = Duration.ofMillis(5).toNanos();

  private static final int SLOW_RATIO = 3;

  /** Likewise, the duration at which a running barrier is late, but under the present load. */
  private static final long SHORTEST_LATE_NANOS = Duration.ofMillis(50).toNanos();

  private static final int LATE_RATIO = 8;

  private static final class TableTimes {
    final UnloadedDuration duration = new UnloadedDuration();
    long recentNanos;
    volatile long isolationEndNanos;

    TableTimes(long nowNanos) {
      isolationEndNanos = nowNanos;
    }
  }

  private final LongSupplier clock;
  private final LoadingCache<Table, TableTimes> tables;
  private volatile long fastestNanos;
  private volatile long fastestRecentNanos;

  BarrierTimes(LongSupplier clock) {
    this.clock = clock;
    tables =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(clock::getAsLong)
            .expireAfterAccess(IDLE_TIMEOUT)
            .build(_ -> new TableTimes(clock.getAsLong()));
  }

  /** Scales the duration of work to an unloaded backend, by how much slower barriers are now. */
  long removeLoad(long nanos) {
    return (long) (nanos * Math.min(1, (1.0 + fastestNanos) / (1 + fastestRecentNanos)));
  }

  public long getLateNanos() {
    return Math.max(SHORTEST_LATE_NANOS, LATE_RATIO * fastestRecentNanos);
  }

  /** Tests whether no table of {@code scopes} is slow or isolated. */
  public boolean canShareBarrier(Collection<CopySource.Scope> scopes) {
    for (CopySource.Scope scope : scopes) {
      TableTimes table = tables.get(scope.table());
      if (clock.getAsLong() - table.isolationEndNanos < 0
          || table.duration.getNanos() > Math.max(SHORTEST_SLOW_NANOS, SLOW_RATIO * fastestNanos)) {
        return false;
      }
    }
    return true;
  }

  /** Keeps the tables of {@code scopes} from sharing barriers for at least {@code duration}. */
  public synchronized void isolateTables(Set<CopySource.Scope> scopes, Duration duration) {
    long endNanos = clock.getAsLong() + duration.toNanos();
    for (CopySource.Scope scope : scopes) {
      TableTimes table = tables.get(scope.table());
      if (endNanos - table.isolationEndNanos > 0) {
        table.isolationEndNanos = endNanos;
      }
    }
  }

  /** A reading of several tables gives only an upper bound for each. */
  synchronized void recordReading(Set<CopySource.Scope> scopes, long nanos) {
    boolean hasOneTable = scopes.stream().map(CopySource.Scope::table).distinct().count() == 1;
    for (CopySource.Scope scope : scopes) {
      TableTimes table = tables.get(scope.table());
      if (hasOneTable || nanos < table.duration.getNanos()) {
        table.duration.addSample(nanos);
      }
      table.recentNanos = (3 * table.recentNanos + nanos) / 4;
    }
    fastestNanos = findMinimum(table -> table.duration.getNanos());
    fastestRecentNanos = findMinimum(table -> table.recentNanos);
  }

  private long findMinimum(ToLongFunction<TableTimes> measure) {
    return tables.asMap().values().stream()
        .mapToLong(measure)
        .filter(nanos -> nanos > 0)
        .min()
        .orElse(0);
  }
}
