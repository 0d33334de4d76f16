package dev.shunter.bench.faults;

/** The faults of a run, in groups. The faults of one group overlap. */
interface FaultSource extends AutoCloseable {
  /** Returns when the cluster has recovered from the next group; false if no group was left. */
  boolean runNextGroup() throws InterruptedException;

  @Override
  default void close() {}
}
