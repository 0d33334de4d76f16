package dev.shunter.executor.runtime;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Continues nested operators on a new thread before the stack is exhausted. A stack overflow could
 * interrupt an update of state that other queries share, such as a queue or a connection.
 */
final class StackGuard {
  /** Each level takes up to about 2 kB of a stack of 1 MB. */
  private static final int MAXIMUM_DEPTH = 100;

  private static final ThreadLocal<StackGuard> CURRENT = ThreadLocal.withInitial(StackGuard::new);

  private int depth;

  private StackGuard() {}

  /** Runs one level of {@code run}'s plan, and returns when it has ended. */
  static void runNested(RunContext run, Runnable work) {
    StackGuard guard = CURRENT.get();
    if (guard.depth == MAXIMUM_DEPTH) {
      runOnNewThread(run, work);
      return;
    }
    guard.depth++;
    try {
      work.run();
    } finally {
      guard.depth--;
    }
  }

  private static void runOnNewThread(RunContext run, Runnable work) {
    AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    Semaphore end = new Semaphore(0);
    Thread.startVirtualThread(
        () -> {
          try {
            run.runBusy(() -> run.getAccount().runTask(work));
          } catch (RuntimeException exception) {
            failure.set(exception);
          } catch (Error error) {
            failure.set(run.reportFailure(error));
          } finally {
            end.release();
          }
        });
    run.runIdle(end::acquireUninterruptibly);
    if (failure.get() instanceof RuntimeException exception) {
      throw exception;
    }
  }
}
