package dev.shunter.connector.clickhouse.copy;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteName;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;
import static dev.shunter.connector.clickhouse.format.Quoting.quoteTexts;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.copy.PartLayout.Chunk;
import dev.shunter.connector.clickhouse.dialect.ClickHouseDialect;
import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.dialect.ScanTranslator;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.pruning.FilteredScan;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads layouts and chunks. A result is valid only for a part that a later token still lists, since
 * a statement finds no rows in a replaced part.
 */
record PartReader(ClickHouseClient client, QueryRunner runner) {
  /** The bounds of a sort key come from the index. This limit ends any other case at once. */
  private static final Map<String, String> BOUNDS_SETTINGS = Map.of("max_rows_to_read", "1000000");

  private static final String BOUNDS_QUERY =
      "SELECT _part, min(%1$s), max(%1$s) FROM %2$s WHERE _part IN (%3$s) GROUP BY _part%4$s";

  /** Returns the layouts of those parts of {@code token} that are known or still exist. */
  Map<Part, PartLayout> readLayouts(CopiedTable table, ChangeToken token) {
    Map<Part, PartLayout> knownLayouts = table.getLayouts();
    Map<Part, PartLayout> layouts = new HashMap<>();
    Map<String, Part> newParts = new HashMap<>();
    for (Part part : token.parts()) {
      if (knownLayouts != null && knownLayouts.get(part) instanceof PartLayout layout) {
        layouts.put(part, layout);
      } else {
        newParts.put(part.name(), part);
      }
    }
    readKeyBounds(table, newParts.keySet())
        .forEach(
            (name, keys) -> {
              Part part = requireNonNull(newParts.get(name));
              layouts.put(part, new PartLayout(part, keys, knownLayouts != null));
            });
    return layouts;
  }

  /** Reads chunks of one part with one statement, or throws 54000 beyond {@code byteLimit}. */
  Map<ChunkRead, Batch> readChunks(CopiedTable table, List<ChunkRead> reads, long byteLimit) {
    List<Integer> columnIndexes =
        Stream.concat(
                Stream.ofNullable(table.getKeyIndex()),
                reads.stream().flatMap(read -> read.columnIndexes().stream()))
            .distinct()
            .toList();
    PlanNode.Scan scan = Plans.createScan(table.getTable(), columnIndexes);
    PartLayout part = reads.getFirst().chunk().part();
    ScanTranslator translator = new ScanTranslator(client.getSettings(), Map.of());
    translator.setSampleCondition("_part = " + quoteText(part.getPart().name()));
    boolean hasKey = table.getKeyIndex() != null;
    List<KeyRange> ranges = reads.stream().map(read -> read.chunk().getKeyRange()).toList();
    if (hasKey && FilteredScan.canPrune(table.getTable(), columnIndexes.getFirst(), ranges)) {
      translator.addKeyRanges(scan, columnIndexes.getFirst(), ranges);
    }
    Map<Chunk, ChunkBuilder> builders = new HashMap<>();
    reads.forEach(read -> builders.put(read.chunk(), new ChunkBuilder(read, scan)));
    AtomicLong byteCount = new AtomicLong();
    ClickHouseDialect.runPlan(
        scan,
        FragmentArguments.NONE,
        translator,
        runner,
        batch -> {
          if (byteCount.addAndGet(batch.estimateByteCount()) > byteLimit) {
            throw new SqlException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the chunks of part " + part.getPart().name() + " exceed " + byteLimit + " bytes");
          }
          // The key ranges select whole granules, so some rows belong to other chunks.
          for (int row = 0; row < batch.rowCount(); row++) {
            long key = hasKey ? ((LongVector) batch.getColumn(0)).values()[row] : 0;
            if (builders.get(part.getChunk(key)) instanceof ChunkBuilder builder) {
              builder.appendRow(batch, row);
            }
          }
        });
    return builders.values().stream()
        .collect(Collectors.toMap(builder -> builder.read, ChunkBuilder::buildRows));
  }

  private Map<String, KeyRange> readKeyBounds(CopiedTable table, Set<String> partNames) {
    Map<String, KeyRange> bounds = new HashMap<>();
    if (partNames.isEmpty() || !(table.getKeyIndex() instanceof Integer keyIndex)) {
      partNames.forEach(name -> bounds.put(name, new KeyRange(0, 0)));
      return bounds;
    }
    TableColumn key = table.getTable().columns().get(keyIndex);
    String query =
        BOUNDS_QUERY.formatted(
            quoteName(key.name()),
            ClickHouseTable.getSqlTable(table.getTable()).sqlName(),
            quoteTexts(partNames.stream()),
            client.getSettings().formatSettingsClause(BOUNDS_SETTINGS));
    for (Row row : runner.queryRows(query, Type.TEXT, key.type(), key.type())) {
      bounds.put(row.getString(0), new KeyRange(row.getLong(1), row.getLong(2)));
    }
    return bounds;
  }

  private static final class ChunkBuilder {
    final ChunkRead read;
    private final int[] positions;
    private final List<VectorBuilder> columns;
    private int rowCount;

    ChunkBuilder(ChunkRead read, PlanNode.Scan scan) {
      this.read = read;
      positions = read.columnIndexes().stream().mapToInt(scan.columnIndexes()::indexOf).toArray();
      columns =
          Arrays.stream(positions)
              .mapToObj(position -> new VectorBuilder(scan.columns().get(position).type(), 16))
              .toList();
    }

    void appendRow(Batch batch, int row) {
      for (int index = 0; index < positions.length; index++) {
        columns.get(index).appendFrom(batch.getColumn(positions[index]), row);
      }
      rowCount++;
    }

    /** Copies the vectors, which drops the builders' spare capacity. */
    Batch buildRows() {
      return new Batch(columns.stream().<Vector>map(VectorBuilder::build).toList(), rowCount)
          .gather(IntStream.range(0, rowCount).toArray(), rowCount);
    }
  }
}
