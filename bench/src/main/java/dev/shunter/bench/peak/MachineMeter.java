package dev.shunter.bench.peak;

import dev.shunter.bench.environment.CpuMeter;
import dev.shunter.bench.load.WorkerAddress;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.machine.Machine;
import dev.shunter.sandbox.machine.MachineCounters;
import dev.shunter.sandbox.process.HostAssignment;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads the counters of the machines that take part in a run. */
final class MachineMeter {
  /**
   * A machine's counters, or their increase.
   *
   * @param role what the machine runs, such as planners or sales+events
   * @param counters null if they could not be read
   */
  record Reading(String host, String role, @Nullable MachineCounters counters) {}

  private record Source(String host, String role, Callable<MachineCounters> counters) {}

  private final Map<String, Source> sourcesByHost = new LinkedHashMap<>();

  /** Unless {@code usesBackends}, the reference is the target, and so counts instead of them. */
  MachineMeter(Sandbox sandbox, boolean usesBackends, List<WorkerAddress> workers) {
    for (Machine machine : sandbox.listMachines()) {
      List<String> roles =
          machine.roles().stream()
              .filter(role -> role.equals(Machine.REFERENCE) != usesBackends)
              .toList();
      String host = machine.monitor().host();
      if (!roles.isEmpty()) {
        addSource(host, String.join("+", roles), machine.monitor()::fetchCounters);
      }
    }
    HostAssignment hosts = sandbox.getSpecification().hosts();
    addSource(
        hosts.localHost(),
        hosts.hasSeveralHosts() ? CpuMeter.DRIVER_GROUP : "all",
        () -> MachineCounters.readCounters(hosts.localHost()));
    workers.forEach(
        worker ->
            addSource(worker.host(), CpuMeter.DRIVER_GROUP, worker.getMonitor()::fetchCounters));
  }

  List<Reading> readCounters() {
    Map<String, MachineCounters> countersByHost = new ConcurrentHashMap<>();
    Tasks.runConcurrently(
        "read the machines' counters",
        sourcesByHost.values(),
        source -> {
          try {
            countersByHost.put(source.host(), source.counters().call());
          } catch (IOException | SandboxException exception) {
            System.out.printf("Cannot read the counters of %s: %s%n", source.host(), exception);
          }
        });
    return sourcesByHost.values().stream()
        .map(source -> new Reading(source.host(), source.role(), countersByHost.get(source.host())))
        .toList();
  }

  /** Returns the increase since an earlier {@link #readCounters}. */
  List<Reading> readIncrease(List<Reading> start) {
    List<Reading> increases = new ArrayList<>();
    for (Reading end : readCounters()) {
      MachineCounters earlier = start.get(increases.size()).counters();
      increases.add(
          new Reading(
              end.host(),
              end.role(),
              earlier == null || end.counters() == null
                  ? null
                  : end.counters().subtractCounters(earlier)));
    }
    return increases;
  }

  /** Returns the busy milliseconds per role, which are NaN if one of its machines is missing. */
  static Map<String, Double> sumBusyMillis(List<Reading> readings) {
    Map<String, Double> millisByRole = new LinkedHashMap<>();
    readings.forEach(
        reading ->
            millisByRole.merge(
                reading.role(),
                reading.counters() == null ? Double.NaN : reading.counters().getBusyMillis(),
                Double::sum));
    return millisByRole;
  }

  private void addSource(String host, String role, Callable<MachineCounters> counters) {
    sourcesByHost.putIfAbsent(host, new Source(host, role, counters));
  }
}
