package dev.shunter.connector.clickhouse.catalog;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import dev.shunter.connector.clickhouse.snapshot.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Identifies the tables that a forwarding engine reads, from its definition alone. */
final class Targets {
  private Targets() {}

  /** Returns the only target of {@code relation}; null if it has none, or a pattern. */
  static @Nullable TableName findName(TableDefinition relation) {
    List<String> arguments = relation.listEngineArguments();
    if (relation.readsShards()) {
      return new TableName(arguments.get(1), arguments.get(2));
    }
    return switch (relation.isTableFunction() ? "" : relation.engine()) {
      case "MaterializedView" -> relation.getTarget();
      case "Buffer", "Alias" ->
          switch (arguments.size()) {
            case 0 -> null;
            case 1 -> new TableName(relation.name().database(), arguments.get(0));
            default -> new TableName(arguments.get(0), arguments.get(1));
          };
      default -> null;
    };
  }

  /** Formats the condition on {@code system.tables} that selects all possible targets. */
  static String formatCondition(TableDefinition relation) {
    if (relation.readsByPattern()) {
      return formatMergeCondition(relation);
    }
    if (!(findName(relation) instanceof TableName name)) {
      return "FALSE";
    }
    // The configured server would fold currentDatabase() itself.
    return "name = %s AND %s"
        .formatted(
            quoteText(name.table()),
            name.database().isEmpty()
                ? "has(currentSchemas(materialize(true)), database)"
                : "database = " + quoteText(name.database()));
  }

  private static String formatMergeCondition(TableDefinition table) {
    List<String> arguments = table.listEngineArguments();
    boolean hasDatabasePattern =
        table.engineClause().startsWith("Merge(REGEXP")
            || table.createStatement().contains(") AS merge(REGEXP");
    String databaseCondition =
        table.hasUnknownTargetDatabase()
            ? "TRUE"
            : (hasDatabasePattern ? "match(database, %s)" : "database = %s")
                .formatted(quoteText(arguments.getFirst()));
    return databaseCondition
        + " AND match(name, %s) AND (database, name) <> (%s, %s)"
            .formatted(
                quoteText(arguments.getLast()),
                quoteText(table.name().database()),
                quoteText(table.name().table()));
  }
}
