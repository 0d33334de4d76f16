package dev.shunter.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.environment.BenchEnvironment;
import dev.shunter.bench.environment.EnvironmentOptions;
import dev.shunter.sandbox.engine.TableRows;
import dev.shunter.sandbox.engine.WriteSession;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The ledger check of {@code bench peak}. */
class WriteLoadTest {
  /** KA40 = KC31: the suspected cause of a violation without a wrong answer. */
  @Test
  void countsNoViolationForAFailedCommit() throws Exception {
    CountDownLatch failure = new CountDownLatch(1);
    WriteSession session =
        new WriteSession() {
          @Override
          public void insertRows(List<TableRows> batches) {}

          @Override
          public void updateRow(TableRows row, String columnName) throws SQLException {
            failure.countDown();
            throw new SQLException("injected failure");
          }
        };
    Target target =
        new Target("none", List.of(), Map.of(), false, UnaryOperator.identity(), _ -> session);
    EnvironmentOptions options =
        CommandLine.populateCommand(
            new EnvironmentOptions(),
            "--data=" + SharedFixtures.getDataset().directory(),
            "--planners=0");
    try (BenchEnvironment environment = new BenchEnvironment(options)) {
      WriteLoad load = new WriteLoad(environment, target, false);
      try (load) {
        assertThat(failure.await(60, TimeUnit.SECONDS)).as("an update has failed").isTrue();
      }
      LedgerCheck check = load.checkLedgers();
      assertThat(check.violations()).isEmpty();
      assertThat(check.writerFailures()).isNotEmpty().allMatch(text -> text.contains("injected"));
    }
  }
}
