package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.internal.connection.PowerOfTwoBufferPool;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Collections of a standalone server that are large, or change after their discovery. */
final class MongoChangingCollectionsTest extends MongoStandaloneFixture {
  /** DOC11. */
  @ParameterizedTest
  @CsvSource({
    "body LIKE '%FATAL%', 1 2",
    "body ILIKE 'x%fat_l%y', 1 2",
    "body LIKE '%x%FATAL%', 1 2",
    "body LIKE '%FATALy', 1 2",
    "body NOT LIKE '%FATAL%', 3"
  })
  void findsAMatchAtTheEndOfALongText(String condition, String expectedIds) {
    server.insertDocuments(
        "logs",
        "{_id: 1, body: 'xFATALy'}",
        "{_id: 2, body: '" + "x".repeat(2_500_000) + "FATALy'}",
        "{_id: 3, body: 'x'}",
        "{_id: 4, body: null}");
    String query = "SELECT _id FROM logs WHERE " + condition + " ORDER BY 1";

    assertThat(harness.discoverTables().runPushed(query, ZoneOffset.UTC).outcome().rows())
        .containsExactly(expectedIds.split(" "));
  }

  /** DOC2. The second connector stands for a planner that starts with the committed names. */
  @Test
  void keepsTheNameOfAColumnThatANewFieldWouldHave() {
    server.insertDocuments("orders", "{_id: 1, customer: {id: 3}}");
    harness.discoverTables();
    server.insertDocuments("orders", "{_id: 2, customer_id: 4}");
    harness.discoverTables();
    server.insertDocuments("orders", "{_id: 3, customer_id_: 5}");
    String query = "SELECT max(customer_id), max(customer_id_), max(customer_id__) FROM orders";

    assertThat(harness.discoverTables().readRows(query)).containsExactly("3|4|5");
    try (ConnectorHarness other = MongoDeployment.createHarness(server.getUri())) {
      other.getConnector().findInferredSchema().shareCatalog(getSchema());
      assertThat(other.discoverTables().readRows(query)).containsExactly("3|4|5");
    }
  }

  /** DOC10. */
  @Test
  void truncatesLongNames() {
    String name = "n".repeat(70);
    server.insertDocuments(name, "{%s: {a: 1, b: 2}}".formatted(name));

    assertThat(
            harness
                .discoverTables()
                .readRows("SELECT %1$s_a, %2$s_1 FROM %1$s".formatted(name, "n".repeat(61))))
        .containsExactly("1|2");
  }

  /** KC15 = KA23. */
  @Test
  void chargesTheDriversBatchesAndShrinksThemForLargeDocuments() {
    server.insertSeries("pages", 40, "{n: %d, body: '" + "x".repeat(1 << 20) + "'}");
    ConnectorHarness.BoundFragment scan =
        harness.discoverTables().prepareQuery("SELECT body FROM pages");

    assertThat(new PeakMeter().measureScan(scan)).isGreaterThan(16 << 20);
    assertThat(new PeakMeter().measureScan(scan)).isBetween(1L << 20, 8L << 20);
  }

  /** STR15. The server builds the value, so that only the connector's client transfers it. */
  @Test
  void leavesNoLargeReplyInTheDriversBufferPool() {
    server.insertSeries("pages", 1, "{n: %d, body: 'pooled'}");
    server
        .getDatabase()
        .getCollection("pages")
        .updateMany(
            new Document(),
            Collections.nCopies(
                21, Document.parse("{$set: {body: {$concat: ['$body', '$body']}}}")));

    assertThat(harness.discoverTables().readRows("SELECT body FROM pages")).hasSize(1);

    byte[] pooledBytes = PowerOfTwoBufferPool.DEFAULT.getByteBuffer(16 << 20).array();
    assertThat(new String(pooledBytes, 1 << 20, 16, StandardCharsets.ISO_8859_1))
        .doesNotContain("pooled");
  }

  private final class PeakMeter extends WorkMeter {
    private long peakByteCount;

    @Override
    protected void reserveMemory(long byteCount) {
      peakByteCount = Math.max(peakByteCount, byteCount);
    }

