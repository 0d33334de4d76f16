package dev.shunter.model;

/** The units of work of the additive cost model, with the cost assumed before any measurement. */
public enum WorkFeature {
  STATEMENT(400_000),
  /** The fixed cost of a scan, join, aggregate or sort, which an engine has to plan and set up. */
  OPERATOR(50_000),
  /** The fixed cost of a key set or a sent table. */
  INPUT(100_000),
  /**
   * One of the first thousand keys. An engine looks up few keys singly, and hashes or merges many.
   */
  SEARCHED_KEY(2_000),
  /** A key of a bind join or of an index join. */
  SENT_KEY(700),
  /** A row that is found through an index, a sort key or a partition key. */
  INDEXED_ROW(400),
  /** The extra cost of each of the first thousand such rows, which share no pages or buffers. */
  FIRST_INDEXED_ROW(500),
  SCANNED_ROW(40),
  /**
   * A row that is tested against the keys of a join, unless the engine's index finds single rows.
   */
  JOIN_SCANNED_ROW(5),
  JOINED_ROW(100),
  AGGREGATED_ROW(40),
  GROUP(100),
  SORTED_ROW(80),
  SENT_VALUE(400),
  RETURNED_VALUE(120);

  public static final int COUNT = values().length;

  private final double priorNanos;

  WorkFeature(double priorNanos) {
    this.priorNanos = priorNanos;
  }

  /** Tests whether the feature counts stored or intermediate rows, which parallel ranges divide. */
  public boolean isPerRow() {
    return switch (this) {
      case STATEMENT, OPERATOR, INPUT, SEARCHED_KEY, SENT_VALUE -> false;
      default -> true;
    };
  }

  /** Tests whether the feature is independent of the amount of data. */
  public boolean isFixed() {
    return this == STATEMENT || this == OPERATOR || this == INPUT;
  }

  public double getPriorNanos() {
    return priorNanos;
  }
}
