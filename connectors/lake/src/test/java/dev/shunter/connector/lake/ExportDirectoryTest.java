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
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.Month;
import java.time.format.DateTimeFormatter;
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
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No file is merged into another dataset, counted twice or omitted, and each refusal has a
 * declaration that settles it. Each file has one row, whose first value is the file's path.
 */
final class ExportDirectoryTest extends DirectorySuite {
  private static final JsonMapper FLOW_YAML =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES).build();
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

  /** The path of a file for the first day of a month. */
  private static final List<String> MONTH_FORMATS =
      List.of(
          "MMMyy",
          "MMM-yy",
          "MMMyyyy",
          "MMMM_yyyy",
          "yyMM",
          "MMyy",
          "yyyyMM",
          "MMyyyy",
          "yyyy-MM",
          "yy_MM",
          "M_yy",
          "MM.yyyy",
          "yyyyMMdd",
          "ddMMyyyy",
          "yyMMdd",
          "dd.MM.yy",
          "dd-MM-yyyy",
          "yyyy-MM-dd",
          "ddMMMyy",
          "ddMMMyyyy");

  /** FILE1574. The times of one series can fit each format of a group. */
  private static final List<Set<String>> INDISTINCT_FORMATS =
      List.of(
          Set.of("yyMM", "MMyy"),
          Set.of("yyyyMM", "MMyyyy", "yyMMdd"),
          Set.of("yy_MM", "M_yy"),
          Set.of("yy_MM", "MMMyy"),
          Set.of("yy_MM", "MMM-yy"));

  /** The name of a file, from the first and the last month that it holds. */
  private static final List<BiFunction<Integer, Integer, String>> RANGE_SCHEMES =
      List.of(
          "orders_M%d-M%d"::formatted,
          "orders_2025_w%02d-w%02d"::formatted,
          "orders_week%d_to_week%d_2025"::formatted,
          "orders_2025M%02d-2025M%02d"::formatted,
          "orders_2025-%02d_2025-%02d"::formatted,
          "acct_1234567_Q%d-Q%d"::formatted,
          (first, last) ->
              "20250501/orders_%s-%s_2025".formatted(formatMonth(first), formatMonth(last)),
          (first, last) -> "orders_%s-%s".formatted(formatMonth(first), formatMonth(last)),
          (first, last) -> "%s to %s 2025".formatted(formatMonth(first), formatMonth(last)),
          (first, last) -> "orders_%s2025_%s2025".formatted(formatMonth(first), formatMonth(last)));

  static IntStream listRangeSeeds() {
    return IntStream.range(0, 3 * RANGE_SCHEMES.size());
  }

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
    Map<String, Set<String>> pathsByDataset = new TreeMap<>();
    for (int index = random.nextInt(3); index >= 0; index--) {
      String name = DATASET_NAMES.get((firstIndex + index) % DATASET_NAMES.size());
      for (int month = 1; month <= 3; month++) {
        String path = "t/" + scheme.apply(name, month) + ".parquet";
        writeFile(path, listColumns(name));
        pathsByDataset.computeIfAbsent(name, _ -> new TreeSet<>()).add(path);
      }
    }
    List<Table> earlierTables = connector.discoverTables();
    assertThat(earlierTables.stream().map(this::readPaths))
        .containsExactlyInAnyOrderElementsOf(pathsByDataset.values());

    String name = DATASET_NAMES.get(firstIndex);
    boolean isCopy = random.nextBoolean();
    String addedPath =
        "t/"
            + (isCopy
                ? drawElement(random, COPY_FORMATS).formatted(scheme.apply(name, 2))
                : scheme.apply(drawElement(random, RESPELLINGS).apply(name), 4) + ".parquet");
    writeFile(addedPath, listColumns(name));
    if (!isCopy) {
      pathsByDataset.get(name).add(addedPath);
    }

    List<Table> tables = new ArrayList<>(earlierTables);
    tables.addAll(connector.discoverTables());
    for (Table table : tables) {
      try {
        assertThat(readPaths(table))
            .as("%s beside %s", table, addedPath)
            .isIn(pathsByDataset.values());
      } catch (SqlException e) {
        assertThat(e).hasMessageContaining(addedPath);
      }
    }
    Set<Set<String>> servedPaths = readTables(connector);
    assertThat(servedPaths.contains(pathsByDataset.get(name)) || findChoice(addedPath) != null)
        .as("the rows or a reason for %s in %s", addedPath, findReasons(connector))
        .isTrue();
    pathsByDataset.remove(name);
    assertThat(servedPaths).containsAll(pathsByDataset.values());
    if (findChoice(addedPath) != null) {
      assertDeclarationsSettle(addedPath, "t/" + scheme.apply(name, 2) + ".parquet");
    }
  }

  /** FILE1421. A series in one format is served, until one of its months is exported in another. */
  @ParameterizedTest
  @FieldSource("MONTH_FORMATS")
  void countsNoMonthInTwoFormats(String format) throws Exception {
    BiFunction<String, Integer, String> formatName =
        (pattern, month) ->
            "orders_"
                + LocalDate.of(2025, month, 1)
                    .format(DateTimeFormatter.ofPattern(pattern, Locale.US));
    List<String> paths =
        writeFiles(formatName.apply(format, 1) + " " + formatName.apply(format, 2));
    assertThat(readTables(connector)).containsExactly(Set.copyOf(paths));
    for (String otherFormat : MONTH_FORMATS) {
      if (!otherFormat.equals(format)
          && INDISTINCT_FORMATS.stream()
              .noneMatch(group -> group.containsAll(List.of(format, otherFormat)))) {
        String path = writeFiles(formatName.apply(otherFormat, 2)).getFirst();
        assertThat(readTables(connector)).as("%s beside %s", path, paths).isEmpty();
        assertThat(findChoice(paths.getFirst()) != null || findChoice(path) != null).isTrue();
        Files.delete(directory.resolve(path));
      }
    }
  }

  /**
   * FILE1422 and FILE1571. Disjoint ranges are served, until a cumulative or a shifted one is
   * added.
   */
  @ParameterizedTest
  @MethodSource("listRangeSeeds")
  void countsNoMonthOfTwoRanges(int seed) throws Exception {
    Random random = new Random(new Random(seed).nextLong());
    BiFunction<Integer, Integer, String> scheme = RANGE_SCHEMES.get(seed % RANGE_SCHEMES.size());
    int boundary = random.nextInt(2, 10);
    List<String> paths =
        writeFiles(
            scheme.apply(1, boundary).replace(' ', '+')
                + " "
                + scheme.apply(boundary + 1, 12).replace(' ', '+'));
    assertThat(readTables(connector)).containsExactly(Set.copyOf(paths));
    Table table = createScan(connector, "t").table();

    String name = scheme.apply(random.nextInt(1, boundary), random.nextInt(boundary + 1, 13));
    String addedPath = writeFiles(name.replace(' ', '+')).getFirst();

    assertThatThrownBy(() -> readPaths(table)).hasMessageContainingAll(addedPath, JOINING_TEXT);
    assertThat(connector.discoverTables()).isEmpty();
  }

  /** FILE1420. Any of these files may be a part of the dataset of any other. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "north south east",
        "januar februar maerz",
        "orders late",
        "sales_2024 revenue_2025:amount,added",
        "north south:amount,added"
      })
  void splitsNoFilesWithAgreeingColumns(String files) throws Exception {
    List<String> paths = writeFiles(files);
    assertThat(connector.discoverTables()).isEmpty();
    assertDeclarationsSettle(paths.get(1), paths.getFirst());
    try (Connector separated = openDeclared(findChoice(paths.get(1)), SEPARATING_TEXT)) {
      assertThat(readTables(separated).stream().flatMap(Set::stream))
          .containsExactlyInAnyOrderElementsOf(paths);
    }
  }

  /** Two datasets, such as {@code orders_2025} and {@code refunds_2025}, have the same form. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "north_2025 south_2025",
        "2025/north 2025/south",
        "spring2025 summer2025",
        "orders_2025_01 backfill_2025_01 orders_2025_02"
      })
  @KnownBug(id = "FILE1420", symptom = "the tables of one dataset")
  void splitsNoFilesWithAgreeingColumnsAndOnePeriod(String files) throws Exception {
    writeFiles(files);
    assertThat(connector.discoverTables()).as("the tables of one dataset").isEmpty();
  }

  /** FILE1570, FILE1575 and FILE1602. The last file arrives while the table is served. */
  @ParameterizedTest
  @ValueSource(
      strings = {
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
        "orders_2024-12-24 orders_2024-12-25 orders_2025-01-01_00"
      })
  void servesTheNextFileOfASeries(String files) throws Exception {
    int lastSeparator = files.lastIndexOf(' ');
    List<String> paths = new ArrayList<>(writeFiles(files.substring(0, lastSeparator)));
    Table table = createScan(connector, "t").table();
    paths.addAll(writeFiles(files.substring(lastSeparator + 1)));
    assertThat(readPaths(table)).containsExactlyInAnyOrderElementsOf(paths);
  }

  /** FILE1420. */
  @Test
  void refusesAServedTableOnceAStemWithItsColumnsArrives() throws Exception {
    String path = writeFiles("invoices").getFirst();
    Table table = createScan(connector, "t").table();
    String addedPath = writeFiles("refunds").getFirst();
    assertThatThrownBy(() -> readPaths(table)).hasMessageContainingAll(addedPath, "declare");
    assertThat(connector.discoverTables()).isEmpty();
    assertDeclarationsSettle(addedPath, path);
  }

  /** FILE1574. Plain series have names of the same forms. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "orders_1-1000 orders_1-2000",
        "orders_2025_01-03 orders_2025_01-06",
        "orders_nov-feb orders_jan-mar",
        "orders_01012025-31012025 orders_01012025-28022025",
        "orders_012025 orders_202501",
        "202501/data_0 2501/data_0"
      })
  @KnownBug(id = "FILE1574", symptom = "tables that count a period twice")
  void refusesOverlappingFilesWithTheNamesOfASeries(String files) throws Exception {
    writeFiles(files);
    assertThat(connector.discoverTables()).as("tables that count a period twice").isEmpty();
  }

  /** FILE1423 and FILE1572. */
  @ParameterizedTest
  @CsvSource({
    "month=1/data_0, month=2/data_0.csv, t",
    "2025/01/orders, 2025/02/orders.csv, t",
    "orders.jan, orders.feb.csv, t",
    "orders_2025_01, orders_2025_02.csv, t",
    "orders_jan, Orders Feb.xlsx, t",
    "2025-01, 2025-02.csv.gz, t",
    "orders_01 refunds:other, orders_02.jsonl, t_orders",
    "orders_01 refunds:other, Orders 02.xlsx, t_orders"
  })
  void refusesASeriesWithAFileInAnotherFormat(String files, String otherName, String tableName)
      throws Exception {
    String path = writeFiles(files).getFirst();
    Table table = createScan(connector, tableName).table();
    Files.createDirectories(directory.resolve("t/" + otherName).getParent());
    Files.writeString(directory.resolve("t/" + otherName), "source,amount\nlate,1\n");
    assertThatThrownBy(() -> readPaths(table)).hasMessageContainingAll(otherName, path);
    try (Connector declared = openDeclared(findReasons(connector).get(tableName), "tables: ")) {
      assertThat(readPaths(declared, createScan(declared, tableName).table()))
          .containsExactly(path);
    }
  }

  /** FILE1423 and FILE1573. */
  @ParameterizedTest
  @CsvSource({
    "orders_2025-01-01_000, orders_2025-01-01.manifest",
    "orders_2025-01-01_000, orders_2025-01-01.schema.json",
    "orders_2025-01-01_000, orders_2025-01-01.csv",
    "orders_2025-01-01, orders_v1.avsc",
    "orders_2025-01-01, orders_2025-01-02.parquet.md5",
    "orders_2025-01-01, orders_2025-01-02.json",
    "orders_2025_01, orders_2025_01.csv",
    "orders_2025_01, orders_2025_01.parquet.sha256",
    "orders_2025_01, orders.sql",
    "orders_2025_01, manifest_2025_02.json",
    "part-0, 0b5c7e1a-fade-4bee-a7c3-5d2f9e8a6b41.metadata"
  })
  void servesASeriesBesideItsSourcesAndMetadata(String file, String otherName) throws Exception {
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
    assertThat(readTables(connector)).containsExactlyInAnyOrder(Set.of("1"), Set.of("2"));
  }

  /** FILE1423. A manifest or a data dictionary can have such a name too. */
  @Test
  @KnownBug(id = "FILE1423", symptom = "tables that lack a file")
  void refusesATableBesideRowsInAnotherFormatUnderAnotherName() throws Exception {
    writeFiles("north");
    Files.writeString(directory.resolve("t/south.csv"), "source,amount\nsouth,1\n");
    assertThat(connector.discoverTables()).as("tables that lack a file").isEmpty();
  }

  /** FILE1424. The same names and rows are also those of a history, or of two parts. */
  @ParameterizedTest
  @ValueSource(strings = {"orders_ytd_jan orders_ytd_feb", "orders_run_1 orders_run_2"})
  @KnownBug(id = "FILE1424", symptom = "tables that count a row twice")
  void refusesExportsThatRepeatRowsUnderTheNamesOfASeries(String files) throws Exception {
    int rowCount = 0;
    for (String name : Splitter.on(' ').split(files)) {
      LakeFixture.writeQuery(
          directory.resolve("t/" + name + ".parquet"), "FROM range(%d)".formatted(++rowCount));
    }
    assertThat(connector.discoverTables()).as("tables that count a row twice").isEmpty();
  }

  /**
   * FILE1421, FILE1422, FILE1571, USER400, USER402, USER403, FILE301, FILE303, FILE560, FILE561 and
   * LIM9. The first two files conflict.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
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
        "data day=1/data_0",
        "part-0 day=1/part-0",
        "day=2025-01-01/part-0 year=2025/month=1/part-0",
        "year=2025/part-0 year=2025/month=1/part-0",
        "data_0 data_0-1",
        "orders_2025-01-05 orders_05-01-2025",
        "orders_2025_01 orders_25_01",
        "orders_20250115 orders_250115",
        "month=01/part-0 month=1/data_0",
        "day=001/part-0 day=1/part-0",
        "month=1/part-0 month=1.0/part-0",
        "month=1/part-0 month=Jan/part-0",
        "month=2025-01/part-0 month=202501/part-0",
        "day=2025-01-02/part-0 day=2025-1-2/part-0",
        "day=2025-01-02/part-0 day=20250102/part-0",
        "day=2025-01-02/part-0 day=2025-01-02%2000%3A00%3A00/part-0",
        "period=2025-01/part-0 period=2025-01-15/part-0",
        "day=2025-01-02/part-0 day=2025-01-02-1/part-0",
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
        "month=01/part-0 month=1/part-0 month=unknown/part-0",
        "month=Jan/part-0 month=January/part-0 month=NULL/part-0",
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
        "orders_2025_01 orders/part-0 refunds:other"
      })
  void refusesAmbiguousFilesUntilTheyAreDeclared(String files) throws Exception {
    List<String> paths = writeFiles(files);
    assertThat(readTables(connector)).noneMatch(table -> table.contains(paths.getFirst()));
    assertDeclarationsSettle(paths.get(1), paths.getFirst());
  }

  /** FILE563. */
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
        "dock=1/data_0 dock=1_A/data_0",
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
        "HIVE_UNION_SUBDIR_1/000000_0 HIVE_UNION_SUBDIR_2/000000_0 000000_0",
        "day=1/HIVE_UNION_SUBDIR_1/000000_0 day=1/HIVE_UNION_SUBDIR_2/000000_0 day=2/000000_0",
        "orders_2025_01:id,__index_level_0__ orders_2025_02:id,added",
        "city=York/part-0 city=York+Beach/part-0 city=york/part-0",
        "age=18/part-0 age=18-24/part-0",
        "version=1.1/part-0 version=1.10/part-0",
        "orders_01Jan2025 orders_02Jan2025",
        "orders_2025-01-01T10Z orders_2025-01-01T11Z orders_2025-01-02T11Z",
        "web_events_1 web_events_2 web_events_2019",
        "data_0 data_2019 data_20190",
        "day=1/data day=2/part-0",
        "key=1/part-0:square key=2/part-0:cube",
        "sensor=cpu.temp/part-0 sensor=gpu.temp/part-0",
        "host=a.com/part-0 host=a.com.au/part-0",
        "rate=1/part-0 rate=1.5/part-0"
      })
  void servesFilesThatCannotOverlapAsOneTable(String files) throws Exception {
    List<String> paths = writeFiles(files);
    assertThat(readTables(connector)).containsExactly(Set.copyOf(paths));
  }

  /** FILE857. Only the meaning of the label distinguishes these names from overlapping ranges. */
  @Test
  @KnownBug(id = "FILE857", symptom = "ranges of dates overlap")
  void servesFilesWithALabelledDateOfExport() throws Exception {
    writeFiles("orders_2025-01-01_exported_2025-01-03 orders_2025-01-02_exported_2025-01-04");
    assertThat(findReasons(connector)).isEmpty();
    assertThat(readRows(connector, createScan(connector, "t"))).hasSize(2);
  }

  /** FILE560. These names could be values, so only the files show the copy. */
  @ParameterizedTest
  @ValueSource(strings = {"region=eu - Copy", "region=eu_2", "region=EU"})
  void refusesAPartitionWithTheFilesOfAnother(String copyName) throws Exception {
    writeFiles("region=eu/day=1/part-0 region=us/day=1/part-0");
    Scan scan = createScan(connector, "t");
    Files.copy(
        directory.resolve("t/region=eu/day=1/part-0.parquet"),
        Files.createDirectories(directory.resolve("t/" + copyName + "/day=1"))
            .resolve("part-0.parquet"));
    assertThatThrownBy(() -> readRows(connector, scan)).hasMessageContaining(copyName);
    String reason = findReasons(connector).get("t");
    try (Connector joined = openDeclared(reason, JOINING_TEXT);
        Connector separated = openDeclared(reason, SEPARATING_TEXT)) {
      assertThat(readRows(joined, createScan(joined, "t"))).hasSize(3);
      assertThat(readRows(separated, createScan(separated, "t"))).hasSize(2);
    }
  }

  /** FILE810. With 20 partitions, the filter narrows the listing. */
  @Test
  void noticesASecondSpellingOfASelectedPartitionWithoutADiscovery() throws Exception {
    for (int day = 1; day <= 20; day++) {
      writeFiles("day=" + day + "/part-0");
    }
    Scan scan = Plans.createScan(createScan(connector, "t").table(), List.of(0, 2));
    writeFiles("day=01/part-0");
    Filter filter = new Filter(scan, LakeFixture.matchKeys(scan, "day", List.of(1L)));
    assertThatThrownBy(() -> readRows(connector, filter)).hasMessageContaining("two spellings");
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

  /** USER401 and USER406. */
  @Test
  void keepsTheTableOfAStemBesideAnUnrelatedDirectory() throws Exception {
    writeFiles("orders_2025 refunds_2025 archive/stock_2019:item");
    assertThat(connector.discoverTables())
        .extracting(Table::name)
        .containsExactlyInAnyOrder("t_orders", "t_refunds", "t_archive");
  }

  /** USER406. */
  @Test
  void explainsTheNewNameOfTheOnlyRemainingStem() throws Exception {
    writeFiles("orders_2025 refunds_2025");
    assertThat(connector.discoverTables()).hasSize(2);
    Files.delete(directory.resolve("t/refunds_2025.parquet"));
    try (Connector declared = openDeclared(findReasons(connector).get("t_orders"), "tables: ")) {
      assertThat(declared.discoverTables()).extracting(Table::name).containsExactly("t_orders");
    }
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
    assertDeclarationsSettle("t/orders_02.parquet.disabled", "t/orders_01.parquet");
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
    writeFiles("orders_01 orders_02");
    try (MockS3Server server = new MockS3Server(directory);
        Connector lake = isS3 ? server.openConnector() : LakeFixture.openDirectory(directory)) {
      Scan scan = createScan(lake, "t");
      Files.setLastModifiedTime(
          Files.write(directory.resolve("t/orders_02.parquet"), new byte[0]),
          FileTime.fromMillis(0));
      for (Scan query : List.of(scan, createScan(lake, "t"))) {
        assertThatThrownBy(() -> readRows(lake, query))
            .hasMessageContaining("t/orders_02.parquet")
            .isInstanceOfSatisfying(
                SqlException.class,
                e -> assertThat(e.getState()).isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE));
      }
      assertThat(findReasons(lake)).containsOnlyKeys("t/orders_02.parquet");
    }
  }

  /** LIM9. S3 has no directory whose version would show the new file. */
  @Test
  void noticesARelatedStemInS3WithoutADiscovery() throws Exception {
    writeFiles("orders_01 refunds:other");
    try (MockS3Server server = new MockS3Server(directory);
        Connector lake = server.openConnector()) {
      Scan scan = createScan(lake, "t_orders");
      assertThat(readRows(lake, scan)).hasSize(1);
      writeFiles("orders_final");
      assertThatThrownBy(() -> readRows(lake, scan)).hasMessageContaining("orders_final");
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

  /** Tests both declarations of the refusal that names {@code path}. */
  private void assertDeclarationsSettle(String path, String otherPath) throws IOException {
    String reason = findChoice(path);
    assertThat(reason).as("a choice for %s in %s", path, findReasons(connector)).isNotNull();
    try (Connector joined = openDeclared(reason, JOINING_TEXT);
        Connector separated = openDeclared(reason, SEPARATING_TEXT)) {
      assertThat(readTables(joined))
          .as(reason)
          .anyMatch(paths -> paths.containsAll(List.of(path, otherPath)));
      assertThat(readTables(separated))
          .as(reason)
          .anyMatch(paths -> paths.contains(path) && !paths.contains(otherPath))
          .anyMatch(paths -> paths.contains(otherPath));
    }
  }

  /** Returns a reason with two declarations that names {@code path} or its directory, or null. */
  private String findChoice(String path) {
    String parent = "\"" + path.substring(0, path.lastIndexOf('/') + 1) + "\" may";
    return new TreeMap<>(findReasons(connector))
        .values().stream()
            .filter(reason -> reason.contains(JOINING_TEXT))
            .filter(
                reason ->
                    reason.contains(path)
                        || reason.contains(parent)
                        || reason.contains("both have"))
            .findFirst()
            .orElse(null);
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
              entry.getValue().get("path").asText(), files, List.of(), List.of(), null, List.of()));
    }
    return LakeFixture.openDirectory(directory, tables);
  }

  private List<Table> discoverWithout(String excludedName) {
    return connector
        .discoverRelations(
            RelationFilter.createDifference(
                RelationFilter.ALL, (_, name) -> name.equals(excludedName)))
        .tables();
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
      paths.add("t/" + parts.getFirst().replace('+', ' ') + ".parquet");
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