    long measureScan(ConnectorHarness.BoundFragment scan) {
      try (BackendSession session = harness.openSession(false, 1)) {
        assertThat(runAsCurrent(() -> scan.readRows(session))).hasSize(40);
      }
      return peakByteCount;
    }
  }

  /** STR11. */
  @Test
  void servesTheOtherTablesIfOneSampleTimesOut() {
    server.insertDocuments("large", "{n: 1}");
    server.insertDocuments("small", "{n: 2}");
    server.runAdminCommand(
        """
        {configureFailPoint: 'failCommand', mode: 'alwaysOn',
         data: {failCommands: ['find'], namespace: 'store.large', errorCode: 50}}
        """);
    try {
      assertThat(harness.discoverTables().readRows("SELECT n FROM small")).containsExactly("2");
    } finally {
      server.runAdminCommand("{configureFailPoint: 'failCommand', mode: 'off'}");
    }
  }

  /** DOC13. */
  @Test
  void detectsAReplacementWithEqualWriteCounters() {
    String replacement =
        "{aggregate: 1, cursor: {}, pipeline: [{$documents: [{n: %d}]}, {$out: 'debits'}]}";
    server.runCommand(replacement.formatted(0));
    server.runCommand(replacement.formatted(1));
    try (BackendSession session = harness.discoverTables().openSession(true, 1)) {
      harness.prepareQuery("SELECT n FROM debits").readRows(session);
      session.verifySnapshot();

      server.runCommand(replacement.formatted(2));

      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
    }
  }

  /** DOC7. */
  @Test
  void detectsAReplacedCollectionAndARedefinedView() {
    server.insertDocuments("users", "{name: 'a'}");
    server.insertDocuments("orders", "{name: 'a'}");
    server.runCommand("{create: 'names', viewOn: 'orders', pipeline: []}");
    harness.discoverTables();
    server.getDatabase().getCollection("users").drop();
    server.runCommand("{create: 'users', collation: {locale: 'en', strength: 1}}");
    server.insertDocuments("users", "{name: 'a'}", "{name: 'A'}");
    server.runCommand("{collMod: 'names', viewOn: 'users', pipeline: []}");

    for (String table : List.of("users", "names")) {
      assertThatThrownBy(() -> harness.readRows("SELECT name FROM " + table + " WHERE name = 'a'"))
          .isInstanceOf(SnapshotChangedException.class);
    }
    assertThat(harness.discoverTables().readRows("SELECT name FROM users WHERE name = 'a'"))
        .containsExactly("a");
  }

  /** QRY26. */
  @ParameterizedTest
  @CsvSource({"items, true", "readings, true", "item_view, false"})
  void declaresTheRowsOfAllButViewsStored(String table, boolean isStored) {
    server.insertDocuments("items", "{n: 1}");
    server.runCommand("{create: 'readings', timeseries: {timeField: 'at'}}");
    server.runCommand("{create: 'item_view', viewOn: 'items', pipeline: []}");

    assertThat(harness.discoverTables().getTable(table).handle())
        .isInstanceOfSatisfying(
            Table.Stored.class, handle -> assertThat(handle.isStored()).isEqualTo(isStored));
  }

  /** DOC5. */
  @Test
  void servesACollectionWhileAnIndexIsBuilt() throws Exception {
    server.insertSeries("items", 10, "{n: %d}");
    String failPoint = "{configureFailPoint: 'hangAfterStartingIndexBuild', mode: '%s'}";
    server.runAdminCommand(failPoint.formatted("alwaysOn"));
    CompletableFuture<?> build =
        CompletableFuture.runAsync(
            () ->
                server.runCommand("{createIndexes: 'items', indexes: [{key: {n: 1}, name: 'n'}]}"),
            Thread::startVirtualThread);
    try {
      waitUntil(
          "the build has started",
          MongoDeployment.TIMEOUT,
          () -> server.runCommand("{listIndexes: 'items'}").toJson().contains("\"n\""));

      assertThat(harness.discoverTables().getTable("items").accessPaths())
          .containsExactly(List.of(0));
    } finally {
      server.runAdminCommand(failPoint.formatted("off"));
      build.join();
    }
  }

