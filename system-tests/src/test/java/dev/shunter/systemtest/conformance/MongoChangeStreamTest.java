package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.TIMEOUT;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.UpdateOptions;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The barrier and the change feed of a replica set, for a user with the role {@code read}. */
class MongoChangeStreamTest {
  private static final MongoDeployment DEPLOYMENT = new MongoDeployment();
  private static final String LOOKUP = "SELECT city FROM items WHERE n = 1";
  private static Server server;

  private ConnectorHarness harness;
  private FeedReplica replica;

  @BeforeAll
  static void startServer() throws Exception {
    server = DEPLOYMENT.startSecuredPrimary();
  }

  @AfterAll
  static void stopServer() {
    DEPLOYMENT.close();
  }

  @BeforeEach
  void createCollection() throws Exception {
    server.getDatabase().drop();
    server.insertSeries(
        "items", 10, "{_id: %1$d, n: %1$d, site: {city: 'a', zip: 1}, tags: ['x', 'y']}");
    server.runCommand("{createIndexes: 'items', indexes: [{key: {n: 1}, name: 'n'}]}");
    List<?> columns =
        List.of(
            Map.of("name", "n", "type", "bigint"),
            Map.of("name", "city", "type", "text", "path", "site.city"),
            Map.of("name", "zip", "type", "numeric(8,2)", "path", "site.zip"),
            Map.of("name", "tags", "type", "text[]"));
    harness = server.declareTables(Map.of("items", Map.of("columns", columns)));
    replica = new FeedReplica(harness, "items");
  }

