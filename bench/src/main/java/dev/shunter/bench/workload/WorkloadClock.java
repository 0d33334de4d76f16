package dev.shunter.bench.workload;

/** The times that moving windows and short-lived templates follow. Thread-safe. */
@FunctionalInterface
public interface WorkloadClock {
  /** The name of the time since the run began. Any other name is the label of a write stream. */
  String RUN = "run";

  WorkloadClock STOPPED = _ -> 0;

  /** Returns the whole seconds of the run, or of its schedule that a write stream has committed. */
  long getSeconds(String name);
}
