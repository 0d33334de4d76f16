package dev.shunter.sandbox.standin;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.Batch;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A bounded queue of batches from a worker to a session, which any thread can fail. */
final class ResultChannel implements Iterator<Batch> {
  private static final int CAPACITY = 8;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition change = lock.newCondition();
  private final Queue<Batch> batches = new ArrayDeque<>();
  private volatile @Nullable SqlException failure;
  private boolean isFinished;

  /** Adds a batch when there is room, or throws the failure. */
  void add(Batch batch) {
    runWhen(
        () -> batches.size() < CAPACITY || failure != null,
        () -> {
          throwIfFailed();
          batches.add(batch);
          // A partial batch is the last one, and is released by markFinished.
          if (batch.isFull()) {
            change.signalAll();
          }
        });
  }

  void sleepUnlessFailed(long nanos) {
    lock.lock();
    try {
      for (long remainingNanos = nanos; remainingNanos > 0 && failure == null; ) {
        remainingNanos = change.awaitNanos(remainingNanos);
      }
      throwIfFailed();
    } catch (InterruptedException exception) {
      throw new SqlException(SqlState.ADMIN_SHUTDOWN, "the worker was interrupted", exception);
    } finally {
      lock.unlock();
    }
  }

  /** Returns false, and changes nothing, if the result has already failed or finished. */
  boolean fail(SqlException reason) {
    lock.lock();
    try {
      if (isFinished || failure != null) {
        return false;
      }
      failure = reason;
      change.signalAll();
      return true;
    } finally {
      lock.unlock();
    }
  }

  @Nullable SqlException getFailure() {
    return failure;
  }

  /** Signals that the worker no longer uses the connection. */
  void markFinished() {
    runWhen(
        () -> true,
        () -> {
          isFinished = true;
          change.signalAll();
        });
  }

  void waitUntilFinished() {
    runWhen(() -> isFinished, () -> {});
  }

  /** Runs an action that must not overlap the connection's next statement. */
  void runUnlessFinished(Runnable action) {
    runWhen(
        () -> true,
        () -> {
          if (!isFinished) {
            action.run();
          }
        });
  }

  /** Waits for a batch or the end, and throws the failure once the worker has finished. */
  void waitForRows() {
    runWhen(() -> isFinished || (failure == null && !batches.isEmpty()), this::throwIfFailed);
  }

  @Override
  public boolean hasNext() {
    lock.lock();
    try {
      waitForRows();
      return !batches.isEmpty();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public Batch next() {
    lock.lock();
    try {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      change.signalAll();
      return batches.remove();
    } finally {
      lock.unlock();
    }
  }

  private void runWhen(BooleanSupplier condition, Runnable action) {
    lock.lock();
    try {
      while (!condition.getAsBoolean()) {
        change.awaitUninterruptibly();
      }
      action.run();
    } finally {
      lock.unlock();
    }
  }

  private void throwIfFailed() {
    SqlException reason = failure;
    if (reason != null) {
      throw reason;
    }
  }
}
