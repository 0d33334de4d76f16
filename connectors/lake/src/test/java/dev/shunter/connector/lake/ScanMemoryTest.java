package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.openSession;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Project;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.BatchSink;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scan charges what it holds, and holds no more for more files. */
final class ScanMemoryTest {
  @TempDir Path directory;

  /** Raises 53200 above a limit. */
  private static final class LimitedMeter extends WorkMeter {
    private final long maximumByteCount;
    private final List<Long> increases = new ArrayList<>();
    private long reservedByteCount;

    LimitedMeter(long maximumByteCount) {
      this.maximumByteCount = maximumByteCount;
    }

    @Override
    protected void reserveMemory(long byteCount) {
      if (byteCount > maximumByteCount) {
        throw new SqlException(SqlState.OUT_OF_MEMORY, "out of memory");
      }
      increases.add(byteCount - reservedByteCount);
      reservedByteCount = byteCount;
    }

    List<String> readRows(Connector connector, PlanNode fragment) {
      return runAsCurrent(() -> LakeFixture.readRows(connector, fragment));
    }

    void readBatches(Connector connector, PlanNode fragment, BatchSink sink) {
      var _ =
          runAsCurrent(
              () -> {
                LakeFixture.readBatches(connector, connector.prepareFragment(fragment), sink);
                return true;
              });
    }
  }

  /** STR4. The file is small, and the decoded pages of a column take about 1 MB. */
  @Test
  void chargesThePagesOfAllColumnsUntilTheirRowGroupEnds() throws Exception {
    String columns =
        IntStream.range(0, 20)
            .mapToObj(index -> "repeat('x', 500) || range AS c" + index)
            .collect(Collectors.joining(", "));
    writeQuery(
        directory.resolve("t.parquet"),
        "SELECT " + columns + " FROM range(20480)",
        "COMPRESSION zstd",
        "ROW_GROUP_SIZE 2048");
    try (Connector connector = LakeFixture.openDirectory(directory)) {
      Scan scan = createScan(connector, "t");
      assertThat(
              new LimitedMeter(10 << 20)
                  .readRows(connector, Plans.createScan(scan.table(), List.of(0, 1))))
          .hasSize(20480);
      assertThatThrownBy(() -> new LimitedMeter(10 << 20).readRows(connector, scan))
          .hasMessage("out of memory");
    }
  }

  /** STR4. DuckDB writes one page per column, and those of a row group take a third of the heap. */
  @Test
  void readsARowGroupWhosePagesExceedTheQueryMemory() throws Exception {
    int rowCount = 8192;
    int columnCount = (int) (Runtime.getRuntime().maxMemory() / 3 / rowCount / 1000);
    String columns =
        IntStream.range(1, columnCount)
            .mapToObj(index -> "repeat('x', 1000) || range AS c" + index)
            .collect(Collectors.joining(", "));
    writeQuery(
        directory.resolve("t.parquet"),
        "SELECT nullif(range, 5000) || repeat('x', 1000) AS v, %s FROM range(%d)"
            .formatted(columns, rowCount),
        "COMPRESSION zstd");
    List<Object> values = new ArrayList<>();
    try (Connector connector = LakeFixture.openDirectory(directory)) {
      Scan scan = createScan(connector, "t");
      new LimitedMeter(Runtime.getRuntime().maxMemory() / 4)
          .readBatches(
              connector,
              scan,
              batch ->
                  IntStream.range(0, batch.rowCount())
                      .forEach(row -> values.add(batch.getColumn(0).getValue(row))));
    }
    assertThat(values)
        .isEqualTo(
            IntStream.range(0, rowCount)
                .mapToObj(row -> row == 5000 ? null : row + "x".repeat(1000))
                .toList());
  }

  /** FILE43. Each decoding charges the whole page, and the first also its decompressed bytes. */
  @Test
  void decodesALargePageBesideManySmallColumnsAtMostTwice() throws Exception {
    int rowCount = 8192;
    long textByteCount = Runtime.getRuntime().maxMemory() / 20;
    String columns =
        IntStream.range(0, 100)
            .mapToObj(index -> "range % 2 AS c" + index)
            .collect(Collectors.joining(", "));
    writeQuery(
        directory.resolve("t.parquet"),
        "SELECT repeat('x', %d) || range AS v, %s FROM range(%d)"
            .formatted(textByteCount / rowCount, columns, rowCount),
        "COMPRESSION zstd");
    LimitedMeter meter = new LimitedMeter(Runtime.getRuntime().maxMemory() / 4);
    try (Connector connector = LakeFixture.openDirectory(directory)) {
      meter.readBatches(connector, createScan(connector, "t"), _ -> {});
    }
    assertThat(meter.increases)
        .filteredOn(increase -> increase > textByteCount / 2)
        .hasSizeBetween(1, 3);
  }

  /** STR3. The row bitmaps of all files would exceed the heap. */
  @Test
  void startsReadingATableWhoseRowsOutnumberTheBitsOfTheHeap() throws Exception {
    int rowCount = 20_000_000;
    Path firstFile = directory.resolve("t/0.parquet");
    writeQuery(
        firstFile,
        "SELECT true AS v FROM range(" + rowCount + ")",
        "COMPRESSION zstd",
        "ROW_GROUP_SIZE 5000000");
    for (long index = 1;
        index < 2 * Runtime.getRuntime().maxMemory() / (rowCount / Byte.SIZE);
        index++) {
      Files.createLink(firstFile.resolveSibling(index + ".parquet"), firstFile);
    }
    try (Connector connector = LakeFixture.openDirectory(directory);
        BackendSession session = openSession(connector, false)) {
      PreparedFragment fragment =
          connector.prepareFragment(new Project(createScan(connector, "t"), List.of()));
      FragmentArguments arguments =
          new FragmentArguments(
              new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null), List.of(), 1);
      assertThatThrownBy(
              () ->
                  session.executeFragment(
                      fragment,
                      arguments,
                      _ -> {
                        throw new IllegalStateException("first batch");
                      }))
          .hasMessage("first batch");
    }
  }
}
