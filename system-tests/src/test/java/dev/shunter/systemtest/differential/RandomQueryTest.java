package dev.shunter.systemtest.differential;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static dev.shunter.systemtest.support.Queries.readRows;
import static dev.shunter.systemtest.support.Queries.readValue;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compares random queries over awkward data with PostgreSQL, under every placement policy. The
 * system properties {@code shunter.differential.queries}, {@code .seed}, {@code .threads}, {@code
 * .rows} (per table) and {@code .mismatches} (before it stops) set up a long run. The seed
 * determines the data and the first query; query numbers count up from it.
 */
class RandomQueryTest {
  private static final int QUERY_COUNT = Integer.getInteger("shunter.differential.queries", 120);
  private static final long SEED = Long.getLong("shunter.differential.seed", 1);
  private static final int THREAD_COUNT = Integer.getInteger("shunter.differential.threads", 4);
  private static final int MAXIMUM_MISMATCH_COUNT =
      Integer.getInteger("shunter.differential.mismatches", 10);

  private static final int PROGRESS_INTERVAL = 5000;

  private interface SeedCheck {
    Optional<QueryChecker.Mismatch> checkSeed(QueryChecker checker, long seed) throws SQLException;
  }

  private static Dataset dataset;
  private static ReferenceDatabase reference;

  @BeforeAll
  static void startReference() throws SQLException {
    dataset = AwkwardData.generate(SharedFixtures.createDirectory("awkward-data"), SEED);
    reference =
        ReferenceDatabase.start(SharedFixtures.createDirectory("awkward-reference"), dataset);
  }

  @AfterAll
  static void stopReference() {
    reference.close();
  }

  @Test
  void standinsAgreeWithPostgresql() throws Exception {
    checkQueries(Engines.STANDIN);
  }

  @Test
  void realEnginesAgreeWithPostgresql() throws Exception {
    checkQueries(Engines.REAL);
  }

  @Test
  void localPlansAgreeWithPostgresql() throws Exception {
    try (Sandbox sandbox =
            Sandbox.up(
                createOptions(Engines.STANDIN)
                    .plannerSetting("limits.copy_memory", "64MB")
                    .build());
        Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(connection, "SET shunter.policy = 'local'");
      for (Relation table : listRelations()) {
        waitForLocalPlan(connection, table);
      }
      checkQueries(
          sandbox, (checker, seed) -> checker.checkSeed(seed, List.of("local", "learned")));
      assertThat(
              readValue(
                  connection,
                  "SELECT avg((placement LIKE 'local(%')::int) FROM shunter.queries"
                      + " WHERE policy = 'local' AND text NOT LIKE 'EXPLAIN%'"))
          .asDouble()
          .as("share of local plans")
          .isGreaterThan(0.9);
    }
  }

  private static void waitForLocalPlan(Connection connection, Relation table) throws Exception {
    waitUntil(
        "copies hold " + table.sql(),
        Duration.ofMinutes(2),
        () ->
            readRows(connection, "EXPLAIN ANALYZE SELECT * FROM " + table.sql())
                .toString()
                .contains("Placement: local("));
  }

  private static List<Relation> listRelations() {
    return dataset.getTables().stream()
        .map(
            table ->
                new Relation(
                    table.getQualifiedName(),
                    table.columns().stream()
                        .map(column -> new Term(column.name(), ValueKind.classify(column), true))
                        .toList()))
        .toList();
  }

  private static SandboxOptions.Builder createOptions(Engines engines) {
    return SandboxOptions.createBuilder(SharedFixtures.createDirectory("differential"))
        .schema(dataset.schema())
        .dataDirectory(dataset.directory())
        .engines(engines)
        .plannerCount(1);
  }

  private static void checkQueries(Engines engines) throws Exception {
    try (Sandbox sandbox = Sandbox.up(createOptions(engines).build())) {
      checkQueries(sandbox, QueryChecker::checkSeed);
    }
  }

  private static void checkQueries(Sandbox sandbox, SeedCheck check) throws Exception {
    QueryChecker.Counters counters = new QueryChecker.Counters();
    Collection<String> reports = new ConcurrentLinkedQueue<>();
    AtomicInteger nextNumber = new AtomicInteger();
    Tasks.runConcurrently(
        "check queries",
        IntStream.range(0, THREAD_COUNT).boxed().toList(),
        _ -> {
          try (QueryChecker checker =
              new QueryChecker(
                  listRelations(),
                  reference.openConnection(),
                  SharedFixtures.openConnection(sandbox, 0),
                  counters)) {
            for (int number;
                reports.size() < MAXIMUM_MISMATCH_COUNT
                    && (number = nextNumber.getAndIncrement()) < QUERY_COUNT; ) {
              if (number > 0 && number % PROGRESS_INTERVAL == 0) {
                System.out.println("Starting query " + number);
              }
              Optional<QueryChecker.Mismatch> mismatch = check.checkSeed(checker, SEED + number);
              if (mismatch.isPresent()) {
                String report = "query " + number + ": " + checker.shrink(mismatch.get());
                System.out.println(report);
                reports.add(report);
              }
            }
          }
        });
    System.out.printf(
        "%d queries, %d mismatches, %s%n",
        Math.min(nextNumber.get(), QUERY_COUNT), reports.size(), counters);
    assertThat(reports).isEmpty();
    assertThat(counters.referenceRejections().sum())
        .as("queries that the reference rejected")
        .isLessThanOrEqualTo(QUERY_COUNT / 20);
    assertThat(counters.nonEmptyResults().sum())
        .as("executions that returned rows")
        .isGreaterThan(counters.executions().sum() / 2);
  }
}
