package dev.shunter.systemtest.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares range columns and ICU collations with PostgreSQL, under every policy. */
class RangeAndCollationTest {
  private static ReferenceDatabase reference;
  private static Sandbox sandbox;

  @BeforeAll
  static void startServers() throws SQLException {
    reference = ReferenceDatabase.startEmpty(SharedFixtures.createDirectory("ranges-reference"));
    String script = LocalFiles.readResource("/sql/range-and-collation-tables.sql");
    TwoBackendFixture.runScript(reference.openConnection(), script);
    sandbox = TwoBackendFixture.startSandbox("ranges", script);
  }

  @AfterAll
  static void stopServers() {
    sandbox.close();
    reference.close();
  }

  @Test
  void evaluatesRangeColumns() throws SQLException {
    assertSameOutcomes(
        "Europe/Berlin",
        """
        SELECT *, pg_typeof(valid), hours::text, to_json(hours), lower(hours), upper(valid), upper_inf(valid), zones[1] FROM sales.rates
        SELECT id FROM sales.rates WHERE valid @> date '2025-01-01' OR hours && '[2024-03-31 03:00,2024-03-31 03:10)'
        SELECT id FROM sales.rates WHERE lower(valid) = '2024-01-01' AND weight @> 2.5 AND hours @> timestamptz '2024-03-31 01:00Z'
        SELECT count(DISTINCT weight), array_agg(id ORDER BY valid DESC), bool_or(valid @> '[today,tomorrow)') FROM sales.rates
        SELECT r.id, t.id, r.valid * t.valid, r.valid -|- t.valid, range_merge(r.valid, t.valid) FROM sales.rates r JOIN billing.tariffs t ON r.valid && t.valid
        SELECT r.id, t.id FROM sales.rates r JOIN billing.tariffs t USING (valid)
        SELECT valid FROM sales.rates UNION SELECT valid FROM billing.tariffs ORDER BY 1
        SELECT id FROM sales.rates WHERE valid IN ('empty', '[2025-01-01,)') OR int4range(1, 2, '[]') = ANY (zones)
        SELECT valid + '[2030-01-01,2030-01-02)' FROM sales.rates WHERE id = 1
        SELECT id FROM sales.rates WHERE valid @> '2025-01-01'
        SELECT id FROM sales.rates WHERE weight @> 2
        SELECT max(valid) FROM sales.rates
        """);
  }

  @Test
  void ordersAndMapsTextUnderIcuCollations() throws SQLException {
    assertSameOutcomes(
        "UTC",
        """
        SELECT id, swedish FROM sales.names ORDER BY swedish, id
        SELECT id FROM sales.names ORDER BY plain COLLATE "unicode" DESC NULLS LAST, id LIMIT 12
        SELECT plain COLLATE "de-x-icu" FROM sales.names ORDER BY 1 FETCH FIRST 8 ROWS WITH TIES
        SELECT DISTINCT ON (swedish) swedish, id FROM sales.names ORDER BY swedish, id DESC
        SELECT DISTINCT padded COLLATE "cs-x-icu", label COLLATE "cs-x-icu" FROM sales.names ORDER BY 1, 2
        SELECT a.id, b.id, a.swedish < b.plain, a.padded COLLATE "de-x-icu" >= b.padded, a.label COLLATE "zh-x-icu" > b.bounded FROM sales.names a, sales.names b
        SELECT id FROM sales.names WHERE plain COLLATE "en-US-x-icu" BETWEEN 'A' AND 'N' AND padded <> 'ab' AND padded <= 'ch' COLLATE "und-x-icu"
        SELECT id, swedish < ANY (ARRAY['b', NULL]), swedish >= ALL ('{z,a}'), ARRAY[swedish] < '{Z}', (swedish, id) < ('apfel', 3) FROM sales.names
        SELECT id % 3, min(swedish), max(swedish), max(padded COLLATE "de-x-icu"), max(bounded COLLATE "unicode"), max(label COLLATE "unicode"), max(ARRAY[swedish]), count(DISTINCT swedish) FROM sales.names GROUP BY ROLLUP (1)
        SELECT string_agg(plain, ',' ORDER BY swedish), array_agg(DISTINCT swedish ORDER BY swedish DESC), max(DISTINCT swedish) FILTER (WHERE id > 1) FROM sales.names
        SELECT mode() WITHIN GROUP (ORDER BY swedish), percentile_disc(0.3) WITHIN GROUP (ORDER BY swedish DESC), percentile_disc('{0.5,1}'::float8[]) WITHIN GROUP (ORDER BY swedish) FROM sales.names
        SELECT id, rank() OVER (ORDER BY swedish), max(swedish) OVER (ORDER BY id ROWS 2 PRECEDING), lag(swedish) OVER (PARTITION BY id % 2 ORDER BY swedish, id) FROM sales.names
        SELECT id, greatest(swedish, 'b'), least(bounded COLLATE "unicode", 'M', NULL), array_sort(ARRAY[swedish, 'b', 'Z']), width_bucket(swedish, '{b,Z}'::text[]) FROM sales.names
        SELECT id, lower(swedish), upper(swedish), initcap(swedish), casefold(swedish), lower(plain COLLATE "tr-x-icu"), upper(plain COLLATE "tr-x-icu"), casefold(plain COLLATE "tr-x-icu"), upper(plain COLLATE "el-x-icu"), upper(padded COLLATE "unicode") FROM sales.names
        SELECT id, swedish ILIKE 'ä%', swedish NOT ILIKE '%ς', plain COLLATE "tr-x-icu" ILIKE 'izmır', padded COLLATE "unicode" ILIKE 'AB_______', swedish LIKE 'a_' FROM sales.names
        SELECT swedish FROM sales.names UNION SELECT 'b' ORDER BY 1
        WITH w AS (SELECT swedish FROM sales.names) SELECT swedish, (SELECT min(i.swedish) FROM w i WHERE i.swedish > o.swedish) FROM w o
        SELECT 'a' COLLATE "xx-x-icu"
        SELECT 'a' COLLATE "de-x-icu" < 'b' COLLATE "sv-x-icu"
        """);
  }

  @Test
  void hasEveryIcuCollationOfPostgres() throws SQLException {
    String terms;
    try (Connection connection = reference.openConnection()) {
      terms =
          Queries.readValue(
              connection,
              """
              SELECT string_agg(format('SELECT %L, array_sort(a COLLATE %1$I)::text FROM w', collname), ' UNION ALL ')
              FROM pg_collation WHERE collprovider = 'i'
              """);
    }
    assertSameOutcomes(
        "UTC", "WITH w(a) AS MATERIALIZED (SELECT array_agg(plain) FROM sales.names) " + terms);
  }

  private static void assertSameOutcomes(String timeZone, String statements) throws SQLException {
    try (ReferenceComparison comparison = new ReferenceComparison(reference, sandbox)) {
      comparison.applySetting("TimeZone", timeZone);
      List<String> differences = new ArrayList<>();
      for (String text : statements.lines().toList()) {
        differences.addAll(
            comparison.findDifferences(
                Query.createAdHoc("ranges", text), ReferenceComparison.ALL_POLICIES));
      }
      assertThat(String.join("\n", differences)).isEmpty();
    }
  }
}
