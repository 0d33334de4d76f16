package dev.shunter.bench.slowdown;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.history.Execution;
import dev.shunter.bench.slowdown.SlowdownReport.Cause;
import dev.shunter.bench.slowdown.SlowdownReport.SlowRun;
import dev.shunter.bench.workload.Query;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the runs above 3 times their best-known plan's median under any load, and their causes.
 * Times come from the clients and from a {@link PlanTimer}. The planners supply which plan of which
 * class completed when. Their times can only add violations, of plans that cannot be replayed.
 */
public final class SlowdownCheck {
  static final double BOUND = 3;
  static final double ALLOWANCE_MILLIS = 5;

  /** A garbage collection or the operating system can delay a single run by this much. */
  static final double NOISE_MILLIS = 100;

  /** Noise does not excuse a slower plan that answers this often in one window. */
  private static final int RECURRING_RUN_COUNT = 5;

  private static final Duration RECURRENCE_WINDOW = Duration.ofSeconds(10);

  /** After this many violations by single runs, the remaining ones count without a replay. */
  private static final int REPLAYED_VIOLATION_COUNT = 50;

  private record ReplayKey(Query query, long startNanos, String planId) {}

  private final List<Run> runs;
  private final PlanTimer timer;
  private final Predicate<Run> isDuringFault;
  private final Map<String, ClassHistory> classes = new HashMap<>();
  private final Map<String, Set<ClassHistory>> classesByTemplate = new HashMap<>();
  private final Map<ReplayKey, Double> replayedMillis = new HashMap<>();

  private final IdentityHashMap<Run, Double> bestKnownMillis = new IdentityHashMap<>();
  private final IdentityHashMap<Run, SlowRun> slowRuns = new IdentityHashMap<>();

  private SlowdownCheck(
      List<Run> runs, List<Execution> executions, PlanTimer timer, Predicate<Run> isDuringFault) {
    this.isDuringFault = isDuringFault;
    this.runs = runs;
    this.timer = timer;
    Map<String, List<Execution>> completions =
        executions.stream()
            .filter(execution -> execution.errorCode() == null)
            .sorted(Comparator.comparingLong(Execution::endNanos))
            .collect(Collectors.groupingBy(Execution::classId));
    runs.stream()
        .filter(run -> run.execution() != null)
        .sorted(Comparator.comparingLong(Run::getStartNanos))
        .collect(Collectors.groupingBy(Run::getClassId))
        .forEach(
            (classId, classRuns) -> {
              var history =
                  new ClassHistory(classRuns, completions.getOrDefault(classId, List.of()));
              classes.put(classId, history);
              classesByTemplate
                  .computeIfAbsent(classRuns.getFirst().getTemplate(), _ -> new HashSet<>())
                  .add(history);
            });
  }

  /**
   * Checks runs between which neither the data nor a backend's speed changed.
   *
   * @param executions all executions since the last such change
   * @param isDuringFault selects the runs that other queries' delays may excuse; without a fault,
   *     Shunter itself could have caused those
   */
  public static SlowdownReport checkRuns(
      List<Run> runs, List<Execution> executions, PlanTimer timer, Predicate<Run> isDuringFault) {
    var check = new SlowdownCheck(runs, executions, timer, isDuringFault);
    check.classes.values().forEach(check::checkServedPlans);
    check.checkSingleRuns();
    check.classes.values().forEach(check::checkRecurringPlans);
    return new SlowdownReport(
        check.bestKnownMillis.size(),
        check.slowRuns.values().stream()
            .sorted(Comparator.comparingDouble(slow -> -slow.run().getMillis()))
            .toList(),
        check.replayedMillis.size(),
        (int) check.replayedMillis.values().stream().filter(millis -> millis.isNaN()).count());
  }

  /** Checks each plan that answered three times in a row; neither load nor noise excuses it. */
  private void checkServedPlans(ClassHistory history) {
    List<Run> classRuns = history.getRuns();
    for (int index = 2; index < classRuns.size(); index++) {
      Run run = classRuns.get(index);
      String planId = run.getPlanId();
      if (classRuns.subList(index - 2, index).stream()
          .allMatch(previous -> previous.getPlanId().equals(planId))) {
        checkPlan(history, run);
      }
    }
  }

  private void checkRecurringPlans(ClassHistory history) {
    history.getRuns().stream()
        .filter(run -> slowRuns.get(run) instanceof SlowRun slow && slow.cause() != Cause.LOAD)
        .collect(
            Collectors.groupingBy(
                run -> List.of(run.getPlanId(), run.getStartNanos() / RECURRENCE_WINDOW.toNanos())))
        .values()
        .stream()
        .filter(windowRuns -> windowRuns.size() >= RECURRING_RUN_COUNT)
        .flatMap(List::stream)
        .forEach(
            run -> {
              checkPlanWithoutReplay(history, run);
              checkPlan(history, run);
            });
  }

