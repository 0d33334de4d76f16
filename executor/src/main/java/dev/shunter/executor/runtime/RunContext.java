package dev.shunter.executor.runtime;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.executor.runtime.FragmentRunner.FragmentInputs;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** The state that all operators of one run share. Thread-safe. */
public final class RunContext {
  /** Makes every fragment a prerequisite of every other, so that none gets its own thread. */
  private static final long[] SEQUENTIAL_MASKS =
      LongStream.generate(() -> -1).limit(Long.SIZE).toArray();

  private final WorkAccount account;
  private final FragmentRunner fragmentRunner;
  private final long[] prerequisiteMasks;
  private final NodeCounters nodeCounters;
  private final AtomicLong busyNanos = new AtomicLong();

  /**
   * Creates the context of a run.
   *
   * @param account its token is cancelled with the first error of any thread
   * @param prerequisiteMasks for each bit of a fragment mask, the fragments that its inputs need
   */
  public RunContext(
      WorkAccount account,
      FragmentRunner fragmentRunner,
      long[] prerequisiteMasks,
      NodeCounters nodeCounters) {
    this.account = account;
    this.fragmentRunner = fragmentRunner;
    this.prerequisiteMasks = prerequisiteMasks;
    this.nodeCounters = nodeCounters;
  }

  public FragmentRunner getFragmentRunner() {
    return fragmentRunner;
  }

  public WorkAccount getAccount() {
    return account;
  }

  public TaskOptions getTaskOptions() {
    return account.getSite().getTaskOptions();
  }

  public int getWorkerCount() {
    return account.getSite().getSlotCount();
  }

  /** Returns the elapsed time of all threads of the run, minus the time that they waited. */
  public long getBusyNanos() {
    return Math.max(0, busyNanos.get() - account.getQueuedNanos());
  }

  /** Stops the subtree of {@code flag}, including statements that have returned no row yet. */
  public void stopSubtree(StopFlag flag) {
    flag.stop();
    fragmentRunner.abortStoppedStatements();
  }

  /** Runs the work of a thread, whose elapsed time counts as busy. */
  public void runBusy(Runnable work) {
    long startNanos = System.nanoTime();
    try {
      work.run();
    } finally {
      busyNanos.addAndGet(System.nanoTime() - startNanos);
    }
  }

  /** Excludes time within {@link #runBusy} from the busy time. */
  public void addIdleNanos(long nanos) {
    busyNanos.addAndGet(-nanos);
  }

  /**
   * Fails the whole run, unless {@code error} is a {@link StopSignal}, and returns the exception to
   * throw in its stead.
   */
  public RuntimeException reportFailure(Throwable error) {
    if (error instanceof StopSignal signal) {
      return signal;
    }
    SqlException exception =
        switch (error) {
          case SqlException sqlException -> sqlException;
          case OutOfMemoryError _ ->
              new SqlException(SqlState.OUT_OF_MEMORY, "out of memory", error);
          case StackOverflowError _ ->
              new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", error);
          default -> new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + error, error);
        };
    getFailure().cancel(exception);
    return exception;
  }

  /** Creates the context of a plan whose fragments are {@code leaves}, which never block. */
  public static RunContext createOverLeaves(
      WorkAccount account, LeafSource leaves, NodeCounters nodeCounters) {
    FragmentRunner replay =
        new FragmentRunner() {
          @Override
          public long getInputCap(int fragmentIndex) {
            return Long.MAX_VALUE;
          }

          @Override
          public void runFragment(
              int fragmentIndex, FragmentInputs inputs, Scope scope, BatchSink sink) {
            throw new IllegalStateException(
                "fragment " + fragmentIndex + " is a leaf without a backend");
          }

          @Override
          public boolean runOnCopies(
              int fragmentIndex, FragmentInputs inputs, Scope scope, BatchSink sink) {
            leaves.produceRows(fragmentIndex, scope, sink);
            return true;
          }

          @Override
          public void abortStoppedStatements() {}
        };
    return new RunContext(account, replay, SEQUENTIAL_MASKS, nodeCounters);
  }

  /** Runs a wait, which needs no CPU slot and does not count as busy. */
  public void runIdle(Runnable wait) {
    long startNanos = System.nanoTime();
    WorkMeter.getCurrent().runBlocking(wait);
    addIdleNanos(System.nanoTime() - startNanos);
  }

  QueryResources getResources() {
    return account.getResources();
  }

  CancellationToken getFailure() {
    return account.getCancellation();
  }

  NodeCounters getNodeCounters() {
    return nodeCounters;
  }

  long getPrerequisiteMask(int fragmentBit) {
    return prerequisiteMasks[fragmentBit];
  }
}
