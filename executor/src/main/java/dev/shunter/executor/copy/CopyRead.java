package dev.shunter.executor.copy;

import dev.shunter.core.function.EvaluationContext;
import org.jspecify.annotations.Nullable;

/** The access of one run to the copies of one backend. Thread-safe. */
@FunctionalInterface
public interface CopyRead {
  /**
   * Returns null if the fragment with the values of {@code context} must run in the backend. May
   * wait for a validation until the context is cancelled.
   */
  @Nullable CopiedRows acquireCopies(EvaluationContext context);
}
