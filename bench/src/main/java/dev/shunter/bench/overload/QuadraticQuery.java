package dev.shunter.bench.overload;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.bench.workload.Query;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** A join without an equality, which keeps a real row store busy for a chosen time. */
public final class QuadraticQuery {
  private static final int CALIBRATION_ROW_COUNT = 6000;

  private QuadraticQuery() {}

  /** Returns the query that takes about {@code duration} at an otherwise idle {@code endpoint}. */
  public static Query calibrateQuery(Endpoint endpoint, Duration duration) throws SQLException {
    try (Connection connection = endpoint.openConnection()) {
      long startNanos = System.nanoTime();
      Answer.executeQuery(connection, createQuery(CALIBRATION_ROW_COUNT));
      double factor = (double) duration.toNanos() / (System.nanoTime() - startNanos);
      return createQuery((int) (CALIBRATION_ROW_COUNT * Math.sqrt(factor)));
    }
  }

  private static Query createQuery(int rowCount) {
    return Query.createAdHoc(
        "long_query",
        """
        SELECT count(*) FROM sales.orders a JOIN sales.orders b ON a.total_amount < b.total_amount
        WHERE a.order_id <= %1$d AND b.order_id <= %1$d"""
            .formatted(rowCount));
  }
}
