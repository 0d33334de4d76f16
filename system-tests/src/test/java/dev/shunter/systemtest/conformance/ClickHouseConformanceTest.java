package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.ClickHouseServer;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ClickHouseConformanceTest extends ConnectorConformance {
  ClickHouseConformanceTest() {
    super(Engines.REAL, BackendKind.WAREHOUSE);
  }

  @Override
  protected Set<String> getPushedSections() {
    return SqlSections.addToCommon(
        "numeric-division",
        "interval-multiple",
        "exact-average",
        "percentile",
        "navigation-window");
  }

  @Override
  protected boolean hasSnapshots() {
    return false;
  }

  @Override
  protected long countRunningStatements() throws IOException, InterruptedException {
    return Long.parseLong(
        executeStatement("SELECT count() FROM system.processes WHERE query_id LIKE 'shunter-%'")
            .strip());
  }

  @Override
  protected void insertEntry(long entryId) throws IOException, InterruptedException {
    executeStatement("INSERT INTO store.entries SELECT %1$d, %1$d".formatted(entryId));
  }

  private String executeStatement(String text) throws IOException, InterruptedException {
    return ((ClickHouseServer) getServer()).executeStatement(text);
  }

  /** A rejected filter would make the server read the whole table. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "moment > timestamptz '2025-03-09 07:15+00'",
        "moment > timestamptz '2024-06-01 00:00+00'",
        "day < 'infinity' AND moment > '-infinity'"
      })
  void pushesTemporalBoundsInAnyTimeZone(String condition) {
    assertThat(
            harness
                .runPushed(
                    "SELECT id FROM samples WHERE " + condition, ZoneId.of("America/New_York"))
                .shortfall())
        .isNull();
  }

  /** Between 0 and 0.00, PostgreSQL's choice depends on the order of its input. */
  @Test
  void rejectsEqualExtremaOfDifferentScales() {
    assertThat(
            harness
                .runPushed(
                    "SELECT min(coalesce(amount, 0)) FROM samples WHERE id IN (5, 10)",
                    ZoneId.of("UTC"))
                .shortfall())
        .contains("rejected");
  }

  /** HIST14. */
  @Test
  void recoversFromOneDroppedConnection() throws Exception {
    assertRecoveryFromOneDroppedConnection();
  }

  @Test
  void failsOverToAnotherHost() {
    checkFailover();
  }
}
