package dev.shunter.bench.load;

import dev.shunter.sandbox.data.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A planner's own record of one query, from the view {@code shunter.queries}. */
public record Observation(
    String classId, String planId, String placement, double elapsedMillis, double executionMillis) {
  public static String readLastId(Connection connection) throws SQLException {
    return Answer.executeText(connection, "SHOW shunter.last_observation_id").rows().getFirst();
  }

  /** Reads the record of the connection's last query that used a backend. */
  public static Observation readLast(Connection connection) throws SQLException {
    String id = readLastId(connection);
    Answer answer =
        Answer.executeText(
            connection,
            "SELECT class_id, plan_id, placement, elapsed_ms, execution_ms FROM shunter.local_queries WHERE observation_id = "
                + Sql.quoteLiteral(id));
    if (answer.rows().isEmpty()) {
      throw new SQLException("shunter.queries has no row for observation " + id);
    }
    List<String> cells = answer.getCells(0);
    return new Observation(
        cells.get(0),
        cells.get(1),
        cells.get(2),
        Double.parseDouble(cells.get(3)),
        Double.parseDouble(cells.get(4)));
  }
}
