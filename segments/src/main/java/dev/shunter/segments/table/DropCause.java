package dev.shunter.segments.table;

/** Why a copy has lost segments. */
public enum DropCause {
  EVICTION("others save more backend time per byte, or they save none"),
  DAMAGED_FILE("one of their files is damaged"),
  NEW_VERSION("the table has changed, and has no change feed"),
  FEED_GAP("the change feed cannot report the changes since the copy's state"),
  UNKNOWN_VALUES("the change feed has reported a row without all held values"),
  MISSING_COLUMN("they lack a column by which the table's rows are changed"),
  OMITTED_TABLE("the table's definition or the backend's grants have changed"),
  DENIED_PART("the backend denies a file of the table"),
  NEW_TRACKING("the table's changes are now detected in another way"),
  NEW_PUBLISHER("this planner no longer publishes the backend"),
  FAILED_UPDATE("the table's changes could not be applied"),
  STALLED_UPDATE("no update has succeeded for a minute");

  private final String description;

  DropCause(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
