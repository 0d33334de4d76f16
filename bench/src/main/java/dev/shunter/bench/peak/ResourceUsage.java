package dev.shunter.bench.peak;

import dev.shunter.bench.environment.CpuMeter;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.load.LoadDriver;
import dev.shunter.sandbox.machine.Machine;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Named cumulative counters of a target, or their differences and ratios: CPU milliseconds per
 * process group, and the statements sent to and rows received from backends.
 */
public record ResourceUsage(
    Map<String, Double> cpuMillis, double statementCount, double transferredRowCount) {
  public static ResourceUsage readUsage(Target target) {
    double statementCount = target.hasBackendCounters() ? 0 : Double.NaN;
    double transferredRowCount = statementCount;
    for (Endpoint endpoint :
        target.hasBackendCounters() ? target.endpoints() : List.<Endpoint>of()) {
      try (Connection connection = endpoint.openConnection(LoadDriver.DEFAULT_TIMEOUT)) {
        List<String> sums =
            Answer.executeText(
                    connection,
                    "SELECT coalesce(sum(statement_count - saved_statement_count), 0), coalesce(sum(transferred_rows), 0) FROM shunter.backends")
                .getCells(0);
        statementCount += Double.parseDouble(sums.get(0));
        transferredRowCount += Double.parseDouble(sums.get(1));
      } catch (SQLException e) {
        System.out.println("Cannot read a planner's counters: " + e.getMessage());
        statementCount = Double.NaN;
        transferredRowCount = Double.NaN;
      }
    }
    return new ResourceUsage(
        CpuMeter.readCpuMillis(target.processGroups()), statementCount, transferredRowCount);
  }

  /** Returns {@code this + factor * other}. */
  public ResourceUsage addMultiple(ResourceUsage other, double factor) {
    Map<String, Double> sums = new LinkedHashMap<>(cpuMillis);
    other.cpuMillis.forEach((group, millis) -> sums.merge(group, factor * millis, Double::sum));
    return new ResourceUsage(
        sums,
        statementCount + factor * other.statementCount,
        transferredRowCount + factor * other.transferredRowCount);
  }

  public ResourceUsage subtractUsage(ResourceUsage other) {
    return addMultiple(other, -1);
  }

  public ResourceUsage divideBy(double divisor) {
    return new ResourceUsage(Map.of(), 0, 0).addMultiple(this, 1 / divisor);
  }

  /** Returns the CPU time of all groups but the driver. */
  public double getServerCpuMillis() {
    return cpuMillis.entrySet().stream()
        .filter(entry -> !entry.getKey().equals(CpuMeter.DRIVER_GROUP))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  /** Returns the CPU time of the servers' groups that include no planner, or NaN without one. */
  double getEngineCpuMillis() {
    return cpuMillis.entrySet().stream()
        .filter(
            entry ->
                !entry.getKey().equals(CpuMeter.DRIVER_GROUP)
                    && !entry.getKey().contains(Machine.PLANNERS))
        .mapToDouble(Map.Entry::getValue)
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  public List<String> getHeadings() {
    return Stream.concat(Stream.of("statements", "rows", "CPU ms"), cpuMillis.keySet().stream())
        .toList();
  }

  /** Returns the values under {@link #getHeadings}. */
  public List<Double> getCells() {
    return Stream.concat(
            Stream.of(statementCount, transferredRowCount, getServerCpuMillis()),
            cpuMillis.values().stream())
        .map(value -> Math.max(0, value))
        .toList();
  }
}
