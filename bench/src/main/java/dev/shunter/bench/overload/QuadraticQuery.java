package dev.shunter.bench.overload;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.workload.Query;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.IntFunction;

/** A join without an equality, which keeps the row store busy for a chosen time. */
public final class QuadraticQuery {
  private static final int CALIBRATION_ROW_COUNT = 6000;

  private QuadraticQuery() {}

  /**
   * Returns queries, by the first key that they read, that take about {@code duration} at an
   * otherwise idle {@code endpoint}.
   */
  public static IntFunction<Query> calibrateQueries(Endpoint endpoint, Duration duration)
      throws SQLException {
    try (Connection connection = endpoint.openConnection()) {
      long startNanos = System.nanoTime();
      Answer.executeQuery(connection, createQuery(0, CALIBRATION_ROW_COUNT));
      double factor = (double) duration.toNanos() / (System.nanoTime() - startNanos);
      return firstKey -> createQuery(firstKey, (int) (CALIBRATION_ROW_COUNT * Math.sqrt(factor)));
    }
  }

  private static Query createQuery(int firstKey, int rowCount) {
    return Query.createAdHoc(
        "long_query",
        """
        SELECT count(*) FROM sales.orders a JOIN sales.orders b ON (a.order_id + b.order_id) %% 7 = 0
        WHERE a.order_id BETWEEN %1$d AND %2$d AND b.order_id BETWEEN %1$d AND %2$d"""
            .formatted(firstKey, firstKey + rowCount));
  }
}
