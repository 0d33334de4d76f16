package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.compareColumn;
import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.findReasons;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import dev.shunter.connector.lake.LakeConfiguration.ColumnDeclaration;
import dev.shunter.connector.lake.LakeConfiguration.TableDeclaration;
import dev.shunter.connector.lake.snapshot.ListingKey;
import dev.shunter.connector.lake.store.DirectoryStore;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FactRecordingConnector;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files form which table. */
final class LayoutTest {
  @TempDir Path directory;
  private Connector connector;

  @BeforeEach
  void openConnector() {
    connector = LakeFixture.openDirectory(directory);
  }

  /** QRY26: otherwise a rewrite reads the whole table once, instead of filtered copies. */
  @Test
  void declaresItsScansRepeatable() throws Exception {
    writeFiles("t/a.parquet");
    assertThat(LakeFixture.createScan(connector, "t").table().handle())
        .isInstanceOfSatisfying(Table.Stored.class, table -> assertThat(table.isStored()).isTrue());
  }

  @Test
  void selectsDataFilesByContent() throws Exception {
    writeFiles(
        "t/a.parquet",
        "t/b.parquet.gzip",
        "t/c.c000",
        "t/d.json",
        "t/e.parquet.tmp",
        "t/_temporary/f.parquet");
    writeText("t/README.md");
    declarePaths(Map.of("t", "t"));
    assertThat(readTable("t")).containsExactly("0", "1", "2", "3");
    assertThat(findReasons(connector)).containsOnlyKeys("t/*.md");
    writeText("t/old.orc");
    assertThatThrownBy(() -> readTable("t")).hasMessageContainingAll("old.orc", "another format");
  }

  @Test
  void namesNestedTables() throws Exception {
    writeFiles(
        "finance/invoices/a.parquet",
        "finance/refunds/year=2024/a.parquet",
        "events/2024-01-01--00/0.parquet",
        "events/2025-01-01--00/0.parquet",
        "a/b/1.parquet",
        "a_b/1.parquet");
    assertThat(connector.discoverTables())
        .extracting(Table::name)
        .containsExactlyInAnyOrder("events", "finance_invoices", "finance_refunds");
    assertThat(readTable("finance_refunds")).containsExactly("1|2024");
    assertThat(readTable("events")).containsExactly("2", "3");
    assertThat(findReasons(connector)).containsOnlyKeys("a_b");
    declarePaths(Map.of("a_b", "a_b"));
    assertThat(readTable("a_b")).containsExactly("5");
    assertThat(findReasons(connector)).containsOnlyKeys("a/b/");
  }

  @Test
  void refusesAnAmbiguousDirectoryUntilAPathIsDeclared() throws Exception {
    writeFiles("t/a.parquet");
    Scan outdatedScan = createScan(connector, "t");
    writeQuery(directory.resolve("t/extra/b.parquet"), "SELECT 1 AS v");
    assertThatThrownBy(() -> readRows(connector, outdatedScan)).hasMessageContaining("t/extra/");
    assertThat(findReasons(connector)).containsOnlyKeys("t");
    assertThat(readTable("t_extra")).containsExactly("1");

    declarePaths(Map.of("whole", "./t/", "absent", "u"));
    assertThat(readTable("whole")).containsExactly("0", "1");
    assertThat(findReasons(connector)).containsOnlyKeys("absent");
    declarePaths(Map.of("extra", "t/extra/b.parquet"));
    assertThat(readTable("t")).containsExactly("0");
    assertThat(readTable("extra")).containsExactly("1");
    declarePaths(Map.of("everything", "."));
    assertThat(readTable("everything")).containsExactly("0", "1");
  }

