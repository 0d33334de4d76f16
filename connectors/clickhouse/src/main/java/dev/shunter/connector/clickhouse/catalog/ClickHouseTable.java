package dev.shunter.connector.clickhouse.catalog;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.SourceAccess;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.sql.SqlTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.ReadGuarantees;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The handle of a table or view.
 *
 * @param hasExactIndex whether ClickHouse counts its rows correctly from the primary index alone
 * @param computedColumns those with a default expression, which ClickHouse may evaluate on each
 *     read
 * @param distinguishingColumnIndexes those that every scan names; see {@link ExchangeableTables}
 * @param shardFilters the conditions that make the tables on shards read their {@link
 *     UndeclaredSums}
 * @param viewQuery null unless a source has the route {@code VIEW_QUERY}
 * @param sources everything that its rows depend on
 * @param columnDefinition what a scan of all columns also depends on, since it may stand for {@code
 *     *}
 * @param verifiesColumns whether every scan depends on {@code columnDefinition}
 */
public record ClickHouseTable(
    SqlTable sqlTable,
    RowMerging merging,
    boolean hasExactIndex,
    TablePruning pruning,
    Set<String> computedColumns,
    List<Integer> distinguishingColumnIndexes,
    Map<TableName, String> shardFilters,
    @Nullable ViewQuery viewQuery,
    List<SourceAccess> sources,
    Source.Definition columnDefinition,
    boolean verifiesColumns,
    boolean canListRowPolicies,
    boolean allowsPushdown)
    implements Table.UnenforcedKey,
        Table.DisjunctivePruning,
        Table.Stored,
        Table.ColumnVerification,
        ReadGuarantees.Handle {

  /** How the relation's engine combines the rows with one sort key. */
  public enum RowMerging {
    NONE,
    /** The relation is read with FINAL. */
    FINAL,
    /**
     * FINAL drops a row whose sums are zero, and considers only the columns that the statement
     * reads.
     */
    FINAL_WITH_ALL_COLUMNS
  }

  /** Returns null unless the table's rows are those of its own parts in {@code system.parts}. */
  public Source.@Nullable ListedParts findOwnParts() {
    return !isFinal()
            && sources.getFirst() instanceof SourceAccess(Source.ListedParts parts, var route, _)
            && route == SourceAccess.Route.DIRECT
        ? parts
        : null;
  }

  /** Returns what must hold for anything that was derived from the values in the table's parts. */
  public Source.Definition getStoredColumns() {
    return new Source.Definition(
        columnDefinition.name(),
        columnDefinition.uuid(),
        Source.Definition.Aspect.STORED_COLUMNS,
        columnDefinition.fingerprint());
  }

  @Override
  public ClickHouseTable withColumnVerification(boolean isEnabled) {
    return isEnabled == verifiesColumns
        ? this
        : new ClickHouseTable(
            sqlTable,
            merging,
            hasExactIndex,
            pruning,
            computedColumns,
            distinguishingColumnIndexes,
            shardFilters,
            viewQuery,
            sources,
            columnDefinition,
            isEnabled,
            canListRowPolicies,
            allowsPushdown);
  }

  /** A default expression or a row policy can be volatile. */
  @Override
  public boolean isStored() {
    return hasPlainRows() && computedColumns.isEmpty();
  }

  /** Nothing shows whether such a source has changed between two reads. */
  @Override
  public boolean canReadAgain() {
    return sources.stream()
        .map(SourceAccess::source)
        .noneMatch(
            source -> source instanceof Source.Untracked || source instanceof Source.External);
  }

  @Override
  public @Nullable ReadGuarantees findReadGuarantees() {
    return hasPlainRows() ? new ClickHouseReadGuarantees(computedColumns, allowsPushdown) : null;
  }

  private boolean hasPlainRows() {
    return (sqlTable.kind().endsWith("MergeTree") || sources.getFirst().source().isOnShards())
        && canListRowPolicies
        && sources.stream()
            .noneMatch(
                access ->
                    access.source() instanceof Source.RowPolicies policies
                        && !policies.fingerprint().isEmpty());
  }

  public boolean isFinal() {
    return merging != RowMerging.NONE;
  }

  /** Returns {@code table} with the virtual {@code column} after its own columns. */
  public static Table addVirtualColumn(Table table, TableColumn column, String storageType) {
    ClickHouseTable handle = getHandle(table);
    SqlTable stored = handle.sqlTable;
    List<String> storageTypes = new ArrayList<>(stored.storageTypes());
    storageTypes.add(storageType);
    List<TableColumn> columns = new ArrayList<>(table.columns());
    columns.add(column);
    return new Table(
        table.backend(),
        table.schema(),
        table.name(),
        columns,
        table.primaryKey(),
        table.accessPaths(),
        new ClickHouseTable(
            new SqlTable(stored.sqlName(), storageTypes, stored.kind()),
            handle.merging,
            handle.hasExactIndex,
            handle.pruning,
            handle.computedColumns,
            handle.distinguishingColumnIndexes,
            handle.shardFilters,
            handle.viewQuery,
            handle.sources,
            handle.columnDefinition,
            handle.verifiesColumns,
            handle.canListRowPolicies,
            handle.allowsPushdown));
  }

  public static SqlTable getSqlTable(Table table) {
    return getHandle(table).sqlTable;
  }

  public static ClickHouseTable getHandle(Table table) {
    return (ClickHouseTable) requireNonNull(table.handle());
  }
}
