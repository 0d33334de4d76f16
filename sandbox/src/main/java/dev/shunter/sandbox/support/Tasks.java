package dev.shunter.sandbox.support;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.slf4j.LoggerFactory;

/** Runs steps that may throw checked exceptions, which become {@link SandboxException}s. */
public final class Tasks {
  /** A step without a result. */
  @FunctionalInterface
  public interface Action {
    void run() throws Exception;
  }

  /** A step for one element. */
  @FunctionalInterface
  public interface ElementAction<T> {
    void run(T element) throws Exception;
  }

  private Tasks() {}

  /** Returns the step's result; {@code purpose} completes the message "cannot ...". */
  public static <T> T callStep(String purpose, Callable<T> step) {
    try {
      return step.call();
    } catch (SandboxException exception) {
      throw exception;
    } catch (Exception exception) {
      throw new SandboxException("cannot " + purpose + ": " + exception, exception);
    }
  }

  public static void runStep(String purpose, Action step) {
    callStep(
        purpose,
        () -> {
          step.run();
          return true;
        });
  }

  /** Runs the action for all elements at once, awaits them all, and throws the first failure. */
  public static <T> void runConcurrently(
      String purpose, Collection<T> elements, ElementAction<T> action) {
    // SLF4J warns if several threads log while it initializes.
    LoggerFactory.getILoggerFactory();
    List<Future<?>> futures = new ArrayList<>();
    // Platform threads, because a call into DuckDB would pin a virtual thread's carrier.
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (T element : elements) {
        futures.add(executor.submit(() -> runStep(purpose, () -> action.run(element))));
      }
    }
    for (Future<?> future : futures) {
      if (future.state() == Future.State.FAILED) {
        throw future.exceptionNow() instanceof SandboxException exception
            ? exception
            : new SandboxException("cannot " + purpose, future.exceptionNow());
      }
    }
  }
}
