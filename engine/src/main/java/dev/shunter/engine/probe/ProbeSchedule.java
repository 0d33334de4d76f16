package dev.shunter.engine.probe;

import dev.shunter.core.catalog.ProbeLimited;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.TableStatistics;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which probes are due on one node. Any node measures the tables that its queries read, but
 * a follower waits a little longer, so that usually another node's result arrives first.
 * Thread-safe. Times are model times.
 */
final class ProbeSchedule {
  static final long SHORTEST_INTERVAL_MILLIS = 10_000;

  /** With a follower's delay and a training round, growth is noticed within 30 s. */
  private static final long LONGEST_INTERVAL_MILLIS = 17_000;

  private static final long UNUSED_INTERVAL_MILLIS = Duration.ofHours(1).toMillis();

  /** A backend's tables tend to change together, so all count as used for this long after one. */
  private static final long DRIFT_PERIOD_MILLIS = Duration.ofMinutes(1).toMillis();

  /**
   * Keeps a size probe at a thousandth of one connection, as far as the longest interval allows.
   */
  private static final int INTERVAL_PER_DURATION = 1000;

  /** Extends the longest interval, for a view that is slow to count. */
  private static final int MINIMUM_INTERVAL_PER_DURATION = 10;

  /** In a larger catalog, a table is probed only once a query has read it. */
  private static final int MAXIMUM_UNUSED_TABLE_COUNT = 200;

  /** In a larger catalog, the schedule's work does not grow with the tables that nobody reads. */
  private static final int MAXIMUM_INSPECTED_TABLE_COUNT = 2000;

  private static final long SHORTEST_COST_INTERVAL_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final long LONGEST_COST_INTERVAL_MILLIS = Duration.ofMinutes(15).toMillis();

  /** The first cost probes may meet a cold backend, so their intervals start at this and double. */
  private static final long FIRST_COST_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();

  private record CostProbeRun(long tableRowCount, long time, long intervalMillis) {}

  private final long followerDelayMillis;
  private final Set<Table> newlyUsedTables = ConcurrentHashMap.newKeySet();

  /** The first use of each table since its last probe. */
  private final Map<Table, Long> useTimes = new HashMap<>();

  private final Set<ExposedName> usedNames = ConcurrentHashMap.newKeySet();

  private final Map<String, CostProbeRun> costProbes = new ConcurrentHashMap<>();

  ProbeSchedule(long followerDelayMillis) {
    this.followerDelayMillis = followerDelayMillis;
  }

  static @Nullable TableStatistics findStatistics(Model model, Table table) {
    return model.tables().find(Hashes.hashText(table.getQualifiedName()));
  }

  void markUsed(Table table) {
    // A write to the set would make all queries of a table contend for one lock.
    if (!newlyUsedTables.contains(table)) {
      usedNames.add(ExposedName.getFrom(table));
      newlyUsedTables.add(table);
    }
  }

  /** Returns those of {@code tables} that can be due. */
  List<Table> selectCandidates(List<Table> tables) {
    boolean inspectsAll = tables.size() <= MAXIMUM_INSPECTED_TABLE_COUNT;
    return tables.stream()
        .filter(table -> inspectsAll || usedNames.contains(ExposedName.getFrom(table)))
        .filter(table -> !(table.handle() instanceof ProbeLimited handle) || handle.allowsProbes())
        .toList();
  }

  synchronized List<Table> listDueTables(
      List<Table> tables, Model model, boolean isLeader, long time) {
    for (Table table : newlyUsedTables) {
      newlyUsedTables.remove(table);
      useTimes.putIfAbsent(table, time);
    }
    useTimes.keySet().retainAll(new HashSet<>(tables));
    Set<String> driftedBackends = new HashSet<>();
    for (Table table : tables) {
      if (findStatistics(model, table) instanceof TableStatistics statistics) {
        useTimes.computeIfPresent(
            table, (_, useTime) -> useTime < statistics.updateTime() ? null : useTime);
        if (isLeader
            && statistics.epoch() > 1
            && time - statistics.epochTime() < DRIFT_PERIOD_MILLIS) {
          driftedBackends.add(table.backend());
        }
      }
    }
    boolean probesUnused = isLeader && tables.size() <= MAXIMUM_UNUSED_TABLE_COUNT;
    long delayedTime = isLeader ? time : time - followerDelayMillis;
    return tables.stream()
        .filter(
            table -> {
              boolean isWatched =
                  useTimes.getOrDefault(table, Long.MAX_VALUE) <= delayedTime
                      || driftedBackends.contains(table.backend());
              TableStatistics statistics = findStatistics(model, table);
              return (isWatched || probesUnused)
                  && (statistics == null
                      || delayedTime - statistics.updateTime()
                          > getIntervalMillis(statistics, isWatched));
            })
        .toList();
  }

  /** Tests whether a backend's operators were never timed, or long ago, or before a drift. */
  boolean isCostProbeDue(String backend, Model model, long time) {
    CostProbeRun last = costProbes.get(backend);
    SiteCosts site = model.sites().find(Hashes.hashText(backend));
    return last == null
        || time - last.time
            > (site == null || site.driftTime() > last.time
                ? Math.min(last.intervalMillis, SHORTEST_COST_INTERVAL_MILLIS)
                : last.intervalMillis);
  }

  void recordCostProbe(String backend, long tableRowCount, long time) {
    costProbes.compute(
        backend,
        (_, last) ->
            new CostProbeRun(
                tableRowCount,
                time,
                last == null
                    ? FIRST_COST_INTERVAL_MILLIS
                    : Math.min(2 * last.intervalMillis, LONGEST_COST_INTERVAL_MILLIS)));
  }

  /**
   * Repeats the cost probe for a larger table, or for the same one after the model was replaced.
   */
  void recordFirstSize(String backend, long rowCount) {
    costProbes.computeIfPresent(backend, (_, last) -> rowCount >= last.tableRowCount ? null : last);
  }

  private static long getIntervalMillis(TableStatistics statistics, boolean isWatched) {
    if (!isWatched) {
      return UNUSED_INTERVAL_MILLIS;
    }
    return statistics.isLowerBound()
        ? TableProbe.COLUMN_LIFETIME.toMillis()
        : Math.clamp(
            INTERVAL_PER_DURATION * statistics.countMillis(),
            SHORTEST_INTERVAL_MILLIS,
            LONGEST_INTERVAL_MILLIS + MINIMUM_INTERVAL_PER_DURATION * statistics.countMillis());
  }
}
