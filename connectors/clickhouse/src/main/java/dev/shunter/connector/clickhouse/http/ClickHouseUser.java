package dev.shunter.connector.clickhouse.http;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static java.util.stream.Collectors.joining;

import java.util.List;

/** The configured user, with the statements by which an administrator lifts a refusal. */
public record ClickHouseUser(String name) {
  /** The system tables that snapshots need. */
  public static final List<String> SYSTEM_TABLES =
      List.of("parts", "row_policies", "processes", "events");

  /** Formats the GRANT of {@code privileges}, such as "SELECT ON db.t". */
  public String formatGrant(String privileges) {
    return "GRANT " + privileges + " TO " + quoteName(name);
  }

  /** Formats the GRANT of all {@link #SYSTEM_TABLES}. */
  public String formatSystemGrant() {
    return formatGrant(
        SYSTEM_TABLES.stream().map(table -> "SELECT ON system." + table).collect(joining(", ")));
  }

  /** Formats the ALTER USER that adds {@code assignments} to the user's settings. */
  public String formatSettingsChange(List<String> assignments) {
    return "ALTER USER " + quoteName(name) + " MODIFY SETTINGS " + String.join(", ", assignments);
  }

  /** Formats the ALTER USER that lets a read-only user change settings. */
  public String formatReadOnlyChange() {
    return formatSettingsChange(List.of("readonly = 2"));
  }
}
