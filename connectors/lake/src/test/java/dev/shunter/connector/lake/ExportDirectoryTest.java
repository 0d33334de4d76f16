package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.findReasons;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Splitter;
import dev.shunter.connector.lake.LakeConfiguration.TableDeclaration;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No file is merged into another dataset, counted twice or omitted, and each refusal has a
 * declaration that settles it. Each file has one row, whose first value is the file's path.
 */
final class ExportDirectoryTest extends DirectorySuite {
  private static final JsonMapper FLOW_YAML =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES).build();
  private static final String UUID_TEXT = "0b5c7e1a-fade-4bee-a7c3-5d2f9e8a6b41";
  private static final String JOINING_TEXT = "to read them as one table, declare tables: ";
  private static final String SEPARATING_TEXT = "to separate them, declare tables: ";

  private static final List<String> DATASET_NAMES =
      List.of("orders", "Invoices", "web_clicks", "stock-levels", "Umsatz Nord", "b2b");

  /** The path of a dataset's file, without the extension, for a month. */
  private static final List<BiFunction<String, Integer, String>> NAMING_SCHEMES =
      List.of(
          "%s_2025_%02d"::formatted,
          "%s-2025%02d"::formatted,
          "%s_2025-%02d-01T06:00:00Z"::formatted,
          "%s_2025%02d01"::formatted,
          "%s_2025_part%d"::formatted,
          "%s_%03d"::formatted,
          (name, month) -> "2025-%02d %s".formatted(month, name),
          (name, month) -> "2025/%02d/%s".formatted(month, name),
          (name, month) -> "month=%d/%s".formatted(month, name),
          (name, month) -> name + "_" + formatMonth(month) + "2025",
          (name, month) -> name + "_" + UUID.nameUUIDFromBytes(new byte[] {month.byteValue()}));

  /** The path of a copy or another version of a file, from that without the extension. */
  private static final List<String> COPY_FORMATS =
      List.of(
          "%s.parquet.bak",
          "%s.parquet.new",
          "%s.parquet~",
          "%s.parquet.1",
          "%s.parquet.20260105",
          "%s.parquet_old",
          "%s.bak",
          "%s.old.parquet",
          "%s.snappy.parquet",
          "%s (1).parquet",
          "%s - Copy.parquet",
          "%s copy 2.parquet",
          "%s_2.parquet",
          "%s_v2.parquet",
          "%s_final.parquet",
          "%s_FIXED.parquet",
          "%s_rev3.parquet",
          "%s_20260105.parquet");

  /** Other spellings of a dataset's name, which later exports use. */
  private static final List<UnaryOperator<String>> RESPELLINGS =
      List.of(
          name -> name.toUpperCase(Locale.ROOT),
          name -> name.substring(0, name.length() - 1),
          name -> "new_" + name,
          name -> name + "_export",
          name -> name + "_month",
          _ -> "extract");

  static IntStream listSeeds() {
    return IntStream.range(0, 150);
  }

  /** USER400 to USER403, FILE301 and LIM9, also for queries that precede the next discovery. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesWholeDatasetsOrRefuses(int seed) throws Exception {
    Random random = new Random(new Random(seed).nextLong());
    int firstIndex = random.nextInt(DATASET_NAMES.size());
    BiFunction<String, Integer, String> scheme = drawElement(random, NAMING_SCHEMES);
    String name = DATASET_NAMES.get(firstIndex);
    String firstPath = "t/" + scheme.apply(name, 2) + ".parquet";
    writeFile(firstPath, listColumns(name));
    Table table = createScan(connector, "t").table();
    assertThat(readPaths(table)).containsExactly(firstPath);

    String addedPath =
        "t/"
            + (random.nextBoolean()
                ? drawElement(random, COPY_FORMATS).formatted(scheme.apply(name, 2))
                : scheme.apply(drawElement(random, RESPELLINGS).apply(name), 4) + ".parquet");
    writeFile(addedPath, listColumns(name));
    assertThatThrownBy(() -> readPaths(table)).hasMessageContaining(JOINING_TEXT);
    assertDeclarationsSettle(List.of(firstPath, addedPath));
  }

  /** Views and grants store the names that these tables had without a declaration. */
  @ParameterizedTest
  @ValueSource(strings = {"%s_2025_%02d", "%s-2025%02d", "2025-%2$02d_%1$s", "month=%2$d/%1$s"})
  void proposesATableForEachName(String scheme) throws Exception {
    Map<String, Set<String>> pathsByTable = new TreeMap<>();
    for (String name : DATASET_NAMES) {
      for (int month = 1; month <= 3; month++) {
        String path = "t/" + scheme.formatted(name, month) + ".parquet";
        writeFile(path, listColumns(name));
        pathsByTable.computeIfAbsent("t_" + name, _ -> new TreeSet<>()).add(path);
      }
    }
    assertThat(connector.discoverTables()).isEmpty();
    Map<String, String> reasons = findReasons(connector);
    for (String name : pathsByTable.keySet()) {
      try (Connector all = openDeclared(reasons.get("t"), SEPARATING_TEXT);
          Connector one = openDeclared(reasons.get(name), "tables: ")) {
        assertThat(List.of(all, one))
            .map(lake -> readPaths(lake, createScan(lake, name).table()))
            .containsOnly(pathsByTable.get(name));
      }
    }
  }

  /** FILE1423 and FILE1572. */
  @ParameterizedTest
  @CsvSource({
    "month=1/data_0, month=2/data_0.csv",
    "2025/01/orders, 2025/02/orders.csv",
    "orders.jan, orders.feb.csv",
    "orders_2025_01, orders_2025_02.csv",
    "orders_2025_01, orders_2025_01.csv",
    "orders_jan, Orders Feb.xlsx",
    "2025-01, 2025-02.csv.gz",
    "orders_01, orders_02.jsonl",
    "orders_01, orders_02.json",
    "north, south.csv",
    "part-0, raw/rows.arrow",
    "part-0, part-1.orc"
  })
  void refusesATableBesideDataInAnotherFormat(String files, String otherName) throws Exception {
    String path = writeFiles(files).getFirst();
    Table table = createScan(connector, "t").table();
    Files.createDirectories(directory.resolve("t/" + otherName).getParent());
    Files.writeString(directory.resolve("t/" + otherName), "source,amount\nlate,1\n");
    assertThatThrownBy(() -> readPaths(table)).hasMessageContaining(otherName);
    try (Connector declared = openDeclared(findReasons(connector).get("t"), "tables: ")) {
      assertThat(readPaths(declared, createScan(declared, "t").table())).containsExactly(path);
    }
  }

  /** FILE1423 and FILE1573. */
  @ParameterizedTest
  @CsvSource({
    "orders_2025-01-01_000, orders_2025-01-01.manifest",
    "orders_2025-01-01, orders_v1.avsc",
    "orders_2025-01-01, orders_2025-01-02.parquet.md5",
    "orders_2025_01, orders_2025_01.parquet.sha256",
    "orders_2025_01, orders.sql",
    "part-0, 0b5c7e1a-fade-4bee-a7c3-5d2f9e8a6b41.metadata"
  })
  void servesATableBesideItsMetadata(String file, String otherName) throws Exception {
    List<String> paths = writeFiles(file);
    Files.writeString(directory.resolve("t/" + otherName), "source,amount\nlate,1\n");
    assertThat(readTables(connector)).containsExactly(Set.copyOf(paths));
  }

  /** FILE1420. */
  @Test
  void servesTablesWithEqualColumnsOfADatabaseExport() throws Exception {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(
          "CREATE TABLE colors AS SELECT 1 AS id; CREATE TABLE sizes AS SELECT 2 AS id; EXPORT DATABASE '%s' (FORMAT parquet)"
              .formatted(directory.resolve("t")));
    }
    try (Connector declared = openDeclared(findReasons(connector).get("t"), SEPARATING_TEXT)) {
      assertThat(readTables(declared)).containsExactlyInAnyOrder(Set.of("1"), Set.of("2"));
    }
  }

  /** FILE1424. */
  @Test
  void addsUpNoFullExports() throws Exception {
    for (int day = 1; day <= 60; day++) {
      LakeFixture.writeRecords(
          directory.resolve("t/t_%s.parquet".formatted(LocalDate.ofYearDay(2025, day))),
          "required int32 id;",
          Map.of(),
          WriterVersion.PARQUET_1_0,
          41 + day,
          (row, index) -> row.add("id", index));
    }
    assertThat(connector.discoverTables()).isEmpty();
    String reason = findReasons(connector).get("t");
    assertThat(reason).endsWith("} # and 10 more like these");
    try (Connector separated = openDeclared(reason, SEPARATING_TEXT)) {
      assertThat(readRows(separated, createScan(separated, "t_t_2025_03_01"))).hasSize(101);
    }
  }

  /**
   * FILE1420 to FILE1424, FILE1571, FILE1574, USER400, USER402, USER403, FILE301, FILE303, FILE560,
   * FILE561 and LIM9.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "north south east",
        "januar februar maerz",
        "orders late",
        "sales_2024 revenue_2025:amount,added",
        "north south:amount,added",
        "north_2025 south_2025",
        "2025/north 2025/south",
        "spring2025 summer2025",
        "orders_2025_01 backfill_2025_01 orders_2025_02",
        "orders_1-1000 orders_1-2000",
        "orders_2025_01-03 orders_2025_01-06",
        "orders_nov-feb orders_jan-mar",
        "orders_01012025-31012025 orders_01012025-28022025",
        "orders_012025 orders_202501",
        "202501/data_0 2501/data_0",
        "orders_ytd_jan orders_ytd_feb",
        "orders_run_1 orders_run_2",
        "revenue_by_day_2025 revenue_by_month_2025 revenue_by_week_2025",
        "invoices_2025 invoices_copy_2025",
        "orders_jan25 orders_jan2025",
        "orders_FY25 orders_FY2025",
        "orders_jan orders_2025",
        "orders_15-01-2025 orders_01-15-2025",
        "orders_1736899200 orders_20250115",
        "15012025 20250115",
        "orders_Q1-Q2 orders_Q1-Q3",
        "orders_Q1-Q2_2025 orders_Q2-Q3_2025",
        "orders_Q1-Q2_2025-07-01 orders_Q1-Q4_2026-01-05",
        "orders_Q1_25-Q2_25 orders_Q1_25-Q3_25",
        "acct_1234567_jan-mar_2025 acct_1234567_feb-apr_2025",
        "2025/04/01/orders_jan-mar2025 2025/05/01/orders_feb-apr2025",
        "orders_jan1-jan15 orders_jan1-jan31",
        "orders_jan_feb_mar orders_mar_apr_may",
        "orders_2024-25 orders_2025",
        "orders_1.0 orders_1.1",
        "orders_250115a orders_250115b",
        "orders_v1 orders_v2",
        "orders_v1.1 orders_v1.2",
        "v1 v2",
        "data_v1 data_v2",
        "orders_rev_1 orders_rev_2",
        "orders_try1 orders_try2",
        "orders_2025_01_exported_20250201 orders_2025_01_exported_20250205",
        "orders orders_2025_02",
        "orders_2025 orders_2025_01",
        "orders_202501 orders_2025",
        "orders_20250131 orders_202501",
        "orders_2025_01 orders_2025_Q1",
        "orders_2025_01 orders_jan_2025",
        "orders_20250131a orders_20250131b",
        "2025 2025_01",
        "2025/orders_01 orders_01",
        "2025/01/part-0 2025/part-0",
        "part-0 data",
        "month=01/part-0 month=1/part-0 month=unknown/part-0",
        "month=01/part-0 month=1/data_0",
        "data day=1/data_0",
        "part-0 day=1/part-0",
        "day=2025-01-01/part-0 year=2025/month=1/part-0",
        "year=2025/part-0 year=2025/month=1/part-0",
        "data_0 data_0-1",
        "orders_2025-01-05 orders_05-01-2025",
        "orders_2025_01 orders_25_01",
        "orders_20250115 orders_250115",
        "month=1/part-0 month=1+-+Copy/part-0",
        "month=1/part-0 month=1+(1)/part-0",
        "month=1/part-0 month=1_old/part-0",
        "orders_20250101_20250131 orders_20250115_20250215",
        "orders_2025-01-01_to_2025-03-31 orders_2025-02-01_to_2025-02-28",
        "orders_2025-01_2025-03 orders_2025-02_2025-04",
        "orders_2021-2023 orders_2022-2024",
        "orders_20250101T00_20250101T12 orders_20250101T06_20250101T18",
        "orders_01-01-2025_31-01-2025 orders_15-01-2025_15-02-2025",
        "orders_01-01-2025_01-31-2025 orders_01-15-2025_02-15-2025",
        "orders_01Jan2025-31Jan2025 orders_15Jan2025-15Feb2025",
        "orders_jan-mar_2025 orders_feb-apr_2025",
        "2025-01-01_2025-01-31/part-0 2025-01-15_2025-02-15/part-0",
        "orders_20250101_20250201_0200 orders_20250101_20250201_0915",
        "orders_202501_20250201_1 orders_202501_20250201_2",
        "orders_2025-01-01_2025-01-02_00 orders_2025-01-01_2025-01-02_01",
        "orders_2025-01-01_until_2025-01-07 orders_2025-01-02_until_2025-01-08",
        "orders_20250101_20250201T00 orders_20250101_20250201T01",
        "orders_20250101_20250201_02_00 orders_20250101_20250201_09_01",
        "2025/01/data_0 2025/part-0",
        "orders_2023-2025 orders_2024",
        "orders_20250101_20250131 orders_20250101_20250228",
        "orders_2025-01_2025-02-01T0200 orders_2025-01_2025-02-03T0915",
        "orders_20250131120000 orders_20250131",
        "prices_15min prices_5min",
        "revenue_last_30_days revenue_last_7_days",
        "day=1/part-0 day=1/part-0_copy_2",
        "day=2025-01-02/part-0 day=2025-01-02.bak/part-0",
        "region=eu/part-0 region=eu.tmp/part-0",
        "year=2025/part-0 year=2025_old/part-0",
        "sales_2024 sales_feed",
        "orders_2025_01 orders_final refunds_2025:other",
        "orders_2025_01 Orders_2025_02 refunds_2025",
        "orders_2025_01 orders_1st_Feb_2025",
        "orders_2025_01 2025_02 refunds:other",
        "day=1/backfill day=1/part-0",
        "table1:customer,name table2:customer,salary",
        "data_1:customer data_2:salary",
        "orders_2025_01 archive/orders_2024_12 refunds:other",
        "orders_2025_01 orders/orders_2025_02 refunds:other",
        "orders_2025_01 orders/part-0 refunds:other",
        "2025-01-01/part-0 2025-01-02/part-0",
        "data_20250101 data_20250102",
        "part-2025-01 part-2025-02",
        "20250101 20250102",
        "202501_1 202502_1",
        "data_0 data_0.snappy"
      })
  void refusesAmbiguousFilesUntilTheyAreDeclared(String files) throws Exception {
    assertDeclarationsSettle(writeFiles(files));
  }

  /** FILE563, FILE857, FILE1570, FILE1575, FILE1602 and FILE60. The last file arrives later. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "orders_2024 orders_2025_01 orders_2025_02",
        "orders_Q1-25 orders_Q2-25 orders_Q1-26",
        "orders_2024_Q1-Q2 orders_2025_Q1-Q3",
        "orders_0-1000 orders_1000-2000",
        "store_7_1-1000 store_8_1-1000 store_7_1001-2000",
        "orders_1-1000 orders_1001-2000 orders_2001-3000",
        "b2b_10 b2b_11",
        "orders_2025_26 orders_2025_27",
        "store_1001 store_1035",
        "orders_1000 orders_2000",
        "orders_2023-24 orders_2024-25",
        "orders_1_of_3 orders_2_of_3",
        "orders_0_0 orders_0_1 orders_0_2",
        "store_1001_2025 store_1002_2025",
        "sensor_7_1736899200 sensor_7_1736899300",
        "orders_2025-01-15_16 orders_2025-01-15_17",
        "orders_2025-01-15_10-15 orders_2025-01-15_10-30",
        "orders_250115_2030 orders_250115_1210",
        "orders_20250101T00_20250101T12 orders_20250101T12_20250102T00",
        "orders_01Jan2025-31Jan2025 orders_01Feb2025-28Feb2025",
        "part-0-1 part-0-2",
        "orders_2025_01_v1 orders_2025_02_v3",
        "orders_2025_01 orders-2025-02 orders_mar_2025",
        "orders_jan2025 orders_feb2025 orders_dec2025",
        "orders_2025_01:id orders_2025_02:id,added",
        "store_12_sales store_13_sales",
        "orders_01-02-2025 orders_02-01-2025 orders_13-1-2025",
        "part-25-10 part-2025-10",
        "20250101_a5219e57 20250210_37250497",
        "1735689600.140891.9c11c7637e 1738281600.257790.5899303181",
        "part-1899-0 part-1900-0 part-1900-10",
        "export_000000002025 export_000000202501",
        "orders_2025-01-01T10:00:00.123456 orders_2025-01-01T11:00:00",
        "orders_20250101_20250131 orders_20250201_20250228",
        "orders_20250101_20250201 orders_20250201_20250301",
        "orders_01-01-2025_01-31-2025 orders_02-01-2025_02-07-2025 orders_03-01-2025_03-07-2025",
        "orders_2023-2024 orders_2024-2025",
        "orders_jan-mar_2025 orders_apr-jun_2025",
        "orders_2025-01_2025-06-01 orders_2025-02_2025-06-01",
        "store_1_20250101_20250131 store_2_20250115_20250215",
        "2025-01-01_2025-01-31/2025-01-01_2025-01-15 2025-01-01_2025-01-31/2025-01-16_2025-01-31",
        "orders_2025_01:id,__index_level_0__ orders_2025_02:id,added",
        "orders_01Jan2025 orders_02Jan2025",
        "orders_2025-01-01T10Z orders_2025-01-01T11Z orders_2025-01-02T11Z",
        "web_events_1 web_events_2 web_events_2019",
        "day=1/data day=2/part-0",
        "dt=1/orders+0+0999999000 dt=2/orders+0+1000000000 dt=2/orders+0+1000001000",
        "dt=1/orders-0-0 dt=1/orders-0-1000 dt=2/orders-0-2000 dt=2/orders-0-3000",
        "depot_7_202511 depot_7_202512 depot_7_202513",
        "store_1001_2501 store_1001_2502",
        "store_1_2025-01-01 store_7_2025-01-01 store_1001_2025-01-01",
        "depot_10 depot_20 depot_1010",
        "orders_12-25 orders_01-26",
        "orders_Q4-25 orders_Q1-26",
        "orders_2025-26 orders_2025-27",
        "orders_010125-310125 orders_010225-280225",
        "orders_Jan-06-2025_Jan-12-2025 orders_Jan-13-2025_Jan-19-2025",
        "orders_jan1-jan15 orders_jan16-jan31",
        "dt=1/orders_00-15 dt=1/orders_00-30",
        "dt=1/orders_0615 dt=1/orders_1805",
        "dt=1/orders_101525 dt=1/orders_201045 dt=1/orders_201005",
        "orders_2024-12-24 orders_2024-12-25 orders_2025-01-01_00",
        "2024-01 February_2024 2024_03",
        "2024-Q1 2024-Q2",
        "2024W07 2024W08",
        "jan feb",
        "month=3 month=4",
        "20240101-101500123 20240101-201500123",
        "o_20250101_20250131_part1 o_20250101_20250131_part2",
        "o_20250101_190003123456 o_20250101_200003123456",
        "o_20240101-201505123 o_20240101-203007223",
        "o_20250101_20031115 o_20250101_20031116",
        "chunk_7 chunk_8",
        "8f4a6c0d2e1b3a57-7e3b91c400000000_1234567_data.0 8f4a6c0d2e1b3a57-7e3b91c400000001_7654321_data.0",
        "data_0_1_0.snappy data_0_2_0.snappy",
        "0000_part_00 0001_part_00",
        "run-1700000000000-part-block-0-r-00000-snappy run-1700000000000-part-block-0-r-00001-snappy",
        "LOAD00000001 LOAD00000002",
        "01HN3Z8QKXVWTSRPMJGFEDCBAY 01HN3Z8QKXVWTSRPMJGFEDCBAZ",
        "t_2024 t_2025",
        "sales_2024_01 sales-mar-2024 2024-04_sales sales_Jun2024",
        "sales202402 sales202403",
        "sales_2024-07-31T235959Z sales_2024-08-01T000000Z",
        "sales_part2 sales_part10",
        "ga4_events_20240101 ga4_events_20240102",
        "yellow_tripdata_2024-01 yellow_tripdata_2024-02",
        "clicks+0+0000000000 clicks+1+0000000512",
        "events_k3Jx9aQ2mZ events_3fa2b1 events_deadbeef",
        "country=France/france country=Spain/spain",
        "region=emea/sales_emea region=apac/sales_apac region=sales/sales_1",
        "Wg84HgNFFmpfaz5P_0 Avm5PYKUtLhxGxhT_0 SnkQ4RADhAogHLuu_0",
        "k=a/IAoSuLUokx1LKnmW k=b/QzqMiQIcFmbK07Up",
        "ordersUUID ordersb6e3bc9c-6a14-42dd-9cb2-953c5206ac70",
        "UUID0 d16c04d2-8c8a-406b-a18b-a9d28b8ec6f00",
        "events_02S68AL09viAYps4vMAEJY events_BPOINnNELkiPJKIrysbaYQ",
        "events_3fa2b1 events_cfaebd events_190274",
        "orders_2025-01-01_exported_2025-01-03 orders_2025-01-02_exported_2025-01-04"
      })
  void servesASeriesOnceItIsDeclared(String files) throws Exception {
    int lastSeparator = files.lastIndexOf(' ');
    List<String> paths = new ArrayList<>(writeFiles(files.substring(0, lastSeparator)));
    try (Connector hive = openWithTablePerDirectory()) {
      Table table = createScan(hive, "t").table();
      paths.addAll(writeFiles(files.substring(lastSeparator + 1)));
      assertThat(readPaths(hive, table)).containsExactlyInAnyOrderElementsOf(paths);
    }
    assertDeclarationsSettle(paths);
  }

  @Test
  void servesEachDirectoryAsOneTableIfTheLakeSaysSo() throws Exception {
    List<String> paths = writeFiles("north 2025/south:other extra/east extra/day=1/west");
    try (Connector hive = openWithTablePerDirectory()) {
      Table table = createScan(hive, "t").table();
      assertThat(readTables(hive))
          .containsExactlyInAnyOrder(
              Set.copyOf(paths.subList(0, 2)), Set.copyOf(paths.subList(2, 4)));
      Files.writeString(directory.resolve("t/late.csv"), "source,amount\nlate,1\n");
      assertThatThrownBy(() -> readPaths(hive, table)).hasMessageContaining("late.csv");
      Files.createDirectory(directory.resolve("t/metadata"));
      Files.move(directory.resolve("t/late.csv"), directory.resolve("t/metadata/v1.metadata.json"));
      assertThatThrownBy(() -> readPaths(hive, table)).hasMessageContaining("Iceberg");
    }
  }

  /** FILE563 and FILE859. Partitions with different values share no rows, as for the writers. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "dock=1/data_0 dock=1_A/data_0",
        "HIVE_UNION_SUBDIR_1/000000_0 HIVE_UNION_SUBDIR_2/000000_0 000000_0",
        "day=1/HIVE_UNION_SUBDIR_1/000000_0 day=1/HIVE_UNION_SUBDIR_2/000000_0 day=2/000000_0",
        "city=York/part-0 city=York+Beach/part-0 city=york/part-0",
        "age=18/part-0 age=18-24/part-0",
        "version=1.1/part-0 version=1.10/part-0",
        "data_0 data_2019 data_20190",
        "key=1/part-0:square key=2/part-0:cube",
        "sensor=cpu.temp/part-0 sensor=gpu.temp/part-0",
        "host=a.com/part-0 host=a.com.au/part-0",
        "rate=1/part-0 rate=1.5/part-0",
        "day=001/part-0 day=1/part-0",
        "month=1/part-0 month=1.0/part-0",
        "month=1/part-0 month=Jan/part-0",
        "month=2025-01/part-0 month=202501/part-0",
        "day=2025-01-02/part-0 day=2025-1-2/part-0",
        "day=2025-01-02/part-0 day=20250102/part-0",
        "day=2025-01-02/part-0 day=2025-01-02%2000%3A00%3A00/part-0",
        "period=2025-01/part-0 period=2025-01-15/part-0",
        "day=2025-01-02/part-0 day=2025-01-02-1/part-0",
        "month=Jan/part-0 month=January/part-0 month=NULL/part-0"
      })
  void servesGeneratedNamesAsOneTable(String files) throws Exception {
    List<String> paths = writeFiles(files);
    assertThat(readTables(connector)).containsExactly(Set.copyOf(paths));
  }

  /** FILE560. The copied rows have another value, so they change no result for the original. */
  @ParameterizedTest
  @ValueSource(strings = {"eu - Copy", "eu_2", "EU"})
  void servesAPartitionWithTheFilesOfAnotherUnderItsOwnValue(String value) throws Exception {
    writeFiles("region=eu/day=1/part-0 region=us/day=1/part-0");
    Scan scan = Plans.createScan(createScan(connector, "t").table(), List.of(2));
    Files.copy(
        directory.resolve("t/region=eu/day=1/part-0.parquet"),
        Files.createDirectories(directory.resolve("t/region=" + value + "/day=1"))
            .resolve("part-0.parquet"));
    assertThat(readRows(connector, scan)).containsExactlyInAnyOrder("eu", "us", value);
  }

  /** FILE810. With 20 partitions, the filter narrows the listing. */
  @ParameterizedTest
  @ValueSource(strings = {"day=1/backfill", "part-0", "day=01/part-0"})
  void noticesAFileOutsideTheRuleInANarrowedListing(String file) throws Exception {
    for (int day = 1; day <= 20; day++) {
      writeFiles("day=" + day + "/part-0");
    }
    Scan scan = Plans.createScan(createScan(connector, "t").table(), List.of(0, 2));
    String path = writeFiles(file).getFirst();
    Filter filter = new Filter(scan, LakeFixture.matchKeys(scan, "day", List.of(1L)));
    assertThatThrownBy(() -> readRows(connector, filter)).hasMessageContaining(path);
  }

  /** FILE811. Earlier releases served each of these directories as a table. */
  @Test
  void appliesAnExclusionOfAUnionDirectoryOfHive() throws Exception {
    writeFiles("HIVE_UNION_SUBDIR_1/000000_0");
    assertThat(discoverWithout("t_HIVE_UNION_SUBDIR_1")).isEmpty();
  }

  /** FILE568. */
  @Test
  void proposesADeclarationOfAllFilesThatIncludesLaterOnes() throws Exception {
    writeFiles("day=1/data_0 day=1.b/data_0");
    try (Connector declared = openDeclared(findReasons(connector).get("t"), JOINING_TEXT)) {
      Scan scan = createScan(declared, "t");
      writeFiles("day=1/" + UUID.randomUUID());
      assertThat(readRows(declared, scan)).hasSize(3);
    }
  }

  /** FILE568. The later file would be table {@code t} or {@code t_orders}, whose name is taken. */
  @ParameterizedTest
  @CsvSource({"t, part-0", "t_orders, orders_feb"})
  void failsWhileADeclarationOmitsAFileOfItsName(String name, String laterFile) throws Exception {
    writeFiles("orders_01");
    writeFile("t/orders_01.parquet.bak", List.of("amount"));
    try (Connector declared =
        openDeclared("{" + name + ": {path: \"t\", files: [\"orders_#.parquet\"]}}", "")) {
      Scan scan = createScan(declared, name);
      assertThat(readRows(declared, scan)).hasSize(1);
      writeFiles(laterFile);
      assertThatThrownBy(() -> readRows(declared, scan))
          .hasMessageContainingAll(laterFile, "tables." + name + ".files");
    }
  }

  /** FILE564. */
  @ParameterizedTest
  @ValueSource(strings = {"part-0 (1)", "part-0 2", "part-0-1", "part-0 - Copy"})
  void proposesTheTablesNameForTheOriginalFiles(String copyName) throws Exception {
    List<String> paths = writeFiles("part-0 part-1");
    writeFile("t/" + copyName + ".parquet", List.of("amount"));
    String reason = findReasons(connector).get("t");
    try (Connector declared =
        openDeclared(reason.substring(reason.lastIndexOf("tables: ")), "tables: ")) {
      assertThat(readPaths(declared, createScan(declared, "t").table()))
          .isEqualTo(Set.copyOf(paths));
    }
  }

  /** A writer has no partition for a result without rows. */
  @Test
  void servesPartitionsBesideAFileWithoutRows() throws Exception {
    List<String> paths = writeFiles("day=1/part-0");
    LakeFixture.writeQuery(
        directory.resolve("t/part-0.parquet"), "SELECT '' AS source WHERE false");
    assertThat(readTables(connector)).containsExactly(Set.copyOf(paths));
  }

  /** USER400. */
  @Test
  void appliesAnExclusionToANameWithItsLabel() throws Exception {
    writeFiles("pay_by_day_2025");
    assertThat(discoverWithout("t_pay_by_day")).isEmpty();
  }

  /** FILE301. */
  @Test
  void refusesACopyInADeclaredDirectory() throws Exception {
    writeFiles("orders");
    try (Connector declared = openDeclared("{t: {path: \"t\"}}", "")) {
      Scan scan = createScan(declared, "t");
      writeFile("t/orders.parquet.new", List.of("amount"));
      assertThatThrownBy(() -> readRows(declared, scan)).hasMessageContaining("orders.parquet.new");
    }
  }

  /** USER402. */
  @Test
  void refusesAFileWithASuffixWhoseOriginalIsGone() throws Exception {
    writeFiles("orders_01");
    writeFile("t/orders_02.parquet.disabled", List.of("amount"));
    assertDeclarationsSettle(List.of("t/orders_01.parquet", "t/orders_02.parquet.disabled"));
    Files.delete(directory.resolve("t/orders_01.parquet"));
    assertThat(connector.discoverTables()).isEmpty();
  }

  /** FILE302. */
  @ParameterizedTest
  @CsvSource({"orders_03.parquet, orders_02.parquet", "day=2, day=1"})
  void refusesALinkToAnotherFileOfTheTable(String link, String target) throws Exception {
    writeFiles(target.endsWith(".parquet") ? "orders_02" : "day=1/part-0");
    Scan scan = createScan(connector, "t");
    Files.createSymbolicLink(directory.resolve("t/" + link), Path.of(target));
    assertThatThrownBy(() -> readRows(connector, scan)).hasMessageContainingAll(link, target);
    try (Connector declared = openDeclared(findReasons(connector).get("t"), "tables: ")) {
      assertThat(readRows(declared, createScan(declared, "t"))).hasSize(1);
    }
  }

  /** FILE303. */
  @Test
  void omitsAndReportsADirectoryWithATemporaryName() throws Exception {
    List<String> paths = writeFiles("day=2025-01-02/part-0 day=2025-01-02.tmp/part-0");
    assertThat(readTables(connector)).containsExactly(Set.of(paths.getFirst()));
    assertThat(findReasons(connector).values()).singleElement().asString().contains(".tmp/");
  }

  /** FILE303. */
  @ParameterizedTest
  @ValueSource(strings = {"pay.tmp/part-0.parquet", "pay.old/part-0.parquet", "pay.parquet.bak"})
  void servesNoCopyOfAnExcludedTable(String path) throws Exception {
    writeFile(path, List.of("salary"));
    assertThat(discoverWithout("pay")).isEmpty();
  }

  /** FILE300 and USER405. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOnAnEmptyParquetFile(boolean isS3) throws Exception {
    writeFiles("part-1 part-2");
    try (MockS3Server server = new MockS3Server(directory);
        Connector lake = isS3 ? server.openConnector() : LakeFixture.openDirectory(directory)) {
      Scan scan = createScan(lake, "t");
      Files.setLastModifiedTime(
          Files.write(directory.resolve("t/part-2.parquet"), new byte[0]), FileTime.fromMillis(0));
      for (Scan query : List.of(scan, createScan(lake, "t"))) {
        assertThatThrownBy(() -> readRows(lake, query))
            .hasMessageContaining("t/part-2.parquet")
            .isInstanceOfSatisfying(
                SqlException.class,
                e -> assertThat(e.getState()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE));
      }
      assertThat(findReasons(lake)).containsOnlyKeys("t/part-2.parquet");
    }
  }

  /** LIM9. S3 has no directory whose version would show the new file. */
  @Test
  void noticesANamedFileInS3WithoutADiscovery() throws Exception {
    writeFiles("part-0 part-1");
    try (MockS3Server server = new MockS3Server(directory);
        Connector lake = server.openConnector()) {
      Scan scan = createScan(lake, "t");
      assertThat(readRows(lake, scan)).hasSize(2);
      writeFiles("orders_final");
      assertThatThrownBy(() -> readRows(lake, scan)).hasMessageContaining("orders_final");
    }
  }

  /** FILE51. Earlier releases named these tables {@code t}, {@code t_pay} and {@code t_pay_may}. */
  @ParameterizedTest
  @CsvSource({"t, pay_may", "t_pay, pay_may", "t_pay_may, pay_may", "t_pay_net, 2025_pay_01_net"})
  void appliesAnExclusionOfAnyNameOfAFile(String excludedName, String file) throws Exception {
    writeFiles(file);
    assertThat(discoverWithout(excludedName)).isEmpty();
    writeFiles("sites");
    try (Connector hive = openWithTablePerDirectory()) {
      assertThat(hive.discoverRelations(createFilterWithout(excludedName)).tables()).isEmpty();
    }
  }

  @Test
  void refusesAFileThatTwoDeclarationsSelect() throws Exception {
    writeFiles("orders_eu");
    try (Connector declared =
        openDeclared(
            "{a: {path: \"t\", files: [\"orders*\"]}, b: {path: \"t\", files: [\"*_eu.*\"]}}",
            "")) {
      assertThat(declared.discoverTables()).isEmpty();
      assertThat(findReasons(declared).get("a")).contains("orders_eu", "tables.b.files");
    }
  }

  /** Requires a refusal of {@code t}, whose declarations serve all {@code paths} once. */
  private void assertDeclarationsSettle(List<String> paths) throws IOException {
    assertThat(readTables(connector)).noneMatch(table -> table.contains(paths.getFirst()));
    String reason = findReasons(connector).get("t");
    try (Connector joined = openDeclared(reason, JOINING_TEXT);
        Connector separated = openDeclared(reason, SEPARATING_TEXT)) {
      assertThat(readTables(joined)).as(reason).containsExactly(Set.copyOf(paths));
      assertThat(readTables(separated))
          .as(reason)
          .hasSizeGreaterThan(1)
          .flatMap(table -> table)
          .containsExactlyInAnyOrderElementsOf(paths);
    }
  }

  private Connector openWithTablePerDirectory() {
    return LakeFixture.openLake(Map.of("location", directory.toUri(), "tablePerDirectory", true));
  }

  /** Opens the lake with the tables that follow {@code introduction} in {@code text}. */
  private Connector openDeclared(String text, String introduction) throws IOException {
    Map<String, TableDeclaration> tables = new HashMap<>();
    for (Map.Entry<String, JsonNode> entry :
        FLOW_YAML
            .readTree(text.substring(text.indexOf(introduction) + introduction.length()))
            .properties()) {
      List<String> files =
          entry.getValue().path("files").valueStream().map(JsonNode::asText).toList();
      tables.put(
          entry.getKey(),
          new TableDeclaration(
              entry.getValue().get("path").asText(),
              files,
              null,
              List.of(),
              List.of(),
              null,
              List.of()));
    }
    return LakeFixture.openDirectory(directory, tables);
  }

  private List<Table> discoverWithout(String excludedName) {
    return connector.discoverRelations(createFilterWithout(excludedName)).tables();
  }

  private static RelationFilter createFilterWithout(String excludedName) {
    return RelationFilter.createDifference(
        RelationFilter.ALL, (_, name) -> name.equals(excludedName));
  }

  private static Set<Set<String>> readTables(Connector lake) {
    return lake.discoverTables().stream()
        .map(table -> readPaths(lake, table))
        .collect(Collectors.toSet());
  }

  private Set<String> readPaths(Table table) {
    return readPaths(connector, table);
  }

  private static Set<String> readPaths(Connector lake, Table table) {
    List<String> paths = readRows(lake, Plans.createScan(table, List.of(0)));
    assertThat(paths).doesNotHaveDuplicates();
    return Set.copyOf(paths);
  }

  /**
   * Takes names under {@code t/} without the extension, each with optional columns after a colon. A
   * plus sign stands for a space.
   */
  private List<String> writeFiles(String files) throws IOException {
    List<String> paths = new ArrayList<>();
    for (String file : Splitter.on(' ').split(files)) {
      List<String> parts = Splitter.onPattern("[:,]").splitToList(file);
      paths.add("t/" + parts.getFirst().replace('+', ' ').replace("UUID", UUID_TEXT) + ".parquet");
      writeFile(
          paths.getLast(), parts.size() == 1 ? List.of("amount") : parts.subList(1, parts.size()));
    }
    return paths;
  }

  private void writeFile(String path, List<String> columns) throws IOException {
    LakeFixture.writeRecords(
        directory.resolve(path),
        "required binary source (STRING);"
            + columns.stream().map("optional int32 %s;"::formatted).collect(Collectors.joining()),
        Map.of(),
        WriterVersion.PARQUET_1_0,
        1,
        (row, _) -> row.add("source", path));
    // Otherwise a read can wait for the file's writer.
    Files.setLastModifiedTime(directory.resolve(path), FileTime.fromMillis(0));
  }

  private static String formatMonth(int month) {
    return Month.of(month).getDisplayName(TextStyle.SHORT, Locale.US);
  }

  private static List<String> listColumns(String datasetName) {
    int index = DATASET_NAMES.indexOf(datasetName);
    return List.of("id" + index, "amount" + index);
  }

  private static <T> T drawElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