  /** DOC6. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "collation: {locale: 'en'}",
        "unique: true",
        "partialFilterExpression: {n: {$gt: 5}}"
      })
  void servesACollectionWithTwoIndexesOfOneKey(String option) {
    server.insertSeries("items", 10, "{n: %d}");
    server.runCommand(
        "{createIndexes: 'items', indexes: [{key: {n: 1}, name: 'a'}, {key: {n: 1}, name: 'b', %s}]}"
            .formatted(option));

    assertThat(harness.discoverTables().readRows("SELECT n FROM items WHERE n = 3"))
        .containsExactly("3");
  }

  /** DOC8. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void typesANullFieldThatAnUpdateHasFilled(boolean isReadFirst) {
    server.insertSeries("orders", 3000, "{_id: %d, reason: null, tags: []}");
    harness.discoverTables();
    server.runCommand(
        "{update: 'orders', updates: [{q: {_id: 1500}, u: {$set: {reason: 'damaged', tags: [1]}}}]}");
    String query = "SELECT reason, tags FROM orders WHERE _id = 1500";

    if (isReadFirst) {
      assertThatThrownBy(() -> harness.readRows(query)).hasMessageContaining("BSON string");
    }

    assertThat(harness.discoverTables().readRows(query)).containsExactly("damaged|{1}");
  }

  /** DOC4. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          readings | {create: 'readings', timeseries: {timeField: 'at'}}
          readings | {create: 'readings', capped: true, size: 10000000, max: 2000}
          recent   | {create: 'recent', viewOn: 'readings', pipeline: [{$match: {n: {$gte: 0}}}]}
          """)
  void samplesNewDocumentsWhoseCountIsUnknown(String table, String definition) {
    server.runCommand(definition);
    server.insertSeries("readings", 2000, "{n: %1$d, at: new Date(%1$d)}");
    harness.discoverTables();
    server.insertDocuments("readings", "{n: 1, at: new Date(5000), humidity: 1}");
    server.insertSeries("readings", 700, "{n: %1$d, at: new Date(6%1$03d)}");

    getSchema().getColumnSearch().sampleNewRows(harness.getTable(table));

    assertThat(getSchema().isOutdated(harness.getTable(table))).isTrue();
    harness.discoverTables();
    assertThat(listColumnNames(table)).contains("humidity");
  }

  /** DOC1. */
  @ParameterizedTest
  @ValueSource(
      strings = {"price = 10.1", "price IN (10.1, 11.1)", "price >= 10.1 AND price < 10.2"})
  void widensAColumnWhoseFractionIsNotExactlyTheDecimal(String condition) {
    server.insertSeries("products", 3000, "{_id: %1$d, price: %1$d}");
    server.runCommand("{createIndexes: 'products', indexes: [{key: {price: 1}, name: 'price'}]}");
    harness.discoverTables();
    server.runCommand("{update: 'products', updates: [{q: {_id: 1500}, u: {price: 10.1}}]}");
    String query = "SELECT _id FROM products WHERE " + condition;

    assertThatThrownBy(() -> harness.readRows(query)).hasMessageContaining("BSON double");

    assertThat(harness.discoverTables().readRows(query)).containsExactly("1500");
  }

  /** KA15. */
  @ParameterizedTest
  @CsvSource({"rare, rare", "place.rare, place_rare"})
  void findsAFieldThatOneOldDocumentHasGained(String path, String columnName) {
    assertThat(readRareField(path, "SELECT * FROM items WHERE _id = 1500")).contains(columnName);
  }

