package dev.shunter.bench.faults;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What one fault does to planners and backends, which the lists name.
 *
 * @param stopped the processes that are dead or frozen
 * @param isolated those that run, but cannot exchange messages with the other planners
 * @param degraded those that may either answer or fail, as with a full disk or one cut link
 * @param plannerCount the size of the cluster
 */
record Fault(
    String name,
    List<String> stopped,
    List<String> isolated,
    List<String> degraded,
    int plannerCount) {
  private static final String PLANNER_PREFIX = "planner";

  List<String> listProcesses() {
    return Stream.of(stopped, isolated, degraded).flatMap(List::stream).distinct().toList();
  }

  List<String> listBackends() {
    return listProcesses().stream().filter(name -> !name.startsWith(PLANNER_PREFIX)).toList();
  }

  boolean isUnreachable(String process) {
    return stopped.contains(process) || isolated.contains(process);
  }

  boolean removesMajority() {
    return leavesNoMajority(mergeNames(stopped, isolated));
  }

  /** Tests whether the unreachable planners are a majority together with the degraded ones. */
  boolean mayRemoveMajority() {
    return leavesNoMajority(listProcesses())
        && listProcesses().stream()
            .anyMatch(name -> name.startsWith(PLANNER_PREFIX) && isUnreachable(name));
  }

  /** Returns the effect of both faults. If they may remove the majority, any planner may fail. */
  Fault combineWith(Fault other) {
    List<String> degradedByBoth = mergeNames(degraded, other.degraded);
    if (leavesNoMajority(mergeNames(listProcesses(), other.listProcesses()))) {
      degradedByBoth =
          mergeNames(
              degradedByBoth,
              IntStream.rangeClosed(1, plannerCount)
                  .mapToObj(number -> PLANNER_PREFIX + number)
                  .toList());
    }
    return new Fault(
        name + "+" + other.name,
        mergeNames(stopped, other.stopped),
        mergeNames(isolated, other.isolated),
        degradedByBoth,
        plannerCount);
  }

  /** Tests whether {@code planner} is unable to reach a majority. */
  boolean separatesFromMajority(String planner) {
    return removesMajority() || isUnreachable(planner);
  }

  @Override
  public String toString() {
    return name + " " + String.join(",", listProcesses()).replace(PLANNER_PREFIX, "");
  }

  private boolean leavesNoMajority(List<String> lostProcesses) {
    return 2 * lostProcesses.stream().filter(name -> name.startsWith(PLANNER_PREFIX)).count()
        >= plannerCount;
  }

  private static List<String> mergeNames(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).distinct().toList();
  }
}
