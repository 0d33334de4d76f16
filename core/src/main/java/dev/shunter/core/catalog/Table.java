package dev.shunter.core.catalog;

import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.BatchSink;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table as clients see it. Carries structure only, never sizes or statistics.
 *
 * @param backend the name of the configured backend that holds the table
 * @param schema the schema under which clients see the table
 * @param primaryKey indexes of the columns of the primary key; empty if there is none
 * @param accessPaths column indexes of each index, sort key or partition key, leading column first
 * @param handle the connector's immutable description of the physical table, with value equality
 */
public record Table(
    String backend,
    String schema,
    String name,
    List<TableColumn> columns,
    List<Integer> primaryKey,
    List<List<Integer>> accessPaths,
    @Nullable Object handle) {

  /** A handle of an engine in which tables can have partitions or child tables. */
  public interface InheritanceMember {
    /** Tests whether the table is a partition, which queries can name but listings omit. */
    boolean isPartition();

    /** Returns the handle that reads the table without its partitions and child tables. */
    InheritanceMember withoutChildren();

    /** Tests whether all of the table's rows are in its partitions. */
    boolean isPartitioned();

    /** Returns the columns that the engine computes from others, which COPY omits. */
    List<String> generatedColumnNames();
  }

  /**
   * A handle of an engine that accepts duplicates of the primary key, which then only guides
   * estimates.
   */
  public interface UnenforcedKey {}

  /** A handle of an engine that can tell stored rows from those that it computes for each scan. */
  public interface Stored {
    /**
     * Tests whether all scans on one snapshot return identical rows. Those of a view need not,
     * since it can call a volatile function.
     */
    boolean isStored();

    /** Tests whether the backend can give one query more than one scan of the table. */
    default boolean canReadAgain() {
      return true;
    }
  }

  /** A handle of a table whose types can widen through rows that a scan does not read. */
  public interface DerivedTypes {
    /** Returns the handle whose scans verify the types against the whole table. */
    DerivedTypes withTypeVerification();
  }

  /** A handle whose scans notice a new column only if they read all columns, or on request. */
  public interface ColumnVerification {
    /** Returns the handle whose scans do or do not fail once the table has a new column. */
    ColumnVerification withColumnVerification(boolean isEnabled);
  }

  /** A handle of an engine in which a column can have a collation other than the default. */
  public interface Collated {
    /** Returns each such collation, by column name. */
    Map<String, ColumnCollation> collationsByColumn();
  }

  /**
   * A handle of an engine that prunes by a disjunction of conditions on the sort key, and that
   * analyzes every statement anew, so that one statement for several scans is cheaper than each by
   * itself.
   */
  public interface DisjunctivePruning {}

  /** The handle of a system table, whose OID clients know in advance. */
  public interface FixedOid {
    /** Returns an OID below 16,384. */
    long getOid();
  }

  /** A handle of a table that is never probed. A key of any access path selects only a few rows. */
  public interface Unprobed {
    double getAssumedRowCount();
  }

  /**
   * A handle of a table that was created in Shunter. Its rows depend on the session's transaction,
   * so a query that reads it is never repeated in the background, and trains no model.
   */
  public interface Created extends Unprobed {
    /** Returns a value that a rename keeps, and that no other table has. */
    String getId();

    /** Returns the id of the account that owns the table. */
    String getOwner();

    /** Returns the query of a materialized view, or null for a table. */
    @Nullable View findQuery();

    /** Returns false for a materialized view WITH NO DATA. */
    boolean isPopulated();

    /**
     * Passes the rows that the session of {@code context} sees to {@code sink}. The index after the
     * last column selects each row's zero-based number.
     */
    void scanRows(List<Integer> columnIndexes, EvaluationContext context, BatchSink sink);
  }

  /** Returns the primary key if results may rely on it, and otherwise no columns. */
  public List<Integer> getEnforcedKey() {
    return handle instanceof UnenforcedKey ? List.of() : primaryKey;
  }

  public String getQualifiedName() {
    return schema + "." + name;
  }

  /** Returns the table that {@code FROM ONLY} reads. */
  public Table withoutChildren() {
    return handle instanceof InheritanceMember member ? withHandle(member.withoutChildren()) : this;
  }

  /** Returns this table itself if its scans already behave so; see {@link ColumnVerification}. */
  public Table withColumnVerification(boolean isEnabled) {
    if (!(handle instanceof ColumnVerification current)) {
      return this;
    }
    ColumnVerification variant = current.withColumnVerification(isEnabled);
    return variant.equals(current) ? this : withHandle(variant);
  }

  public Table withHandle(Object newHandle) {
    return new Table(backend, schema, name, columns, primaryKey, accessPaths, newHandle);
  }

  /** Returns the enum, citext and opaque types of the columns and of their array elements. */
  public Stream<Type> streamBackendTypes() {
    return columns.stream()
        .map(TableColumn::type)
        .map(type -> type.kind() == TypeKind.ARRAY ? type.getElementType() : type)
        .filter(type -> type.kind().isSentAsText());
  }

  @Override
  public int hashCode() {
    return 31 * schema.hashCode() + name.hashCode();
  }

  @Override
  public String toString() {
    return getQualifiedName();
  }

  /** The handle of a table in an engine that has secondary indexes. */
  public interface Indexable {
    /**
     * Returns the engine's command that indexes the columns in this order, or null if it cannot.
     */
    @Nullable String formatIndexDdl(Table table, List<Integer> columnIndexes);
  }
}
