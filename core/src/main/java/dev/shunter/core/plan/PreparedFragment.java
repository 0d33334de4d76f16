package dev.shunter.core.plan;

import dev.shunter.core.function.EvaluationContext;

/** A fragment in a backend's native form. Immutable, and shared by concurrent executions. */
public interface PreparedFragment {
  /** Returns the native text for EXPLAIN, with placeholders and without secrets. */
  String getNativeText();

  /** Tests whether the backend's result can be read as several concurrent ranges. */
  default boolean isSplittable() {
    return false;
  }

  /**
   * Returns a fragment that may return a group of its topmost aggregate in several rows, each over
   * a part of the group. The caller merges these.
   */
  default PreparedFragment allowPartialGroups() {
    return this;
  }

  default boolean hasPartialGroups() {
    return false;
  }

  /** Tests, without I/O, whether the backend evaluates the fragment in {@code context}. */
  default boolean acceptsContext(EvaluationContext context) {
    return true;
  }
}
