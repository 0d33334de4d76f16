package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.sandbox.engine.VersionedEngine;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PostgresConformanceTest extends ConnectorConformance {
  PostgresConformanceTest() {
    super(Engines.REAL, BackendKind.ROW_STORE);
  }

  @Test
  void splitsALongKeyListWithoutRepeatingARow() {
    String keys =
        IntStream.range(0, 20_000)
            .mapToObj(index -> String.valueOf(1 + index * 7 % 9001))
            .collect(Collectors.joining(","));
    BoundFragment lookups =
        harness.prepareQuery("SELECT id FROM numbers WHERE id IN (" + keys + ")");
    List<String> rows = new ArrayList<>();
    try (BackendSession session = harness.openSession(false, 4)) {
      lookups.executeIn(
          session,
          4,
          batch ->
              ConnectorHarness.formatRows(batch, lookups.plan().columns(), ZoneOffset.UTC, rows));
    }
    assertThat(rows).hasSize(9001).doesNotHaveDuplicates();
  }

  /** OPS1480. A statement with this many keys exports its snapshot. */
  @Test
  void repeatsAQueryWhoseExportedSnapshotHasEnded() throws SQLException {
    String keys =
        IntStream.range(0, 20_000).mapToObj(String::valueOf).collect(Collectors.joining(","));
    BoundFragment exporting =
        harness.prepareQuery("SELECT count(*) FROM numbers WHERE id IN (" + keys + ")");
    BoundFragment importing = harness.prepareQuery("SELECT count(*) FROM numbers");
    try (Connection connection = ((PostgresServer) getServer()).openConnection();
        BackendSession session = harness.openSession(true, 2)) {
      BatchSink importingSink =
          _ -> {
            Tasks.callStep("end the exporting session", () -> endTransactions(connection));
            importing.readRows(session);
          };
      assertThatThrownBy(() -> exporting.executeIn(session, 1, importingSink))
          .isInstanceOf(SnapshotChangedException.class);
    }
  }

  private static long endTransactions(Connection connection) throws SQLException {
    return Sql.queryLong(
        connection,
        "SELECT count(pg_terminate_backend(pid, 60000)) FROM pg_stat_activity"
            + " WHERE application_name = 'shunter' AND xact_start IS NOT NULL");
  }

  @Override
  protected Set<String> getPushedSections() {
    Set<String> sections =
        SqlSections.addToCommon(
            "folded-comparison",
            "numeric-division",
            "interval-multiple",
            "exact-average",
            "percentile",
            "navigation-window",
            "other-function",
            "other-aggregate",
            "error",
            "guarded-error");
    VersionedEngine engine = VersionedEngine.POSTGRESQL;
    if (!engine.getSelectedVersion().equals(engine.getNewestVersion())) {
      // Shunter keeps their uses of Unicode's case and of power.
      sections.removeAll(Set.of("like", "letter-case", "other-function"));
    }
    return sections;
  }

  @Override
  protected long countRunningStatements() throws SQLException {
    try (Connection connection = ((PostgresServer) getServer()).openConnection()) {
      return Sql.queryLong(
          connection,
          "SELECT count(*) FROM pg_stat_activity"
              + " WHERE application_name = 'shunter' AND state <> 'idle'");
    }
  }
}
