package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.SqlTable;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.ProbeLimited;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableDetails;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The handle of a PostgreSQL relation.
 *
 * @param typeOids the backend's OID of each enum and citext type of a column, and of its array
 * @param citextSchema the quoted schema of citext's operators; null if no column can use them
 */
record PostgresTable(
    SqlTable sqlTable,
    TableDefinition definition,
    Map<Type, Integer> typeOids,
    @Nullable String citextSchema,
    boolean isPartition,
    List<String> generatedColumnNames,
    Map<String, ColumnCollation> collationsByColumn,
    TableDetails details,
    PostgresReadGuarantees guarantees)
    implements ReadGuarantees.Handle,
        TableDetails.Source,
        ProbeLimited,
        Table.Collated,
        Table.InheritanceMember,
        Table.Indexable,
        Table.Stored {

  /** The values of {@code pg_class.relkind} whose rows lie in pages of their own. */
  static final Set<String> HEAP_KINDS = Set.of("r", "m");

  static PostgresTable getHandle(Table table) {
    return (PostgresTable) Objects.requireNonNull(table.handle());
  }

  /** Returns the handle of each scan in {@code fragment}. */
  static List<PostgresTable> collectHandles(PlanNode fragment) {
    List<PostgresTable> tables = new ArrayList<>();
    Plans.visitAll(
        fragment,
        node -> {
          if (node instanceof PlanNode.Scan scan) {
            tables.add(getHandle(scan.table()));
          }
        });
    return tables;
  }

  @Override
  public boolean allowsProbes() {
    return !definition.fillsLockTable();
  }

  @Override
  public boolean isStored() {
    return definition.isStored();
  }

  @Override
  public @Nullable ReadGuarantees findReadGuarantees() {
    return isStored() ? guarantees : null;
  }

  @Override
  public PostgresTable withoutChildren() {
    return new PostgresTable(
        new SqlTable("ONLY " + definition.sqlName(), sqlTable.storageTypes(), sqlTable.kind()),
        definition,
        typeOids,
        citextSchema,
        isPartition,
        generatedColumnNames,
        collationsByColumn,
        details,
        guarantees);
  }

  @Override
  public boolean isPartitioned() {
    return sqlTable.kind().equals("p");
  }

  @Override
  public @Nullable String formatIndexDdl(Table table, List<Integer> columnIndexes) {
    String names =
        columnIndexes.stream()
            .map(index -> SqlText.quoteIdentifier(table.columns().get(index).name()))
            .collect(Collectors.joining(", "));
    // A partitioned table cannot be indexed concurrently.
    return switch (sqlTable.kind()) {
      case "r", "m" ->
          "CREATE INDEX CONCURRENTLY ON %s (%s)".formatted(definition.sqlName(), names);
      case "p" -> "CREATE INDEX ON %s (%s)".formatted(definition.sqlName(), names);
      default -> null;
    };
  }
}
