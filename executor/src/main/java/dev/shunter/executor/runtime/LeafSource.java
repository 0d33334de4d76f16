package dev.shunter.executor.runtime;

import dev.shunter.core.vector.BatchSink;

/** Supplies the rows of the fragments of a plan that runs entirely in Shunter. */
@FunctionalInterface
public interface LeafSource {
  /** Calls {@code sink} as an {@link Operator} does. */
  void produceRows(int fragmentIndex, Scope scope, BatchSink sink);
}
