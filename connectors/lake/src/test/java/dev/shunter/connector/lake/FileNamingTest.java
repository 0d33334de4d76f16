package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.findReasons;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.connector.lake.LakeConfiguration.TableDeclaration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.plan.PlanNode.Scan;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** KA14. The stems of its files' names decide whether a directory is one table. */
final class FileNamingTest extends DirectorySuite {
  private static final String UUID_TEXT = "0b5c7e1a-fade-4bee-a7c3-5d2f9e8a6b41";

  /** Spark, Databricks, Hive, Impala, Trino, DuckDB, pyarrow, Dask, Polars, Flink and AWS. */
  @Test
  void keepsTheDefaultNamesOfAllWritersInOneTable() throws Exception {
    assertOneTable(
        """
        part-00000-UUID-c000.snappy.parquet part-00001-UUID_00003.c000.zstd.parquet
        part-r-00000-UUID.gz.parquet part-00000-tid-4471-UUID-12-1-c000.lz4hadoop.parquet
        000000_0 000001_0_copy_1 8f4a6c0d2e1b3a57-7e3b91c400000000_1234567_data.0.parq
        20240101_123456_00001_xkwzp_UUID 20240102_000001_00007_m3qrs_bucket-00002
        000000_0_UUID_20240101_123456_00001_hjknp data_0.parquet data_UUID.parquet
        part-0.parquet 5d41402abc4b2a76b9719d911017c592-0.parquet part.3.parquet 00000000.parquet
        part-UUID-0 compacted-part-UUID-0-1 data_0_1_0.snappy.parquet 0000_part_00.parquet
        run-1700000000000-part-block-0-r-00000-snappy.parquet LOAD00000001.parquet
        01HN3Z8QKXVWTSRPMJGFEDCBAY.parquet""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-01.parquet February_2024.parquet 2024_03.parquet",
        "2024-Q1.parquet 2024-Q2.parquet",
        "2024W07.parquet 2024W08.parquet",
        "jan.parquet feb.parquet",
        "month=3.parquet month=4.parquet",
        "20240101-101500123.parquet 20240101-201500123.parquet",
        // STR642.
        "o_20250101_20250131_part1.parquet o_20250101_20250131_part2.parquet",
        "o_20250101_190003123456.parquet o_20250101_200003123456.parquet",
        "o_20240101-201505123.parquet o_20240101-203007223.parquet",
        "o_20250101_20031115.parquet o_20250101_20031116.parquet",
        "chunk_7.parquet chunk_8.parquet",
        "t_2024.parquet t_2025.parquet",
        "sales_2024_01.parquet sales-mar-2024.parquet 2024-04_sales.parquet sales_Jun2024.parquet.gzip",
        "sales202402.parquet sales202403.parquet",
        "sales_2024-07-31T23:59:59Z.parquet sales_2024-08-01T00:00:00Z.parquet",
        "sales_part2.parquet sales_part10.parquet",
        "ga4_events_20240101.parquet ga4_events_20240102.parquet",
        "yellow_tripdata_2024-01.parquet yellow_tripdata_2024-02.snappy.parquet",
        "clicks+0+0000000000.snappy.parquet clicks+1+0000000512.snappy.parquet",
        "events_k3Jx9aQ2mZ.parquet events_3fa2b1.parquet events_deadbeef.parquet",
        "country=France/france.parquet country=Spain/spain.parquet",
        "region=emea/sales_emea.parquet region=apac/sales_apac.parquet region=sales/sales_1.parquet"
      })
  void ignoresNumbersDatesIdsAndPartitionValues(String paths) throws Exception {
    assertOneTable(paths);
  }

  /** FILE60. DataFusion wrote the first two directories, and DuckDB and pyarrow the next two. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "Wg84HgNFFmpfaz5P_0.parquet Avm5PYKUtLhxGxhT_0.parquet SnkQ4RADhAogHLuu_0.parquet",
        "k=a/IAoSuLUokx1LKnmW.parquet k=b/QzqMiQIcFmbK07Up.parquet",
        "ordersUUID.parquet ordersb6e3bc9c-6a14-42dd-9cb2-953c5206ac70.parquet",
        "UUID0.parquet d16c04d2-8c8a-406b-a18b-a9d28b8ec6f00.parquet",
        "events_02S68AL09viAYps4vMAEJY.parquet events_BPOINnNELkiPJKIrysbaYQ.parquet",
        "events_3fa2b1.parquet events_cfaebd.parquet events_190274.parquet"
      })
  void keepsFilesWithRandomIdsInOneTable(String paths) throws Exception {
    assertOneTable(paths);
  }

  /** FILE60. The second id does not look random. */
  @Test
  void readsANewFileWithARandomIdWithoutADiscovery() throws Exception {
    writeFiles("events_k3Jx9aQ2mZ.parquet");
    Scan scan = createScan(connector, "t");
    writeFiles("events_pwTorvanek.parquet");
    assertThat(readRows(connector, scan)).hasSize(2);
  }

  /** FILE60. The datasets' names are as long as the ids. */
  @Test
  void servesNoSubsetOfADatasetWithRandomIds() throws Exception {
    writeFiles(
        "pageevents_k3Jx9aQ2mZ.parquet pageevents_pwTorvanek.parquet userevents_7bQ4xk9Lmw.parquet");
    assertThat(listTableNames(RelationFilter.ALL)).isEmpty();
  }

  /** FILE61. The first id is a number, and the second a word. */
  @Test
  void keepsFilesWithShortIdsInOneTable() throws Exception {
    writeFiles("events_0957.parquet events_feed.parquet");
    assertThat(listTableNames(RelationFilter.ALL))
        .as("the tables of one dataset")
        .containsExactly("t");
    assertThat(readValues("t")).hasSize(2);
  }

  /** FILE61. The files with other columns are other datasets. */
  @Test
  void refusesAStemWhileAnotherFileMayHaveItsId() throws Exception {
    writeFiles("events_0957.parquet");
    writeQuery(directory.resolve("t/events_archive.parquet"), "SELECT 1 AS w");
    writeQuery(directory.resolve("t/events_late_0957.parquet"), "SELECT 2 AS x");
    Scan scan = createScan(connector, "t_events");
    assertThat(readRows(connector, scan)).hasSize(1);

    writeFiles("events_kqzx.parquet");

    assertThatThrownBy(() -> readRows(connector, scan))
        .hasMessageContainingAll("t/events_kqzx.parquet", "declare tables:");
    assertThat(findReasons(connector).get("t_events")).contains("t/events_kqzx.parquet");
    assertThat(readValues("t_events_archive")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "ordersUUID.parquet returnUUID.parquet orders_2.parquet, t_orders, t_return",
    "CustomerInvoices_1.parquet CustomerPayments_1.parquet CustomerInvoices_2.parquet, t_CustomerInvoices, t_CustomerPayments",
    "invoices_1.parquet refunds_1.parquet invoices_2.parquet, t_invoices, t_refunds",
    "train-00000-of-00002.parquet test-00000-of-00001.parquet train-00001-of-00002.parquet, t_train, t_test",
    "2024/01/ap.parquet 2024/01/ar.parquet 2024/02/ap.parquet, t_ap, t_ar",
    "day=2/orders.parquet day=2/returns.parquet day=3/orders.parquet, t_orders, t_returns"
  })
  void servesEachStemAsATable(String paths, String firstName, String secondName) throws Exception {
    writeFiles(paths);
    assertTwoTables(firstName, secondName);
  }

  @ParameterizedTest
  @CsvSource({
    "b2b_2024.parquet b2c_2024.parquet b2b_2025.parquet, t_b2b, t_b2c",
    "plan_a_2.parquet plan_b.parquet plan_a_1.parquet, t_plan_a, t_plan_b",
    "part_2.parquet decade.parquet part_1.parquet, t_part, t_decade"
  })
  void servesRelatedStemsOnlyIfTheirColumnsDiffer(String paths, String firstName, String secondName)
      throws Exception {
    writeFiles(paths);
    assertThat(listTableNames(RelationFilter.ALL)).isEmpty();
    writeQuery(directory.resolve("t/" + paths.split(" ", -1)[1]), "SELECT 1 AS w");
    assertTwoTables(firstName, secondName);
  }

  private void assertTwoTables(String firstName, String secondName) {
    assertThat(listTableNames(RelationFilter.ALL)).containsExactlyInAnyOrder(firstName, secondName);
    assertThat(readValues(firstName)).containsExactlyInAnyOrder("0", "2");
    assertThat(readValues(secondName)).containsExactly("1");
    assertThat(findReasons(connector).get("t")).contains("tables: {\"t\": {path: \"t/\"}}");
    assertThat(connector.mayHaveRelation("lake", firstName)).isTrue();
    try (Connector declared =
        LakeFixture.openDirectory(
            directory,
            Map.of(
                "t",
                new TableDeclaration("t/", List.of(), List.of(), List.of(), null, List.of())))) {
      assertThat(readRows(declared, createScan(declared, "t"))).hasSize(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-0.parquet", "day=1/part-0.parquet"})
  void refusesATableBesideANamedFile(String path) throws Exception {
    writeFiles(path);
    writeQuery(directory.resolve("t/summary.parquet"), "SELECT 1 AS w");
    assertThat(listTableNames(RelationFilter.ALL)).contains("t_summary").doesNotContain("t");
  }

  @Test
  void noticesAChangeOfStemsWithoutADiscovery() throws Exception {
    writeFiles("invoices_1.parquet");
    Scan directoryScan = createScan(connector, "t");
    writeFiles("refunds_1.parquet");
    assertThatThrownBy(() -> readRows(connector, directoryScan))
        .hasMessageContaining("t/refunds_1.parquet");

    Scan stemScan = createScan(connector, "t_refunds");
    writeFiles("refunds_2.parquet");
    assertThat(readRows(connector, stemScan)).hasSize(2);
    Files.delete(directory.resolve("t/refunds_1.parquet"));
    Files.delete(directory.resolve("t/refunds_2.parquet"));
    assertThatThrownBy(() -> readRows(connector, stemScan)).hasMessageContaining("removed");
  }

  /** FILE51. Release 38670cd3 named these tables {@code t} and {@code t_pay_may}. */
  @ParameterizedTest
  @CsvSource({"t, ''", "t_pay, t_sites", "t_pay_may, t_sites"})
  void appliesAnExclusionOfAnyNameOfAFile(String excludedName, String expectedNames)
      throws Exception {
    RelationFilter filter =
        RelationFilter.createDifference(RelationFilter.ALL, (_, name) -> name.equals(excludedName));
    writeFiles("pay_may.parquet sites.parquet");
    assertThat(String.join(" ", listTableNames(filter))).isEqualTo(expectedNames);
    Files.delete(directory.resolve("t/sites.parquet"));
    assertThat(listTableNames(filter)).isEmpty();
  }

  private void assertOneTable(String paths) throws Exception {
    int fileCount = writeFiles(paths);
    assertThat(listTableNames(RelationFilter.ALL)).containsExactly("t");
    assertThat(readValues("t")).hasSize(fileCount);
  }

  /** Writes one row per file, whose value is the index of its path, and returns their number. */
  private int writeFiles(String paths) throws Exception {
    int index = 0;
    for (String path : paths.replace("UUID", UUID_TEXT).split("\\s+", -1)) {
      writeQuery(directory.resolve("t/" + path), "SELECT " + index++ + " AS v");
    }
    return index;
  }

  private List<String> listTableNames(RelationFilter filter) {
    return connector.discoverRelations(filter).tables().stream().map(Table::name).toList();
  }

  private List<String> readValues(String tableName) {
    return readRows(connector, createScan(connector, tableName)).stream()
        .map(row -> row.replaceFirst("\\|.*", ""))
        .toList();
  }
}