  @Test
  void namesAPartitionedLocationAfterItsBackend() throws Exception {
    writeFiles("year=2024/0.parquet", "year=2025/0.parquet");
    assertThat(readTable("lake")).containsExactly("0|2024", "1|2025");
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/0.json, Delta",
    "metadata/v1.metadata.json, Iceberg",
    ".hoodie/hoodie.properties, Hudi",
    "snapshot/snapshot-1, Paimon",
    "_spark_metadata/0, Spark",
    "base_0000001/bucket_00000, Hive",
    "p=1/delta_2_2/bucket_00000, Hive",
    "_started_77, Databricks"
  })
  void neverReadsATableFormatAsPlainFiles(String marker, String expectedFormat) throws Exception {
    writeFiles("silver/rates/a.parquet", "base_2024/a.parquet");
    Scan outdatedScan = createScan(connector, "silver_rates");
    writeText("silver/rates/" + marker);
    assertThatThrownBy(() -> readRows(connector, outdatedScan))
        .hasMessageContaining(expectedFormat);
    assertThat(connector.discoverTables()).extracting(Table::name).containsExactly("base_2024");
    assertThat(findReasons(connector).get("silver_rates")).contains(expectedFormat);
    declarePaths(Map.of("outer", "silver"));
    assertThat(findReasons(connector).get("outer")).contains(expectedFormat);
  }

  @Test
  void prefersStoredValuesToATruncatingDirectory() throws Exception {
    writeQuery(
        directory.resolve("t/created=2024-01-01/name=a/1.parquet"),
        "SELECT TIMESTAMP '2024-01-01 13:30' AS created, 'a' AS name");
    Scan outdatedScan = createScan(connector, "t");
    writeQuery(directory.resolve("t/created=2024-01-02/name=b/1.parquet"), "SELECT 'beta' AS name");
    assertThatThrownBy(() -> readMatches(outdatedScan, "name", "beta"))
        .hasMessageContaining("schema");
    assertThat(readTable("t")).containsExactly("2024-01-01 13:30:00|a", "2024-01-02 00:00:00|beta");
    assertThat(readMatches(createScan(connector, "t"), "name", "beta")).hasSize(1);
  }

  @Test
  void findsTheFirstFileThatContradictsItsDirectoryInALargeTable() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT 0 AS v, range AS p FROM range(20)",
        "PARTITION_BY p",
        "WRITE_PARTITION_COLUMNS");
    Scan outdatedScan = createScan(connector, "t");
    writeQuery(directory.resolve("t/p=3/data_9.parquet"), "SELECT 1 AS v, 4::BIGINT AS p");
    assertThatThrownBy(() -> readMatches(outdatedScan, "p", 4L)).hasMessageContaining("schema");
    assertThat(readMatches(createScan(connector, "t"), "p", 4L)).containsExactly("1|4", "0|4");
    try (Connector declared = openPartitionedTable(List.of("p"))) {
      assertThatThrownBy(() -> readRows(declared, createScan(declared, "t")))
          .hasMessageContainingAll("data_9.parquet", "partitioned_by");
    }
  }

  @Test
  void refusesAFileThatContradictsAColumnDefinedByDirectories() throws Exception {
    writeQuery(
        directory.resolve("t"), "SELECT 0 AS v, range AS p FROM range(20)", "PARTITION_BY p");
    writeQuery(directory.resolve("t/p=3/data_9.parquet"), "SELECT 1 AS v, 4::BIGINT AS p");
    assertThatThrownBy(() -> readTable("t"))
        .hasMessageContainingAll("data_9.parquet", "partitioned_by");
    try (Connector declared = openPartitionedTable(List.of())) {
      assertThat(readRows(declared, createScan(declared, "t"))).hasSize(21).contains("1|4");
    }
  }

  private Connector openPartitionedTable(List<String> partitionNames) {
    return LakeFixture.openDirectory(
        directory,
        Map.of(
            "t",
            new TableDeclaration(
                null, List.of(), null, List.of(), List.of(), partitionNames, List.of())));
  }

  @Test
  void noticesANewColumnAndANewPartitionType() throws Exception {
    writeFiles("t/zip=12345/1.parquet");
    Scan outdatedScan = createScan(connector, "t");
    writeQuery(directory.resolve("t/zip=12345/2.parquet"), "SELECT 1 AS v, 2 AS w");
    assertThatThrownBy(() -> readRows(connector, outdatedScan)).hasMessageContaining("new column");
    Scan laterScan = createScan(connector, "t");
    writeFiles("t/zip=01234/1.parquet");
    assertThatThrownBy(() -> readRows(connector, laterScan)).hasMessageContaining("another type");
    assertThat(readTable("t")).startsWith("0|NULL|01234");
  }

  @Test
  void neverReadsAMovedTableAsEmpty() throws Exception {
    writeFiles("t.parquet");
    Scan outdatedScan = createScan(connector, "t");
    Files.move(
        directory.resolve("t.parquet"),
        Files.createDirectory(directory.resolve("t")).resolve("1.parquet"));
    assertThatThrownBy(() -> readRows(connector, outdatedScan)).hasMessageContaining("moved");
    assertThat(readTable("t")).containsExactly("0");
  }

  @Test
  void reliesOnNoDeclaredKey() throws Exception {
    writeFiles("t/1.parquet");
    connector =
        LakeFixture.openDirectory(
            directory,
            Map.of(
                "t",
                new TableDeclaration(
                    null, List.of(), null, List.of("v"), List.of(), null, List.of())));
    Scan scan = createScan(connector, "t");
    assertThat(scan.table().primaryKey()).isEmpty();
    assertThat(readMatches(scan, "v", 0L)).hasSize(1);
    writeFiles("t/2.parquet");
    assertThat(readMatches(scan, "v", 0L)).hasSize(2);
  }

  @Test
  void keepsOtherTablesIfAnEntryIsUnreadable() throws Exception {
    writeFiles("t/1.parquet", "u/1.parquet");
    Files.createSymbolicLink(directory.resolve("t/2.parquet"), directory.resolve("absent"));
    assertThat(findReasons(connector).get("t")).contains("t/2.parquet");
    assertThat(readTable("u")).containsExactly("1");
  }

  /**
   * FILE20. A dangling link is unreadable for every user, unlike a directory without permissions.
   */
  @Test
  void neverListsAnUnreadablePartitionAsEmpty() throws Exception {
    writeFiles("t/day=1/a.parquet");
    Files.createSymbolicLink(directory.resolve("t/day=2"), directory.resolve("absent"));
    assertThat(
            new ListingKey.Directory("t/day=2/", true)
                .listObjects(new DirectoryStore("lake", directory)))
        .singleElement()
        .satisfies(object -> assertThat(object.size()).isNegative());
  }

  /** FILE21. */
  @ParameterizedTest
  @CsvSource({"_delta_log, cannot be read", "_spark_metadata, Spark", ".hoodie, Hudi"})
  void neverReadsATableWithAnUnreadableLogAsPlainFiles(String marker, String expectedReason)
      throws Exception {
    writeFiles("t/a.parquet");
    Files.createSymbolicLink(directory.resolve("t/" + marker), directory.resolve("absent"));
    assertThat(connector.discoverTables()).isEmpty();
    assertThat(findReasons(connector).get("t")).contains(expectedReason);
  }

  /** FILE23. */
  @Test
  void omitsTheSuccessorOfAFileUntilItIsRenamed() throws Exception {
    writeFiles(
        "t/a.parquet",
        "t/tmp_b.parquet",
        "t/tmp_a.parquet",
        "t/a.parquet.6eF5b5da",
        "u.parquet",
        "tmp_u.parquet");
    declarePaths(Map.of("t", "t"));
    assertThat(readTable("t")).containsExactly("0", "1");
    assertThat(readTable("tmp_u")).containsExactly("5");
  }

  /** ADM32. */
  @Test
  void neverServesAnExcludedFileAsAPartOfItsDirectory() throws Exception {
    RelationFilter filter =
        RelationFilter.createDifference(
            RelationFilter.ALL, (_, name) -> name.equals("hr_salaries"));
    writeQuery(directory.resolve("hr/sites.parquet"), "SELECT 'Hull' AS site");
    Scan outdatedScan =
        Plans.createScan(connector.discoverRelations(filter).tables().getFirst(), List.of(0));
    writeQuery(directory.resolve("hr/salaries.parquet"), "SELECT 'Leeds' AS site");
    assertThatThrownBy(() -> readRows(connector, outdatedScan)).hasMessageContaining("excluded");
    Files.delete(directory.resolve("hr/sites.parquet"));
    assertThat(connector.discoverRelations(filter).tables()).isEmpty();
  }

  /** FILE26. */
  @Test
  void readsFilesWithADateOrHashSuffixAndReportsOmittedOnes() throws Exception {
    writeFiles("t/a.parquet", "t/a.parquet.20250101", "t/a.parquet.3fa2b1c9", "t/tmp_a.parquet");
    assertThat(findReasons(connector).get("t")).contains("a.parquet.20250101", "files: [");
    connector =
        LakeFixture.openDirectory(
            directory,
            Map.of(
                "t",
                new TableDeclaration(
                    "t", List.of("*"), null, List.of(), List.of(), null, List.of())));
    assertThat(readTable("t")).containsExactly("0", "1", "2");
    assertThat(findReasons(connector)).containsOnlyKeys("t/tmp_a.parquet");
  }

  /** FILE17. */
  @Test
  void servesFilesWithFieldIdsOnlyIfTheirFormatIsDeclared() throws Exception {
    writeQuery(
        directory.resolve("t/data_" + UUID.randomUUID() + ".parquet"),
        "SELECT 1 AS id",
        "FIELD_IDS auto");
    assertThat(findReasons(connector).get("t")).endsWith("{path: \"t/\", format: parquet}}");
    connector =
        LakeFixture.openLake(Map.of("location", directory.toUri(), "tablePerDirectory", true));
    assertThat(connector.discoverTables()).isEmpty();
    declarePaths(Map.of("t", "t"));
    assertThat(findReasons(connector).get("t")).endsWith("add format: parquet to tables.t");
    declareTable("t", "t/", List.of(), "parquet");
    assertThat(readTable("t")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_delta_log/0.json", "_spark_metadata/0", ".hoodie/x", "_started_77"})
  void readsTheFilesOfATableFormatIfTheyAreDeclaredAsParquet(String marker) throws Exception {
    writeFiles("t/a.parquet", "t/b.parquet");
    writeText("t/" + marker);
    declarePaths(Map.of("t", "t"));
    assertThat(connector.discoverTables()).isEmpty();
    declareTable("t", "t", List.of(), "parquet");
    assertThat(readTable("t")).containsExactly("0", "1");
  }

  /** ADM32. */
  @ParameterizedTest
  @CsvSource({
    "orders_.*, part-0, 1",
    ".*_data, data_0, 1",
    "orders_data, data_0, 0",
    "orders_.*, data, 0",
    "orders_.*, orders, 0",
    "orders_data, data, 0",
    "orders_.*, refunds, 0"
  })
  void appliesNoWildcardToAGeneratedFileName(String pattern, String fileName, int expectedCount)
      throws Exception {
    writeFiles("orders/" + fileName + ".parquet");
    RelationFilter filter =
        RelationFilter.createDifference(RelationFilter.ALL, (_, name) -> name.matches(pattern));
    assertThat(connector.discoverRelations(filter).tables()).hasSize(expectedCount);
  }

  /** ADM32. */
  @Test
  void keepsAnExcludedTableWithAGenericFileNameHidden() throws Exception {
    RelationFilter filter =
        RelationFilter.createDifference(RelationFilter.ALL, (_, name) -> name.startsWith("hr_"));
    writeQuery(directory.resolve("hr/data.parquet"), "SELECT 9000 AS pay");
    writeQuery(directory.resolve("hr/sites.parquet"), "SELECT 'Hull' AS site");
    assertThat(connector.discoverRelations(filter).tables()).isEmpty();
    Files.delete(directory.resolve("hr/sites.parquet"));
    assertThat(connector.discoverRelations(filter).tables()).isEmpty();
  }

  /** FILE46. */
  @Test
  void proposesAnIncludedFileOfADirectoryThatIsNotIncluded() throws Exception {
    RelationFilter filter = (_, name) -> name.endsWith("_sites");
    writeQuery(directory.resolve("hr/salaries.parquet"), "SELECT 9000 AS pay");
    writeQuery(directory.resolve("hr/sites.parquet"), "SELECT 'Hull' AS site");
    writeFiles("other/sites.parquet", "other/sites_2.parquet");
    assertThat(connector.discoverRelations(filter).tables()).isEmpty();
    assertThat(connector.discoverRelations(filter).unservedRelations())
        .singleElement()
        .satisfies(
            relation ->
                assertThat(relation.reason())
                    .endsWith("{\"hr_sites\": {path: \"hr/\", files: [\"sites.parquet\"]}}"));
    declareTable("hr_sites", "hr/", List.of("sites.parquet"), null);
    assertThat(connector.discoverRelations(filter).tables())
        .extracting(Table::name)
        .containsExactly("hr_sites");
  }

  /** FILE50, FILE51 and FILE52. Views, grants and filters store these names. */
  @Test
  void keepsNamesOfOver63Bytes() throws Exception {
    String name = "a".repeat(70);
    writeQuery(directory.resolve(name + ".parquet"), "SELECT 1 AS %sx, 2 AS %<sy".formatted(name));
    assertThat(connector.discoverRelations(RelationFilter.ALL).tables())
        .singleElement()
        .satisfies(table -> assertThat(table.name()).isEqualTo(name))
        .satisfies(
            table ->
                assertThat(table.columns())
                    .extracting(TableColumn::name)
                    .containsExactly(name + "x", name + "y"));
  }

  /** FILE45. A query of the long name looks for its first 63 bytes. */
  @Test
  void givesTheReasonForATableNameOfOver63Bytes() throws Exception {
    writeFiles("a".repeat(70) + ".parquet");
    assertThat(findReasons(connector).get("a".repeat(63)))
        .contains("63 bytes", "{path: \"" + "a".repeat(70) + ".parquet\"}");
  }

  /** FILE55. */
  @ParameterizedTest
  @ValueSource(strings = {"shop_orders/0.parquet", "shop_orders.parquet"})
  void prefersAnIncludedTableToAFileOfADirectoryThatIsNotIncluded(String path) throws Exception {
    writeQuery(directory.resolve("shop/orders.parquet"), "SELECT 1 AS order_id");
    writeQuery(directory.resolve("shop/customers.parquet"), "SELECT 1 AS customer_id");
    writeQuery(directory.resolve(path), "SELECT 1 AS total");
    assertThat(connector.discoverRelations((_, name) -> name.equals("shop_orders")).tables())
        .flatExtracting(Table::columns)
        .extracting(TableColumn::name)
        .containsExactly("total");
  }

  /** FILE54. */
  @ParameterizedTest
  @CsvSource({"PAR1 and no footer, shop", "PAR1 and no footer, other", "'', shop", "'', other"})
  void keepsAFileTableWhileItsSiblingIsOverwritten(String content, String includedDirectory)
      throws Exception {
    declarePaths(Map.of("shop_orders", "shop/orders.parquet"));
    RelationFilter filter = (_, name) -> Set.of(includedDirectory, "shop_orders").contains(name);
    Path sibling = directory.resolve("shop/customers.parquet");
    writeQuery(directory.resolve("shop/orders.parquet"), "SELECT 1 AS order_id");
    writeQuery(sibling, "SELECT 1 AS customer_id");
    for (int count = 0; count < 3; count++) {
      assertThat(connector.discoverRelations(filter).tables())
          .extracting(Table::name)
          .contains("shop_orders");
      assertThat(readTable("shop_orders")).containsExactly("1");
      Files.writeString(sibling, content);
    }
  }

  /** FILE54. */
  @ParameterizedTest
  @ValueSource(strings = {"PAR1 and no footer", ""})
  void findsAFileTableAtAStartWhileItsSiblingIsOverwritten(String content) throws Exception {
    writeQuery(directory.resolve("shop/orders.parquet"), "SELECT 1 AS order_id");
    Files.writeString(directory.resolve("shop/customers.parquet"), content);
    declarePaths(Map.of("shop_orders", "shop/orders.parquet"));
    assertThat(connector.discoverTables()).extracting(Table::name).containsExactly("shop_orders");
    assertThat(readTable("shop_orders")).containsExactly("1");
  }

  /** ADM32. */
  @Test
  void keepsATableHiddenThatAnEarlierReleaseExcludedByAWildcard() throws Exception {
    Multimap<String, String> storedFacts = HashMultimap.create();
    FactRecordingConnector.Facts facts = storedFacts::containsEntry;
    RelationFilter filter =
        RelationFilter.createDifference(RelationFilter.ALL, (_, name) -> name.endsWith("_data"));
    writeFiles("hr/data_0.parquet", "orders/data_0.parquet");
    storedFacts.put("hr/data_0.parquet", "separate table");
    ((FactRecordingConnector) connector).setFacts(facts);
    assertThat(connector.discoverRelations(filter).tables())
        .extracting(Table::name)
        .containsOnly("orders");
  }

  /** USER20. */
  @Test
  void findsTheNameOfANewTableWithoutADiscovery() throws Exception {
    declarePaths(Map.of("declared", "some/path", "absent", "other/path"));
    writeFiles("rates.parquet", "my_shop/orders/day=1/a.parquet", "some/path/a.parquet");
    assertThat(List.of("rates", "my_shop_orders", "declared"))
        .allMatch(name -> connector.mayHaveRelation("lake", name));
    assertThat(List.of("orders", "my_shop_items", "absent"))
        .noneMatch(name -> connector.mayHaveRelation("lake", name));
    assertThat(connector.mayHaveRelation("lake_other", "rates")).isFalse();
  }

  /** FILE42, USER62. Each false positive costs a discovery. */
  @Test
  void findsNoTableInADirectoryWithoutItsOwnData() throws Exception {
    declarePaths(Map.of("declared", "empty", "renamed", "rates"));
    writeFiles(
        "orders/archive/a.parquet",
        "jobs/_temporary/a.parquet",
        "rates/a.parquet",
        "events/2024/day=1/hour/a.parquet",
        "iceberg/data/a.parquet");
    for (String path :
        List.of("logs/a.csv", "iceberg/metadata/v1.metadata.json", "delta/_delta_log/0.json")) {
      Files.createDirectories(directory.resolve(path).getParent());
      Files.writeString(directory.resolve(path), "{}");
    }
    Files.createDirectories(directory.resolve("invoices/day=1"));
    Files.createDirectories(directory.resolve("empty"));
    Files.createFile(directory.resolve("pending.parquet"));
    assertThat(List.of("orders", "jobs", "rates", "logs", "invoices", "declared", "pending"))
        .noneMatch(name -> connector.mayHaveRelation("lake", name));
    assertThat(List.of("orders_archive", "renamed", "events", "iceberg", "delta"))
        .allMatch(name -> connector.mayHaveRelation("lake", name));
  }

  /** FILE12. */
  @Test
  void servesNeitherOfTwoTablesWithOneName() throws Exception {
    writeFiles("sales/1.parquet", "sales.parquet", "rates.parquet");
    writeText("rates/1.csv");
    assertThat(connector.discoverTables()).extracting(Table::name).containsExactly("rates");
    assertThat(findReasons(connector).get("sales")).contains("\"sales.parquet\"", "\"sales/\"");
  }

  /** FILE5. With 20 partitions, the filter narrows the listing. */
  @ParameterizedTest
  @CsvSource({"2, 7 AS v", "2, 7 AS x", "20, 7 AS v", "20, 7 AS x"})
  void noticesANarrowedOrVanishedColumn(int partitionCount, String newColumn) throws Exception {
    String query = "SELECT %s, range AS p FROM range(" + partitionCount + ")";
    writeQuery(
        directory.resolve("t"), query.formatted("7.5::DOUBLE AS v, 0 AS x"), "PARTITION_BY p");
    Scan outdatedScan = createScan(connector, "t");
    writeQuery(directory.resolve("t/p=1/data_0.parquet"), "SELECT 8 AS v");
    assertThat(readMatches(outdatedScan, "p", 1L)).containsExactly("8|NULL|1");
    writeQuery(directory.resolve("t"), query.formatted(newColumn), "PARTITION_BY p", "OVERWRITE");
    assertThatThrownBy(() -> readMatches(outdatedScan, "p", 1L))
        .hasMessageContaining("schema has changed");
  }

  /** KA11. */
  @Test
  void noticesANewColumnInAnUnlistedPartition() throws Exception {
    writeQuery(
        directory.resolve("t"), "SELECT 0 AS v, range AS p FROM range(20)", "PARTITION_BY p");
    Scan outdatedScan = createScan(connector, "t");
    writeQuery(directory.resolve("t/p=3/data_9.parquet"), "SELECT 1 AS v, 2 AS w");
    assertThatThrownBy(() -> readMatches(outdatedScan, "p", 4L)).hasMessageContaining("new column");
  }

  /** KA11. The scan that verifies types is that of an integer division. */
  @Test
  void noticesAWiderColumnInAnUnlistedPartition() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT 7 AS v, 0 AS w, range AS p FROM range(20)",
        "PARTITION_BY p");
    Table table = createScan(connector, "t").table();
    Table verifying =
        table.withHandle(((Table.DerivedTypes) table.handle()).withTypeVerification());
    writeQuery(directory.resolve("t/p=3/data_9.parquet"), "SELECT 1.5::DOUBLE AS v");
    assertThat(readMatches(Plans.createScan(table, List.of(0, 2)), "p", 4L)).containsExactly("7|4");
    assertThatThrownBy(() -> readMatches(Plans.createScan(verifying, List.of(0, 2)), "p", 4L))
        .hasMessageContaining("schema has changed");
  }

  /** LIM12. A wider type would change the text of each value, and the result of each operator. */
  @ParameterizedTest
  @CsvSource({"make_date(0), make_date(0)::TIMESTAMP", "0.1::REAL, 0.1::DOUBLE"})
  void noticesAWiderDateOrRealInAnUnlistedPartition(String value, String widerValue)
      throws Exception {
    assertThatWiderColumnIsNoticed(value, widerValue);
  }

  private void assertThatWiderColumnIsNoticed(String value, String widerValue) throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT " + value + " AS v, 0 AS w, range AS p FROM range(20)",
        "PARTITION_BY p");
    Table table = createScan(connector, "t").table();
    writeQuery(directory.resolve("t/p=3/data_9.parquet"), "SELECT " + widerValue + " AS v");
    assertThat(readMatches(Plans.createScan(table, List.of(1, 2)), "p", 4L)).containsExactly("0|4");
    assertThatThrownBy(() -> readMatches(Plans.createScan(table, List.of(0, 2)), "p", 4L))
        .hasMessageContaining("schema has changed");
  }

  /** LIM12. The result would have the type of the last discovery. */
  @Test
  @KnownBug(id = "LIM12", symptom = "Expecting code to raise a throwable")
  void noticesAWiderNumberInAnUnlistedPartition() throws Exception {
    assertThatWiderColumnIsNoticed("7", "1.25::DECIMAL(12, 2)");
  }

  /** USER408. */
  @Test
  void warnsOfADeclaredColumnThatNoFileHas() throws Exception {
    writeFiles("t/day=1/a.parquet");
    declareColumns(
        new ColumnDeclaration("v", "bigint"),
        new ColumnDeclaration("day", "bigint"),
        new ColumnDeclaration("V", "bigint"));
    assertThat(connector.discoverRelations(RelationFilter.ALL).warnings())
        .singleElement()
        .asString()
        .contains("tables.t.columns", "\"V\"", "[v, day]");
  }

  /** KA11. The dangling link fails every listing of the whole table. */
  @Test
  void listsNoOtherPartitionOfATableWithDeclaredColumns() throws Exception {
    writeQuery(
        directory.resolve("t"),
        "SELECT 7 AS v, 0 AS w, range AS p FROM range(20)",
        "PARTITION_BY p");
    declareColumns(
        new ColumnDeclaration("p", "bigint"),
        new ColumnDeclaration("v", "numeric(12,1)"),
        new ColumnDeclaration("absent", "text[]"));
    Scan scan = createScan(connector, "t");
    Files.createSymbolicLink(
        directory.resolve("t/p=2/data_1.parquet"), directory.resolve("absent"));
    writeQuery(directory.resolve("t/p=3/data_9.parquet"), "SELECT 1.5::DOUBLE AS v");
    assertThat(readMatches(scan, "p", 4L)).containsExactly("4|7.0|NULL");
    assertThatThrownBy(() -> readMatches(scan, "p", 3L))
        .hasMessageContainingAll("data_9.parquet", "double precision");
  }

  /** Writes one row per file, whose value is the index of its path. */
  private void writeFiles(String... paths) throws Exception {
    for (int index = 0; index < paths.length; index++) {
      writeQuery(directory.resolve(paths[index]), "SELECT " + index + " AS v");
    }
  }

  private void writeText(String path) throws IOException {
    Files.createDirectories(directory.resolve(path).getParent());
    Files.writeString(directory.resolve(path), "some text");
  }

  private void declareColumns(ColumnDeclaration... columns) {
    connector =
        LakeFixture.openDirectory(
            directory,
            Map.of(
                "t",
                new TableDeclaration(
                    null, List.of(), null, List.of(), List.of(), null, List.of(columns))));
  }

  private void declareTable(String name, String path, List<String> files, String format) {
    connector =
        LakeFixture.openDirectory(
            directory,
            Map.of(
                name,
                new TableDeclaration(path, files, format, List.of(), List.of(), null, List.of())));
  }

  private void declarePaths(Map<String, String> paths) {
    connector =
        LakeFixture.openDirectory(
            directory,
            Maps.transformValues(
                paths,
                path ->
                    new TableDeclaration(
                        path, List.of(), null, List.of(), List.of(), null, List.of())));
  }

  private List<String> readTable(String name) {
    return readRows(connector, createScan(connector, name));
  }

  private List<String> readMatches(Scan scan, String name, Object value) {
    return readRows(
        connector, new Filter(scan, compareColumn(scan, name, ComparisonOperator.EQUAL, value)));
  }
}
