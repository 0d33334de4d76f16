package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.findReasons;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import dev.shunter.connector.lake.LakeConfiguration.TableDeclaration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import java.math.BigDecimal;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The partitions and columns that Spark, DuckDB, pandas and Polars write for unusual data. */
final class WriterOutputTest extends DirectorySuite {
  private static final String JOB_FILE_NAME = "5d41402abc4b2a76b9719d911017c592-0.parquet";

  /** Each directory has the ids 0 to 39. journal/lake-table-rule.md lists the writers' versions. */
  @Test
  void servesTheDefaultOutputOfEachWriter() throws Exception {
    try (FileSystem archive =
            FileSystems.newFileSystem(
                Path.of(Resources.getResource("default-output.zip").toURI()));
        Stream<Path> paths = Files.walk(archive.getPath(""))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve(path.toString());
        Files.createDirectories(target.getParent());
        Files.copy(path, target);
      }
    }
    assertThat(findReasons(connector)).isEmpty();
    List<Table> tables = connector.discoverTables();
    assertThat(tables.stream().map(table -> table.name().replaceFirst("_.*", "")))
        .containsOnly("duckdb", "flink", "hive", "pandas", "polars", "pyarrow", "spark", "trino");
    for (Table table : tables) {
      int writeCount = table.name().endsWith("_append") ? 2 : 1;
      assertThat(readRows(connector, Plans.createScan(table, List.of(0))))
          .as(table.name())
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, 40 * writeCount).mapToObj(id -> "" + id % 40).toList());
    }
  }

  /** Forms that the archive lacks. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "part-r-00000-UUID.gz.parquet",
        "part-00000-tid-4471-UUID-12-1-c000.lz4hadoop.parquet",
        "20240102_000001_00007_m3qrs_bucket-00002",
        "data_UUID.parquet",
        "2025-01-01--10/part-UUID-0",
        "HIVE_UNION_SUBDIR_1/000000_0_copy_1"
      })
  void servesOtherGeneratedNames(String path) throws Exception {
    writeQuery(directory.resolve("t/0.parquet"), "SELECT 1 AS v");
    writeQuery(
        directory.resolve("t/" + path.replace("UUID", UUID.randomUUID().toString())),
        "SELECT 2 AS v");
    assertThat(readRows(connector, createScan(connector, "t"))).containsExactly("1", "2");
  }

  /** FILE740. With 20 other partitions, the filter narrows the listing. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void readsTheNullPartitionOfAnOlderDuckDb(int partitionCount) throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT 1 AS v, 1 AS w, 'c' || range AS c FROM range(" + partitionCount + ")",
        "PARTITION_BY c");
    writeNullPartition("1.4");
    Scan scan = Plans.createScan(createScan(connector, "t").table(), List.of(0, 2));
    assertThat(
            readRows(
                connector, new Filter(scan, new IsNull(LakeFixture.referenceColumn(scan, "c")))))
        .containsExactly("2|NULL");
    assertThat(readTextMatches(scan)).isEmpty();
    assertThat(LakeFixture.readSplits(connector, Plans.createScan(scan.table(), List.of(2))))
        .containsNull();
  }

  /** FILE740. */
  @Test
  void readsTheTextNullOfOtherWriters() throws Exception {
    writeNullPartition("1.5");
    assertThat(readTextMatches(createScan(connector, "t"))).hasSize(1);
  }

  /** FILE741. With 20 partitions, the filter narrows the listing. */
  @Test
  void refusesAColumnInTwoCases() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT 1 AS id, 1 AS amount, range AS p FROM range(20)",
        "PARTITION_BY p");
    Scan scan = Plans.createScan(createScan(connector, "t").table(), List.of(1, 2));
    writeQuery(directory.resolve("t/p=20/" + JOB_FILE_NAME), "SELECT 2 AS id, 2 AS Amount");
    Filter filter = new Filter(scan, LakeFixture.matchKeys(scan, "p", List.of(20L)));
    assertThatThrownBy(() -> readRows(connector, filter)).hasMessageContaining("\"Amount\"");
    assertThat(findReasons(connector).get("t"))
        .contains("\"amount\"", "\"Amount\"", JOB_FILE_NAME, "declare tables:");
    try (Connector declared =
        LakeFixture.openDirectory(
            directory,
            Map.of(
                "t",
                new TableDeclaration(
                    "t", List.of(), null, List.of(), List.of(), null, List.of())))) {
      assertThat(readRows(declared, createScan(declared, "t"))).contains("2|NULL|2|20");
      assertThat(declared.discoverRelations(RelationFilter.ALL).warnings())
          .singleElement()
          .asString()
          .contains("\"amount\"", "\"Amount\"");
    }
  }

  /** FILE742. Both directories would give the integer 1, so their rows may be equal. */
  @Test
  void refusesTwoSpellingsOfAnInteger() throws Exception {
    writeQuery(directory.resolve("t/k=01/" + JOB_FILE_NAME), "SELECT 1 AS v");
    writeQuery(directory.resolve("t/k=1.0/" + JOB_FILE_NAME), "SELECT 2 AS v");
    assertThat(readRows(connector, createScan(connector, "t"))).containsExactly("1|01", "2|1.0");
    writeQuery(directory.resolve("t/k=1/" + JOB_FILE_NAME), "SELECT 1 AS v");
    assertThat(findReasons(connector).get("t")).contains("two spellings", "declare tables:");
  }

  /** FILE856. A copy keeps the id in the file's name, and the original is then corrected. */
  @ParameterizedTest
  @ValueSource(strings = {"k=1.old", "k=1.orig", "k=1~", "k=1 - Copy", "k=1_old"})
  void refusesABackupOfACorrectedPartition(String backupName) throws Exception {
    for (String columns : List.of("", ", '1' AS k")) {
      writeQuery(directory.resolve("t/k=1/" + JOB_FILE_NAME), "SELECT 25 AS v" + columns);
      writeQuery(
          directory.resolve("t/" + backupName + "/" + JOB_FILE_NAME), "SELECT 20 AS v" + columns);
      writeQuery(directory.resolve("t/k=__HIVE_DEFAULT_PARTITION__/0.parquet"), "SELECT 1 AS v");
      assertThat(findReasons(connector).get("t")).contains(backupName, "declare tables:");
    }
  }

  /** COPY930 and FILE859. A writer puts each row into the partition of its value. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'2025-01-02', '2025-01-02-00', '2025-01-03-00'",
        "'2024', '2024-Q1', '2025-Q1'",
        "'2025-01-02', '2025-01-02_2', '2025-01-03_2'",
        "'2025-01', '2025-01-15', 'NaT'",
        "'Jan', 'January', 'unknown'",
        "'2000', '2000-123', '3000-456'",
        "'2024', '2024-25', '2022-23'",
        "'Jun', 'June', 'Eva'",
        "'Jan', 'JAN', 'Eva'",
        "'500', '500-XL', 'Panda'"
      })
  void servesSimilarValuesOfATextColumn(String values) throws Exception {
    writeTextPartitions(values);
    assertThat(findReasons(connector)).isEmpty();
    assertThat(readRows(connector, createScan(connector, "t")))
        .map(row -> "'" + row.substring(row.indexOf('|') + 1) + "'")
        .containsExactlyInAnyOrder(values.split(", ", -1));
  }

  /** FILE859. */
  @Test
  void servesStoredDoublesThatResembleOneMonth() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT 1 AS v, unnest([2025.1, 2025.01])::DOUBLE AS k",
        "PARTITION_BY k",
        "WRITE_PARTITION_COLUMNS");
    assertThat(readRows(connector, createScan(connector, "t")))
        .containsExactlyInAnyOrder("1|2025.1", "1|2025.01");
  }

  /** FILE742 and FILE859. Polars stores the partition column. */
  @ParameterizedTest
  @CsvSource({"01, 1", "8.beta, 8", "100-XL, 100", "2024-25, 2024", "2024-Q1, 2024"})
  void servesSimilarValuesThatTheFilesStore(String value, String otherValue) throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT 1 AS v, unnest(['%s', '%s']) AS k".formatted(value, otherValue),
        "PARTITION_BY k",
        "WRITE_PARTITION_COLUMNS");
    assertThat(readRows(connector, createScan(connector, "t")))
        .containsExactlyInAnyOrder("1|" + value, "1|" + otherValue);
  }

  /**
   * FILE813. fastparquet 2025.12.0 wrote {@code Categorical([3, 1, 2], categories=[3, 1, 2])} with
   * {@code stats=True}, and recorded the minimum 3 and the maximum 2.
   */
  @Test
  void ignoresTheBoundsOfACategoricalOfFastparquet() throws Exception {
    Scan scan = createResourceScan("fastparquet-categorical.parquet");
    assertThat(readRows(connector, new Filter(scan, LakeFixture.matchKeys(scan, "c", List.of(1L)))))
        .containsExactly("1");
  }

  /**
   * FILE855. Polars 1.44.2 wrote {@code [1.0] * 400 + [-7.0, nan]} with {@code
   * data_page_size=1024}, and recorded 1 as the minimum and the maximum.
   */
  @Test
  void ignoresTheFloatingPointBoundsOfPolars() throws Exception {
    Scan scan = createResourceScan("polars-nan.parquet");
    assertThat(readRows(connector, scan)).hasSize(402);
    assertThat(
            readRows(connector, new Filter(scan, LakeFixture.matchKeys(scan, "v", List.of(-7.0)))))
        .hasSize(1);
  }

  /**
   * COPY931. Polars 1.44.2 wrote 300 rows with {@code data_page_size=1024}, and recorded a minimum
   * above {@code key}. The Decimal(38, 0) has 1 and -7; the others have their type's 150 lowest and
   * 150 highest values.
   */
  @ParameterizedTest
  @CsvSource({"d, -7, 150", "u32, 0, 1", "u64, 0, 1"})
  void ignoresTheDecimalAndUnsignedBoundsOfPolars(String columnName, long key, int expectedCount)
      throws Exception {
    Scan scan = createResourceScan("polars-signs.parquet");
    List<?> keys = columnName.equals("u32") ? List.of(key) : List.of(BigDecimal.valueOf(key));
    assertThat(readRows(connector, new Filter(scan, LakeFixture.matchKeys(scan, columnName, keys))))
        .hasSize(expectedCount);
    assertThat(readRows(connector, scan)).hasSize(300);
  }

  private void writeTextPartitions(String values) throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT hash(k) AS v, k FROM unnest([%s]) AS t(k)".formatted(values),
        "PARTITION_BY k");
  }

  /** The file's times are those of an overwrite, so its values are compared with its bounds. */
  private Scan createResourceScan(String resourceName) throws Exception {
    Path file = directory.resolve("t.parquet");
    Files.createFile(file);
    Thread.sleep(Duration.ofMillis(2100));
    Files.write(file, Resources.toByteArray(Resources.getResource(resourceName)));
    return createScan(connector, "t");
  }

  private List<String> readTextMatches(Scan scan) {
    return readRows(connector, new Filter(scan, LakeFixture.matchKeys(scan, "c", List.of("NULL"))));
  }

  /** Writes a file whose footer names {@code version} of DuckDB, which has three characters. */
  private void writeNullPartition(String version) throws Exception {
    Path file = directory.resolve("t/c=NULL/data_0.parquet");
    writeQuery(file, "SELECT 2 AS v, 2 AS w");
    Files.writeString(
        file,
        Files.readString(file, ISO_8859_1).replaceFirst("(?<=DuckDB version v)\\d\\.\\d", version),
        ISO_8859_1);
  }
}
