package dev.shunter.systemtest.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.BackendServer;
import dev.shunter.systemtest.support.EmptyBackend;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/**
 * Generates schemas in one real engine, and compares a planner's answers under every policy with
 * those of a reference database that holds the engine's own rows. Each round creates tables,
 * queries them in a random session time zone, changes them while queries run, and queries them
 * again. Nothing tells the planner of a change.
 *
 * <p>The system properties {@code shunter.schemas.rounds} and {@code shunter.schemas.seed} set up a
 * long run. Seeds count up by round, so a reported seed with one round repeats its mismatch.
 */
abstract class GeneratedSchemaSuite {
  /** The name of the backend, and of its initially empty database. */
  static final String BACKEND = EmptyBackend.NAME;

  private static final long FIRST_SEED = Long.getLong("shunter.schemas.seed", 1);
  private static final int ROUND_COUNT = Integer.getInteger("shunter.schemas.rounds", 2);
  private static final int QUERIES_PER_COLUMN = 4;
  private static final int RANDOM_QUERY_COUNT = 8;
  private static final int MAXIMUM_MISMATCH_COUNT = 40;
  private static final List<String> TIME_ZONES =
      List.of("UTC", "Europe/Berlin", "America/Sao_Paulo", "Asia/Kathmandu", "Australia/Lord_Howe");

  /** A query; if {@code isRefusable}, SQLSTATE 0A000 is also a right answer. */
  private record FixedQuery(String sql, String policy, boolean isRefusable) {}

  private final BackendKind kind;
  private final QueryChecker.Counters counters = new QueryChecker.Counters();
  private final List<String> mismatches = new ArrayList<>();
  private Sandbox sandbox;
  private ReferenceDatabase referenceDatabase;
  private String roundDescription;

  GeneratedSchemaSuite(BackendKind kind) {
    this.kind = kind;
  }

  /**
   * Creates and fills one round's tables and views, and reads them back with the engine's own
   * client.
   *
   * @param namePrefix starts every name, and differs between rounds
   */
  abstract List<EngineTable> createTables(Random random, String namePrefix) throws Exception;

  /**
   * Changes the definition or the rows of some of {@code tables}, and returns all of them as they
   * are then. Queries run meanwhile.
   */
  abstract List<EngineTable> changeTables(Random random, List<EngineTable> tables) throws Exception;

  /** Removes a round's tables from the engine. */
  abstract void dropTables(List<EngineTable> tables) throws Exception;

  /**
   * Tests whether the last {@link #changeTables} was one atomic step. A concurrent query must then
   * get SQLSTATE 40001, or the earlier or the later outcome.
   */
  boolean wasChangeAtomic() {
    return false;
  }

  /** Runs the checks of a subclass that need the sandbox, after the last round. */
  void checkFixedSchemas() throws Exception {}

  /** Adds options, such as planner settings under {@code backends.store}. */
  void configureSandbox(SandboxOptions.Builder options) {}

  final Sandbox getSandbox() {
    return sandbox;
  }

  final <T extends BackendServer> T getServer(Class<T> serverClass) {
    return sandbox.getServers().stream()
        .filter(serverClass::isInstance)
        .map(serverClass::cast)
        .findFirst()
        .orElseThrow();
  }

  /** Runs a statement in the reference database, such as the CREATE TYPE that a column needs. */
  final void executeInReference(String sql) throws SQLException {
    try (Connection connection = referenceDatabase.openConnection()) {
      Sql.executeStatement(connection, sql);
    }
  }

