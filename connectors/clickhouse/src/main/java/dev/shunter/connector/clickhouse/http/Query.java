package dev.shunter.connector.clickhouse.http;

import dev.shunter.connector.clickhouse.format.ExternalTable;
import dev.shunter.core.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement for ClickHouse.
 *
 * @param threadCount the threads that the planner considers worthwhile
 * @param isRejectable whether Shunter can evaluate part of it itself, if ClickHouse fails to
 * @param nativeParameters the URL parameters of a native query; null for a generated statement
 */
public record Query(
    String text,
    List<ExternalTable> tables,
    List<Type> resultTypes,
    int threadCount,
    boolean isRejectable,
    @Nullable String nativeParameters) {
  public Query(
      String text,
      List<ExternalTable> tables,
      List<Type> resultTypes,
      int threadCount,
      boolean isRejectable) {
    this(text, tables, resultTypes, threadCount, isRejectable, null);
  }

  Query prependText(String prefix) {
    return new Query(
        prefix + text, tables, resultTypes, threadCount, isRejectable, nativeParameters);
  }

  Query appendClause(String clause) {
    return new Query(
        text + clause, tables, resultTypes, threadCount, isRejectable, nativeParameters);
  }
}
