package dev.shunter.connector.clickhouse.http;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;

/** A statement failed its own check that no merge or mutation has replaced a part that it names. */
public final class PartReplacedException extends SqlException {
  /** The message that the check must throw. */
  public static final String MESSAGE = "a pinned part was replaced";

  PartReplacedException() {
    super(SqlState.SERIALIZATION_FAILURE, MESSAGE);
  }
}