  /** KA15. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT *, _id + 1 FROM items WHERE _id = 1500",
        "SELECT * FROM items WHERE _id >= 1500 ORDER BY place_n, _id LIMIT 2",
        "SELECT *, abs(_id - 1500) AS distance FROM items ORDER BY distance LIMIT 1"
      })
  void findsARareFieldThroughAnAggregation(String query) {
    assertThat(readRareField("rare", query)).containsExactly("_id", "place_n", "rare");
    assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome())
        .isEqualTo(harness.runUnpushed(query, ZoneOffset.UTC));
  }

  /** KA15. These pipelines return whole documents. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT *, n + 1, price * 2, substr(name, 2), ratio / 2, n IS NULL FROM items ORDER BY _id",
        "SELECT n + 1, *, n, \"a.b\" + place_n, 'x' FROM items ORDER BY n DESC, _id LIMIT 2",
        "SELECT * FROM items ORDER BY ratio, \"a.b\" DESC, _id OFFSET 1",
        "SELECT * FROM (SELECT * FROM items ORDER BY name, _id LIMIT 3) i WHERE n > 0 ORDER BY price",
        "SELECT *, coalesce(name, owner), n::numeric FROM items WHERE n + 1 > 0 ORDER BY owner"
      })
  void decodesWholeDocumentsBesideComputedColumns(String query) {
    server.insertDocuments(
        "items",
        """
        {_id: 1, n: 5, price: NumberDecimal('1.50'), name: 'one', ratio: 0.5, 'a.b': 1,
         place: {n: 2}, tags: ['x'], owner: ObjectId('65a000000000000000000001')}
        """,
        "{_id: 2, n: 7, ratio: NaN, 'a.b': 3, place: {}, tags: []}",
        "{_id: 3, n: null, name: 'three', place: null}",
        "{_id: 4}");

    var pushed = harness.discoverTables().runPushed(query, ZoneOffset.UTC);

    assertThat(pushed.outcome().rows()).isNotEmpty();
    assertThat(pushed.outcome()).isEqualTo(harness.runUnpushed(query, ZoneOffset.UTC));
    assertThat(getSchema().isOutdated(harness.getTable("items"))).isFalse();
  }

  /** KA15. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM items a JOIN items b ON b._id = a.place_n WHERE a._id = 1500",
        "SELECT * FROM items WHERE _id = 1 UNION ALL SELECT * FROM items WHERE _id = 1500",
        "SELECT *, count(*) FROM items WHERE _id >= 1500 GROUP BY 1, 2"
      })
  void findsARareFieldThroughAJoinAUnionOrAGrouping(String query) {
    assertThat(readRareField("rare", query)).contains("rare");
  }

  /** DOC44. More documents than one sample holds have the first field. */
  @Test
  void findsAllUnknownFieldsInOneRead() {
    server.insertSeries("items", 4000, "{_id: %d}");
    harness.discoverTables();
    server.runCommand(
        """
        {update: 'items', updates: [
          {q: {_id: {$gte: 1000, $lt: 2500}}, u: {$set: {first: 1}}, multi: true},
          {q: {_id: 2600}, u: {$set: {second: 1}}}]}
        """);

    harness.readRows("SELECT * FROM items");

    harness.discoverTables();
    assertThat(listColumnNames("items")).containsExactly("_id", "first", "second");
  }

  /** Returns the names of the columns after {@code query} has read a field that no sample has. */
  private List<String> readRareField(String path, String query) {
    server.insertSeries("items", 3000, "{_id: %d, place: {n: 1}}");
    harness.discoverTables();
    server.runCommand(
        "{update: 'items', updates: [{q: {_id: 1500}, u: {$set: {'%s': 1}}}]}".formatted(path));

    getSchema().getColumnSearch().sampleNewRows(harness.getTable("items"));
    harness.readRows(query);

    harness.discoverTables();
    return listColumnNames("items");
  }

  /** KA17. No plan returns a wrong row. */
  @Test
  void refusesAMismatchInAnExcludedRowOnlyIfThePlanReadsIt() {
    server.insertDocuments("items", "{_id: 1, n: 1}");
    harness.discoverTables();
    server.insertDocuments("items", "{_id: 2, n: 'two'}");
    String query = "SELECT n FROM items WHERE _id = 1";

    assertThat(harness.readRows(query)).containsExactly("1");
    assertThat(harness.runUnpushed(query, ZoneOffset.UTC).toString()).contains("HV004");
    assertThatThrownBy(() -> harness.readRows("SELECT n FROM items WHERE _id = 2"))
        .hasFieldOrPropertyWithValue("state", SqlState.FDW_INVALID_DATA_TYPE);
  }

