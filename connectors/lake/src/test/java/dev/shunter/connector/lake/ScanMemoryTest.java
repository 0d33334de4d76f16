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
import dev.shunter.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  /** FILE44. The decoded dictionaries take over a quarter of the heap. */
  @ParameterizedTest
  @EnumSource(WriterVersion.class)
  void readsColumnsWhoseDictionariesExceedTheQueryMemory(WriterVersion version) throws Exception {
    int columnCount = (int) (Runtime.getRuntime().maxMemory() / 4 / (4 << 20));
    // Each value recurs, so that the writer keeps the dictionary, until that exceeds 4 MB.
    IntFunction<@Nullable String> values =
        row -> row % 100 == 99 ? null : (row < 600 ? row / 2 : row) + "x".repeat(10_000);
    writeTextColumns(version, columnCount, 800, values, 4 << 20, 150);

    assertTextColumns(Runtime.getRuntime().maxMemory() / 5, 800, values);
  }

  /** FILE53. The dictionaries take a tenth of the heap, and each value recurs in 5 rows. */
  @Test
  void decodesADictionaryOfRecurringValuesOnce() throws Exception {
    int columnCount = (int) (Runtime.getRuntime().maxMemory() / 10 / 4_000_000);
    IntFunction<@Nullable String> values = row -> row % 400 + "x".repeat(10_000);
    writeTextColumns(WriterVersion.PARQUET_1_0, columnCount, 2000, values, 32 << 20, 2000);

    LimitedMeter meter = new LimitedMeter(Long.MAX_VALUE);
    try (Connector connector = LakeFixture.openDirectory(directory)) {
      meter.readBatches(connector, createScan(connector, "t"), _ -> {});
    }
    // Each decoding charges the decompressed page and the dictionary.
    assertThat(meter.increases)
        .filteredOn(byteCount -> byteCount > 3_500_000)
        .hasSizeBetween(columnCount, 3 * columnCount);
  }

  /** FILE44. The page fits once into the query's memory, but not beside a copy of its values. */
  @Test
  void decodesALargePageInParts() throws Exception {
    assertLargePageIsRead("zstd");
  }

  /** FILE44. A reader holds the stored and the decompressed bytes of a page together. */
  @Test
  @KnownBug(id = "FILE44", symptom = "out of memory")
  void readsALargePageThatIsNotCompressed() throws Exception {
    assertLargePageIsRead("uncompressed");
  }

  private void assertLargePageIsRead(String compression) throws Exception {
    int rowCount = 8192;
    long pageByteCount = Math.min(90 << 20, Runtime.getRuntime().maxMemory() / 10);
    int length = (int) (pageByteCount / rowCount);
    writeQuery(
        directory.resolve("t.parquet"),
        "SELECT nullif(range, 5000) || repeat('x', %d) AS v FROM range(%d)"
            .formatted(length, rowCount),
        "COMPRESSION " + compression);

    assertTextColumns(
        pageByteCount * 9 / 5, rowCount, row -> row == 5000 ? null : row + "x".repeat(length));
  }

  private void writeTextColumns(
      WriterVersion version,
      int columnCount,
      int rowCount,
      IntFunction<@Nullable String> values,
      int dictionaryByteCount,
      int pageRowCount)
      throws Exception {
    MessageType schema =
        MessageTypeParser.parseMessageType(
            IntStream.range(0, columnCount)
                .mapToObj("optional binary c%d (STRING);"::formatted)
                .collect(Collectors.joining("", "message rows {", "}")));
    try (ParquetWriter<Group> writer =
        ExampleParquetWriter.builder(new LocalOutputFile(directory.resolve("t.parquet")))
            .withConf(new PlainParquetConfiguration())
            .withType(schema)
            .withWriterVersion(version)
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .withRowGroupSize(Long.MAX_VALUE)
            .withDictionaryPageSize(dictionaryByteCount)
            .withPageSize(dictionaryByteCount)
            .withPageRowCountLimit(pageRowCount)
            .build()) {
      for (int row = 0; row < rowCount; row++) {
        Group group = new SimpleGroup(schema);
        if (values.apply(row) instanceof String value) {
          Binary binary = Binary.fromString(value);
          IntStream.range(0, columnCount).forEach(column -> group.add(column, binary));
        }
        writer.write(group);
      }
    }
  }

  /** Asserts that each column of table t has {@code values}, within {@code maximumByteCount}. */
  private void assertTextColumns(
      long maximumByteCount, int rowCount, IntFunction<@Nullable String> values) {
    AtomicInteger readCount = new AtomicInteger();
    try (Connector connector = LakeFixture.openDirectory(directory)) {
      Scan scan = createScan(connector, "t");
      new LimitedMeter(maximumByteCount)
          .readBatches(
              connector,
              scan,
              batch -> {
                for (int row = 0; row < batch.rowCount(); row++) {
                  String expected = values.apply(readCount.getAndIncrement());
                  for (int column = 0; column < scan.columns().size(); column++) {
                    assertThat(batch.getColumn(column).getValue(row)).isEqualTo(expected);
                  }
                }
              });
    }
    assertThat(readCount).hasValue(rowCount);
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
