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
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.testing.KnownBug;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The partitions and columns that Spark, DuckDB, pandas and Polars write for unusual data. */
final class WriterOutputTest extends DirectorySuite {
  private static final String JOB_FILE_NAME = "5d41402abc4b2a76b9719d911017c592-0.parquet";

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
                new TableDeclaration("t", List.of(), List.of(), List.of(), null, List.of())))) {
      assertThat(readRows(declared, createScan(declared, "t"))).contains("2|NULL|2|20");
      assertThat(declared.discoverRelations(RelationFilter.ALL).warnings())
          .singleElement()
          .asString()
          .contains("\"amount\"", "\"Amount\"");
    }
  }

  /** FILE742. pandas and Spark name all files of one write after one id. */
  @ParameterizedTest
  @CsvSource({"01, 1", "1.0, 1"})
  void servesSimilarValuesOfOneWrite(String value, String otherValue) throws Exception {
    Path file = directory.resolve("t/k=" + value + "/" + JOB_FILE_NAME);
    Path otherFile = directory.resolve("t/k=" + otherValue + "/" + JOB_FILE_NAME);
    writeQuery(file, "SELECT 1 AS v");
    writeQuery(otherFile, "SELECT 2 AS v");
    assertThat(
            readRows(connector, Plans.createScan(createScan(connector, "t").table(), List.of(0))))
        .containsExactlyInAnyOrder("1", "2");

    writeQuery(file, "SELECT 2 AS v");
    assertThat(connector.discoverTables()).as("beside a copy").isEmpty();
    Files.delete(file);
    writeQuery(file.resolveSibling(UUID.randomUUID() + "-0.parquet"), "SELECT 1 AS v");
    assertThat(connector.discoverTables()).as("beside another write").isEmpty();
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

  /** COPY930. The last value does not show that the first two hold different rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'2025-01-02', '2025-01-02-00', '2025-01-03-00'",
        "'2024', '2024-Q1', '2025-Q1'",
        "'2025-01-02', '2025-01-02_2', '2025-01-03_2'",
        "'2025-01', '2025-01-15', 'NaT'",
        "'Jan', 'January', 'unknown'",
        "'2000', '2000-123', '3000-456'",
        "'2024', '2024-25', '2022-23'"
      })
  void refusesOverlappingPeriodsBesideOtherText(String values) throws Exception {
    writeTextPartitions(values);
    assertThat(findReasons(connector).get("t")).contains("declare tables:");
  }

  /** FILE859. */
  @ParameterizedTest
  @ValueSource(
      strings = {"'Jun', 'June', 'Eva'", "'Jan', 'JAN', 'Eva'", "'500', '500-XL', 'Panda'"})
  @KnownBug(id = "FILE859", symptom = "Expecting empty.*declare tables:")
  void servesSimilarValuesOfATextColumn(String values) throws Exception {
    writeTextPartitions(values);
    assertThat(findReasons(connector)).isEmpty();
    assertThat(readRows(connector, createScan(connector, "t"))).hasSize(3);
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
    writeQuery(directory.resolve("t/k=1/data_0.parquet"), "SELECT 2 AS v, 1::DOUBLE AS k");
    writeQuery(directory.resolve("t/k=1.0/data_0.parquet"), "SELECT 2 AS v, 1::DOUBLE AS k");
    assertThat(findReasons(connector).get("t")).contains("two spellings");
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
