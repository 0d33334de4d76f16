package dev.shunter.bench.slowdown;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.workload.Template;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Estimates how much the load on a planner or backend delayed a run, from the runs of other
 * templates.
 */
final class ConcurrentLoad {
  /** A site is delayed only if this many of its runs in a row are, which rules out chance. */
  private static final int CONSECUTIVE_RUN_COUNT = 3;

  private final Map<String, NavigableMap<Long, Run>> runsBySite = new HashMap<>();
  private final ToDoubleFunction<Run> bestKnownMillis;

  ConcurrentLoad(List<Run> runs, ToDoubleFunction<Run> bestKnownMillis) {
    this.bestKnownMillis = bestKnownMillis;
    for (Run run : runs) {
      listSites(run)
          .forEach(
              site ->
                  runsBySite
                      .computeIfAbsent(site, _ -> new TreeMap<>())
                      .put(run.getStartNanos(), run));
    }
  }

  /**
   * Returns the longest delay that consecutive, concurrent runs at one of the run's sites all had.
   */
  double estimateDelayMillis(Run run) {
    return listSites(run).stream()
        .mapToDouble(
            site -> {
              NavigableMap<Long, Run> siteRuns = requireNonNull(runsBySite.get(site));
              long durationNanos = run.record().endNanos() - run.getStartNanos();
              return siteRuns
                  .subMap(run.getStartNanos() - durationNanos, run.record().endNanos())
                  .values()
                  .stream()
                  .filter(other -> !other.getTemplate().equals(run.getTemplate()))
                  .map(
                      other ->
                          other.record().endNanos() < run.getStartNanos()
                              ? 0
                              : other.getMillis() - bestKnownMillis.applyAsDouble(other))
                  .gather(Gatherers.windowSliding(CONSECUTIVE_RUN_COUNT))
                  .filter(delays -> delays.size() == CONSECUTIVE_RUN_COUNT)
                  .mapToDouble(Collections::min)
                  .reduce(0, Math::max);
            })
        .max()
        .orElse(0);
  }

  private static List<String> listSites(Run run) {
    return Stream.concat(
            Stream.of("planner " + run.record().endpointIndex()),
            Template.listBackends(run.record().query().text()).stream())
        .toList();
  }
}
