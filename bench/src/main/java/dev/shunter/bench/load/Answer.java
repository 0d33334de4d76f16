package dev.shunter.bench.load;

import dev.shunter.bench.workload.Query;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.postgresql.jdbc.PgResultSet;

/**
 * A query's result in a form that is the same for text and binary transfer.
 *
 * @param rows each row's cells, separated by {@link #CELL_SEPARATOR}; numerics keep their scale
 */
public record Answer(List<ResultColumn> columns, List<String> rows) {
  static final String CELL_SEPARATOR = "\u001f";

  /** No PostgreSQL text contains NUL. */
  public static final String NULL_CELL = "\0";

  /**
   * The description of a result column.
   *
   * @param jdbcType a constant of {@link Types}
   * @param typeOid PostgreSQL's type, or 0 if the server has another protocol
   */
  public record ResultColumn(String name, int jdbcType, int typeOid) {
    public boolean isFloatingPoint() {
      return jdbcType == Types.DOUBLE || jdbcType == Types.REAL;
    }

    public boolean isDecimal() {
      return jdbcType == Types.NUMERIC || jdbcType == Types.DECIMAL;
    }
  }

  private interface ResultReader<T> {
    T readResult(Statement statement, ResultSet result) throws SQLException;
  }

  /** Runs a query as a prepared statement if it has parameters, and as a plain one otherwise. */
  public static Answer executeQuery(Connection connection, Query query) throws SQLException {
    return executeAndRead(connection, query, (_, result) -> readAnswer(result));
  }

  /** Also adds the messages of the server's notices to {@code notices}. */
  public static Answer executeQuery(Connection connection, Query query, Set<String> notices)
      throws SQLException {
    return executeAndRead(
        connection,
        query,
        (statement, result) -> {
          Answer answer = readAnswer(result);
          for (SQLWarning notice = statement.getWarnings();
              notice != null;
              notice = notice.getNextWarning()) {
            notices.add(notice.getMessage());
          }
          return answer;
        });
  }

  /** Receives all rows without decoding them, and returns their number. */
  static int countRows(Connection connection, Query query) throws SQLException {
    return executeAndRead(
        connection,
        query,
        (_, result) -> {
          int rowCount = 0;
          while (result.next()) {
            rowCount++;
          }
          return rowCount;
        });
  }

  public static Answer executeText(Connection connection, String text) throws SQLException {
    return executeQuery(connection, Query.createAdHoc("", text));
  }

  public List<String> getCells(int rowIndex) {
    return List.of(rows.get(rowIndex).split(CELL_SEPARATOR, -1));
  }

  private static <T> T executeAndRead(Connection connection, Query query, ResultReader<T> reader)
      throws SQLException {
    if (query.parameters().isEmpty()) {
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        return reader.readResult(statement, statement.executeQuery(query.text()));
      }
    }
    try (PreparedStatement statement = connection.prepareStatement(query.text())) {
      for (int index = 0; index < query.parameters().size(); index++) {
        statement.setObject(index + 1, query.parameters().get(index));
      }
      return reader.readResult(statement, statement.executeQuery());
    }
  }

  private static Answer readAnswer(ResultSet result) throws SQLException {
    ResultSetMetaData metadata = result.getMetaData();
    List<ResultColumn> columns = new ArrayList<>(metadata.getColumnCount());
    for (int number = 1; number <= metadata.getColumnCount(); number++) {
      // getColumnTypeName would send a catalog query.
      int typeOid =
          result instanceof PgResultSet postgresResult ? postgresResult.getColumnOID(number) : 0;
      columns.add(
          new ResultColumn(
              metadata.getColumnLabel(number), metadata.getColumnType(number), typeOid));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner(CELL_SEPARATOR);
      for (int index = 0; index < columns.size(); index++) {
        row.add(readCell(result, index + 1, columns.get(index)));
      }
      rows.add(row.toString());
    }
    return new Answer(columns, rows);
  }

  private static String readCell(ResultSet result, int number, ResultColumn column)
      throws SQLException {
    Object value =
        switch (column.jdbcType()) {
          case Types.NUMERIC, Types.DECIMAL -> result.getBigDecimal(number);
          case Types.DOUBLE -> result.getDouble(number);
          case Types.REAL -> result.getFloat(number);
          case Types.BIT, Types.BOOLEAN -> result.getBoolean(number);
          case Types.TIMESTAMP -> result.getTimestamp(number);
          default -> result.getString(number);
        };
    if (result.wasNull()) {
      return NULL_CELL;
    }
    return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
  }
}
