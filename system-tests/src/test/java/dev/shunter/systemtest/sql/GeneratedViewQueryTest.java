package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.workload.Query;
import dev.shunter.bench.workload.QueryClass;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * QRY4, QRY29. Compares random nested queries with PostgreSQL. They have bound parameters, and read
 * views with stable and volatile functions, of backends and of Shunter. The properties {@code
 * views.count} and {@code views.seed} select a longer or different run.
 */
class GeneratedViewQueryTest {
  private static final int QUERY_COUNT = Integer.getInteger("views.count", 80);
  private static final long SEED = Long.getLong("views.seed", 1);
  private static final int MAXIMUM_QUERY_LENGTH = 1_200;
  private static final int PARAMETER_BOUND = 5;

  /**
   * The integer literals of {@link NestedQueryGenerator} that are no positions in a select list.
   */
  private static final Pattern LITERAL =
      Pattern.compile("(?<=\\(0 \\+ |in \\(|in \\(1, |offset | > )\\d\\b");

  private static final String VIEW =
      "CREATE VIEW %s AS SELECT a, b, c, now() AS read_at, random() AS noise FROM %s;";
  private static final String SHUNTER_VIEW = VIEW.formatted("reports.drawn", "billing.keyed");

  @Test
  void randomQueriesEqualPostgres() throws SQLException {
    String script = createSchema("sales") + createSchema("billing") + "ANALYZE;";
    NestedQueryGenerator generator =
        new NestedQueryGenerator(
            SEED,
            List.of("sales.keyed", "sales.unkeyed", "billing.keyed", "billing.unkeyed"),
            false,
            List.of("sales.drawn", "billing.drawn", "reports.drawn"));
    List<String> texts =
        Stream.generate(generator::generateQuery)
            .filter(text -> text.length() <= MAXIMUM_QUERY_LENGTH)
            .limit(QUERY_COUNT)
            .toList();
    try (Sandbox sandbox = TwoBackendFixture.startSandbox("views", script);
        ReferenceDatabase reference =
            ReferenceDatabase.startEmpty(SharedFixtures.createDirectory("views-reference"))) {
      TwoBackendFixture.runScript(
          reference.openConnection(), script + "CREATE SCHEMA reports;" + SHUNTER_VIEW);
      TwoBackendFixture.runScript(SharedFixtures.openConnection(sandbox, 0), SHUNTER_VIEW);
      try (ReferenceComparison comparison = new ReferenceComparison(reference, sandbox)) {
        compareQueries(texts, comparison);
      }
    }
  }

  /** Runs each text with two lists of parameters, of which the second reuses the template. */
  private static void compareQueries(List<String> texts, ReferenceComparison comparison)
      throws SQLException {
    Random random = new Random(SEED);
    List<String> differences = new ArrayList<>();
    int rejectedCount = 0;
    int parameterCount = 0;
    for (String text : texts) {
      for (List<String> policies :
          List.of(List.of("pull", "push", "bind"), List.of("push", "random"))) {
        List<Object> parameters =
            LITERAL
                .matcher(text)
                .results()
                .<Object>map(_ -> random.nextInt(PARAMETER_BOUND))
                .toList();
        parameterCount += parameters.size();
        Query query =
            new Query(
                "views", QueryClass.AD_HOC, LITERAL.matcher(text).replaceAll("?"), parameters);
        ReferenceComparison.Outcome expected = comparison.runOnReference(query);
        // PostgreSQL itself sometimes evaluates the guarded division on a rejected row.
        if (expected.error() == null) {
          differences.addAll(comparison.findDifferences(query, expected, policies));
        } else {
          rejectedCount++;
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(rejectedCount).isLessThan(QUERY_COUNT / 10);
    assertThat(parameterCount).isGreaterThan(QUERY_COUNT);
  }

  private static String createSchema(String schema) {
    return "CREATE SCHEMA IF NOT EXISTS %1$s; %2$s INSERT INTO %1$s.keyed VALUES %3$s; INSERT INTO %1$s.unkeyed VALUES %4$s; %5$s"
        .formatted(
            schema,
            NestedQueryTest.TABLES.formatted(schema),
            NestedQueryTest.KEYED_ROWS,
            NestedQueryTest.UNKEYED_ROWS,
            VIEW.formatted(schema + ".drawn", schema + ".unkeyed"));
  }
}
