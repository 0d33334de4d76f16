package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.BackgroundMeter;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.ChunkBuilder;
import dev.shunter.segments.chunk.DataFileWriter;
import dev.shunter.segments.chunk.SearchKeys;
import dev.shunter.segments.chunk.VisibleRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Runs the statement of a load, and packs its rows into files of their segments. Used once. */
final class SegmentReader {
  /** The unpacked rows of all segments together beyond which chunks are ended early. */
  private static final long MAXIMUM_BUFFERED_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 128;

  /** Long enough for an overloaded backend, which needs the load most. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  private record Destination(Segment segment, @Nullable Object part) {}

  /** The files of a segment, and the part of each chunk in them. */
  private record SegmentOutput(DataFileWriter writer, List<@Nullable Object> parts) {}

  private final TableCopy copy;
  private final SegmentLoad load;
  private final SegmentMap segments;
  private final List<Integer> columnIndexes;
  private final LoadStatement statement;
  private final Map<Destination, ChunkBuilder> builders = new HashMap<>();
  private final Map<Segment, SegmentOutput> outputs = new HashMap<>();
  private long packedByteCount;
  private long bufferedRowCount;

  SegmentReader(TableCopy copy, SegmentLoad load) {
    this(copy, load, LoadFragments::createFragment);
  }

  SegmentReader(
      TableCopy copy,
      SegmentLoad load,
      BiFunction<PlanNode.Scan, SegmentMap, PlanNode> fragmentFactory) {
    this.copy = copy;
    this.load = load;
    segments = new SegmentMap(load.segments());
    BitSet columns = new BitSet();
    load.segments().forEach(segment -> columns.or(segment.getColumns()));
    columnIndexes = columns.stream().boxed().toList();
    statement =
        new LoadStatement(
            copy,
            fragmentFactory.apply(Plans.createScan(copy.getKeyedTable(), columnIndexes), segments),
            STALL_TIMEOUT_NANOS,
            load.deadlineNanos(),
            load.progress().getCancellation());
  }

  /** Sets the chunks of the load's segments, and returns the state that they show. */
  TableState readSnapshot() {
    try {
      Map<Table, TableState> states =
          statement.runStatement(
              options -> copy.backend.getCopySource().openLoadSession(options, copy.getTable()),
              batch -> addBatch(null, batch),
              StateSession::readStates);
      if (!(states.get(copy.getTable()) instanceof TableState state)) {
        throw copy.createChangeError();
      }
      finishChunks().forEach(Segment::setChunks);
      return state;
    } finally {
      closeOutputs();
    }
  }

  /** Returns the chunks that {@code parts} add to each segment. */
  Map<Segment, List<VisibleRows>> readParts(Set<?> parts) {
    var _ = statement.prepareFragment();
    CopySource source = copy.backend.getCopySource();
    try {
      return copy.backend.runLoad(
          statement.computeSlotDeadlineNanos(),
          () -> {
            BackgroundMeter.runTask(
                () ->
                    source.loadParts(
                        statement.fragment(), parts, load.deadlineNanos(), this::addBatch));
            return finishChunks();
          });
    } finally {
      closeOutputs();
    }
  }

  private synchronized void addBatch(@Nullable Object part, Batch batch) {
    load.progress().recordBatch();
    Vector[] vectors = new Vector[copy.getKeyedTable().columns().size()];
    for (int index = 0; index < columnIndexes.size(); index++) {
      vectors[columnIndexes.get(index)] = batch.getColumn(index);
    }
    if (segments.findWholeTable() instanceof Segment whole) {
      appendRows(new Destination(whole, part), vectors, 0, batch.rowCount());
    }
    for (int columnIndex : segments.getRangeColumns()) {
      Vector keys = vectors[columnIndex];
      int start = 0;
      while (start < batch.rowCount()) {
        int end = start + 1;
        if (segments.findHolder(columnIndex, keys.getValue(start)) instanceof Segment segment) {
          while (end < batch.rowCount() && isInRegion(keys, end, segment.getRegion())) {
            end++;
          }
          appendRows(new Destination(segment, part), vectors, start, end);
        }
        start = end;
      }
    }
    if (bufferedRowCount * batch.estimateByteCount()
        > MAXIMUM_BUFFERED_BYTE_COUNT * batch.rowCount()) {
      flushBuilders();
    }
    // A connector that always has data to decode would keep its carrier thread.
    Thread.yield();
  }

  private static boolean isInRegion(Vector keys, int row, Region region) {
    if (keys.isNull(row)) {
      return region.hasNulls();
    }
    long key =
        keys instanceof LongVector numbers
            ? numbers.values()[row]
            : SearchKeys.computeKey(Objects.requireNonNull(keys.getValue(row)));
    return key >= region.low() && key <= region.high();
  }

  private void appendRows(Destination destination, Vector[] vectors, int start, int end) {
    bufferedRowCount += end - start;
    builders
        .computeIfAbsent(
            destination,
            _ ->
                copy.createChunkBuilder(destination.segment, chunk -> addChunk(destination, chunk)))
        .appendRows(vectors, start, end);
  }

  private void addChunk(Destination destination, Chunk chunk) {
    bufferedRowCount -= chunk.getRowCount();
    packedByteCount += chunk.getByteCount();
    if (packedByteCount > load.byteLimit()) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a load of %s exceeds byteLimit %d".formatted(copy.getTable(), load.byteLimit()));
    }
    SegmentOutput output = outputs.computeIfAbsent(destination.segment, this::createOutput);
    output.writer.appendChunk(chunk);
    output.parts.add(destination.part);
  }

  private SegmentOutput createOutput(Segment segment) {
    return new SegmentOutput(
        new DataFileWriter(segment.getStorage(), copy.getTable().toString(), segment.getColumns()),
        new ArrayList<>());
  }

  private synchronized Map<Segment, List<VisibleRows>> finishChunks() {
    flushBuilders();
    Map<Segment, List<VisibleRows>> chunks = new HashMap<>();
    outputs.forEach(
        (segment, output) -> {
          List<VisibleRows> rows = new ArrayList<>();
          for (Chunk chunk : output.writer.finishChunks()) {
            rows.add(new VisibleRows(chunk, output.parts.get(rows.size())));
          }
          chunks.put(segment, rows);
        });
    return chunks;
  }

  private synchronized void closeOutputs() {
    outputs.values().forEach(output -> output.writer.close());
  }

  private synchronized void flushBuilders() {
    builders.values().forEach(ChunkBuilder::flushRows);
    builders.clear();
  }
}
