package dev.shunter.systemtest.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** Reads query results as text, which shows numeric scale and the exact form of every value. */
public final class Queries {
  private Queries() {}

  public static void assertSqlState(String expectedState, Callable<?> query) {
    assertThatThrownBy(query::call)
        .isInstanceOfSatisfying(
            SQLException.class,
            error ->
                assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(expectedState));
  }

  /** Returns all rows; a NULL is a null element. */
  public static List<List<String>> readRows(
      Connection connection, String text, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      try (ResultSet result = statement.executeQuery()) {
        List<List<String>> rows = new ArrayList<>();
        while (result.next()) {
          List<String> row = new ArrayList<>();
          for (int position = 1; position <= result.getMetaData().getColumnCount(); position++) {
            row.add(result.getString(position));
          }
          rows.add(row);
        }
        return rows;
      }
    }
  }

  /** Returns the first value of the first row. */
  public static String readValue(Connection connection, String text, Object... parameters)
      throws SQLException {
    return readRows(connection, text, parameters).getFirst().getFirst();
  }
}