  static <T> T drawElement(Random random, List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  @Test
  final void generatedSchemasAgreeWithReference() throws Exception {
    SandboxOptions.Builder options = EmptyBackend.createOptions(kind).plannerCount(1);
    configureSandbox(options);
    try (ReferenceDatabase _ =
            referenceDatabase =
                ReferenceDatabase.startEmpty(SharedFixtures.createDirectory("schemas-reference"));
        Sandbox _ = sandbox = Sandbox.up(options.build())) {
      executeInReference("CREATE SCHEMA " + BACKEND);
      for (int round = 0;
          round < ROUND_COUNT && mismatches.size() < MAXIMUM_MISMATCH_COUNT;
          round++) {
        runRound(FIRST_SEED + round);
      }
      checkFixedSchemas();
    }
    System.out.printf("%s: %d mismatches, %s%n", kind, mismatches.size(), counters);
    assertThat(mismatches).isEmpty();
    assertThat(counters.nonEmptyResults().sum())
        .as("executions that returned rows")
        .isGreaterThan(counters.executions().sum() / 2);
  }

  private void runRound(long seed) throws Exception {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    String timeZone = drawElement(random, TIME_ZONES);
    roundDescription = "seed " + seed + ", time zone " + timeZone;
    List<EngineTable> tables = createTables(random, "s" + seed + "_");
    try (Connection reference = referenceDatabase.openConnection();
        Connection shunter = SharedFixtures.openConnection(sandbox, 0)) {
      for (Connection connection : List.of(reference, shunter)) {
        Sql.executeStatement(connection, "SET TIME ZONE " + Sql.quoteLiteral(timeZone));
        Sql.executeStatement(connection, "SET search_path = " + BACKEND + ", public");
      }
      copyTables(tables, reference);
      Map<FixedQuery, Outcome> earlierOutcomes = checkTables(tables, random, reference, shunter);

      Random changeRandom = new Random(random.nextLong());
      FutureTask<List<EngineTable>> change =
          new FutureTask<>(() -> changeTables(changeRandom, tables));
      Thread.startVirtualThread(change);
      Map<FixedQuery, Outcome> concurrentOutcomes = new LinkedHashMap<>();
      for (FixedQuery query : earlierOutcomes.keySet()) {
        if (!change.isDone()) {
          concurrentOutcomes.put(query, executeUnderPolicy(shunter, query.sql, query.policy));
        }
      }
      List<EngineTable> changedTables = change.get();
      copyTables(changedTables, reference);

      roundDescription += ", after the change";
      for (FixedQuery query : List.copyOf(earlierOutcomes.keySet()).reversed()) {
        Outcome expected = checkQuery(query, reference, shunter);
        Outcome concurrent = concurrentOutcomes.getOrDefault(query, expected);
        if (!matchesOutcome(concurrent, expected)
            && !matchesOutcome(concurrent, earlierOutcomes.get(query))
            && !isExplainedByChange(query, concurrent)) {
          reportMismatch("concurrently, " + query, expected, concurrent);
        }
      }
      checkTables(changedTables, random, reference, shunter);
      dropTables(changedTables);
    }
  }

  private static boolean matchesOutcome(Outcome actual, Outcome expected) {
    return actual.sqlState() == null
        ? actual.equals(expected)
        : actual.sqlState().equals(expected.sqlState());
  }

  /**
   * Between the steps of a change, a table can have other rows, names and types, and the engine can
   * fail to read it.
   */
  private boolean isExplainedByChange(FixedQuery query, Outcome outcome) {
    return switch (outcome.sqlState()) {
      case null -> !wasChangeAtomic();
      case "40001" -> true;
      case "0A000" -> query.isRefusable;
      case String state -> !wasChangeAtomic() && state.matches("42...|22...|HV00[04]");
    };
  }

  private static void copyTables(List<EngineTable> tables, Connection reference)
      throws SQLException {
    for (EngineTable table : tables) {
      table.copyToReference(reference);
    }
  }

  /** Checks new queries, and returns the reference's outcomes of those that read one table. */
  private Map<FixedQuery, Outcome> checkTables(
      List<EngineTable> tables, Random random, Connection reference, Connection shunter)
      throws SQLException {
    QueryChecker checker =
        new QueryChecker(
            tables.stream().map(EngineTable::createRelation).toList(),
            reference,
            shunter,
            counters);
    Map<FixedQuery, Outcome> outcomes = new LinkedHashMap<>();
    for (EngineTable table : tables) {
      for (FixedQuery query : generateFixedQueries(table, random)) {
        outcomes.put(query, checkQuery(query, reference, shunter));
      }
    }
    for (int count = 0; count < RANDOM_QUERY_COUNT; count++) {
      Optional<QueryChecker.Mismatch> mismatch = checker.checkSeed(random.nextInt());
      if (mismatch.isPresent()) {
        addMismatch(checker.shrink(mismatch.get()).toString());
      }
    }
    return outcomes;
  }

  private static List<FixedQuery> generateFixedQueries(EngineTable table, Random random) {
    List<FixedQuery> queries = new ArrayList<>();
    queries.add(new FixedQuery("SELECT * FROM " + table.getQualifiedName(), "learned", false));
    for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
      for (int count = 0; count < QUERIES_PER_COLUMN; count++) {
        queries.add(
            new FixedQuery(
                ColumnQueryGenerator.generateQuery(table, columnIndex, random),
                drawElement(random, QueryChecker.OTHER_POLICIES),
                table.columns().get(columnIndex).findTerm() == null));
      }
    }
    return queries;
  }

  /** Checks {@code query} under its policy and under {@code push}; returns the expected outcome. */
  private Outcome checkQuery(FixedQuery query, Connection reference, Connection shunter)
      throws SQLException {
    Outcome expected = executeQuery(reference, query.sql);
    if (expected.sqlState() != null) {
      counters.referenceRejections().increment();
      return expected;
    }
    for (String policy : List.of("push", query.policy)) {
      Outcome actual = executeUnderPolicy(shunter, query.sql, policy);
      counters.executions().increment();
      counters.nonEmptyResults().add(actual.getRowCount() > 0 ? 1 : 0);
      if (!actual.equals(expected) && !(query.isRefusable && "0A000".equals(actual.sqlState()))) {
        reportMismatch("SET shunter.policy = " + policy + "; " + query.sql, expected, actual);
        break;
      }
    }
    return expected;
  }

  private static Outcome executeUnderPolicy(Connection shunter, String sql, String policy)
      throws SQLException {
    Sql.executeStatement(shunter, "SET shunter.policy = " + policy);
    return executeQuery(shunter, sql);
  }

  private static Outcome executeQuery(Connection connection, String sql) {
    return Outcome.execute(connection, new QueryGenerator.Query(sql, false, false));
  }

  private void reportMismatch(String description, Outcome expected, Outcome actual) {
    addMismatch(
        "%s%n  PostgreSQL: %.500s%n  Shunter: %.700s"
            .formatted(
                description, expected.describeAgainst(actual), actual.describeAgainst(expected)));
  }

  private void addMismatch(String description) {
    mismatches.add(roundDescription + ": " + description);
    System.out.println(mismatches.getLast());
  }
}
