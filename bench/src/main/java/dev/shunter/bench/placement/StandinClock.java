package dev.shunter.bench.placement;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.engine.StandinServer;
import dev.shunter.sandbox.profile.StatementRecord;
import dev.shunter.sandbox.profile.WorkUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces the time that a query spent in the stand-ins with their modelled time, which has no
 * noise. Nothing else may use the backends meanwhile.
 */
public final class StandinClock {
  private record Interval(double startMicros, double endMicros) {}

  private final Map<StandinServer, Double> statementMicros = new LinkedHashMap<>();
  private final Map<StandinServer, Long> lastSequences = new HashMap<>();
  private final double sizeFactor;

  /** The modelled time of all work but a statement's fixed cost counts {@code sizeFactor} times. */
  public StandinClock(Sandbox sandbox, double sizeFactor) {
    this.sizeFactor = sizeFactor;
    for (String backend : sandbox.getSpecification().schema().backends().keySet()) {
      StandinServer standin = sandbox.getStandin(backend);
      statementMicros.put(standin, standin.readProfile().computeMicros(WorkUnit.STATEMENT, 1));
    }
  }

  void startQuery() {
    statementMicros
        .keySet()
        .forEach(standin -> lastSequences.put(standin, standin.readActivity().statementCount()));
  }

  /** Converts the client's time of the query that followed {@link #startQuery}. */
  Timing convertTiming(Timing timing) {
    List<Interval> actual = new ArrayList<>();
    List<Interval> modelled = new ArrayList<>();
    List<Interval> scaled = new ArrayList<>();
    statementMicros.forEach(
        (standin, fixedMicros) -> {
          for (StatementRecord statement :
              standin.readStatements(lastSequences.getOrDefault(standin, 0L))) {
            double startMicros = (double) statement.startMicros();
            // A statement that was cut off is charged no more than the time for which it ran.
            double endMicros =
                startMicros + Math.min(statement.modelledMicros(), statement.getBusyMicros());
            actual.add(
                new Interval((double) statement.arrivalMicros(), (double) statement.endMicros()));
            modelled.add(new Interval(startMicros, endMicros));
            scaled.add(new Interval(startMicros + fixedMicros, endMicros));
          }
        });
    return new Timing(
        Math.max(0, timing.millis() - computeUnionMillis(actual))
            + computeUnionMillis(modelled)
            + (sizeFactor - 1) * computeUnionMillis(scaled),
        timing.isLowerBound());
  }

  /** Counts concurrent statements once. */
  private static double computeUnionMillis(List<Interval> intervals) {
    intervals.sort(Comparator.comparingDouble(Interval::startMicros));
    double totalMicros = 0;
    double endMicros = 0;
    for (Interval interval : intervals) {
      totalMicros +=
          Math.max(0, interval.endMicros() - Math.max(endMicros, interval.startMicros()));
      endMicros = Math.max(endMicros, interval.endMicros());
    }
    return totalMicros / 1000;
  }
}