  /** KA19. */
  @Test
  void servesFieldsWithADotOrADollarSign() {
    server.insertDocuments(
        "items",
        "{_id: 1, 'a.b': 1, '$c': {d: 2}, a: {b: 5}, 'e.%2E': null}",
        "{_id: 2, 'a.b': 3}");

    harness.discoverTables();

    assertThat(listColumnNames("items")).containsExactly("_id", "a.b", "$c", "a_b", "e.%2E");
    assertThat(harness.readRows("SELECT \"$c\"->>'d' FROM items WHERE _id = 1"))
        .containsExactly("2");
    assertThat(harness.readRows("SELECT _id FROM items WHERE \"a.b\" = 3")).containsExactly("2");
    assertThat(harness.readRows("SELECT _id FROM items ORDER BY \"a.b\" DESC LIMIT 1"))
        .containsExactly("2");
    assertThat(harness.readRows("SELECT sum(\"a.b\" + a_b) FROM items")).containsExactly("6");
  }

  /** KA19. */
  @Test
  void searchesAFieldWithADotAndItsFractions() {
    server.insertSeries("items", 3000, "{_id: %d, 'a.b': 1}");
    harness.discoverTables();
    server.getDatabase().getCollection("items").deleteOne(new Document("_id", 1500));
    server.insertDocuments("items", "{_id: 1500, 'a.b': 0.5, '$rare': 'x'}");
    ColumnSearch search = getSchema().getColumnSearch();

    search.searchFractions(harness.getTable("items"), Set.of(1), Duration.ofMinutes(1));
    search.searchColumn(
        harness.getTable("items"), "$rare", System.nanoTime() + Duration.ofMinutes(1).toNanos());

    assertThat(getSchema().isOutdated(harness.getTable("items"))).isTrue();
    assertThatThrownBy(() -> harness.readRows("SELECT count(*) FROM items WHERE \"a.b\" = 7"))
        .hasMessageContaining("BSON double");
    assertThat(
            harness
                .discoverTables()
                .readRows("SELECT \"$rare\" || \"a.b\" FROM items WHERE _id = 1500"))
        .containsExactly("x0.5");
  }

  /** DOC25. */
  @Test
  void samplesAViewAgainOnlyAfterItsSourceHasGainedADocument() {
    Table view = createSelectiveView();
    ColumnSearch search = getSchema().getColumnSearch();
    search.sampleNewRows(view);
    long scannedCount = countScannedDocuments();

    search.sampleNewRows(view);

    assertThat(countScannedDocuments() - scannedCount).isLessThan(100);
    server.getDatabase().getCollection("items").deleteOne(new Document("_id", 0));
    server.insertDocuments("items", "{_id: 3001, isOpen: true, late: 1}");
    search.sampleNewRows(view);
    assertThat(getSchema().isOutdated(view)).isTrue();
  }

  /** DOC25. */
  @Test
  void samplesOnlyTheNewDocumentsOfAView() {
    Table view = createSelectiveView();
    ColumnSearch search = getSchema().getColumnSearch();
    search.sampleNewRows(view);
    server.insertDocuments("items", "{_id: 3001}");
    long scannedCount = countScannedDocuments();

    search.sampleNewRows(view);

    assertThat(countScannedDocuments() - scannedCount).as("the scanned documents").isLessThan(100);
  }

  /** DOC25. */
  @Test
  void samplesTheNewDocumentsOfAViewThroughAllItsPipelines() {
    createSelectiveView();
    server.runCommand("{create: 'brief', viewOn: 'open', pipeline: [{$unset: 'isOpen'}]}");
    Table view = harness.discoverTables().getTable("brief");
    ColumnSearch search = getSchema().getColumnSearch();
    search.sampleNewRows(view);
    server.insertDocuments("items", "{_id: -1, isOpen: true, late: 1}", "{_id: -2, closed: 1}");
    server.insertSeries("items", 300, "{_id: 4%03d}");

    search.sampleNewRows(view);

    assertThat(getSchema().isOutdated(view)).isTrue();
    harness.discoverTables();
    assertThat(listColumnNames("brief")).containsExactly("_id", "late");
  }

