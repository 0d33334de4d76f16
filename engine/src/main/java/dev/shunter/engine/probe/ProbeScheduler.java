package dev.shunter.engine.probe;

import static dev.shunter.engine.probe.ProbeSchedule.findStatistics;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Permit;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.engine.execution.PlanRunner;
import dev.shunter.executor.Backend;
import dev.shunter.model.Formats;
import dev.shunter.model.Model;
import dev.shunter.model.ModelClock;
import dev.shunter.model.Observation;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.WorkSample;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.probe.ProbeQueries;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Runs the due probes, one per backend at a time, each under an exploration permit. */
public final class ProbeScheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProbeScheduler.class);
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration REQUESTED_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration DENIAL_PAUSE = Duration.ofSeconds(1);
  private static final Duration FAILURE_PAUSE = Duration.ofSeconds(5);

  /** Covers the time until a result is in the model. */
  private static final Duration RESULT_PAUSE =
      Duration.ofMillis(ProbeSchedule.SHORTEST_INTERVAL_MILLIS);

  /** The time for the first sizes to reach the model, by which a cost probe chooses its table. */
  private static final Duration FIRST_SIZE_DELAY = Duration.ofMillis(1500);

  private final ClusterNode<Model> cluster;
  private final PlanRunner runner;
  private final ModelClock clock = new ModelClock();
  private final ProbeSchedule schedule =
      new ProbeSchedule(ThreadLocalRandom.current().nextLong(2_000, 8_000));
  private final Set<String> busyBackends = ConcurrentHashMap.newKeySet();

  /** By table, or for cost probes by backend name. */
  private final Cache<Object, Duration> pauses =
      Caffeine.newBuilder()
          .expireAfter(Expiry.<Object, Duration>writing((_, pause) -> pause))
          .build();

  private final PeriodicTask ticker = new PeriodicTask("probe-scheduler");
  private volatile boolean isClosed;

  public ProbeScheduler(ClusterNode<Model> cluster, PlanRunner runner) {
    this.cluster = cluster;
    this.runner = runner;
    ticker.start(TICK, this::startDueProbes);
  }

  public void markUsed(List<Table> tables) {
    for (Table table : tables) {
      schedule.markUsed(table);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    ticker.close();
  }

  private void startDueProbes() {
    if (!cluster.isReady()) {
      return;
    }
    Model model = cluster.getCurrentModel().model();
    List<Table> tables = schedule.selectCandidates(runner.getBackends().listTables());
    List<Table> dueTables =
        new ArrayList<>(schedule.listDueTables(tables, model, cluster.isLeader(), getModelTime()));
    tables.stream().filter(runner.getTableSamples()::isRequested).forEach(dueTables::add);
    // Tables whose probes keep failing must not starve the others.
    Collections.shuffle(dueTables);
    // Nor must the repeated probes of thousands of tables in use delay the first one of another.
    if (ThreadLocalRandom.current().nextBoolean()) {
      dueTables.sort(Comparator.comparing(table -> findStatistics(model, table) != null));
    }
    for (Table table : dueTables) {
      startProbe(
          table,
          table.backend(),
          executor -> probeTable(executor, table, findStatistics(model, table)));
    }
    if (cluster.isLeader()) {
      startCostProbes(tables, model);
    }
  }

  /** Prefers each backend's largest table with an index. */
  private void startCostProbes(List<Table> tables, Model model) {
    long time = getModelTime();
    Map<Table, TableStatistics> candidates = new HashMap<>();
    for (Table table : tables) {
      if (schedule.isCostProbeDue(table.backend(), model, time)
          && findStatistics(model, table) instanceof TableStatistics statistics
          && !statistics.columns().isEmpty()
          && !statistics.isLowerBound()) {
        candidates.put(table, statistics);
      }
    }
    candidates.entrySet().stream()
        .sorted(
            Comparator.comparing(
                    (Map.Entry<Table, TableStatistics> entry) ->
                        ProbeQueries.listKeyColumns(entry.getKey()).isEmpty())
                .thenComparingLong(entry -> -entry.getValue().rowCount()))
        .forEach(
            entry -> {
              String backend = entry.getKey().backend();
              startProbe(
                  backend,
                  backend,
                  executor -> probeCosts(executor, entry.getKey(), entry.getValue()));
            });
  }

  /** {@code probe} returns the pause before the next probe of {@code target}. */
  private void startProbe(Object target, String backend, Function<ProbeExecutor, Duration> probe) {
    if (pauses.getIfPresent(target) == null && busyBackends.add(backend)) {
      Thread.startVirtualThread(
          () -> {
            try {
              pauses.put(target, runProbe(target, backend, probe));
            } finally {
              busyBackends.remove(backend);
            }
          });
    }
  }

  private Duration runProbe(
      Object target, String backendName, Function<ProbeExecutor, Duration> probe) {
    try {
      Backend backend = runner.getBackends().getBackend(backendName);
      Optional<Permit> permit = cluster.requestProbePermit(backendName, REQUESTED_TIMEOUT).join();
      if (permit.isEmpty()) {
        // Otherwise all nodes would probe the same overdue tables once permits are granted again.
        return cluster.isLeader() ? DENIAL_PAUSE : FAILURE_PAUSE;
      }
      ProbeExecutor executor =
          new ProbeExecutor(runner.getExecutor(), backend, permit.get().getDeadlineNanos());
      try {
        return probe.apply(executor);
      } finally {
        permit.get().release(Map.of(backendName, executor.getBusyTime()));
        LOGGER.debug("the probe of {} took {} ms", target, executor.getBusyTime().toMillis());
      }
    } catch (SqlException failure) {
      // A busy backend refuses every planner's probes, for as long as it is busy.
      LOGGER
          .atLevel(failure.getState() == SqlState.INSUFFICIENT_RESOURCES ? Level.DEBUG : Level.INFO)
          .log("could not probe {}: SQLSTATE {}", target, failure.getState().getCode());
    } catch (RuntimeException failure) {
      if (!isClosed) {
        LOGGER.warn("the probe of {} failed unexpectedly", target, failure);
      }
    }
    return FAILURE_PAUSE;
  }

  private Duration probeTable(
      ProbeExecutor executor, Table table, @Nullable TableStatistics known) {
    TableStatistics statistics =
        new TableProbe(executor, table, known, createHasher(), runner.getTableSamples())
            .measureTable(this::getModelTime);
    if (statistics.isLowerBound() && cluster.getWriteFormat() == Formats.OLDEST) {
      // That format would store the bound as the table's size.
      return TableProbe.COLUMN_LIFETIME;
    }
    publishResult(List.of(), List.of(statistics));
    if (known == null) {
      schedule.recordFirstSize(table.backend(), statistics.rowCount());
      pauses.put(table.backend(), FIRST_SIZE_DELAY);
    }
    return RESULT_PAUSE;
  }

  private Duration probeCosts(ProbeExecutor executor, Table table, TableStatistics statistics) {
    publishResult(
        new CostProbe(executor, table, statistics, createHasher()).measureOperators(), List.of());
    schedule.recordCostProbe(table.backend(), statistics.rowCount(), getModelTime());
    return RESULT_PAUSE;
  }

  private void publishResult(List<WorkSample> workSamples, List<TableStatistics> tables) {
    Observation observation =
        new Observation(
            System.currentTimeMillis(), false, List.of(), List.of(), workSamples, tables);
    cluster.appendAsync(ObservationCodec.encodeObservation(observation, cluster.getWriteFormat()));
  }

  private ValueHasher createHasher() {
    return new ValueHasher(cluster.getHashKey());
  }

  private long getModelTime() {
    return clock.getTime(cluster.getCurrentModel().model());
  }
}
