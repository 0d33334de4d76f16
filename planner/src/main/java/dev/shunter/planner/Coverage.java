package dev.shunter.planner;

/** What one execution knows about running its query on copies alone. */
public enum Coverage {
  /** Copies lack some of its rows, or it may not read them. */
  NONE,
  /** Copies may have all its rows. */
  POSSIBLE,
  /** They have them, but the local plan has exceeded its limit of work. */
  COSTLY
}