  @AfterEach
  void closeHarness() {
    harness.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{$inc: {n: 5}}",
        "{$set: {n: null, other: 1}}",
        "{$unset: {site: 1}}",
        "{$set: {site: {zip: {$numberDecimal: '2.5'}}, tags: []}}",
        "{$rename: {n: 'm'}}",
        "{n: 7}",
        "{_id: 1.0, n: 7}",
        "[{$set: {n: {$add: ['$n', 1]}}}]"
      })
  void reportsEveryValueOfAnUpdate(String update) {
    updateItem("1", update);
    assertThat(replica.compareWithLoad()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{$set: {'site.city': 'b'}}",
        "{$unset: {'site.city': 1}}",
        "{$push: {tags: 'z'}}",
        "{$set: {'tags.0': 'z'}}",
        "[{$set: {tags: {$slice: ['$tags', 1]}}}]",
        "[{$replaceWith: {$setField: {field: 'site.city', input: '$$ROOT', value: 'b'}}}]"
      })
  void reportsNoWrongValueOfANestedUpdate(String update) {
    // MongoDB logs a pipeline's update as a difference only if that is smaller than the document.
    updateItem("1", "{$set: {padding: '%s'}}".formatted("x".repeat(1000)));
    updateItem("1", update);
    assertThat(replica.compareWithLoad()).isLessThanOrEqualTo(1);
  }

  @Test
  void identifiesDocumentsByIdsOfAnyType() {
    List<String> ids =
        List.of(
            "{$oid: '65f000000000000000000001'}",
            "{$oid: '65f000000000000001000001'}",
            "'1'",
            "1.5",
            "null",
            "{a: 1}",
            "{a: '1'}",
            "{$date: 1}",
            "{$numberLong: '-1'}",
            "{$numberDouble: 'NaN'}");
    ids.forEach(id -> server.insertDocuments("items", "{_id: %s, n: 0}".formatted(id)));
    assertThat(replica.compareWithLoad()).isZero();
    for (String id : ids) {
      updateItem(id, "{$inc: {n: 1}}");
      assertThat(replica.compareWithLoad()).isZero();
      server.runCommand("{delete: 'items', deletes: [{q: {_id: %s}, limit: 1}]}".formatted(id));
    }
    assertThat(replica.advanceToBarrier()).hasSize(10);
  }

  @Test
  void reportsUnknownValuesForMismatchesAndLargeDocuments() {
    server.insertDocuments("items", "{n: 1, padding: '%s'}".formatted("x".repeat(15 << 20)));
    assertThat(replica.compareWithLoad()).isEqualTo(4);
    updateItem("1", "{$set: {n: 'one'}}");
    updateItem("2", "{$set: {site: 5}}");
    server.insertDocuments("items", "{n: 1.5}");
    assertThat(replica.advanceToBarrier())
        .filteredOn(row -> row.contains(RowChange.Marker.UNKNOWN))
        .hasSize(3);
  }

  @Test
  void looksUpOnlyTheValuesThatNoLaterChangeHasReplaced() {
    updateItem("1", "{$push: {tags: 'z'}}");
    updateItem("1", "{$set: {n: 20}}");
    updateItem("2", "{$set: {n: 30}}");
    updateItem("2", "{n: 40}");
    updateItem("3", "{$set: {n: 'three'}}");
    assertThat(replica.readCompletedRows())
        .map(row -> row.subList(0, 4).toString())
        .containsExactly(
            "[UNCHANGED, a, 1.00, {x,y,z}]",
            "[20, a, 1.00, {x,y,z}]",
            "[30, UNCHANGED, UNCHANGED, UNCHANGED]",
            "[40, null, null, null]",
            "[UNKNOWN, UNCHANGED, UNCHANGED, UNCHANGED]");
  }

  @Test
  void addsACollectionToTheStream() throws Exception {
    server.insertDocuments("inferred", "{_id: 1, n: 1}");
    updateItem("1", "{$inc: {n: 1}}");
    FeedReplica inferred = new FeedReplica(harness.discoverTables(), "inferred");
    server.insertDocuments("inferred", "{_id: 2, n: 1}", "{_id: 3, late: 1}");
    assertThat(inferred.compareWithLoad()).isZero();
    assertThat(replica.compareWithLoad()).as("the collection that was watched first").isZero();
  }

  @Test
  void showsWholeTransactionsAndEveryAcknowledgedWrite() throws Exception {
    AtomicInteger commitCount = new AtomicInteger();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> writers = new ArrayList<>();
      for (int id : List.of(0, 2, 4)) {
        writers.add(threads.submit(() -> writeTransfers(id, commitCount)));
      }
      while (!writers.stream().allMatch(Future::isDone)) {
        int minimumRowCount = 10 + commitCount.get();
        Collection<List<Object>> rows = replica.advanceToBarrier();
        assertThat(rows.size()).isGreaterThanOrEqualTo(minimumRowCount);
        assertThat(rows.stream().mapToLong(row -> Long.parseLong((String) row.getFirst())).sum())
            .isEqualTo(45);
        assertThat(replica.compareWithLoad()).isZero();
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
  }

  @Test
  void reportsABulkChangeOfALargeCopy() {
    harness.getConnector().findCopySource().setCopiedByteCount(harness.getTable("items"), 1 << 30);
    insertInTransaction(1_200, 30_000);
    assertThat(replica.compareWithLoad()).isZero();
    server.runCommand("{update: 'items', updates: [{q: {}, u: {$set: {n: 1}}, multi: true}]}");
    assertThat(replica.readCompletedRows())
        .hasSizeGreaterThan(1_200)
        .noneMatch(row -> row.contains(RowChange.Marker.UNCHANGED));
  }

  @Test
  void appliesATransactionOfManyBatchesAndResetsAfterAHugeOne() throws Exception {
    insertInTransaction(5_000, 0);
    assertThat(replica.advanceToBarrier()).hasSize(5_010);
    insertInTransaction(1_200, 30_000);
    replica.assertReset();
    assertThatFeedResumes();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{drop: 'items'}",
        "{dropDatabase: 1}",
        "{dropIndexes: 'items', index: 'n'}",
        "{convertToCapped: 'items', size: 4096}",
        "{renameCollection: 'store.items', to: 'store.moved'}",
        "{renameCollection: 'store.items', to: 'other.moved', dropTarget: true}",
        "{renameCollection: 'other.source', to: 'store.items', dropTarget: true}",
        "{aggregate: 'items', pipeline: [{$limit: 1}, {$out: 'items'}], cursor: {}}"
      })
  void resetsAfterDdl(String command) {
    server.client().getDatabase("other").getCollection("source").insertOne(new Document());
    assertThat(replica.compareWithLoad()).isZero();
    var _ =
        command.contains("rename") ? server.runAdminCommand(command) : server.runCommand(command);
    replica.assertReset();
  }

  @Test
  void resetsAfterARevokedRoleAndNamesTheRemedy() throws Exception {
    CopySource source = harness.getConnector().findCopySource();
    assertThat(source.describeFeed()).contains("change stream keeps");
    assertThat(replica.compareWithLoad()).isZero();
    String roles = "{%s: 'reader', roles: [{role: 'read', db: 'store'}]}";
    server.runAdminCommand(roles.formatted("revokeRolesFromUser"));
    try {
      replica.assertReset();
      assertThat(source.describeFeed()).contains("Grant it the role read");
    } finally {
      server.runAdminCommand(roles.formatted("grantRolesToUser"));
    }
    assertThatFeedResumes();
  }

  @Test
  void resetsAfterAnElection() throws Exception {
    assertThat(replica.compareWithLoad()).isZero();
    server.runAdminCommand("{replSetStepDown: 1, force: true}");
    server.waitUntilPrimary();
    waitUntil("a barrier succeeds", TIMEOUT, () -> catchThrowable(replica::readBarrier) == null);
    replica.assertReset();
    assertThatFeedResumes();
  }

  @Test
  void resetsAfterTheOplogHasLostItsPosition() throws Exception {
    assertThat(replica.compareWithLoad()).isZero();
    failNextPoll("errorCode: 286");
    updateItem("1", "{$inc: {n: 1}}");
    replica.assertReset();
    assertThatFeedResumes();
  }

  @Test
  void reportsALateFeedAndCatchesUp() {
    assertThat(replica.compareWithLoad()).isZero();
    failNextPoll("blockConnection: true, blockTimeMS: 3000");
    updateItem("1", "{$inc: {n: 1}}");
    assertThat(replica.readChanges(Duration.ofMillis(10))).isEqualTo(TableChanges.Gap.LATE);
    assertThat(replica.compareWithLoad()).isZero();
  }

  /** One poll of an overloaded server timed out, and that dropped all copies of the database. */
  @ParameterizedTest
  @ValueSource(strings = {"blockConnection: true, blockTimeMS: 7000", "closeConnection: true"})
  void resumesAfterATimeoutOrALostConnection(String action) {
    assertThat(replica.compareWithLoad()).isZero();
    failNextPoll(action);
    updateItem("1", "{$inc: {n: 1}}");
    assertThat(replica.compareWithLoad()).isZero();
  }

  @Test
  void verifiesAssumptionsByTheFeed() {
    harness.readRows(LOOKUP);
    long listingCount = countCommands("listCollections");
    long findCount = countCommands("find");
    for (int index = 0; index < 100; index++) {
      server.insertDocuments("items", "{n: 50}");
      assertThat(harness.readRows(LOOKUP)).containsExactly("a");
    }
    assertThat(countCommands("listCollections") - listingCount).isLessThan(50);
    assertThat(countCommands("find") - findCount).isLessThan(150);
    server.insertDocuments("items", "{n: '1'}");
    assertThatThrownBy(() -> harness.readRows(LOOKUP)).hasMessageContaining("string");
  }

  private void assertThatFeedResumes() throws Exception {
    FeedReplica reloaded = new FeedReplica(harness, "items");
    updateItem("1", "{$inc: {n: 1}}");
    assertThat(reloaded.compareWithLoad()).isZero();
  }

  /** HIST300. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void provesCopiesOnlyAtACommittedState(long seed) throws Exception {
    CopyModelCheck.TABLE_NAMES.forEach(server.getDatabase()::createCollection);
    try (ConnectorHarness declared =
        server.declareTables(
            Maps.toMap(
                CopyModelCheck.TABLE_NAMES,
                _ -> Map.of("columns", CopyModelCheck.COLUMN_DECLARATIONS)))) {
      new CopyModelCheck(declared, MongoChangeStreamTest::commitWrites, seed).runSteps();
    }
  }

  /** COPY304. */
  @ParameterizedTest
  @ValueSource(strings = {"{$set: {site: {city: '%s'}}}", "{n: 7, site: {city: '%s'}}"})
  void decodesAndChargesOnlyTheHeldColumns(String update) {
    updateItem("1", update.formatted("x".repeat(1000)));
    replica.assertThatColumnIsDecodedOnlyIfHeld("city");
  }

  /** Resume tokens repeat the ids, so that a response has room for only a part of the events. */
  @Test
  void reportsAWholeTransactionOfLongIds() {
    insertInTransaction(
        IntStream.range(0, 190)
            .mapToObj(index -> new Document("_id", index + "x".repeat(30_000)))
            .toList());
    assertThat(replica.advanceToBarrier()).hasSize(200);
  }

  @Test
  void resetsAfterAnIdThatFillsAResponse() {
    insertInTransaction(
        IntStream.range(0, 2)
            .mapToObj(index -> new Document("_id", index + "x".repeat(index * 7_000_000)))
            .toList());
    replica.assertReset();
  }

  /** COPY308. A change stream has no events for these. */
  @Test
  void tracksNoSystemCollection() {
    server.insertDocuments("system.js", "{_id: 'f', id: 1}");
    Map<String, ?> declaration =
        Map.of("collection", "system.js", "columns", CopyModelCheck.COLUMN_DECLARATIONS);
    try (ConnectorHarness declared = server.declareTables(Map.of("functions", declaration))) {
      assertThat(declared.readRows("SELECT id FROM functions")).containsExactly("1");
      CopySource source = declared.getConnector().findCopySource();
      assertThat(source.findTracking(declared.getTable("functions"))).isNull();
    }
  }

  private static void commitWrites(List<CopyModelCheck.Write> writes) {
    try (ClientSession session = server.client().startSession()) {
      session.withTransaction(
          () -> {
            for (CopyModelCheck.Write write : writes) {
              MongoCollection<Document> collection =
                  server.getDatabase().getCollection(write.tableName());
              Document key = new Document("_id", write.id());
              if (write.newRow() == null) {
                collection.deleteOne(session, key);
              } else {
                Document update = new Document("$set", write.getChangedValues());
                collection.updateOne(session, key, update, new UpdateOptions().upsert(true));
              }
            }
            return true;
          });
    }
  }

  /** Each transaction moves 1 from the document {@code id} to the next one, and adds a document. */
  private static void writeTransfers(int id, AtomicInteger commitCount) {
    MongoCollection<Document> items = server.getDatabase().getCollection("items");
    try (ClientSession session = server.client().startSession()) {
      for (int index = 0; index < 300; index++) {
        WriteConcern concern = index % 3 == 0 ? WriteConcern.MAJORITY : WriteConcern.W1;
        session.withTransaction(
            () -> {
              items.updateOne(session, new Document("_id", id), Document.parse("{$inc: {n: -1}}"));
              items.updateOne(
                  session, new Document("_id", id + 1), Document.parse("{$inc: {n: 1}}"));
              return items.insertOne(session, new Document("n", 0));
            },
            TransactionOptions.builder().writeConcern(concern).build());
        commitCount.incrementAndGet();
        server.runCommand("{insert: 'unwatched', documents: [{}], writeConcern: {w: 1}}");
      }
    }
  }

  private static void insertInTransaction(int documentCount, int paddingLength) {
    List<Document> documents =
        Stream.generate(() -> new Document("padding", "x".repeat(paddingLength)))
            .limit(documentCount)
            .toList();
    insertInTransaction(documents);
  }

  private static void insertInTransaction(List<Document> documents) {
    try (ClientSession session = server.client().startSession()) {
      session.withTransaction(
          () -> server.getDatabase().getCollection("items").insertMany(session, documents));
    }
  }

  private static void updateItem(String id, String update) {
    String command = "{update: 'items', updates: [{q: {_id: %s}, u: %s}], writeConcern: {w: 1}}";
    assertThat(server.runCommand(command.formatted(id, update)).getNumber("nModified").intValue())
        .isOne();
  }

  private static void failNextPoll(String action) {
    server.runAdminCommand(
        """
        {configureFailPoint: 'failCommand', mode: {times: 1},
          data: {failCommands: ['getMore'], appName: 'shunter', %s}}
        """
            .formatted(action));
  }

  private static long countCommands(String name) {
    return server
        .runAdminCommand("{serverStatus: 1}")
        .getDocument("metrics")
        .getDocument("commands")
        .getDocument(name)
        .getNumber("total")
        .longValue();
  }
}
