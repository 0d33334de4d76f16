package dev.shunter.executor.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The evaluation of one of an operator's inputs.
 *
 * @param fragmentMask the {@link CompiledNode#fragmentMask} of that input
 */
public record Branch(long fragmentMask, Runnable work) {
  /**
   * Runs all branches and returns when all have ended. A branch runs on the calling thread before
   * the others if that delays no statement; only branches with independent statements get threads.
   */
  public static void runAll(Scope scope, List<Branch> branches) {
    List<Branch> remaining = new ArrayList<>(branches);
    while (!remaining.isEmpty()) {
      int index = remaining.size() == 1 ? 0 : findLeadingBranch(scope, remaining);
      if (index < 0) {
        runConcurrently(scope.run(), remaining);
        return;
      }
      remaining.remove(index).work.run();
    }
  }

  /** Returns the branch with the fewest unfinished fragments that can go first, or -1. */
  private static int findLeadingBranch(Scope scope, List<Branch> branches) {
    long unfinishedMask =
        ~(scope.getFinishedFragmentMask() | scope.run().getFragmentRunner().getLocalFragmentMask());
    long allMask = 0;
    for (Branch branch : branches) {
      allMask |= branch.fragmentMask & unfinishedMask;
    }
    int leadingIndex = -1;
    int leadingCount = Integer.MAX_VALUE;
    for (int index = 0; index < branches.size() && leadingCount > 0; index++) {
      long mask = branches.get(index).fragmentMask & unfinishedMask;
      if (Long.bitCount(mask) < leadingCount
          && isPrerequisiteOfAll(scope.run(), mask, allMask & ~mask)) {
        leadingIndex = index;
        leadingCount = Long.bitCount(mask);
      }
    }
    return leadingIndex;
  }

  private static boolean isPrerequisiteOfAll(RunContext run, long mask, long dependentMask) {
    for (long rest = dependentMask; rest != 0; rest &= rest - 1) {
      if ((mask & ~run.getPrerequisiteMask(Long.numberOfTrailingZeros(rest))) != 0) {
        return false;
      }
    }
    return true;
  }

  private static void runConcurrently(RunContext run, List<Branch> branches) {
    AtomicReference<@Nullable RuntimeException> failure = new AtomicReference<>();
    Semaphore finishedThreads = new Semaphore(0);
    for (Branch branch : branches.subList(1, branches.size())) {
      Thread.startVirtualThread(
          () -> {
            try {
              run.runBusy(() -> run.getAccount().runTask(() -> branch.runCatching(run, failure)));
            } finally {
              finishedThreads.release();
            }
          });
    }
    branches.getFirst().runCatching(run, failure);
    run.runIdle(() -> finishedThreads.acquireUninterruptibly(branches.size() - 1));
    RuntimeException exception = failure.get();
    if (exception != null) {
      run.getFailure().throwIfCancelled();
      throw exception;
    }
  }

  private void runCatching(RunContext run, AtomicReference<@Nullable RuntimeException> failure) {
    try {
      work.run();
    } catch (RuntimeException | Error error) {
      failure.set(run.reportFailure(error));
    }
  }
}
