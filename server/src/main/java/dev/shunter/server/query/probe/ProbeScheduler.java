package dev.shunter.server.query.probe;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Permit;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.model.Model;
import dev.shunter.model.ModelClock;
import dev.shunter.model.Observation;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.WorkSample;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.planner.estimation.Valuation;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.server.query.execution.PlanRunner;
import dev.shunter.server.query.execution.RunTrace;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader, probes each table once, and counts it again from time to time, which is how drift
 * is detected. Every probe needs a permit from the exploration budget.
 */
public final class ProbeScheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProbeScheduler.class);
  private static final Duration TICK = Duration.ofMillis(200);
  private static final Duration REQUESTED_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration SHORTEST_INTERVAL = Duration.ofSeconds(10);
  private static final Duration UNUSED_INTERVAL = Duration.ofHours(1);

  /** A backend's tables tend to change together, so all count as used for this long after one. */
  private static final Duration DRIFT_PERIOD = Duration.ofMinutes(1);

  private static final Duration DENIAL_PAUSE = Duration.ofSeconds(1);

  /** Counting a table takes at most the reciprocal of this share of one connection. */
  private static final int INTERVAL_PER_DURATION = 40;

  /** In a larger catalog, a table is probed only once a query has read it. */
  private static final int MAXIMUM_UNUSED_TABLE_COUNT = 200;

  private final ClusterNode<Model> cluster;
  private final PlanRunner runner;
  private final ModelClock clock = new ModelClock();
  private final Set<Table> usedTables = ConcurrentHashMap.newKeySet();
  private final Set<String> busyBackends = ConcurrentHashMap.newKeySet();
  private final Map<String, Long> earliestProbeNanos = new ConcurrentHashMap<>();
  private final Map<String, Long> driftTimes = new HashMap<>();
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("probe-scheduler").daemon().factory());

  public ProbeScheduler(ClusterNode<Model> cluster, PlanRunner runner) {
    this.cluster = cluster;
    this.runner = runner;
    var _ =
        ticker.scheduleWithFixedDelay(
            this::startDueProbes, 0, TICK.toMillis(), TimeUnit.MILLISECONDS);
  }

  public void markUsed(List<Table> tables) {
    for (Table table : tables) {
      if (!usedTables.contains(table)) {
        usedTables.add(table);
      }
    }
  }

  @Override
  public void close() {
    ticker.shutdownNow();
  }

  private void startDueProbes() {
    try {
      if (!cluster.isLeader() || !cluster.isReady()) {
        usedTables.clear();
        return;
      }
      Valuation valuation =
          new Valuation(
              cluster.getCurrentModel().model(), List.of(), new ValueHasher(cluster.getHashKey()));
      List<Table> tables = runner.getBackends().listTables();
      boolean probesUnused = tables.size() <= MAXIMUM_UNUSED_TABLE_COUNT;
      for (Table table : tables) {
        if (valuation.findStatistics(table) instanceof TableStatistics statistics
            && statistics.epoch() > 1) {
          driftTimes.merge(table.backend(), statistics.epochTime(), Math::max);
        }
      }
      tables.stream()
          .filter(table -> isDue(table, valuation.findStatistics(table), probesUnused))
          .sorted(Comparator.comparingLong(this::getEarliestProbeNanos))
          .filter(table -> busyBackends.add(table.backend()))
          .forEach(table -> Thread.startVirtualThread(() -> probeTable(table, valuation)));
    } catch (RuntimeException failure) {
      LOGGER.warn("could not schedule table probes", failure);
    }
  }

  private boolean isDue(Table table, @Nullable TableStatistics statistics, boolean probesUnused) {
    long time = getModelTime();
    if (System.nanoTime() < getEarliestProbeNanos(table)) {
      return false;
    }
    if (statistics == null) {
      return probesUnused || usedTables.contains(table);
    }
    boolean isWatched =
        usedTables.contains(table)
            || time - driftTimes.getOrDefault(table.backend(), 0L) < DRIFT_PERIOD.toMillis();
    Duration shortestInterval = isWatched ? SHORTEST_INTERVAL : UNUSED_INTERVAL;
    return (isWatched || probesUnused)
        && time - statistics.updateTime()
            > Math.max(
                shortestInterval.toMillis(), INTERVAL_PER_DURATION * statistics.countMillis());
  }

  private void probeTable(Table table, Valuation valuation) {
    Duration pause = DENIAL_PAUSE;
    try {
      Optional<Permit> permit =
          cluster.requestPermit(Set.of(table.backend()), REQUESTED_TIMEOUT).join();
      if (permit.isPresent()) {
        TableProbe probe =
            new TableProbe(
                runner, table, valuation, permit.get().getDeadlineNanos(), this::getModelTime);
        try {
          publishProbe(probe.measureTable(), probe.getWorkSamples());
          usedTables.remove(table);
          pause = SHORTEST_INTERVAL;
        } finally {
          permit.get().release(RunTrace.sumBusyTime(probe.getTraces()));
        }
      }
    } catch (SqlException failure) {
      LOGGER.info("could not probe table {}: SQLSTATE {}", table, failure.getState().getCode());
      pause = SHORTEST_INTERVAL.dividedBy(2);
    } catch (RuntimeException failure) {
      if (!ticker.isShutdown()) {
        LOGGER.warn("the probe of table {} failed unexpectedly", table, failure);
      }
    } finally {
      earliestProbeNanos.put(table.getQualifiedName(), System.nanoTime() + pause.toNanos());
      busyBackends.remove(table.backend());
    }
  }

  private void publishProbe(TableStatistics statistics, List<WorkSample> workSamples) {
    Observation observation =
        new Observation(
            System.currentTimeMillis(),
            false,
            List.of(),
            List.of(),
            workSamples,
            List.of(statistics));
    cluster.appendAsync(ObservationCodec.encodeObservation(observation, cluster.getWriteFormat()));
  }

  private long getModelTime() {
    return clock.getTime(cluster.getCurrentModel().model());
  }

  private long getEarliestProbeNanos(Table table) {
    return earliestProbeNanos.getOrDefault(table.getQualifiedName(), Long.MIN_VALUE);
  }
}
