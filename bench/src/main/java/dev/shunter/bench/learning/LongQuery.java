package dev.shunter.bench.learning;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.load.Answer;
import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.Sandbox;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** A query that scans a stand-in, whose scans are slowed so that it takes a chosen time. */
final class LongQuery implements AutoCloseable {
  static final String BACKEND = "events";
  static final String FILTERED_COLUMN = "delay_minutes";
  static final Query QUERY =
      Query.createAdHoc(
          "long_query",
          """
      SELECT k.mode, count(*) FROM events.carrier_events e JOIN sales.carriers k ON k.carrier_id = e.carrier_id
      WHERE e.delay_minutes = 17 GROUP BY 1""");

  private static final int CALIBRATION_COUNT = 3;

  private final Sandbox sandbox;
  private double factorPerSecond = 1;

  /** Calibrates the slowdown under a policy that trains nothing. */
  LongQuery(BenchEnvironment environment) throws SQLException {
    sandbox = environment.getSandbox();
    try (Connection connection = environment.listPlanners("push").getFirst().openConnection()) {
      for (int index = 0; index < CALIBRATION_COUNT; index++) {
        setDuration(Duration.ofSeconds(1));
        long startNanos = System.nanoTime();
        Answer.executeQuery(connection, QUERY);
        factorPerSecond *= 1e9 / (System.nanoTime() - startNanos);
      }
    }
  }

  void setDuration(Duration duration) {
    sandbox.slow(BACKEND, "scan", factorPerSecond * duration.toSeconds());
  }

  @Override
  public void close() {
    sandbox.slow(BACKEND, "scan", 1);
  }
}
