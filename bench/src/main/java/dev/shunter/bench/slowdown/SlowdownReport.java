package dev.shunter.bench.slowdown;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The result of a {@link SlowdownCheck}.
 *
 * @param comparedCount the runs that started when their class had a known plan
 * @param slowRuns those above the bound
 * @param replayCount how often a plan's time was requested
 * @param unavailableCount how often that plan could not be run
 */
public record SlowdownReport(
    int comparedCount, List<SlowRun> slowRuns, int replayCount, int unavailableCount) {
  private static final int PRINTED_VIOLATION_COUNT = 8;

  /** Why a run was above the bound. */
  public enum Cause {
    /** Its plan is over 3 times slower than a known plan. */
    PLAN,
    /** Nothing else explains it, which leaves the load, timeouts and the queue. */
    SCHEDULING,
    /** During a fault, other templates on its planner or backend were delayed as much. */
    LOAD,
    /** With its parameters, every known plan needs a third of its time or more. */
    PARAMETERS,
    /** It is within the machine's noise. */
    NOISE;

    boolean isViolation() {
      return this == PLAN || this == SCHEDULING;
    }
  }

  /** A run above the bound, and the time of the best-known plan with which it was compared. */
  public record SlowRun(Run run, Cause cause, double bestKnownMillis) {}

  public List<SlowRun> listViolations() {
    return slowRuns.stream().filter(slow -> slow.cause().isViolation()).toList();
  }

  public long countRuns(Cause cause) {
    return slowRuns.stream().filter(slow -> slow.cause() == cause).count();
  }

  public void printSummary() {
    System.out.printf(
        "  Tail latency: %d runs compared, %d above 3x the median %s, of which %d failed; %d replays, %d of unavailable plans%n",
        comparedCount,
        slowRuns.size(),
        slowRuns.stream()
            .collect(Collectors.groupingBy(SlowRun::cause, TreeMap::new, Collectors.counting())),
        slowRuns.stream().filter(slow -> slow.run().record().error() != null).count(),
        replayCount,
        unavailableCount);
    Set<String> printedTemplates = new HashSet<>();
    for (SlowRun slow : listViolations()) {
      Run run = slow.run();
      if (printedTemplates.size() < PRINTED_VIOLATION_COUNT
          && printedTemplates.add(run.getTemplate())) {
        System.out.printf(
            "    %s: %s took %.1f ms against %.1f ms: %s%n",
            slow.cause(),
            run.record().query().templateName(),
            run.getMillis(),
            slow.bestKnownMillis(),
            run.execution() == null ? run.record().error() : run.execution());
      }
    }
  }
}
