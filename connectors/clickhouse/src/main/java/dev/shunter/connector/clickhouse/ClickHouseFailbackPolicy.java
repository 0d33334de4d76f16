package dev.shunter.connector.clickhouse;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.sql.network.FailoverConnector;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Returns to the first host once nothing shows that it lags behind the current one. */
record ClickHouseFailbackPolicy(String database) implements FailoverConnector.FailbackPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClickHouseFailbackPolicy.class);

  /** Merges change the number of rows of the other engines, at different times on each server. */
  private static final String ROW_COUNT_QUERY =
      """
      SELECT name, toString(ifNull(total_rows, 0)) FROM system.tables
      WHERE database = %s AND engine = 'MergeTree' AND NOT match(name, '^[.](inner|tmp)')
      """;

  private static final String REPLICATED_TABLE_QUERY =
      "SELECT name FROM system.tables WHERE database = %s AND startsWith(engine, 'Replicated')";

  private static final String CURRENT_REPLICA_QUERY =
      """
      SELECT table FROM system.replicas
      WHERE database = %s AND NOT is_readonly AND absolute_delay = 0 AND part_mutations_in_queue = 0
      """;

  @Override
  public boolean allowsFailback(Connector current, Connector first, List<Connector> others) {
    ClickHouseClient firstClient = ((ClickHouseConnector) first).getClient();
    try {
      first.checkNewConnection();
      firstClient.loadSettings();
      // In this order, an insert between the two readings does not look like a lag.
      Map<String, Long> currentCounts = readRowCounts(((ClickHouseConnector) current).getClient());
      Map<String, Long> firstCounts = readRowCounts(firstClient);
      return currentCounts.entrySet().stream()
              .allMatch(table -> firstCounts.getOrDefault(table.getKey(), -1L) >= table.getValue())
          && readNames(firstClient, CURRENT_REPLICA_QUERY)
              .containsAll(readNames(firstClient, REPLICATED_TABLE_QUERY));
    } catch (SqlException exception) {
      LOGGER.debug(
          "The first host of backend {} is not available", firstClient.getBackendName(), exception);
      return false;
    }
  }

  private Map<String, Long> readRowCounts(ClickHouseClient client) {
    return client.queryTexts(ROW_COUNT_QUERY.formatted(quoteText(database)), 2).stream()
        .collect(
            Collectors.toMap(row -> row.getString(0), row -> Long.parseLong(row.getString(1))));
  }

  private Set<String> readNames(ClickHouseClient client, String query) {
    return client.queryTextsIfGranted(query.formatted(quoteText(database)), 1).stream()
        .map(row -> row.getString(0))
        .collect(Collectors.toSet());
  }
}
