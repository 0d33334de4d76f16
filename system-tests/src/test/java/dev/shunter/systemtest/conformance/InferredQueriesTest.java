package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.MongoNamespace;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.Updates;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;

/** Queries of inferred MongoDB collections through a planner. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class InferredQueriesTest {
  private static final String BACKEND = MongoDeployment.DATABASE;
  private static final String PLANNER = "planner1";

  private Sandbox sandbox;
  private MongoClient client;
  private int collectionCount;

  @BeforeAll
  void startSandbox() {
    sandbox =
        Sandbox.up(
            MongoDeployment.createSandboxOptions()
                .plannerCount(1)
                .plannerJavaOptions("-Xmx512m")
                .build());
    client = ((MongoDbServer) sandbox.getBackendServer(BACKEND)).openClient();
    getCollection("quotes").insertOne(Document.parse("{amount: NumberDecimal('10.5')}"));
  }

  @AfterAll
  void stopSandbox() {
    try (Sandbox _ = sandbox;
        MongoClient _ = client) {
      // Both are closed, even if one of them was never created.
    }
  }

  /** HIST1 and HIST4. A query's own timeout would give 57014. */
  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT * FROM %s WHERE _id = 7", "SELECT price / 2 FROM %s WHERE _id = 7"})
  void refusesQueriesThatSampleAFrozenBackend(String template) throws Exception {
    String query = template.formatted(BACKEND + "." + createPrices(3000));
    readValue("learned", query);
    sandbox.pause(BACKEND);
    try {
      List<CompletableFuture<Throwable>> failures =
          IntStream.range(0, 20)
              .mapToObj(
                  _ ->
                      CompletableFuture.supplyAsync(
                          () -> catchThrowable(() -> readValue("learned", "9s", query)),
                          Thread::startVirtualThread))
              .toList();

      assertThat(failures)
          .map(CompletableFuture::join)
          .allSatisfy(
              failure -> assertThat(failure).hasFieldOrPropertyWithValue("SQLState", "HV00N"));
    } finally {
      sandbox.resume(BACKEND);
      waitUntilServed(() -> readValue("learned", query));
    }
  }

  /**
   * HIST32. The first query's read of the clock, or its sample, times out because of the pause, and
   * the second query shares that read. The backend is frozen for 1.6 s of the planner's own time.
   */
  @ParameterizedTest
  @CsvSource({"SELECT _id FROM %s WHERE _id = 7, 3300", "SELECT * FROM %s WHERE _id = 7, 5200"})
  void answersQueriesThatShareAReadFromBeforeAPause(String template, long pauseMillis)
      throws Exception {
    String query = template.formatted(BACKEND + "." + createPrices(10));
    try (Connection first = SharedFixtures.openConnection(sandbox, 0);
        Connection second = SharedFixtures.openConnection(sandbox, 0);
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      Queries.readValue(first, query);
      Queries.readValue(second, query);
      List<Future<String>> answers = new ArrayList<>();
      try {
        sandbox.pause(BACKEND);
        answers.add(clients.submit(() -> Queries.readValue(first, query)));
        Thread.sleep(300);
        sandbox.pause(PLANNER);
        Thread.sleep(pauseMillis);
        sandbox.resume(PLANNER);
        Thread.sleep(150);
        answers.add(clients.submit(() -> Queries.readValue(second, query)));
        Thread.sleep(1100);
      } finally {
        sandbox.resume(BACKEND);
        sandbox.resume(PLANNER);
      }

      for (Future<String> answer : answers) {
        assertThat(answer.get()).isEqualTo("7");
      }
    }
  }

  /** DOC1. */
  @ParameterizedTest
  @CsvSource({
    "push, SELECT max(_id) FROM %s WHERE price = 10.5 OR price = 11.5",
    "bind, SELECT max(p._id) FROM %s p JOIN store.quotes q ON q.amount = p.price"
  })
  void findsAFractionInAnInferredIntegerColumn(String policy, String template) throws Exception {
    String name = createPrices(3000);
    getCollection(name).updateOne(Filters.eq(1500), Updates.set("price", 10.5));

    assertThat(readValue(policy, template.formatted(BACKEND + "." + name))).isEqualTo("1500");
  }

  /** DOC82. No query reads the document with the fraction. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT price / 2 FROM (SELECT 7::bigint AS price) s JOIN %s USING (price) WHERE _id = 7",
        "SELECT price / 2 FROM (SELECT 7 AS price) s NATURAL LEFT JOIN (SELECT DISTINCT price FROM %s) p",
        "SELECT x / 2 FROM (SELECT 7 AS x INTERSECT SELECT price FROM %s WHERE _id = 7) s",
        "SELECT x / 2 FROM (SELECT 7 AS x EXCEPT SELECT price FROM %s WHERE _id = 8) s",
        "SELECT nullif(7, price) / 2 FROM %s WHERE _id = 8"
      })
  void searchesAColumnThatOnlyGivesAnOperandItsType(String template) throws Exception {
    String name = createPrices(3000);
    String query = template.formatted(BACKEND + "." + name);
    assertThat(readValue("push", query)).isEqualTo("3");

    getCollection(name).updateOne(Filters.eq(1500), Updates.set("price", 10.5));

    assertThat(readValue("push", query)).isEqualTo("3.5");
  }

  /**
   * KA16. The search takes far longer than the look-ups, so the fraction nearly always arrives
   * after it has passed the first document, and before the snapshot.
   */
  @Test
  void dividesAsFloatsIfTheSnapshotHasAFraction() throws Exception {
    String name = createPrices(200_000);
    String query =
        """
        SELECT (SELECT n / 2 * 10 FROM %1$s WHERE _id = 7)::bigint
          || '/' || (SELECT price FROM %1$s WHERE _id = 0)
        """
            .formatted(BACKEND + "." + name);
    assertThat(readValue("push", query)).isEqualTo("0/0");
    CompletableFuture<?> update =
        CompletableFuture.runAsync(
            () ->
                getCollection(name)
                    .replaceOne(Filters.eq(0), new Document("price", 2).append("n", 0.5)),
            CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));

    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      String answer;
      do {
        answer = Queries.readValue(connection, query);
      } while (answer.endsWith("/0") && !update.isCompletedExceptionally());
      assertThat(answer).isEqualTo("5/2");
    }
  }

  /**
   * KA16. Each search reads the first document at its start, so the fraction is stored once the
   * first search runs, and is removed once the query has its snapshot. The price shows which state
   * the answer is from; every order of the writes must give one of the expected answers.
   */
  @Test
  void dividesAsFloatsIfOnlyTheSnapshotHasAFraction() throws Exception {
    for (int round = 0; round < 3; round++) {
      String name = createPrices(100_000);
      String query =
          """
          SELECT (SELECT n / 2 * 10 FROM %1$s WHERE _id = 7)::bigint
            || '/' || (SELECT max(price) FROM %1$s WHERE _id + _id = 0)
          """
              .formatted(BACKEND + "." + name);
      assertThat(readValue("push", query)).isEqualTo("0/0");
      FutureTask<String> read = new FutureTask<>(() -> readValue("push", query));
      Thread.startVirtualThread(read);

      waitForCommand(name, "$anyElementTrue", read);
      getCollection(name).replaceOne(Filters.eq(0), new Document("price", 2).append("n", 0.5));
      waitForCommand(name, "atClusterTime", read);
      getCollection(name).replaceOne(Filters.eq(0), new Document("price", 3).append("n", 1));

      assertThat(read.get()).isIn("0/0", "5/0", "5/2", "0/3", "5/3");
      getCollection(name).drop();
    }
  }

  /**
   * DOC70. Beside a writer, a query that took its own snapshot would need a second search, which it
   * could not share. Each answer must include the writes from before its query.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void searchesEachTableOnceBesideAWriter(int tableCount) throws Exception {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < tableCount; index++) {
      names.add(createPrices(10));
    }
    String query =
        names.stream()
            .map(name -> "(SELECT price / 2 FROM store.%s WHERE _id = 7)".formatted(name))
            .collect(Collectors.joining(" + ", "SELECT ", ""));
    MongoDatabase database = client.getDatabase(BACKEND);
    AtomicBoolean isWriting = new AtomicBoolean(true);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> writer =
          executor.submit(
              () -> {
                while (isWriting.get()) {
                  client.getDatabase("other").getCollection("log").insertOne(new Document());
                }
              });
      try {
        database.runCommand(
            new Document("profile", 1)
                .append(
                    "filter",
                    Filters.in("ns", names.stream().map(name -> BACKEND + "." + name).toList())));
        for (int round = 1; round <= 5; round++) {
          for (String name : names) {
            getCollection(name).updateOne(Filters.eq(7), Updates.set("price", 2 * round + 1));
          }
          assertThat(readValue("push", query)).isEqualTo(Integer.toString(round * tableCount));
        }
      } finally {
        isWriting.set(false);
        database.runCommand(new Document("profile", 0).append("filter", "unset"));
      }
      writer.get();

      // A change of the catalog during a query repeats its search.
      for (String name : names) {
        assertThat(getCollection("system.profile").find(Filters.eq("ns", BACKEND + "." + name)))
            .filteredOn(entry -> entry.toJson().contains("$anyElementTrue"))
            .as("the searches for fractions in %s", name)
            .hasSizeBetween(5, 6);
      }
    } finally {
      getCollection("system.profile").drop();
    }
  }

  /** Returns once a command with {@code text} runs on the collection, or {@code read} ends. */
  private void waitForCommand(String collection, String text, Future<?> read) {
    Document command = new Document("currentOp", 1).append("ns", BACKEND + "." + collection);
    while (!read.isDone()
        && !client.getDatabase("admin").runCommand(command).toJson().contains(text)) {
      Thread.yield();
    }
  }

  /** DOC1. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM %s WHERE price::bigint = 10",
        "SELECT count(*) FROM %s WHERE int8(price) IN (10, 1000)",
        "SELECT count(*) FROM %s WHERE price::bigint BETWEEN 10 AND 10",
        "SELECT count(*) FROM %s GROUP BY price::bigint HAVING price::bigint = 10",
        "WITH p AS (SELECT price AS n FROM %s) SELECT count(*) FROM p WHERE n::bigint = 10",
        "SELECT count(*) FROM %1$s p JOIN %1$s q ON p.price::bigint = q._id WHERE q._id = 10"
      })
  void roundsAFractionThatACastToBigintSelects(String template) throws Exception {
    String name = createPrices(3000);
    getCollection(name).updateOne(Filters.eq(1500), Updates.set("price", 10.4));

    assertThat(readValue("push", template.formatted(BACKEND + "." + name))).isEqualTo("31");
  }

  /** DOC40. PostgreSQL omits a cast to the operand's own type before it matches expressions. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          5000000000 | SELECT x::bigint, (SELECT count(n) FROM %s) FROM (VALUES (5000000000)) v(x) GROUP BY x::bigint
          1 | SELECT n FROM %s GROUP BY n::bigint
          1 | SELECT n::bigint FROM %s GROUP BY 1 HAVING n > 0
          2 | SELECT n + 1 FROM %s GROUP BY n::bigint + 1
          2 | SELECT n::bigint + 1 FROM %s GROUP BY n + 1
          0 | SELECT price FROM %s GROUP BY _id::bigint ORDER BY _id LIMIT 1
          1 | SELECT grouping(n::bigint), n::bigint FROM %s GROUP BY ROLLUP (n) ORDER BY 1 DESC LIMIT 1
          1 | SELECT grouping(n), n FROM %s GROUP BY ROLLUP (n::bigint) ORDER BY 1 DESC LIMIT 1
          1 | SELECT DISTINCT n::bigint FROM %s p ORDER BY p.n
          1 | SELECT n, n::bigint FROM %s ORDER BY n LIMIT 1
          5 | SELECT DISTINCT count(*)::bigint FROM %s GROUP BY n ORDER BY count(*)
          {1} | SELECT array_agg(DISTINCT n ORDER BY n::bigint)::text FROM %s
          """)
  void matchesARedundantCastWithItsOperand(String expected, String template) throws Exception {
    assertThat(readValue("push", template.formatted(BACKEND + "." + createPrices(5))))
        .isEqualTo(expected);
  }

  /** QRY52. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (1,,0) | SELECT ROW(n, n::numeric::bigint, grouping(n)) FROM %s GROUP BY GROUPING SETS (n, n::numeric::bigint) ORDER BY n LIMIT 1
          (,2,1) | SELECT ROW(n, int8(n::numeric) + 1, grouping(n)) FROM %s GROUP BY GROUPING SETS (n, n::numeric::bigint + 1) ORDER BY n DESC LIMIT 1
          1 | SELECT n::numeric::bigint FROM %s GROUP BY n::numeric
          30 | SELECT count(*) * 10 FROM %s WHERE price::numeric::bigint < 3
          """)
  void distinguishesAWrittenCastThroughNumericFromItsOperand(String expected, String template)
      throws Exception {
    assertThat(readValue("push", template.formatted(BACKEND + "." + createPrices(5))))
        .isEqualTo(expected);
  }

  /** DOC41. */
  @ParameterizedTest
  @CsvSource({"3000, 1", "1, 1400"})
  void servesACollectionWithDottedKeys(int dottedKeyCount, int plainKeyCount) throws Exception {
    String name = "hosts" + collectionCount++;
    Document document = new Document("_id", 1);
    IntStream.range(0, dottedKeyCount).forEach(index -> document.append("host." + index, index));
    IntStream.range(0, plainKeyCount).forEach(index -> document.append("key" + index, index));
    getCollection(name).insertOne(document);
    waitUntilServed(() -> readValue("learned", "SELECT _id FROM store." + name));

    assertThat(readValue("learned", "SELECT * FROM store." + name + " WHERE _id = 1"))
        .isEqualTo("1");
    getCollection(name).insertOne(new Document("_id", 2).append("status", "late"));
    assertThat(readValue("learned", "SELECT max(status) FROM store." + name)).isEqualTo("late");
    assertThat(
            readValue(
                "learned",
                "SELECT max(\"host.%d\") FROM store.%s".formatted(dottedKeyCount - 1, name)))
        .isEqualTo(Integer.toString(dottedKeyCount - 1));
    getCollection(name).drop();
  }

  /** DOC44. Every read of this view meets a field that no earlier read has met. */
  @Test
  void repeatsAQueryOnlyOnceForNewFields() throws Exception {
    String name = "rotating" + collectionCount++;
    getCollection("rotation_source").insertOne(new Document("_id", 1));
    client
        .getDatabase(BACKEND)
        .createView(
            name,
            "rotation_source",
            List.of(
                Document.parse(
                    """
                    {$replaceWith: {$arrayToObject: [[
                      {k: '_id', v: '$_id'}, {k: {$concat: ['f', {$toString: {$toLong: '$$NOW'}}]}, v: 1}]]}}
                    """)));
    try {
      waitUntilServed(() -> readValue("learned", "SELECT _id FROM store." + name));
      try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
          Statement statement = connection.createStatement()) {
        statement.setQueryTimeout(30);
        try (ResultSet rows = statement.executeQuery("SELECT * FROM store." + name)) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getMetaData().getColumnCount()).isLessThan(100);
        }
      }
    } finally {
      getCollection(name).drop();
    }
  }

  /** DOC81. No sample reaches the document, since it is not among the newest 100,000. */
  @Test
  void keepsARareFieldOfAReplacedCollection() throws Exception {
    String name = createPrices(102_000);
    MongoCollection<Document> collection = getCollection(name);
    collection.updateOne(Filters.eq(1500), Updates.set("rare", 5));
    collection.updateOne(Filters.eq(1600), Updates.set("removed", 2));
    Document output = new Document("$out", name);

    collection.aggregate(List.of(output)).toCollection();
    assertThat(readValue("learned", "SELECT sum(rare) + sum(removed) FROM store." + name))
        .isEqualTo("7");

    collection.aggregate(List.of(new Document("$unset", "removed"), output)).toCollection();
    assertThat(readValue("learned", "SELECT to_jsonb(t) FROM store." + name + " t WHERE _id = 1"))
        .contains("rare")
        .doesNotContain("removed");
  }

  /** DOC84. The nested field has the name because it appeared first. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsColumnNamesOfAReplacedCollection(boolean competesBeforeReplacement) throws Exception {
    String name = "events" + collectionCount++;
    String query = "SELECT user_id || '/' || user_id_ FROM store." + name;
    getCollection(name).insertOne(Document.parse("{_id: 1, user: {id: 'nested'}}"));
    assertThat(readValue("learned", "SELECT user_id FROM store." + name)).isEqualTo("nested");
    if (competesBeforeReplacement) {
      getCollection(name).updateOne(Filters.eq(1), Updates.set("user_id", "flat"));
      assertThat(readValue("learned", query)).isEqualTo("nested/flat");
    }

    for (int round = 0; round < 2; round++) {
      replaceCollection(name, "{$set: {user_id: 'flat'}}");
      assertThat(readValue("learned", query)).isEqualTo("nested/flat");
    }

    replaceCollection(name, "{$unset: 'user'}");
    assertThat(readValue("learned", "SELECT user_id_ FROM store." + name)).isEqualTo("flat");
    assertThat(catchThrowable(() -> readValue("learned", "SELECT user_id FROM store." + name)))
        .hasFieldOrPropertyWithValue("SQLState", "42703");

    replaceCollection(name, "{$unset: 'user_id'}");
    replaceCollection(name, "{$set: {user_id: 'flat', 'user.id': 'nested'}}");
    assertThat(readValue("learned", query)).isEqualTo("nested/flat");
  }

  /** DOC85. No sample adds a column for a flattened subdocument or for the key of a map. */
  @ParameterizedTest
  @CsvSource({"address->>'city', address", "labels_city, labels"})
  void answersAViewOfANamedColumnAfterAReplacement(String expression, String field)
      throws Exception {
    String name = "places" + collectionCount++;
    Document labels = new Document("city", "Oslo");
    IntStream.range(0, 100).forEach(index -> labels.append("key" + index, index));
    Document document =
        new Document("address", new Document("city", "Oslo")).append("labels", labels);
    String restoringStage = new Document("$set", document).toJson();
    getCollection(name).insertOne(document);
    assertThat(readValue("learned", "SELECT count(*) FROM store." + name)).isEqualTo("1");
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "CREATE TEMP VIEW cities AS SELECT %s AS city FROM store.%s".formatted(expression, name));

      replaceCollection(name, restoringStage);
      assertThat(Queries.readValue(connection, "SELECT city FROM cities")).isEqualTo("Oslo");

      replaceCollection(name, "{$unset: '%s'}".formatted(field));
      assertThat(catchThrowable(() -> Queries.readValue(connection, "SELECT city FROM cities")))
          .hasFieldOrPropertyWithValue("SQLState", "42703");

      replaceCollection(name, restoringStage);
      assertThat(Queries.readValue(connection, "SELECT city FROM cities")).isEqualTo("Oslo");
    }
  }

  /** DOC90. Replacements are more frequent than discoveries. */
  @ParameterizedTest
  @ValueSource(strings = {"address", "address_city_"})
  void answersBesideReplacementsWithEqualDocuments(String column) throws Exception {
    String name = createCollection("{address: {city: 'Oslo'}}");
    if (column.endsWith("_")) {
      getCollection(name).updateOne(new Document(), Updates.set("address_city", "Bergen"));
    }
    String query = "SELECT count(%s) FROM store.%s".formatted(column, name);
    assertThat(readValue("learned", query)).isEqualTo("1");

    AtomicBoolean isStopped = new AtomicBoolean();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> replacements =
          executor.submit(
              () -> {
                for (int round = 0; round < 200 && !isStopped.get(); round++) {
                  getCollection(name).aggregate(List.of(new Document("$out", name))).toCollection();
                  TimeUnit.MILLISECONDS.sleep(50);
                }
                return null;
              });
      try {
        do {
          assertThat(readValue("learned", query)).isEqualTo("1");
        } while (!replacements.isDone());
      } finally {
        isStopped.set(true);
      }
      replacements.get();
    }
  }

  /** DOC91. */
  @Test
  void dropsAFlattenedColumnThatAReplacementDoesNotFit() throws Exception {
    String name = createCollection("{_id: 1, address: {city: 'Oslo'}}");
    getCollection(name).insertOne(Document.parse("{_id: 2}"));
    assertThat(readValue("learned", "SELECT count(address) FROM store." + name)).isEqualTo("1");

    replaceCollection(name, "{$set: {address: {$ifNull: ['$address', 'unknown']}}}");

    assertThat(readValue("learned", "SELECT to_jsonb(t) FROM store." + name + " t WHERE _id = 2"))
        .contains("unknown")
        .doesNotContain("address_city");
  }

  /** DOC92. */
  @Test
  void keepsColumnNamesAcrossAnEmptyReplacement() throws Exception {
    String name = createCollection("{user: {id: 'nested'}}");
    getCollection(name).drop();
    client.getDatabase(BACKEND).createCollection(name);
    triggerDiscovery();

    getCollection("staging").insertOne(Document.parse("{user: {id: 'nested'}, user_id: 'flat'}"));
    getCollection("staging").aggregate(List.of(new Document("$out", name))).toCollection();
    getCollection("staging").drop();
    triggerDiscovery();

    assertThat(readValue("learned", "SELECT user_id FROM store." + name)).isEqualTo("nested");
  }

  /** DOC92. */
  @Test
  void keepsTheColumnNameOfAFieldThatAReloadInsertsLast() throws Exception {
    String name = createCollection("{user_id: 'flat'}");
    getCollection(name).drop();
    triggerDiscovery();
    getCollection(name).insertOne(Document.parse("{user: {id: 'nested'}}"));
    triggerDiscovery();

    getCollection(name).insertOne(Document.parse("{user_id: 'flat'}"));
    triggerDiscovery();

    assertThat(readValue("learned", "SELECT max(user_id) FROM store." + name)).isEqualTo("flat");
  }

  /** DOC95. */
  @Test
  void givesAMovedFieldItsFormerNameOnlyOnRequest() throws Exception {
    String name = createCollection("{user_id: 'moved'}");
    String query = "SELECT user_id FROM store." + name;
    String rename = "SELECT shunter.rename_column('store." + name + "', '%s', '%s')";

    replaceCollection(name, "{$project: {'user.id': '$user_id'}}");

    assertFailure(query, "42703", "its field \"user_id\" was not found");
    assertFailure(rename.formatted("user_id", "other"), "42703", "\"user_id\"");
    assertFailure(rename.formatted("user_id_", "_id"), "42701", "\"_id\"");
    assertFailure(rename.formatted("user_id_", "n".repeat(64)), "42602", "63 bytes");
    readValue("learned", rename.formatted("user_id_", "user_id"));
    assertThat(readValue("learned", query)).isEqualTo("moved");

    replaceCollection(name, "{$set: {user_id: 'flat'}}");
    assertThat(readValue("learned", "SELECT user_id || user_id__ FROM store." + name))
        .isEqualTo("movedflat");
    assertFailure("SELECT user_id_ FROM store." + name, "42703", "it was renamed");
  }

  @Test
  void reusesADormantNameThatAnAdministratorHasRemoved() throws Exception {
    String name = createCollection("{user_id: 'flat'}");
    replaceCollection(name, "{$unset: 'user_id'}");

    readValue("learned", "SELECT shunter.remove_dormant_names('store')");

    replaceCollection(name, "{$set: {'user.id': 'nested'}}");
    assertThat(readValue("learned", "SELECT user_id FROM store." + name)).isEqualTo("nested");
    assertFailure("SELECT shunter.remove_dormant_names('other')", "42704", "\"other\"");
    assertFailure("SELECT shunter.rename_column('pg_class', 'oid', 'id')", "42809", "pg_class");
  }

  private void assertFailure(String query, String expectedState, String expectedText) {
    assertThat(catchThrowable(() -> readValue("learned", query)))
        .hasMessageContaining(expectedText)
        .hasFieldOrPropertyWithValue("SQLState", expectedState);
  }

  /** DOC101. No query has named the inner subdocument. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT address FROM store.%s",
        "SELECT address FROM (SELECT * FROM store.%s) derived",
        "SELECT address FROM (store.%s CROSS JOIN (SELECT 1 AS n) one) joined",
        "SELECT address FROM (store.%s JOIN (SELECT 'Rome' AS address_city) one USING (address_city)) joined",
        "WITH common AS MATERIALIZED (TABLE store.%s) SELECT address FROM common"
      })
  void bindsADormantNameWithinItsSubquery(String template) throws Exception {
    String inner = createCollection("{address: {city: 'Rome'}}");
    String query = "SELECT (%s)->>'city' FROM (SELECT '{}'::jsonb AS address) outer_row";

    assertThat(readValue("learned", query.formatted(template.formatted(inner)))).isEqualTo("Rome");
  }

  /** DOC101. */
  @Test
  void keepsTheNameOfARemovedFieldInScopeUnlessASelectListHidesIt() throws Exception {
    String inner = createCollection("{city: 'Rome'}");
    String query = "SELECT (SELECT city FROM %s) FROM (SELECT 'Oslo' AS city) outer_row";

    replaceCollection(inner, "{$unset: 'city'}");

    assertFailure(query.formatted("store." + inner), "42703", "was not found");
    assertThat(readValue("learned", query.formatted("(SELECT _id FROM store." + inner + ") ids")))
        .isEqualTo("Oslo");
  }

  /** DOC100. */
  @Test
  void findsASubdocumentAfterAnUndiscoveredReplacement() throws Exception {
    String name = createCollection("{address: {city: 'Oslo'}}");

    getCollection(name).aggregate(List.of(new Document("$out", name))).toCollection();

    assertThat(readValue("learned", "SELECT count(address) FROM store." + name)).isEqualTo("1");
  }

  /** DOC101. */
  @Test
  void bindsASubdocumentOfAReplacementWithinItsSubquery() throws Exception {
    String outer = createCollection("{address: {city: 'Oslo'}}");
    String inner = createCollection("{address: {city: 'Rome'}}");
    for (String name : List.of(outer, inner)) {
      assertThat(readValue("learned", "SELECT count(address) FROM store." + name)).isEqualTo("1");
    }

    replaceCollection(inner, "{$match: {}}");
    triggerDiscovery();

    String query = "SELECT count(*) FROM store.%s WHERE address IN (SELECT address FROM store.%s)";
    assertThat(readValue("learned", query.formatted(outer, inner)))
        .as("the count after the replacement")
        .isEqualTo("0");
  }

  /** DOC102. */
  @Test
  void keepsTheColumnNameOfASubdocumentInAReplacement() throws Exception {
    String name = createCollection("{user: {address: {city: 'Oslo'}}}");
    String query = "SELECT user_address::text FROM store." + name;
    assertThat(readValue("learned", query)).contains("Oslo");

    replaceCollection(name, "{$set: {user_address: 'other'}}");
    triggerDiscovery();

    assertThat(readValue("learned", query)).as("the value after the replacement").contains("Oslo");
  }

  /** DOC93. */
  @Test
  void searchesEachTableThatLacksAColumnOfOneName() throws Exception {
    List<String> selects = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      selects.add("SELECT address FROM store." + createCollection("{address: {city: 'Oslo'}}"));
    }
    String query =
        "SELECT count(address) FROM (%s) s".formatted(String.join(" UNION ALL ", selects));

    assertThat(readValue("learned", query)).isEqualTo("4");
  }

  /** The query of an unknown table waits for a discovery of the whole database. */
  private void triggerDiscovery() throws SQLException {
    createCollection("{}");
  }

  /** Returns the name of a new collection with {@code document} that the planner has discovered. */
  private String createCollection(String document) throws SQLException {
    String name = "documents" + collectionCount++;
    getCollection(name).insertOne(Document.parse(document));
    assertThat(readValue("learned", "SELECT count(*) FROM store." + name)).isEqualTo("1");
    return name;
  }

  /** Returns once the planner has discovered the replacement, which a new field enforces. */
  private void replaceCollection(String name, String stage) throws SQLException {
    String marker = "marker" + collectionCount++;
    getCollection(name)
        .aggregate(
            List.of(
                Document.parse(stage),
                new Document("$set", new Document(marker, 1)),
                new Document("$out", name)))
        .toCollection();
    assertThat(readValue("learned", "SELECT %s FROM store.%s".formatted(marker, name)))
        .isEqualTo("1");
  }

  /** KA15. The first query that returns the document has the column. */
  @Test
  void returnsARareFieldOfAnOldDocument() throws Exception {
    String name = createPrices(3000);
    getCollection(name).updateOne(Filters.eq(1500), Updates.set("rare", "x"));

    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT * FROM store." + name + " WHERE _id = 1500")) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getString("rare")).isEqualTo("x");
    }
  }

  /**
   * KA15. The client has the columns before the query meets the field. No sample reaches its
   * document, since one that is repeated reads only the newest 100,000.
   */
  @Test
  void refusesADescribedQueryThatMeetsARareField() throws Exception {
    String name = createPrices(102_000);
    getCollection(name).updateOne(Filters.eq(1500), Updates.set("rare", "x"));

    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        PreparedStatement statement =
            connection.prepareStatement("SELECT * FROM store." + name + " WHERE _id = 1500")) {
      // The driver repeats a statement that fails with 0A000 only outside a transaction.
      connection.setAutoCommit(false);
      statement.unwrap(PGStatement.class).setPrepareThreshold(-1);
      assertThat(statement.getMetaData().getColumnCount()).isEqualTo(3);
      assertThat(catchThrowable(statement::executeQuery))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
      connection.rollback();
      try (ResultSet rows = statement.executeQuery()) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString("rare")).isEqualTo("x");
      }
    }

    getCollection(name).updateOne(Filters.eq(1500), Updates.set("other", "y"));
    String volatileQuery = "SELECT *, random() FROM store." + name + " WHERE _id = 1500";
    assertFailure(volatileQuery, "0A000", "volatile");
    assertThat(readValue("learned", volatileQuery)).isEqualTo("1500");
  }

  /** STR2. A shape for each of the 6 million paths would exceed the planner's heap. */
  @Test
  void infersNestedMapsInBoundedMemory() throws Exception {
    for (int day = 0; day < 1000; day++) {
      Document shipments = new Document();
      for (int shipment = 0; shipment < 1500; shipment++) {
        shipments.append(day + "s" + shipment, new Document("a", 1).append("b", 1).append("c", 1));
      }
      getCollection("stats").insertOne(new Document("days", new Document("d" + day, shipments)));
    }
    try {
      waitUntilServed(() -> readValue("learned", "SELECT days_d7_7s9_a FROM store.stats LIMIT 1"));
      assertThat(readValue("learned", "SELECT pg_typeof(days)::text FROM store.stats LIMIT 1"))
          .isEqualTo("jsonb");
      assertThat(readValue("learned", "SELECT sum(days_d7_7s9_a) FROM store.stats")).isEqualTo("1");
    } finally {
      getCollection("stats").drop();
    }
  }

  /** Returns the name of a new collection that the planner has sampled, with an indexed price. */
  private String createPrices(int documentCount) throws Exception {
    String name = "prices" + collectionCount++;
    getCollection("staging")
        .insertMany(
            IntStream.range(0, documentCount)
                .mapToObj(id -> new Document("_id", id).append("price", id % 100).append("n", 1))
                .toList());
    getCollection("staging").createIndex(Indexes.ascending("price"));
    getCollection("staging").renameCollection(new MongoNamespace(BACKEND, name));
    waitUntilServed(() -> readValue("learned", "SELECT * FROM store." + name + " LIMIT 1"));
    return name;
  }

  private MongoCollection<Document> getCollection(String name) {
    return client.getDatabase(BACKEND).getCollection(name);
  }

  private String readValue(String policy, String query) throws SQLException {
    return readValue(policy, "60s", query);
  }

  private String readValue(String policy, String timeout, String query) throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "SET statement_timeout = '%s'; SET shunter.policy = %s".formatted(timeout, policy));
      return Queries.readValue(connection, query);
    }
  }
}
