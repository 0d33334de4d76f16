package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.BackgroundMeter;
import dev.shunter.core.concurrent.Timeouts;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.ChunkBuilder;
import dev.shunter.segments.chunk.DataFileWriter;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.file.FileStorage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the statement of a load, and packs its rows into files of their segments. Used once. */
final class SegmentReader {
  /** The unpacked rows of all segments together beyond which chunks are ended early. */
  private static final long MAXIMUM_BUFFERED_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 128;

  private record Destination(Segment segment, @Nullable Object part) {}

  /** The files of a segment, and the part of each chunk in them. */
  private record SegmentOutput(DataFileWriter writer, List<@Nullable Object> parts) {}

  private final TableCopy copy;
  private final SegmentLoad load;
  private final SegmentMap segments;
  private final List<Integer> columnIndexes;
  private final PlanNode fragment;
  private final Map<Destination, ChunkBuilder> builders = new HashMap<>();
  private final Map<Segment, SegmentOutput> outputs = new HashMap<>();
  private long packedByteCount;
  private long bufferedRowCount;

  SegmentReader(TableCopy copy, SegmentLoad load) {
    this.copy = copy;
    this.load = load;
    segments = new SegmentMap(load.segments());
    BitSet columns = new BitSet();
    load.segments().forEach(segment -> columns.or(segment.getColumns()));
    columnIndexes = columns.stream().boxed().toList();
    fragment =
        LoadFragments.createFragment(
            Plans.createScan(copy.getKeyedTable(), columnIndexes), segments);
  }

  /** Sets the chunks of the load's segments, and returns the state that they show. */
  TableState readSnapshot() {
    PreparedFragment prepared = prepareFragment();
    try {
      Map<Table, TableState> states = runInSlot(() -> runSession(prepared));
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
    var _ = prepareFragment();
    try {
      return runInSlot(
          () -> {
            BackgroundMeter.runTask(
                () ->
                    copy.backend
                        .getCopySource()
                        .loadParts(fragment, parts, load.deadlineNanos(), this::addBatch));
            return finishChunks();
          });
    } finally {
      closeOutputs();
    }
  }

  private PreparedFragment prepareFragment() {
    PreparedFragment prepared = copy.backend.getConnector().prepareFragment(fragment);
    if (prepared == null) {
      throw new PushdownRejectedException(copy.getTable().backend(), "the ranges of a load");
    }
    return prepared;
  }

  private <T> T runInSlot(Supplier<T> action) {
    return copy.backend.runLoad(load.deadlineNanos(), action);
  }

  private Map<Table, TableState> runSession(PreparedFragment prepared) {
    SessionOptions options = new SessionOptions(false, 1, load.deadlineNanos());
    try (StateSession session =
        copy.backend.getCopySource().openLoadSession(options, copy.getTable())) {
      Future<?> timeout =
          Timeouts.scheduleAction(session::cancel, load.deadlineNanos() - System.nanoTime());
      try {
        BackgroundMeter.runTask(
            () ->
                session.executeFragment(
                    prepared, FragmentArguments.NONE, batch -> addBatch(null, batch)));
        return session.readStates();
      } finally {
        timeout.cancel(false);
      }
    }
  }

  private synchronized void addBatch(@Nullable Object part, Batch batch) {
    Vector[] vectors = new Vector[copy.getKeyedTable().columns().size()];
    for (int index = 0; index < columnIndexes.size(); index++) {
      vectors[columnIndexes.get(index)] = batch.getColumn(index);
    }
    if (segments.findWholeTable() instanceof Segment whole) {
      appendRows(new Destination(whole, part), vectors, 0, batch.rowCount());
    }
    for (int columnIndex : segments.getRangeColumns()) {
      LongVector keys = (LongVector) vectors[columnIndex];
      int start = 0;
      while (start < batch.rowCount()) {
        int end = start + 1;
        if (!keys.isNull(start)
            && segments.findSegment(columnIndex, keys.values()[start]) instanceof Segment segment) {
          while (end < batch.rowCount()
              && !keys.isNull(end)
              && keys.values()[end] >= segment.getRegion().low()
              && keys.values()[end] <= segment.getRegion().high()) {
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
        new DataFileWriter(FileStorage.IN_MEMORY, copy.getTable().toString(), segment.getColumns()),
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
