package dev.shunter.connector.lake;

import static dev.shunter.core.connector.Connector.SAMPLE_RUN_COUNT;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.core.connector.RowEstimates;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Samples a table at positions that are spread evenly over the bytes of its files. */
final class FileSampler {
  /** Without a page index, a run of rows costs its whole row group, so fewer runs are read. */
  private static final long MAXIMUM_BYTE_COUNT = 128 << 20;

  /**
   * A probe of the table that {@code scan} reads.
   *
   * @param rowCount the size of the sample, or 0 for estimates of the table's row count
   */
  record Request(LakeFragment scan, int rowCount) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "sampled files of " + scan.getNativeText();
    }
  }

  /** The point at {@code fraction}, from 0 to 1, of a file. */
  private record Position(DataFile file, double fraction) {}

  private final LakeResources resources;
  private final ReadScope scope;
  private final List<DataFile> files;
  private final NavigableMap<Long, DataFile> filesByOffset = new TreeMap<>();
  private long totalByteCount;

  FileSampler(LakeResources resources, ReadScope scope, List<DataFile> files) {
    this.resources = resources;
    this.scope = scope;
    this.files = files;
    for (DataFile file : files) {
      filesByOffset.put(totalByteCount, file);
      totalByteCount += file.object().size();
    }
  }

  void executeRequest(Request request, EvaluationContext context, BatchSink sink) {
    if (request.rowCount() == 0) {
      sink.accept(RowEstimates.createBatch(estimateRowCounts()));
    } else if (!files.isEmpty()) {
      readSample(request, context, sink);
    }
  }

  private long[] estimateRowCounts() {
    if (files.size() <= SAMPLE_RUN_COUNT) {
      return new long[] {files.stream().mapToLong(this::countRows).sum()};
    }
    return IntStream.range(0, SAMPLE_RUN_COUNT)
        .mapToObj(index -> findPosition((index + 0.5) / SAMPLE_RUN_COUNT).file())
        .mapToLong(
            file -> Math.round((double) countRows(file) * totalByteCount / file.object().size()))
        .toArray();
  }

  private void readSample(Request request, EvaluationContext context, BatchSink sink) {
    int lastIndex = SAMPLE_RUN_COUNT - 1;
    int index = 0;
    while (index <= lastIndex) {
      long byteCount = readRun(request, findPosition((double) index / lastIndex), context, sink);
      long stride = 1 + byteCount * SAMPLE_RUN_COUNT / MAXIMUM_BYTE_COUNT;
      index += Math.clamp(stride, 1, Math.max(1, lastIndex - index));
    }
  }

  /** Returns the number of bytes that the run needed. */
  private long readRun(
      Request request, Position position, EvaluationContext context, BatchSink sink) {
    LakeFragment fragment = request.scan();
    FileScan scan =
        new FileScan(
            resources, fragment, position.file(), getFooter(position.file()), context, scope);
    List<FileScan.Selection> rowGroups =
        scan.selectRowGroups(fragment.getPredicate().createZoneTest(context));
    int runLength = Math.ceilDiv(request.rowCount(), SAMPLE_RUN_COUNT);
    long fileRowCount = rowGroups.stream().mapToLong(FileScan.Selection::getEndRow).sum();
    long startRow = (long) (position.fraction() * Math.max(0, fileRowCount - runLength));
    List<FileScan.Selection> selections = new ArrayList<>();
    for (FileScan.Selection group : rowGroups) {
      int length = group.getEndRow();
      if (startRow < length && startRow + runLength > 0) {
        selections.add(
            scan.narrowSelection(
                group,
                Math.clamp(startRow, 0, length),
                Math.clamp(startRow + runLength, 0, length)));
      }
      startRow -= length;
    }
    selections.removeIf(selection -> selection.getEndRow() == 0);
    scan.readSelections(
        selections,
        batch -> {
          sink.accept(fragment.projectBatch(batch, context));
          return true;
        });
    return selections.stream().mapToLong(FileScan.Selection::byteCount).sum();
  }

  private Position findPosition(double tableFraction) {
    long offset = (long) (tableFraction * totalByteCount);
    Map.Entry<Long, DataFile> entry = requireNonNull(filesByOffset.floorEntry(offset));
    return new Position(
        entry.getValue(), (double) (offset - entry.getKey()) / entry.getValue().object().size());
  }

  private long countRows(DataFile file) {
    ParquetFile footer = getFooter(file);
    return IntStream.range(0, footer.getRowGroupCount()).mapToLong(footer::getRowCount).sum();
  }

  private ParquetFile getFooter(DataFile file) {
    return resources.footers().pinFile(file.object(), scope);
  }
}
