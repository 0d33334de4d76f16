package dev.shunter.connector.clickhouse.copy;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteTexts;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.dialect.ClickHouseDialect;
import dev.shunter.connector.clickhouse.dialect.ScanTranslator;
import dev.shunter.connector.clickhouse.http.PartReplacedException;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.pruning.FilteredScan;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Loads the rows of listed parts. ClickHouse takes a statement's storage snapshot before it
 * evaluates scalar subqueries. So a part that was listed before the statement, and that such a
 * subquery still lists, is in the snapshot, and later merges and mutations do not matter.
 */
public record PartLoader(TrackedTable table, TokenReader tokenReader, QueryRunner runner) {
  private static final TableColumn PART_COLUMN = new TableColumn("_part", Type.TEXT, false);

  private static final String PART_CONDITION =
      """
      toUInt8(if((SELECT countIf(%3$s = %4$s) FROM system.tables WHERE database = %1$s AND name = %2$s) = 1 \
      AND (SELECT countIf(%5$s IN (%6$s) AND splitByChar('/', path)[-3] = %11$s) = %7$d AND countIf(startsWith(name, 'patch-')) = 0 FROM system.parts WHERE database = %1$s AND table = %2$s AND active) \
      AND (SELECT count() FROM system.row_policies WHERE database = %1$s AND table IN ('', %2$s)) = 0 AND %10$s, '1', '%8$s')) AND _part IN (%9$s)\
      """;

  /** Implements {@link CopySource#loadParts}. */
  public void loadParts(PlanNode fragment, Set<?> parts, BiConsumer<Object, Batch> sink) {
    Map<String, StoredPart> partsByName = new HashMap<>();
    for (Object element : parts) {
      StoredPart stored = (StoredPart) element;
      partsByName.put(stored.part().name(), stored);
    }
    if (!partsByName.isEmpty()) {
      runStatement(
          addPartColumn(fragment),
          partsByName.values().iterator().next().tableId(),
          partsByName.values().stream().map(StoredPart::part).toList(),
          batch -> splitBatch(batch, partsByName, sink));
    }
  }

  /** Formats a condition that selects {@code parts}, and fails unless they are still as listed. */
  private String formatPartCondition(String tableId, List<Part> parts) {
    Source.Definition definition = table.getDefinition();
    return PART_CONDITION.formatted(
        quoteText(definition.name().database()),
        quoteText(definition.name().table()),
        definition.aspect().getExpression(),
        quoteText(definition.fingerprint()),
        Part.LISTED_NAME,
        quoteNames(parts.stream().map(part -> part.name() + part.hash())),
        parts.size(),
        PartReplacedException.MESSAGE,
        quoteNames(parts.stream().map(Part::name)),
        Source.PlainProfile.CONDITION,
        quoteText(tableId));
  }

  /** Evaluates {@code fragment} on a table that consists of the parts of {@code token}. */
  void loadTable(PlanNode fragment, ChangeToken token, BatchSink sink) {
    runStatement(fragment, token.revision(), token.parts(), sink);
  }

  private void runStatement(PlanNode plan, String tableId, List<Part> parts, BatchSink sink) {
    ScanTranslator translator = new ScanTranslator(runner.getSettings(), Map.of());
    translator.setSampleCondition(formatPartCondition(tableId, parts));
    FilteredScan.listScans(plan)
        .getFirst()
        .addTemporalRanges(FragmentArguments.NONE.context(), translator);
    LongAdder rowCount = new LongAdder();
    try {
      ClickHouseDialect.runPlan(
          plan,
          FragmentArguments.NONE,
          translator,
          runner,
          batch -> {
            rowCount.add(batch.rowCount());
            sink.accept(batch);
          });
    } catch (PartReplacedException _) {
      throw new SnapshotChangedException(runner.getBackendName());
    }
    // ClickHouse looks up the row policies of a scan after its scalar subqueries. None has hidden
    // a row if all have arrived.
    if (rowCount.sum() != Part.countRows(parts) && table.hasRowPolicy(tokenReader, runner)) {
      throw new SnapshotChangedException(runner.getBackendName());
    }
  }

  /** The list of an IN must not be empty. */
  private static String quoteNames(Stream<String> names) {
    return quoteTexts(Stream.concat(Stream.of(""), names));
  }

  private PlanNode addPartColumn(PlanNode node) {
    if (!(node instanceof PlanNode.Scan scan)) {
      return Plans.mapChildren(node, this::addPartColumn);
    }
    for (int index : scan.columnIndexes()) {
      String name = scan.table().columns().get(index).name();
      if (ClickHouseTable.getHandle(scan.table()).computedColumns().contains(name)) {
        throw new PushdownRejectedException(
            runner.getBackendName(),
            "column \""
                + name
                + "\" has a default expression, so its parts do not determine its values");
      }
    }
    Table extended =
        ClickHouseTable.addVirtualColumn(scan.table(), PART_COLUMN, "LowCardinality(String)");

    int columnId = scan.columns().stream().mapToInt(Column::id).max().orElse(0);
    List<Column> columns = new ArrayList<>(scan.columns());
    List<Integer> indexes = new ArrayList<>(scan.columnIndexes());
    columns.add(new Column(columnId + 1, PART_COLUMN.name(), PART_COLUMN.type()));
    indexes.add(scan.table().columns().size());
    return new PlanNode.Scan(extended, columns, indexes);
  }

  /** Passes on each run of rows of one part, without the last column, which names it. */
  @SuppressWarnings("ReferenceEquality")
  private static void splitBatch(
      Batch batch, Map<String, StoredPart> partsByName, BiConsumer<Object, Batch> sink) {
    int columnCount = batch.columns().size() - 1;
    Vector names = batch.getColumn(columnCount);
    Batch rows = new Batch(batch.columns().subList(0, columnCount), batch.rowCount());
    for (int start = 0, end = 0; start < batch.rowCount(); start = end) {
      Object part = requireNonNull(partsByName.get(names.getValue(start)));
      while (end < batch.rowCount() && partsByName.get(names.getValue(end)) == part) {
        end++;
      }
      sink.accept(
          part,
          end - start == batch.rowCount()
              ? rows
              : rows.gather(IntStream.range(start, end).toArray(), end - start));
    }
  }
}
