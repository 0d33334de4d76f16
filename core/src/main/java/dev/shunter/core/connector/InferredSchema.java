package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.inference.InferredCatalog;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The columns that a connector infers from the data of a backend without a schema. Thread-safe. */
public final class InferredSchema {
  /** The handle of a table whose columns may be inferred. */
  public interface Handle {
    /** Returns null if the table's columns are declared. */
    @Nullable InferredColumns inferredColumns();

    Handle withInferredColumns(InferredColumns newColumns);

    default @Nullable SchemaKey schemaKey() {
      return inferredColumns() instanceof InferredColumns columns ? columns.key() : null;
    }

    /** Tests whether the column's type is a placeholder, because no value of it was sampled. */
    default boolean isUntyped(int columnIndex) {
      return false;
    }
  }

  /** Searches an inferred table for fields and types that discovery has missed. */
  public interface ColumnSearch {
    /** Proposes the field that would be {@code columnName}, if {@code table} has one. */
    void searchColumn(Table table, String columnName, long deadlineNanos);

    /** Proposes the fields of the rows that {@code table} has gained since its last sample. */
    void sampleNewRows(Table table);

    /**
     * Widens each of the bigint columns {@code columnIndexes} that holds a fraction in any row.
     * Returns false if {@code timeout} ended the search.
     */
    boolean searchFractions(Table table, Set<Integer> columnIndexes, Duration timeout);

    /**
     * As {@link #searchFractions}, but in the state that {@link BackendSession#findSnapshotId}
     * named. Only if {@link #readsPastSnapshots}.
     */
    default boolean searchSnapshotFractions(
        Table table, Set<Integer> columnIndexes, Duration timeout, String snapshotId) {
      throw new UnsupportedOperationException("table " + table + " has no past snapshots");
    }

    default boolean readsPastSnapshots(Table table) {
      return false;
    }
  }

  /**
   * Tests whether {@code plan} scans an engine without a schema. An integer column there may hold a
   * fraction, so an integer bound or key that is derived from another type could hide a row.
   */
  public static boolean mayHoldFractions(PlanNode plan) {
    return (plan instanceof PlanNode.Scan scan && scan.table().handle() instanceof Handle)
        || Plans.getChildren(plan).stream().anyMatch(InferredSchema::mayHoldFractions);
  }

  /** Tests whether the columns of {@code table} are inferred, so that their types can widen. */
  public static boolean isInferred(Table table) {
    return findColumns(table) != null;
  }

  /** Returns null unless the columns of {@code table} are inferred. */
  public static @Nullable InferredColumns findColumns(Table table) {
    return table.handle() instanceof Handle handle ? handle.inferredColumns() : null;
  }

  /**
   * Tests whether {@code scan} reads all columns of an inferred table, as {@code *} does. Its
   * connector must then propose the other fields of the rows that it returns.
   */
  public static boolean readsAllFields(PlanNode.Scan scan) {
    return findColumns(scan.table()) instanceof InferredColumns columns
        && !columns.ignoresOtherFields()
        && Set.copyOf(scan.columnIndexes()).size() == scan.table().columns().size();
  }

  /** Tests whether a scan in {@code plan} passes {@link #readsAllFields}. */
  public static boolean containsScanOfAllFields(PlanNode plan) {
    return plan instanceof PlanNode.Scan scan
        ? readsAllFields(scan)
        : Plans.getChildren(plan).stream().anyMatch(InferredSchema::containsScanOfAllFields);
  }

  private final ColumnSearch columnSearch;
  private volatile InferredCatalog catalog = new InferredCatalog();

  public InferredSchema(ColumnSearch columnSearch) {
    this.columnSearch = columnSearch;
  }

  public ColumnSearch getColumnSearch() {
    return columnSearch;
  }

  public InferredCatalog getCatalog() {
    return catalog;
  }

  /** Tests whether a discovery would give {@code table} other columns. */
  public boolean isOutdated(Table table) {
    return findColumns(table) instanceof InferredColumns served && catalog.isOutdated(served);
  }

  /** Replaces this schema's catalog by that of {@code other}, so that both always agree. */
  public void shareCatalog(InferredSchema other) {
    catalog = other.catalog;
  }
}
