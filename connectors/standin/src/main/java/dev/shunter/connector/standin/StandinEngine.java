package dev.shunter.connector.standin;

import dev.shunter.connector.postgresql.wire.ServerErrorException;
import dev.shunter.connector.postgresql.wire.WireEngine;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.error.SqlException;
import java.util.List;

/** A stand-in's commands and errors. */
final class StandinEngine implements WireEngine {
  @Override
  public List<String> getSettings() {
    return List.of();
  }

  @Override
  public List<String> formatTimeoutSettings(int timeoutMillis, int serverMajorVersion) {
    return List.of("statement_timeout = " + timeoutMillis);
  }

  @Override
  public String getBeginCommand() {
    return "BEGIN";
  }

  @Override
  public String getEndCommand() {
    return "ROLLBACK";
  }

  @Override
  public boolean isPostgres() {
    return false;
  }

  /** DuckDB's errors are not PostgreSQL's, and may concern rows that the query never selects. */
  @Override
  public SqlException translateError(String backendName, ServerErrorException error) {
    return new PushdownRejectedException(backendName, String.valueOf(error.getMessage()));
  }
}
