package dev.shunter.sql.analyzer;

import dev.shunter.core.error.SqlException;

/**
 * The analysis has failed with the current types of a view's inferred columns. It may succeed with
 * the types that the view keeps for its readers.
 */
final class WidenedViewException extends RuntimeException {
  final SqlException error;

  WidenedViewException(SqlException error) {
    super(error);
    this.error = error;
  }
}
