package dev.shunter.cluster;

/**
 * The formats of Raft entries and peer messages, oldest first. A cluster adopts one as soon as
 * every member reads it, and a release that does not can then no longer join. A release that adds
 * stored state adds a constant: an earlier one would ignore or drop that state.
 */
public enum Protocol {
  /** Release 0.1.0, which has no definitions. */
  INITIAL(1),

  /** Up to release 38670cd3, which decodes every definition as a view. */
  VIEWS(2),

  /** Up to release ec65f4c2: the catalog has sections. */
  CATALOG(3),

  /** Saved tables and schemas, comments, team limits, and revisions of backends' tables. */
  SAVED_TABLES(4);

  private final int number;

  Protocol(int number) {
    this.number = number;
  }

  public static Protocol getNewest() {
    return values()[values().length - 1];
  }

  /** Returns the stored and transmitted number. */
  public int getNumber() {
    return number;
  }
}
