package dev.shunter.cluster.simulation;

/** A checker has found that a promise is broken. */
final class InvariantViolation extends RuntimeException {
  private static final long serialVersionUID = 1L;

  final Invariant invariant;

  enum Invariant {
    DURABILITY,
    EXACTLY_ONCE,
    MONOTONIC_VERSIONS,
    SAME_MODEL,
    ONE_LOG,
    NO_FORGOTTEN_VOTE,
    NO_FORGOTTEN_ENTRY,
    BUDGET,
    LIVENESS
  }

  InvariantViolation(Invariant invariant, String format, Object... arguments) {
    super(invariant + ": " + format.formatted(arguments));
    this.invariant = invariant;
  }
}