  /** DOC26. */
  @Test
  void limitsEachCommandToTheTimeoutOfTheUri() {
    server.insertDocuments("items", "{_id: 1}");
    String failPoint =
        "{configureFailPoint: 'shardWaitInFindBeforeMakingBatch', mode: '%s', data: {shouldCheckForInterrupt: true, nss: 'store.items'}}";
    try (ConnectorHarness limited =
        MongoDeployment.createHarness(server.getUri() + "?timeoutMS=500").discoverTables()) {
      server.runAdminCommand(failPoint.formatted("alwaysOn"));

      assertThatThrownBy(() -> limited.readRows("SELECT _id FROM items"))
          .hasFieldOrPropertyWithValue("state", SqlState.QUERY_CANCELED)
          .hasMessageContaining("timeoutMS");
    } finally {
      server.runAdminCommand(failPoint.formatted("off"));
    }
  }

  private Table createSelectiveView() {
    server.insertSeries("items", 3000, "{_id: %d}");
    server.runCommand("{create: 'open', viewOn: 'items', pipeline: [{$match: {isOpen: true}}]}");
    server.insertDocuments("items", "{_id: 3000, isOpen: true}");
    return harness.discoverTables().getTable("open");
  }

  private long countScannedDocuments() {
    return server
        .runAdminCommand("{serverStatus: 1}")
        .getDocument("metrics")
        .getDocument("queryExecutor")
        .getNumber("scannedObjects")
        .longValue();
  }

  /** KA16. A row that is read must fit the committed type; one that is not read need not. */
  @Test
  void dividesByTheCommittedTypeUntilAFractionIsRead() {
    server.insertDocuments("items", "{_id: 1, n: 1}", "{_id: 2, n: 7}");
    Table table = harness.discoverTables().getTable("items");
    String update = "{update: 'items', updates: [{q: {_id: 1}, u: {n: %s}}]}";
    String query = "SELECT n / 2 FROM items WHERE _id = 2";
    server.runCommand(update.formatted("0.5"));

    assertThat(harness.readRows(query)).containsExactly("3");
    assertThat(getSchema().isOutdated(table)).isFalse();
    assertThatThrownBy(() -> harness.readRows("SELECT n FROM items WHERE _id = 1"))
        .hasMessageContaining("BSON double");

    server.runCommand(update.formatted("1"));
    assertThat(harness.discoverTables().readRows(query)).containsExactly("3.5");
  }

  /**
   * LIM12. Takes a planner's steps. The unread document has a fraction only between the two
   * searches, so the query must run again.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{update: 'items', updates: [{q: {_id: 1}, u: {n: 1}}]}",
        "{update: 'items', updates: [{q: {_id: 1}, u: {$set: {n: 1.0}}}]}",
        "{update: 'items', updates: [{q: {_id: 1}, u: {$unset: {n: 1}}}]}",
        "{delete: 'items', deletes: [{q: {_id: 1}, limit: 1}]}",
        "{aggregate: 'items', pipeline: [{$set: {n: 1}}, {$out: 'items'}], cursor: {}}"
      })
  void rejectsASearchThatMayMissAFractionOfTheQuerysState(String repair) {
    server.insertDocuments("items", "{_id: 1, n: 1}", "{_id: 2, n: 7}");
    Table table = harness.discoverTables().getTable("items");
    ColumnSearch search = getSchema().getColumnSearch();

    search.searchFractions(table, Set.of(1), Duration.ofMinutes(1));
    server.runCommand("{update: 'items', updates: [{q: {_id: 1}, u: {n: 0.5}}]}");
    String snapshotId = readSnapshotId();
    server.runCommand(repair);
    server.insertDocuments("items", "{_id: 3, n: 1}");
    search.searchFractions(table, Set.of(1), Duration.ofMinutes(1));

    assertThatThrownBy(() -> harness.getConnector().verifyRowsRetained(table, snapshotId))
        .hasFieldOrPropertyWithValue("state", SqlState.SERIALIZATION_FAILURE);
  }

  /** LIM12. An insert removes no fraction, and neither does a write to another collection. */
  @Test
  void acceptsASearchBesideInserts() {
    server.insertDocuments("items", "{_id: 1, n: 1}", "{_id: 2, n: 7}");
    server.insertDocuments("others", "{_id: 1}");
    Table table = harness.discoverTables().getTable("items");
    String snapshotId = readSnapshotId();

    server.insertDocuments("items", "{_id: 3, n: 1}", "{_id: 4, n: 1}");
    server.runCommand("{delete: 'others', deletes: [{q: {}, limit: 0}]}");

    assertThatCode(() -> harness.getConnector().verifyRowsRetained(table, snapshotId))
        .doesNotThrowAnyException();
  }

