package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Checks decorrelation and the other rewrites with random nested queries over small tables with
 * NULLs and duplicates. The properties {@code nested.count}, {@code nested.seed} and {@code
 * nested.engines} select a longer or different run.
 */
class NestedQueryTest {
  private static final int QUERY_COUNT = Integer.getInteger("nested.count", 200);
  private static final long SEED = Long.getLong("nested.seed", 1);
  private static final Engines ENGINES =
      Engines.valueOf(System.getProperty("nested.engines", "STANDIN"));
  private static final int CONNECTION_COUNT = 4;
  private static final int MAXIMUM_QUERY_LENGTH = 1_500;
  private static final String SCHEMAS =
      """
      CREATE SCHEMA sales; -- row store
      CREATE SCHEMA warehouse; -- column warehouse
      CREATE SCHEMA events; -- document store
      CREATE SCHEMA routes; -- graph store
      CREATE SCHEMA lake; -- Parquet files
      """;
  static final String TABLES =
      """
      CREATE TABLE %1$s.keyed (
        a integer PRIMARY KEY,
        b integer,
        c integer NOT NULL
      );
      CREATE TABLE %1$s.unkeyed (
        a bigint,
        b integer,
        c integer
      );
      """;
  static final String KEYED_ROWS =
      "(0, 1, 1), (1, null, 2), (2, 2, 2), (3, 0, 0), (4, 3, 1), (5, null, 4)";
  static final String UNKEYED_ROWS =
      "(1, 1, null), (1, 1, null), (null, 2, 3), (2, 0, 1), (3, null, null), (null, null, null), (4, 2, 2)";

  private final Queue<String> differences = new ConcurrentLinkedQueue<>();
  private final AtomicInteger rejectedCount = new AtomicInteger();

  @Test
  void randomQueriesEqualPostgres() throws SQLException {
    compareRandomQueries(false);
  }

  /** QRY1, QRY2, QRY3, QRY8, QRY9 and QRY12. */
  @Test
  void randomQueriesWithRepetitionsEqualPostgres() throws SQLException {
    compareRandomQueries(true);
  }

  private void compareRandomQueries(boolean hasRepetitions) throws SQLException {
    Dataset dataset = createDataset();
    List<String> tables =
        dataset.getTables().stream().map(TableDefinition::getQualifiedName).toList();
    SandboxOptions options =
        SandboxOptions.createBuilder(SharedFixtures.createDirectory("nested"))
            .schema(dataset.schema())
            .dataDirectory(dataset.directory())
            .engines(ENGINES)
            .plannerCount(1)
            .build();
    try (Sandbox sandbox = Sandbox.up(options);
        ReferenceDatabase reference =
            ReferenceDatabase.start(SharedFixtures.createDirectory("nested-reference"), dataset)) {
      Tasks.runConcurrently(
          "compare random queries",
          LongStream.range(0, CONNECTION_COUNT).boxed().toList(),
          index ->
              compareQueries(
                  new NestedQueryGenerator(SEED * CONNECTION_COUNT + index, tables, hasRepetitions),
                  reference,
                  sandbox));
    }
    System.out.printf(
        "nested queries: %d generated, %d differences, %s rejected by PostgreSQL%n",
        QUERY_COUNT, differences.size(), rejectedCount);
    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(rejectedCount.get()).isLessThan(QUERY_COUNT / 20);
  }

  private void compareQueries(
      NestedQueryGenerator generator, ReferenceDatabase reference, Sandbox sandbox)
      throws SQLException {
    List<String> texts =
        Stream.generate(generator::generateQuery)
            .filter(text -> text.length() <= MAXIMUM_QUERY_LENGTH)
            .limit(QUERY_COUNT / CONNECTION_COUNT)
            .toList();
    try (ReferenceComparison comparison = new ReferenceComparison(reference, sandbox)) {
      for (String text : texts) {
        Query query = Query.createAdHoc("nested", text);
        ReferenceComparison.Outcome expected = comparison.runOnReference(query);
        // PostgreSQL itself sometimes evaluates the guarded division on a rejected row.
        if (expected.error() == null) {
          differences.addAll(
              comparison.findDifferences(query, expected, List.of("pull", "bind", "random")));
        } else {
          rejectedCount.incrementAndGet();
        }
      }
    }
  }

  private static Dataset createDataset() throws SQLException {
    StringBuilder definitions = new StringBuilder(SCHEMAS);
    DatasetSchema.parse(SCHEMAS)
        .backends()
        .keySet()
        .forEach(backend -> definitions.append(TABLES.formatted(backend)));
    Dataset dataset =
        new Dataset(
            DatasetSchema.parse(definitions.toString()),
            SharedFixtures.createDirectory("nested-data"));
    try (var connection = DuckDb.openInMemory()) {
      for (TableDefinition table : dataset.getTables()) {
        String rows = table.primaryKey().isEmpty() ? UNKEYED_ROWS : KEYED_ROWS;
        String query =
            "SELECT a::%s AS a, b, c FROM (VALUES %s) t(a, b, c)"
                .formatted(table.getColumn("a").getSqlType(), rows);
        DuckDb.writeParquet(connection, query, dataset.getFile(table));
      }
    }
    return dataset;
  }
}
