package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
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
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fractions in a column that was inferred as an integer. */
final class MongoInferredFractionTest extends MongoInferredFixture {
  private static final List<String> POLICIES =
      List.of("pull", "push", "bind", "learned", "'random:1'", "'random:2'");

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

  /** LIM12. Only a plan that reads the whole collection meets the string. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT n FROM %s p JOIN %s k ON k.price_id = p._id | 1
          SELECT sum(n + 1) FROM %s p JOIN %s k ON k.price_id = p.price | 60
          SELECT n FROM %s WHERE _id IN (SELECT price_id FROM %s) | 1
          SELECT count(*) - count(n) FROM %2$s k LEFT JOIN %1$s p ON k.price_id = -p._id | 1
          SELECT _id + n FROM %s ORDER BY _id DESC LIMIT 3 | 3000
          SELECT _id + n FROM %s p JOIN (VALUES (5), (9), (9), (7)) k (i) ON i = _id ORDER BY -i | 10
          """)
  void ignoresAMismatchInAnOutputOfAnExcludedRow(String template, String expectedValue)
      throws Exception {
    String query = createQueryOfMistypedPrices(template);
    for (String policy : POLICIES) {
      assertThat(readValue(policy, query)).as(policy).isEqualTo(expectedValue);
    }
  }

  /** LIM12. */
  @Test
  void reportsAMismatchInAReturnedRow() throws Exception {
    String query =
        createQueryOfMistypedPrices("SELECT n FROM %s p JOIN %s k ON k.price_id <= p._id");
    for (String policy : POLICIES) {
      assertThat(catchThrowable(() -> readValue(policy, query)))
          .as(policy)
          .hasFieldOrPropertyWithValue("SQLState", "HV004");
    }
  }

  /** {@code template} gets the prices, whose row 1500 has a string, and a table with the id 7. */
  private String createQueryOfMistypedPrices(String template) throws Exception {
    String name = createPrices(3000);
    getCollection(name).updateOne(Filters.eq(1500), Updates.set("n", "n/a"));
    return template.formatted("store." + name, "store." + createCollection("{price_id: 7}"));
  }

  /** No late read exists for a condition, an aggregate above a limit, or {@code *}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT price FROM %s p JOIN %s k ON k.price_id = p._id WHERE n + k.price_id > 0",
        "SELECT sum(n) FROM (SELECT n FROM %s ORDER BY _id DESC LIMIT 3) s",
        "SELECT p.* FROM %s p JOIN %s k ON k.price_id = p._id"
      })
  @KnownBug(id = "LIM12", symptom = "the errors of both plans")
  void reportsAMismatchInAnExcludedRowUnderEveryPlanOrNone(String template) throws Exception {
    String query = createQueryOfMistypedPrices(template);

    assertThat(catchThrowable(() -> readValue("pull", query)) == null)
        .as("the errors of both plans")
        .isEqualTo(catchThrowable(() -> readValue("bind", query)) == null);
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
}
