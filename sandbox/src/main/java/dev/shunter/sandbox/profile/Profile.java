package dev.shunter.sandbox.profile;

import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.support.SandboxException;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * The capabilities and speeds of a stand-in. Planners never see the speeds.
 *
 * @param workerCount how many statements run at once; the others wait in arrival order
 * @param unitMicros the cost of each unit of work
 * @param slowdowns factors on the costs of operators; 1 where absent
 */
public record Profile(
    int workerCount,
    Set<Capability> capabilities,
    Map<WorkUnit, Double> unitMicros,
    Map<Operator, Double> slowdowns) {
  private static final double MAXIMUM_SLOWDOWN = 1e9;
  private static final double RANDOM_SPREAD = 4;

  public Profile {
    if (workerCount < 1) {
      throw new SandboxException("a profile needs at least 1 worker, but has " + workerCount);
    }
    for (double factor : slowdowns.values()) {
      if (!(factor > 0 && factor <= MAXIMUM_SLOWDOWN)) {
        throw new SandboxException("factor must be above 0 and at most 1e9, but is " + factor);
      }
    }
  }

  /** Returns the profile that imitates the real engine of a kind; see journal/standin-costs.md. */
  public static Profile createDefault(BackendKind kind) {
    Set<Capability> all = EnumSet.allOf(Capability.class);
    Set<Capability> documentCapabilities =
        EnumSet.of(Capability.FILTER, Capability.AGGREGATE, Capability.SORT, Capability.UNION);
    Set<Capability> graphCapabilities =
        EnumSet.complementOf(EnumSet.of(Capability.WINDOW, Capability.UNION));
    // The costs are in the order of WorkUnit: statement, seek, indexed, scanned, filtered, joined,
    // aggregated, sorted, transferred.
    return switch (kind) {
      case ROW_STORE -> create(16, all, 100, 4, 0.3, 0.06, 0.02, 0.1, 0.1, 0.2, 0.15);
      case WAREHOUSE -> create(16, all, 3000, 100, 0.006, 0.006, 0.002, 0.02, 0.008, 0.02, 0.035);
      case DOCUMENT_STORE ->
          create(16, documentCapabilities, 300, 10, 1.5, 0.4, 0.1, 25, 1, 1, 0.3);
      case GRAPH_STORE -> create(12, graphCapabilities, 700, 15, 1.5, 0.8, 0.3, 0.4, 0.8, 1, 0.6);
      case LAKE -> create(64, Set.of(), 0, 1000, 0, 0, 0, 0, 0, 0, 0.015);
    };
  }

  /** Multiplies every unit cost by its own factor, log-uniform between 1/4 and 4. */
  public Profile randomizeCosts(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Map<WorkUnit, Double> costs = new EnumMap<>(unitMicros);
    costs.replaceAll((_, micros) -> micros * Math.pow(RANDOM_SPREAD, random.nextDouble(-1, 1)));
    return new Profile(workerCount, capabilities, costs, slowdowns);
  }

  public Profile withSlowdown(Operator operator, double factor) {
    Map<Operator, Double> factors = new HashMap<>(slowdowns);
    factors.put(operator, factor);
    return new Profile(workerCount, capabilities, unitMicros, factors);
  }

  public Profile withCapabilities(Set<Capability> newCapabilities) {
    return new Profile(workerCount, newCapabilities, unitMicros, slowdowns);
  }

  public Profile withWorkerCount(int newWorkerCount) {
    return new Profile(newWorkerCount, capabilities, unitMicros, slowdowns);
  }

  /** Returns the time of {@code unitCount} units of work. */
  public double computeMicros(WorkUnit unit, double unitCount) {
    Operator operator = unit.getOperator();
    double factor = operator == null ? 1 : slowdowns.getOrDefault(operator, 1.0);
    return unitCount * unitMicros.getOrDefault(unit, 0.0) * factor;
  }

  private static Profile create(int workerCount, Set<Capability> capabilities, double... micros) {
    Map<WorkUnit, Double> costs = new EnumMap<>(WorkUnit.class);
    for (WorkUnit unit : WorkUnit.values()) {
      costs.put(unit, micros[unit.ordinal()]);
    }
    return new Profile(workerCount, capabilities, costs, Map.of());
  }
}
