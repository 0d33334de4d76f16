package dev.shunter.bench.answer;

/** The engines that can evaluate a query in each past state of the backends. */
public enum ReferenceEngine {
  /** See {@link VersionedTables}. */
  POSTGRESQL,
  /** See {@link VersionedFiles}. */
  DUCKDB;

  /**
   * Returns the statements after which a session sees the first {@code commitCount} commits of a
   * stream, in a search of the counts from {@code lowestCount} to {@code highestCount}.
   */
  String formatSetState(String streamLabel, int commitCount, int lowestCount, int highestCount) {
    return switch (this) {
      case POSTGRESQL ->
          "SET state.%1$s = %2$d; SET lowest.%1$s = %3$d; SET highest.%1$s = %4$d;"
              .formatted(streamLabel, commitCount, lowestCount, highestCount);
      case DUCKDB -> "SET VARIABLE %s = %d;".formatted(streamLabel, commitCount);
    };
  }

  /** Tests whether a query sends a notice "LABEL NUMBER" for each commit that it depends on. */
  boolean reportsCommits() {
    return this == POSTGRESQL;
  }
}
