package dev.shunter.tables;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableDetails;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What templates and plans know of a created table. It holds no rows, so the caches that all
 * sessions share retain none.
 *
 * @param minimumRowCount the row count rounded down to a power of two, so that queries are planned
 *     again when the table has doubled or halved
 */
record TableHandle(TableDefinition definition, long minimumRowCount)
    implements Table.Created, Table.Collated, TableDetails.Source {
  @Override
  public String getId() {
    return definition.id();
  }

  static TableHandle create(TableDefinition definition, long rowCount) {
    return new TableHandle(definition, Long.highestOneBit(rowCount));
  }

  static CatalogSnapshot extendCatalog(
      CatalogSnapshot base, List<TableHandle> handles, Set<String> schemas) {
    return handles.isEmpty() && schemas.isEmpty()
        ? base
        : base.withCreatedTables(
            handles.stream().map(TableHandle::describeTable).toList(), schemas);
  }

  Table describeTable() {
    TableDescription description = TableDescription.getFor(definition);
    return new Table(
        BackendDirectory.SYSTEM_BACKEND,
        definition.name().schema(),
        definition.name().name(),
        description.columns(),
        description.primaryKey(),
        List.of(),
        this);
  }

  @Override
  public Map<String, ColumnCollation> collationsByColumn() {
    return TableDescription.getFor(definition).collationsByColumn();
  }

  @Override
  public String getOwner() {
    return definition.owner();
  }

  @Override
  public @Nullable View findQuery() {
    return definition.materialization() instanceof Materialization query
        ? new View(
            definition.name().schema(),
            definition.name().name(),
            query.queryText(),
            query.creation().withOwner(definition.owner()))
        : null;
  }

  @Override
  public boolean isPopulated() {
    return !(definition.materialization() instanceof Materialization query) || query.isPopulated();
  }

  @Override
  public double getAssumedRowCount() {
    return Math.max(1, Math.sqrt(2) * minimumRowCount);
  }

  @Override
  public void scanRows(List<Integer> columnIndexes, EvaluationContext context, BatchSink sink) {
    TableSession session = (TableSession) Objects.requireNonNull(context.session());
    if (!isPopulated()) {
      throw new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "materialized view \"" + definition.name().name() + "\" has not been populated")
          .withHint("Use the REFRESH MATERIALIZED VIEW command.");
    }
    Integer rowNumberIndex = definition.columns().size();
    List<Integer> storedIndexes = new ArrayList<>(columnIndexes);
    storedIndexes.removeIf(rowNumberIndex::equals);
    long firstRow = 0;
    List<Segment> segments = session.getTables().readSegments(definition);
    for (Batch batch :
        Iterables.concat(Lists.transform(segments, each -> each.readColumns(storedIndexes)))) {
      List<Vector> columns = new ArrayList<>(batch.columns());
      if (columnIndexes.contains(rowNumberIndex)) {
        long[] numbers = LongStream.range(firstRow, firstRow + batch.rowCount()).toArray();
        columns.add(
            columnIndexes.indexOf(rowNumberIndex),
            new LongVector(numbers, null, numbers.length, false));
      }
      firstRow += batch.rowCount();
      context.cancellation().throwIfCancelled();
      sink.accept(new Batch(columns, batch.rowCount()));
    }
  }

  @Override
  public TableDetails details() {
    return TableDescription.getFor(definition).details();
  }
}