  private void checkPlan(ClassHistory history, Run run) {
    String planId = run.getPlanId();
    Run median = history.getMedianRun(planId);
    for (String knownPlanId : history.listKnownPlans(run.getStartNanos())) {
      double knownMillis =
          knownPlanId.equals(planId) ? Double.NaN : replayPlan(median, knownPlanId);
      if (exceedsBound(run.getMillis(), knownMillis)
          && exceedsBound(replayPlan(median, planId), knownMillis)) {
        slowRuns.put(run, new SlowRun(run, Cause.PLAN, knownMillis));
      }
      // The known plan may have answered no client in this phase. Load cannot shorten a run.
      double reportedMillis = history.getReportedMillis(knownPlanId, 0.5);
      if (exceedsBound(history.getReportedMillis(planId, 0), reportedMillis)
          && (Double.isNaN(knownMillis) || Double.isNaN(replayPlan(median, planId)))) {
        slowRuns.put(run, new SlowRun(run, Cause.PLAN, reportedMillis));
      }
    }
  }

  /** Compares a plan with the best-known one by client times, if either cannot be replayed. */
  private void checkPlanWithoutReplay(ClassHistory history, Run run) {
    Run median = history.getMedianRun(run.getPlanId());
    if (history.findBestMedianRun(run.getStartNanos()).orElse(null) instanceof Run best
        && exceedsBound(median.getMillis(), best.getMillis())
        && (Double.isNaN(replayPlan(median, run.getPlanId()))
            || Double.isNaN(replayPlan(median, best.getPlanId())))) {
      slowRuns.put(run, new SlowRun(run, Cause.PLAN, best.getMillis()));
    }
  }

  private void checkSingleRuns() {
    for (Run run : runs) {
      // A failed run has no class, so it is compared with the slowest class of its template.
      listClasses(run).stream()
          .mapToDouble(history -> history.getBestKnownMillis(run.getStartNanos()))
          .filter(Double::isFinite)
          .max()
          .ifPresent(millis -> bestKnownMillis.put(run, millis));
    }
    List<Run> compared =
        runs.stream()
            .filter(bestKnownMillis::containsKey)
            .sorted(Comparator.comparingDouble(run -> -run.getMillis()))
            .toList();
    var load = new ConcurrentLoad(compared, this::getBestKnownMillis);
    int violationCount = 0;
    for (Run run : compared) {
      double bestMillis = getBestKnownMillis(run);
      if (exceedsBound(run.getMillis(), bestMillis) && !slowRuns.containsKey(run)) {
        double loadMillis = isDuringFault.test(run) ? load.estimateDelayMillis(run) : 0;
        Cause cause = findCause(run, loadMillis, violationCount < REPLAYED_VIOLATION_COUNT);
        violationCount += cause.isViolation() ? 1 : 0;
        slowRuns.put(run, new SlowRun(run, cause, bestMillis));
      }
    }
  }

  private Cause findCause(Run run, double loadMillis, boolean mayReplay) {
    if (!exceedsBound(run.getMillis() - loadMillis, getBestKnownMillis(run))) {
      return Cause.LOAD;
    }
    double delayMillis = Math.max(loadMillis, NOISE_MILLIS);
    if (!exceedsBound(run.getMillis() - delayMillis, getBestKnownMillis(run))) {
      return Cause.NOISE;
    } else if (!mayReplay) {
      return Cause.SCHEDULING;
    }
    double knownMillis =
        listClasses(run).stream()
            .flatMap(history -> history.listKnownPlans(run.getStartNanos()).stream())
            .mapToDouble(planId -> replayPlan(run, planId))
            .filter(Double::isFinite)
            .min()
            .orElse(getBestKnownMillis(run));
    if (!exceedsBound(run.getMillis() - delayMillis, knownMillis)) {
      return Cause.PARAMETERS;
    }
    return run.execution() != null && exceedsBound(replayPlan(run, run.getPlanId()), knownMillis)
        ? Cause.PLAN
        : Cause.SCHEDULING;
  }

  private double replayPlan(Run run, String planId) {
    return replayedMillis.computeIfAbsent(
        new ReplayKey(run.record().query(), run.getStartNanos(), planId),
        key -> timer.measureMillis(key.query(), planId, run.getMillis() + NOISE_MILLIS));
  }

  private Set<ClassHistory> listClasses(Run run) {
    ClassHistory history = classes.get(run.getClassId());
    return history == null
        ? classesByTemplate.getOrDefault(run.getTemplate(), Set.of())
        : Set.of(history);
  }

  private double getBestKnownMillis(Run run) {
    return requireNonNull(bestKnownMillis.get(run));
  }

  /** Returns false if either time is NaN. */
  private static boolean exceedsBound(double millis, double bestMillis) {
    return millis > BOUND * bestMillis + ALLOWANCE_MILLIS;
  }
}
