package dev.shunter.connector.clickhouse.catalog;

import dev.shunter.connector.clickhouse.snapshot.TableName;
import java.util.List;
import java.util.Map;

/**
 * What the configuration says about a database's tables, by table name.
 *
 * @param primaryKeys the columns that are expected to be unique
 * @param versionColumns the column whose values grow with every insert
 * @param timestampColumns the columns that hold local times
 * @param externalTables the relations that are outside the backend's snapshot
 */
public record Declarations(
    String database,
    Map<String, List<String>> primaryKeys,
    Map<String, String> versionColumns,
    Map<String, List<String>> timestampColumns,
    List<String> externalTables) {
  boolean isExternal(TableName name) {
    return name.database().equals(database) && externalTables.contains(name.table());
  }
}