  private String readSnapshotId() {
    try (BackendSession session = harness.openSession(false, 1)) {
      assertThat(harness.prepareQuery("SELECT n FROM items WHERE _id = 2").readRows(session))
          .containsExactly("7");
      session.verifySnapshot();
      return session.findSnapshotId();
    }
  }

  /** USER20. */
  @Test
  void findsACollectionBeforeItsDiscovery() {
    String longName = "n".repeat(70);
    List.of("late", longName).forEach(name -> server.insertDocuments(name, "{n: 1}"));

    assertThat(harness.getConnector().mayHaveRelation("store", "late")).isTrue();
    assertThat(harness.getConnector().mayHaveRelation("store", longName.substring(0, 63))).isTrue();
    assertThat(harness.getConnector().mayHaveRelation("store", "absent")).isFalse();
    assertThat(harness.getConnector().mayHaveRelation("store_other", "late")).isFalse();
  }

  /** KC15. The response of 12 MB must be refused before the driver allocates its buffer. */
  @Test
  void chargesAResponseBeforeItIsAllocated() {
    server.insertSeries("items", 12, "{_id: %d, padding: '" + "x".repeat(1 << 20) + "'}");
    var query = harness.discoverTables().prepareQuery("SELECT padding FROM items");
    List<String> callerNames = new ArrayList<>();
    class FullMeter extends WorkMeter {
      @Override
      protected void reserveMemory(long byteCount) {
        if (byteCount > 1 << 20) {
          StackWalker.getInstance().forEach(frame -> callerNames.add(frame.getMethodName()));
          throw new SqlException(SqlState.OUT_OF_MEMORY, "the query has no memory left");
        }
      }

      void readRows(BackendSession session) {
        runAsCurrent(() -> query.readRows(session));
      }
    }

    try (BackendSession session = harness.openSession(false, 1)) {
      assertThatThrownBy(() -> new FullMeter().readRows(session))
          .hasFieldOrPropertyWithValue("state", SqlState.OUT_OF_MEMORY);
    }

    assertThat(callerNames).contains("allocateBuffer");
    assertThat(harness.readRows("SELECT padding FROM items")).hasSize(12);
  }

  /** DOC4. */
  @Test
  void keepsTheColumnsOfATimeSeriesUntilItIsRecreated() {
    server.runCommand("{create: 'readings', timeseries: {timeField: 'at'}}");
    server.insertDocuments("readings", "{at: new Date(0), rare: 1}");
    harness.discoverTables();
    server.getDatabase().getCollection("readings").deleteMany(new Document());
    server.runCommand("{collMod: 'readings', expireAfterSeconds: 86400}");

    harness.discoverTables();

    assertThat(listColumnNames("readings")).contains("rare");
    server.getDatabase().getCollection("readings").drop();
    server.runCommand("{create: 'readings', timeseries: {timeField: 'at'}}");
    server.insertDocuments("readings", "{at: new Date(0), rare: 'text'}");
    assertThat(harness.discoverTables().readRows("SELECT rare FROM readings"))
        .containsExactly("text");
  }

  private InferredSchema getSchema() {
    return harness.getConnector().findInferredSchema();
  }

  private List<String> listColumnNames(String table) {
    return harness.getTable(table).columns().stream().map(TableColumn::name).toList();
  }
}
