package dev.shunter.systemtest.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.bench.workload.Query;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.support.Policies;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares with PostgreSQL the queries whose lowering repeats, moves or derives an expression or a
 * subplan. They run on two PostgreSQL backends, under every policy.
 */
class QueryLoweringTest {
  private static ReferenceDatabase reference;
  private static Sandbox sandbox;

  @BeforeAll
  static void startServers() throws SQLException {
    reference = ReferenceDatabase.startEmpty(SharedFixtures.createDirectory("lowering-reference"));
    String script = LocalFiles.readResource("/sql/lowering-tables.sql");
    TwoBackendFixture.runScript(reference.openConnection(), script);
    sandbox = TwoBackendFixture.startSandbox("lowering", script);
  }

  @AfterAll
  static void stopServers() {
    sandbox.close();
    reference.close();
  }

  /** QRY20. */
  @Test
  void keepsAnUncorrelatedSubqueryInTheSubtotalsOfItsKey() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT (SELECT sum(amount) FROM billing.invoices) AS total, region, sum(quantity) * 100 / (SELECT sum(amount) FROM billing.invoices) FROM sales.orders GROUP BY ROLLUP (1, 2)
        SELECT (SELECT min(amount) FROM billing.invoices) AS threshold, region, sum(quantity) FROM sales.orders GROUP BY ROLLUP (1, 2) HAVING sum(quantity) > (SELECT min(amount) FROM billing.invoices)
        SELECT (SELECT min(amount) FROM billing.invoices), count(*) FROM sales.orders GROUP BY ROLLUP ((SELECT min(amount) FROM billing.invoices))
        SELECT (SELECT max(amount) AS x FROM billing.invoices i WHERE i.order_id = o.order_id), region, (SELECT max(amount) AS y FROM billing.invoices i WHERE i.order_id = o.order_id) + 1 FROM sales.orders o GROUP BY order_id, ROLLUP (1, 2)
        """);
  }

  /** QRY307: only the join inside the common table removes the code 'n/a'. */
  @Test
  void castsNoRowThatAnInlinedCommonTableLacks() throws SQLException {
    assertSameOutcomes(
        "UTC",
        3,
        """
        WITH accepted AS (SELECT i.id, i.code FROM sales.imports i JOIN billing.accepted_imports a ON a.id = i.id) SELECT count(*), (SELECT count(*) FROM accepted WHERE id = 3) AS UNIQUE_ALIAS FROM accepted JOIN sales.scans s ON s.scan_id = accepted.code::integer WHERE s.scan_id < 3
        """);
  }

  /** QRY28. */
  @Test
  void keepsAValueOfAnOuterQueryInTheSubtotalsOfItsKey() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT o.order_id, r.* FROM sales.orders o, LATERAL (SELECT %1$s AS total, amount, sum(amount) * 100 / %1$s AS share FROM billing.invoices i WHERE i.order_id = o.order_id GROUP BY ROLLUP (1, 2)) r
        SELECT o.order_id, r.* FROM sales.orders o, LATERAL (SELECT %1$s, count(*) FROM billing.invoices i GROUP BY ROLLUP (%1$s)) r
        SELECT o.order_id, r.* FROM sales.orders o, LATERAL (SELECT o.region + 1, status, count(*) + (o.region + 1) FROM billing.invoices i GROUP BY ROLLUP (1, 2)) r
        SELECT o.order_id, r.* FROM sales.orders o, LATERAL (SELECT o.region, status, count(*) + o.region FROM billing.invoices i GROUP BY ROLLUP (o.region, status)) r
        SELECT ROW(quantity) IS NULL, quantity IS NULL, count(*) FROM sales.orders GROUP BY quantity, ROLLUP (1)
        SELECT ROW(quantity, region) IS NULL, quantity IS NULL, count(*) FROM sales.orders GROUP BY quantity, region, ROLLUP (2)
        """
            .formatted(
                "(SELECT sum(amount) FROM billing.invoices t WHERE t.order_id = o.order_id)"));
  }

  /** QRY26. */
  @Test
  void filtersAViewBelowGroupingSetsInItsBackend() throws SQLException {
    String report =
        "SELECT * FROM (SELECT region, order_id, count(DISTINCT token) FROM sales.order_tokens GROUP BY region, ROLLUP (order_id)) r WHERE region = 2";
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      assertThat(Queries.readRows(connection, "EXPLAIN " + report).toString())
          .containsPattern("order_tokens\\S* AS \\w+\\s+WHERE");
    }
    assertSameOutcomes(
        "UTC",
        1,
        report
            + """

            WITH t AS (TABLE sales.orders) SELECT a.order_id, b.order_id FROM t a, t b WHERE a.region = 2 AND b.quantity = 2
            WITH t AS (TABLE sales.orders) SELECT a.order_id, b.order_id FROM t a JOIN t b USING (region) WHERE region = 2 AND a.quantity > 2
            WITH t AS (SELECT *, rank() OVER (ORDER BY quantity) FROM sales.orders LIMIT 9) SELECT a.rank, b.rank FROM t a JOIN t b USING (region) WHERE region = 2
            """);
  }

  /** QRY29. */
  @Test
  void evaluatesACommonTableOnAVolatileViewOnce() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        WITH t AS NOT MATERIALIZED (TABLE sales.order_tokens) SELECT count(*) FROM t a JOIN t b USING (token)
        WITH t AS MATERIALIZED (TABLE sales.order_tokens), u AS NOT MATERIALIZED (TABLE t) SELECT count(*) FROM u a JOIN u b USING (token)
        """);
  }

  /** QRY30. */
  @Test
  void namesTheObjectsInArraysAndRecords() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT array_agg(atttypid::regtype ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'sales.orders'::regclass AND attnum > 0
        SELECT ARRAY['sales.orders'::regclass, NULL]::text, ROW(1, 'sales.users'::regclass), concat(ARRAY['timestamptz'::regtype])
        SELECT count(*) FROM pg_class WHERE oid = ANY ('{sales.orders,sales.users}'::regclass[])
        SELECT '{sales.missing}'::regclass[]
        """);
  }

  /** KA30. */
  @Test
  void rejectsAnAggregateInTheFilterOfAWindowCall() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT count(*) FILTER (WHERE sum(quantity) > 1) OVER () FROM sales.orders GROUP BY region
        SELECT sum(sum(quantity)) FILTER (WHERE region > 1) OVER () FROM sales.orders GROUP BY order_id
        """);
  }

  /** QRY21. */
  @Test
  void matchesAKeyOfOneElementOrFieldWithItself() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT reference LIKE ANY (ARRAY['1%']), count(*) FROM sales.orders GROUP BY reference, ROLLUP (1)
        SELECT reference ILIKE ANY (ARRAY['1%']), count(*) FROM sales.orders GROUP BY ROLLUP (reference ILIKE ANY (ARRAY['1%']))
        SELECT reference LIKE ANY (ARRAY['1%']), reference LIKE '1%', count(*) FROM sales.orders GROUP BY reference, ROLLUP (2)
        SELECT ROW(region) < ROW(2), count(*) FROM sales.orders GROUP BY ROLLUP (1)
        SELECT i IS NULL, count(*) FROM sales.orders o LEFT JOIN (SELECT invoice_id FROM billing.invoices WHERE amount > 5) i ON i.invoice_id = o.order_id GROUP BY ROLLUP (1)
        """);
  }

  /** QRY27. */
  @Test
  void keepsAPatternTestThatContainsAKeyOfOnePattern() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT reference LIKE ANY (ARRAY['1%']), reference LIKE ANY (ARRAY['1%', '2%']), count(*) FROM sales.orders GROUP BY reference, ROLLUP (1)
        SELECT reference LIKE ANY (ARRAY['1%']), reference LIKE ALL (ARRAY['1%']), reference NOT LIKE '1%', count(*) FROM sales.orders GROUP BY reference, ROLLUP (1)
        SELECT reference LIKE ANY (ARRAY['1%']), reference LIKE ALL (ARRAY['1%']), reference LIKE '1%', count(*) FROM sales.orders GROUP BY CUBE (1, 2, 3)
        SELECT reference LIKE ANY (ARRAY['1%', '2%']), reference LIKE '1%' OR reference LIKE '2%', count(*) FROM sales.orders GROUP BY reference, ROLLUP (2)
        SELECT reference LIKE ANY (ARRAY['1%', '2%']), count(*) FROM sales.orders GROUP BY ROLLUP (reference LIKE ANY (ARRAY['1%', '2%']))
        SELECT ROW(region) < ROW(2), (quantity, region) < (2, 2), count(*) FROM sales.orders GROUP BY region, quantity, ROLLUP (1)
        SELECT (quantity, region) < (2, 2), count(*) FROM sales.orders GROUP BY ROLLUP ((quantity, region) < (2, 2))
        SELECT nullif(region, 1), reference IS NOT NULL, reference NOT LIKE '1%', count(*) FROM sales.orders GROUP BY CUBE (nullif(region, 1), reference IS NOT NULL, reference NOT LIKE '1%')
        """);
  }

  /** QRY22. */
  @Test
  void keepsAnOrderThroughTheSubqueriesOfSetReturningCalls() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT order_id, unnest((SELECT array_agg(status) FROM billing.invoices i WHERE i.invoice_id = o.order_id)) FROM (SELECT * FROM sales.orders ORDER BY quantity DESC) o LIMIT 3
        SELECT order_id, generate_series(1, (SELECT count(*) FROM billing.invoices i WHERE i.order_id <= o.order_id)) FROM (SELECT * FROM sales.orders ORDER BY quantity DESC) o LIMIT 3
        WITH o AS (SELECT * FROM sales.orders ORDER BY quantity DESC) SELECT order_id, unnest(counts) + (SELECT amount FROM billing.invoices i WHERE i.invoice_id = o.order_id) FROM o LIMIT 3
        """);
  }

  /** QRY23. */
  @Test
  void filterGuardsASubqueryInTheArgument() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT sum((SELECT amount FROM billing.invoices WHERE invoice_id = o.reference::integer)) FILTER (WHERE reference ~ '^[0-9]+$') FROM sales.orders o
        SELECT bool_or(reference::integer IN (SELECT amount FROM billing.invoices)) FILTER (WHERE reference ~ '^[0-9]+$') FROM sales.orders o
        SELECT order_id, sum((SELECT amount / o.quantity FROM billing.invoices WHERE invoice_id = o.order_id)) FILTER (WHERE quantity > 0) OVER () FROM sales.orders o
        """);
  }

  /** QRY24. */
  @Test
  void volatileConditionProtectsTheLaterOnes() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT order_id, CASE WHEN quantity = 0 OR random() > 2 THEN false WHEN 10 / quantity > 1 THEN order_id + 1 IN (SELECT order_id FROM billing.invoices) END FROM sales.orders
        SELECT order_id, CASE WHEN quantity = 0 OR random() > 2 THEN 0 WHEN 10 / quantity > 1 THEN nullif(order_id + floor(random()), 3) END FROM sales.orders
        SELECT order_id, CASE WHEN quantity <> 0 AND random() < 2 THEN 10 / quantity IN (SELECT amount FROM billing.invoices) END FROM sales.orders
        """);
  }

  /** QRY24. */
  @Test
  void comparesVolatileRowsInAFullJoin() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT o.order_id, i.invoice_id FROM sales.orders o FULL JOIN billing.invoices i ON i.order_id = o.order_id AND (o.quantity + floor(random()), 1) > (i.amount + floor(random()), 0)
        SELECT o.order_id, i.invoice_id FROM sales.orders o FULL JOIN billing.invoices i ON i.order_id = o.order_id AND nullif(o.quantity + floor(random()), 5) > nullif(i.amount + floor(random()), 10)
        SELECT o.order_id, i.invoice_id FROM sales.orders o FULL JOIN billing.invoices i ON i.order_id = o.order_id AND o.quantity IN (SELECT depot_id FROM billing.depots) AND (SELECT count(*) FROM billing.depots WHERE depot_id < i.amount) < 3
        """);
  }

  /** QRY25. */
  @Test
  void removesTheDuplicatesOfEachStepOfAUnion() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        "SELECT count(*) FROM (SELECT email FROM sales.users WHERE user_id = 1 UNION SELECT email FROM sales.users WHERE user_id = 2 UNION SELECT reference FROM sales.orders) u");
  }

  /** QRY1. */
  @Test
  void evaluatesARepeatedSubqueryForEveryOccurrence() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT order_id FROM sales.orders o WHERE (region, (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id)) IN ((1, 'paid'), (2, 'paid'), (3, 'open'))
        SELECT order_id FROM sales.orders o WHERE quantity BETWEEN SYMMETRIC 6 AND (SELECT amount FROM billing.invoices i WHERE i.order_id = o.order_id)
        SELECT order_id FROM sales.orders o WHERE (region, (SELECT amount FROM billing.invoices i WHERE i.order_id = o.order_id)) BETWEEN (1, 5) AND (2, 11)
        SELECT order_id, (region, (SELECT amount FROM billing.invoices i WHERE i.order_id = o.order_id)) NOT BETWEEN (1, 5) AND (2, 11) FROM sales.orders o
        SELECT order_id, (region, EXISTS (SELECT FROM billing.invoices i WHERE amount / o.region > 1)) IN ((1, true), (2, true)) FROM sales.orders o
        SELECT order_id, (region, 10 / order_id IN (SELECT amount FROM billing.invoices)) IN ((1, true), (2, true)) FROM sales.orders o
        SELECT order_id, (region, (SELECT amount FROM billing.invoices i WHERE i.order_id = o.order_id OR o.region = 3)) IN ((1, 10), (2, 12)) FROM sales.orders o
        """);
  }

  /** QRY2. */
  @Test
  void bindsSubqueriesInTheOperandOfASubqueryTest() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT order_id FROM sales.orders o WHERE (order_id, (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id)) IN (SELECT invoice_id, status FROM billing.invoices)
        SELECT order_id, (order_id, (SELECT amount FROM billing.invoices i WHERE i.order_id = o.order_id)) <= ALL (SELECT invoice_id, amount FROM billing.invoices) FROM sales.orders o
        SELECT o.order_id, i.amount FROM sales.orders o FULL JOIN billing.invoices i ON o.order_id = i.order_id AND i.amount > (SELECT depot_id FROM billing.depots WHERE depot_id > 3)
        """);
  }

  /** QRY3. */
  @Test
  void correlatesWithEqualValuesOfDifferentTexts() throws SQLException {
    assertSameOutcomes(
        "UTC",
        8,
        """
        SELECT price::integer, (SELECT count(*) FROM sales.prices p WHERE p.price <= u.price) FROM (SELECT price FROM sales.prices UNION SELECT price FROM billing.prices) u
        SELECT (SELECT count(*) FROM sales.prices p WHERE p.price <= u.price) FROM (SELECT max(price) AS price FROM (TABLE sales.prices UNION ALL TABLE billing.prices) a) u
        SELECT order_id, (SELECT sum((SELECT count(*) FROM billing.prices p WHERE p.price < u.price)) FROM (SELECT price FROM sales.prices WHERE price <= o.region UNION SELECT price FROM billing.prices WHERE price > o.quantity) u) FROM sales.orders o
        """);
  }

  /** QRY4. */
  @Test
  void readsABackendViewOnceAndAtOneTime() throws SQLException {
    assertSameOutcomes(
        "UTC",
        5,
        """
        SELECT order_id AS UNIQUE_ALIAS, (SELECT count(*) FROM billing.depots d WHERE depot_id * interval '1 day' < a.age) FROM sales.order_ages a
        SELECT order_id, (SELECT count(*) FROM billing.invoices WHERE length(status) < length(t.token)) FROM sales.order_tokens t
        SELECT count(DISTINCT read_at) AS UNIQUE_ALIAS FROM (SELECT read_at FROM sales.order_ages UNION ALL SELECT read_at FROM sales.order_ages WHERE order_id > 1) u
        SELECT count(DISTINCT token) FROM (SELECT token, count(DISTINCT order_id) FROM sales.order_tokens GROUP BY GROUPING SETS ((token), (token, region))) g
        """);
  }

  /** QRY5. */
  @Test
  void keepsWholeGroupsUnderDerivedFilters() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT user_id, copy_count FROM billing.domains d JOIN (SELECT user_id, email, count(*) OVER (PARTITION BY email) AS copy_count FROM sales.users) u ON split_part(u.email::text, '@', 2) = d.domain
        SELECT user_id, copy_count FROM billing.domains d JOIN (SELECT user_id, email, count(*) OVER (PARTITION BY email) AS copy_count FROM sales.users) u ON (u.email::text = 'ann@example.com' AND d.domain <> '') OR (u.email::text = 'bob@example.com' AND d.domain = '')
        SELECT user_id, copy_count FROM billing.domains d JOIN (SELECT user_id, email, count(*) OVER (PARTITION BY email) AS copy_count FROM sales.users) u ON split_part(u.email::text, '@', 2) >= d.domain AND user_id < 4
        SELECT count(*) FILTER (WHERE u.email = 'ann@example.com' AND copy_count <> 2) FROM billing.domains d JOIN (SELECT email, count(*) AS copy_count FROM sales.users GROUP BY email) u ON split_part(u.email::text, '@', 2) = d.domain
        SELECT address, copy_count FROM billing.domains d JOIN (SELECT email::text AS address, count(*) OVER (PARTITION BY email) AS copy_count FROM sales.users UNION ALL SELECT 'x', 0) u ON (address = 'ann@example.com' AND d.domain <> '') OR (address = 'x' AND d.domain = '')
        SELECT user_id, copy_count FROM (SELECT user_id, email, count(*) OVER (PARTITION BY email) AS copy_count FROM sales.users) u WHERE email::text = 'ann@example.com'
        SELECT user_id, copy_count FROM (SELECT user_id, email, count(*) OVER (PARTITION BY email) AS copy_count FROM sales.users) u WHERE email::text IN ('ann@Example.com', 'x')
        """);
  }

  /** QRY7. */
  @Test
  void avoidsOverflowsOfSubqueriesThatNoRowReaches() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT order_id, CASE WHEN external_id < 1000 THEN (SELECT status FROM billing.invoices WHERE invoice_id = o.external_id::integer) END FROM sales.orders o
        SELECT order_id, CASE WHEN order_id < 0 THEN (SELECT sum(amount * 1000000000) FROM billing.invoices) END FROM sales.orders o
        SELECT CASE WHEN order_id < 0 THEN (SELECT 1 / (amount - amount) FROM billing.invoices) END, CASE WHEN order_id < 0 THEN (SELECT sum(amount * 2000000000) FROM billing.invoices) END FROM sales.orders
        """);
  }

  /** QRY8. */
  @Test
  void guardsTheOperandOfASubqueryTest() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT order_id, CASE WHEN reference ~ '^[0-9]+$' THEN reference::integer IN (SELECT amount FROM billing.invoices) END FROM sales.orders o
        SELECT order_id FROM sales.orders o WHERE CASE WHEN quantity = 0 THEN true ELSE 10 / quantity > ALL (SELECT order_id FROM billing.invoices) END
        SELECT order_id FROM sales.orders o WHERE external_id > 1000 OR external_id::integer IN (SELECT amount FROM billing.invoices)
        SELECT order_id, CASE WHEN quantity <> 0 THEN (10 / quantity)::text LIKE ANY (items) END FROM sales.orders o
        SELECT order_id, CASE WHEN quantity <> 0 THEN NULLIF(10 / quantity + random(), -1) >= 0 END FROM sales.orders o
        """);
  }

  /** QRY9. */
  @Test
  void matchesRepeatedExpressionsWithSubqueries() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT region, order_id, (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id), count(*) FROM sales.orders o GROUP BY region, order_id, ROLLUP ((SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id))
        SELECT CASE WHEN order_id IN (SELECT order_id FROM billing.invoices WHERE status = 'paid') THEN 'paid' ELSE 'unpaid' END, count(*) FROM sales.orders o GROUP BY CASE WHEN order_id IN (SELECT order_id FROM billing.invoices WHERE status = 'paid') THEN 'paid' ELSE 'unpaid' END
        SELECT CASE WHEN order_id IN (SELECT order_id FROM billing.invoices WHERE status = 'open') THEN 'paid' ELSE 'unpaid' END, count(*) FROM sales.orders o GROUP BY CASE WHEN order_id IN (SELECT order_id FROM billing.invoices WHERE status = 'paid') THEN 'paid' ELSE 'unpaid' END
        SELECT upper((SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id)), GROUPING((SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id)), count(*) FROM sales.orders o GROUP BY CUBE ((SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id)) HAVING (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id) IS DISTINCT FROM 'open'
        SELECT DISTINCT (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id) FROM sales.orders o ORDER BY (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id)
        SELECT DISTINCT ON ((SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id)) order_id FROM sales.orders o ORDER BY (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id), order_id
        SELECT string_agg(DISTINCT (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id), ',' ORDER BY (SELECT status FROM billing.invoices i WHERE i.order_id = o.order_id) DESC) FROM sales.orders o
        SELECT DISTINCT sum((SELECT amount FROM billing.invoices i WHERE i.order_id = o.order_id)) FROM sales.orders o GROUP BY region ORDER BY sum((SELECT amount FROM billing.invoices i WHERE i.order_id = o.order_id))
        SELECT (SELECT max(amount) FROM billing.invoices), count(*) FROM sales.orders o GROUP BY ROLLUP ((SELECT max(amount) FROM billing.invoices))
        SELECT reference LIKE ANY ('{1%,2%}'), count(*) FROM sales.orders o GROUP BY reference LIKE ANY ('{1%,2%}')
        SELECT array_agg(r) = array_agg(r ORDER BY r) FROM (SELECT random() * 10 AS r FROM sales.scans ORDER BY random() * 10) s
        SELECT region IN (1), region NOT IN (2) FROM sales.orders GROUP BY region = 1, region <> 2
        SELECT region IN (1), region IN (1, 2) FROM sales.orders GROUP BY GROUPING SETS ((region = 1), (region))
        SELECT (SELECT max(amount) FROM billing.invoices i WHERE order_id <= region) FROM sales.orders GROUP BY region, ROLLUP ((SELECT max(amount) FROM billing.invoices other WHERE order_id <= region))
        SELECT region + 01, ordered_on > '2024-3-2' FROM sales.orders GROUP BY region + 1, ordered_on > '2024-03-02'
        SELECT order_id, count(*) FROM sales.orders o FULL JOIN billing.invoices i USING (order_id) GROUP BY o.order_id, i.order_id
        """);
  }

  /** QRY10. */
  @Test
  void expandsSetReturningKeysInStep() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT unnest(items), unnest(counts), count(*) FROM sales.orders o GROUP BY 1, 2
        SELECT unnest(items) || unnest(counts), generate_series(1, unnest(counts)), count(*) FROM sales.orders o GROUP BY ROLLUP (1, 2)
        SELECT unnest(items), generate_series(1, 2), count(*) FROM sales.orders o GROUP BY 1
        SELECT order_id, count(*) OVER (PARTITION BY unnest(items), unnest(counts)) FROM sales.orders o
        SELECT order_id, count(*) OVER (PARTITION BY unnest(items)), rank() OVER (ORDER BY unnest(counts)) FROM sales.orders o
        """);
  }

  /** QRY11. */
  @Test
  void doesNotMatchGeneratedExpressionsWithGroupingKeys() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT NULLIF(region, 1), count(*) FROM sales.orders o GROUP BY GROUPING SETS ((region = 1), (region))
        SELECT CASE region WHEN 1 THEN 'one' END, count(*) FROM sales.orders o GROUP BY GROUPING SETS ((region = 1), (region))
        SELECT (region, quantity) < (2, 5), count(*) FROM sales.orders o GROUP BY GROUPING SETS ((region < 2), (region, quantity))
        SELECT region IS DISTINCT FROM NULL FROM sales.orders GROUP BY GROUPING SETS ((region IS NULL), (region))
        SELECT reference NOT LIKE '1%', reference LIKE ANY (ARRAY['1%']), reference IS NOT NULL FROM sales.orders GROUP BY GROUPING SETS ((reference LIKE '1%', reference IS NULL), (reference))
        SELECT ordered_on < timestamp '2024-03-02', ordered_on = ANY (ARRAY[timestamp '2024-03-02']), count(*) FROM sales.orders o GROUP BY GROUPING SETS ((ordered_on::timestamp), (ordered_on))
        """);
  }

  /** QRY12. */
  @Test
  void passesTheOrderOfACommonTableOn() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC) SELECT string_agg(order_id::text, ',') FROM latest
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC) SELECT order_id, (SELECT count(*) FROM billing.invoices i WHERE i.order_id = latest.order_id) FROM latest LIMIT 2
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC) SELECT order_id, row_number() OVER (), lag(order_id) OVER () FROM latest
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC) SELECT DISTINCT ON (region) region, order_id FROM latest
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC) SELECT DISTINCT ON (region) region, order_id FROM latest ORDER BY region
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC) SELECT ARRAY(SELECT order_id FROM latest)::text, (SELECT json_agg(region)::text FROM latest)
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC), recent AS (SELECT order_id, region FROM latest WHERE quantity > 0) SELECT region, array_agg(order_id)::text FROM recent GROUP BY region
        WITH top(id) AS (SELECT order_id FROM sales.orders o ORDER BY -quantity LIMIT 3) SELECT string_agg(top::text, '') FROM top
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC) SELECT string_agg(item, ',') FROM (SELECT unnest(items) AS item FROM latest) i
        WITH latest AS (SELECT * FROM sales.orders ORDER BY ordered_at DESC) SELECT order_id, (SELECT 1 FROM billing.invoices i WHERE i.order_id = latest.order_id), unnest(items) FROM latest LIMIT 3
        SELECT (WITH later AS (SELECT invoice_id FROM billing.invoices WHERE order_id >= o.order_id ORDER BY amount) SELECT string_agg(invoice_id::text, ',') || (SELECT min(invoice_id) FROM later) FROM later) FROM sales.orders o
        """);
  }

  /** QRY13. */
  @Test
  void computesTranscendentalFunctionsAtOneSite() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT count(*) FROM sales.scans s JOIN billing.tariffs t ON cbrt(s.volume) = cbrt(t.volume)
        SELECT count(*) FROM sales.scans s JOIN billing.tariffs t ON sinh(s.volume / 100) = sinh(t.volume / 100)
        SELECT count(*) FROM sales.scans s JOIN billing.tariffs t ON ||/ s.volume = ||/ t.volume
        SELECT count(*) FROM sales.scans WHERE cbrt(volume) = cbrt(2::float8)
        """);
  }

  /** QRY15. */
  @Test
  void omitsGroupingKeysFromDirectArguments() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT region, percentile_cont(region / 10.0) WITHIN GROUP (ORDER BY quantity) FROM sales.orders o GROUP BY ROLLUP (region)
        SELECT region, percentile_disc(coalesce(region / 10.0, 1)) WITHIN GROUP (ORDER BY quantity), max(region) FROM sales.orders o GROUP BY CUBE (region, ordered_on)
        SELECT percentile_cont(1.0 / region) WITHIN GROUP (ORDER BY quantity) FILTER (WHERE quantity > 0) FROM sales.orders o GROUP BY region
        """);
  }

  /** QRY16. */
  @Test
  void evaluatesAVolatileOperandOnce() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT count(*) FROM sales.scans WHERE (floor(random() * 2), scan_id) >= (0, 0)
        SELECT min(size) FROM (SELECT count(*) OVER (ORDER BY random() RANGE BETWEEN 0 PRECEDING AND 0 FOLLOWING) AS size FROM sales.scans) f
        SELECT bool_and(a = b) FROM (SELECT rank() OVER w AS a, row_number() OVER w AS b FROM sales.scans WINDOW w AS (ORDER BY random())) f
        SELECT count(*) FROM sales.scans WHERE (CASE WHEN random() < 0.5 THEN ROW(1, NULL::integer) ELSE ROW(NULL::integer, 1) END) IS NULL
        """);
  }

  /** QRY17. */
  @Test
  void evaluatesASampledOrVolatileRelationOnce() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT count(*) FROM (SELECT FROM sales.scans s GROUP BY depot_id HAVING count(DISTINCT EXISTS (SELECT FROM billing.depots d TABLESAMPLE BERNOULLI (50) WHERE d.depot_id = s.depot_id)) > 1) mixed
        SELECT count(DISTINCT d.token) FROM sales.scans s LEFT JOIN (SELECT depot_id, gen_random_uuid() AS token FROM billing.depots) d ON d.depot_id = s.depot_id AND s.depot_id IN (SELECT depot_id FROM billing.depots)
        """);
  }

  /** QRY18. */
  @Test
  void convertsTheOperandsOfAUnionStepByStep() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT x::text FROM (SELECT quantity / 10.0 AS x FROM sales.orders o UNION ALL SELECT 1::real UNION ALL SELECT 2::float8) u
        SELECT x::text FROM (SELECT 16777217 AS x UNION SELECT 1::real UNION SELECT 16777219 UNION SELECT 2::float8) u
        SELECT price::text FROM sales.prices JOIN (SELECT 1.0 AS price) p USING (price)
        """);
  }

  /** DOC15. */
  @Test
  void keepsTheTemporalTypeOfTheFirstArgumentOfNullif() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT nullif(ordered_at::timestamp, timestamptz 'epoch')::text, nullif(ordered_on, timestamp '2024-03-01')::text FROM sales.orders o
        """);
  }

  /** KA34. */
  @Test
  void retriesAQueryWithRandomValuesLazily() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT random() < 2, CASE WHEN order_id < 0 THEN (SELECT sum(1 / (amount - 1)) FROM billing.invoices) END FROM sales.orders o
        """);
  }

  /** KA31. */
  @Test
  void formatsNumbersThatExceedTheirTypes() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT n, t, to_char(n, t) FROM unnest(ARRAY[2000000000, -30000001, 3]) n, unnest(ARRAY['9999999999V99', '99999999999V9999999999', '9999999999."x"']) t
        SELECT n, t, to_char(n::real, t), to_char(n * 1e9::float8, '999999999' || t) FROM unnest(ARRAY[1234567.89, -12345.678, 1.5]) n, unnest(ARRAY['9999999.99 "x"', '9999999.990S "x"', '9999999.999PR', '9999999.99MI']) t
        SELECT n, t, to_char(n::real, t) FROM unnest(ARRAY[1234567.89, -12345.678, 12345.0, 1.5]) n, unnest(ARRAY['FM9999999.999 "x"', 'FM9999999.000 "x"', 'FM9999999.999S', 'FM9999999.990PR', '99.999 "x"']) t
        """);
  }

  /** QRY31. */
  @Test
  void keepsTheTrailingSignOfAnOverflowingFloat() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT n, t, to_char(n::real, t), to_char(n * 1e9::float8, t) FROM unnest(ARRAY[-1e10, 1e10, -1234567, -12345, 1.5]) n, unnest(ARRAY['999.99PR', '999.99S', '999.00S', 'FM999.99S', 'FM999.00PR', '999.S', '999S', '999.99MI', '999.99S "x"']) t
        SELECT n, to_char(n::real, '999V99'), to_char(n::real, '9999V999') FROM unnest(ARRAY[12.345, 0.125, -1.005, 2.675]) n
        """);
  }

  /** KA32. */
  @Test
  void rejectsUntypedArgumentsThatAreAmbiguousInPostgres() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT age('2020-01-01')
        SELECT trunc('1.5')
        SELECT '{"a": 1}' ?| '{a}'
        SELECT age('2020-01-01', '2019-01-01'), trunc('1.55', '1'), pg_typeof('a')::text
        """);
  }

  /** KA30. */
  @Test
  void rejectsConflictingExplicitCollations() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT reference COLLATE "C" < '2' COLLATE "POSIX" FROM sales.orders
        SELECT coalesce(reference COLLATE "C", 'x' COLLATE "POSIX") FROM sales.orders
        SELECT (reference COLLATE "C" || 'x') COLLATE "POSIX" < '2' COLLATE "POSIX", ROW(reference COLLATE "C", 'x' COLLATE "POSIX")::text FROM sales.orders
        """);
  }

  /** QRY4, defined: a backend's view has that backend's time, and a view in Shunter the query's. */
  @Test
  void showsTheBackendsTimeInABackendView() throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(
          connection, "CREATE TEMP VIEW ages AS SELECT now() AS read_at FROM sales.orders");
      connection.setAutoCommit(false);
      String start = Queries.readValue(connection, "SELECT clock_timestamp() FROM pg_sleep(0.01)");
      String backendTime =
          Queries.readValue(connection, "SELECT (SELECT DISTINCT read_at FROM sales.order_ages)");
      assertThat(
              Queries.readRows(
                  connection,
                  "SELECT now() < ?::timestamptz, ?::timestamptz BETWEEN ?::timestamptz AND clock_timestamp(), bool_and(read_at = now()) FROM ages",
                  start,
                  backendTime,
                  start))
          .containsExactly(List.of("t", "t", "t"));
    }
  }

  /** QRY9. */
  @Test
  void matchesARepeatedSubqueryWithASample() throws SQLException {
    String subquery =
        "(SELECT max(amount) FROM billing.invoices i TABLESAMPLE BERNOULLI (100) WHERE i.order_id = o.order_id)";
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT %1$s, count(*) FROM sales.orders o GROUP BY %1$s
        SELECT %1$s + 1, count(*) FROM sales.orders o GROUP BY order_id, ROLLUP (%1$s)
        SELECT DISTINCT %1$s FROM sales.orders o ORDER BY %1$s
        SELECT %1$s, count(*) FROM sales.orders o GROUP BY %2$s
        """
            .formatted(subquery, subquery.replace("100", "0")));
  }

  @Test
  @KnownBug(id = "KA39", symptom = "statement timeout", isIntermittent = true)
  void plansAHugeDisjunctionWithinASecond() throws SQLException {
    String condition =
        IntStream.rangeClosed(1, 150_000)
            .mapToObj(id -> "order_id = " + id)
            .collect(joining(" OR "));
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(connection, "SET statement_timeout = '1s'");
      assertThat(
              Queries.readValue(connection, "SELECT count(*) FROM sales.orders WHERE " + condition))
          .isEqualTo("4");
    }
  }

  /** KA29. */
  @Test
  void computesTheLastDigitOfTheCLibrary() throws SQLException {
    String calls =
        "cbrt(x) exp(x) ln(x) log(x) power(x,x/3) sin(x) cos(x) tan(x) cot(x) asin(x/9) acos(x/9) atan(x) atan2(x,3) "
            + "sinh(x) cosh(x) tanh(x) asinh(x) acosh(x+1) atanh(x/9) sind(x*50) cosd(x*50) tand(x*50) asind(x/9) "
            + "acosd(x/9) atand(x) atan2d(x,3)";
    for (String call : calls.split(" ", -1)) {
      assertSameOutcomes(
          "UTC",
          1,
          "SELECT md5(string_agg(%s::text, '' ORDER BY x)) FROM (SELECT volume / 223 AS x FROM billing.tariffs) t"
              .formatted(call));
    }
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT acosh(0.5::float8)
        SELECT atanh(1.5::float8)
        SELECT sin('Infinity'::float8)
        SELECT atanh(1::float8), atanh(-0.0::float8), asinh(-1e300::float8), acosh('Infinity'::float8), cosh(1000::float8), power('NaN'::float8, 0), power(-8::float8, 3)
        """);
  }

  /** KA30. */
  @Test
  void comparesADateBeyondTheLastTimestamp() throws SQLException {
    assertSameOutcomes(
        "Asia/Tokyo",
        1,
        """
        SELECT date '300000-01-01' = timestamp '2020-01-01'
        SELECT date '300000-01-01' < timestamp 'infinity', timestamptz '2020-01-01' < date '5874897-12-31'
        SELECT order_id FROM sales.orders WHERE ordered_at < date '5874897-12-31'
        SELECT order_id, ordered_on + quantity * 100000000 > ordered_at FROM sales.orders
        SELECT order_id FROM sales.orders WHERE ordered_at::timestamp::date <= date '300000-01-01'
        SELECT date '300000-01-01'::timestamp > timestamp '2020-01-01'
        """);
  }

  /** KA33. */
  @Test
  void overflowsInTheAverageOfHugeFloats() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT avg(x) FROM (VALUES (1e200::float8), (-1e200)) v(x)
        SELECT avg(x) FROM (VALUES (1e200::float8), (1e200)) v(x)
        SELECT avg(x) FROM (VALUES (1e200::float8), ('Infinity'), (1)) v(x)
        SELECT avg(volume * 1e200) FROM sales.scans JOIN billing.depots USING (depot_id)
        SELECT depot_id, avg(volume) FROM sales.scans JOIN billing.depots USING (depot_id) GROUP BY 1
        """);
  }

  /** KA35. */
  @Test
  void comparesUnderANondeterministicCollationInASelectList() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT name = 'alpha' FROM sales.brands
        SELECT name::text, name < 'BETA', name IN ('ALPHA', 'x'), name = ANY (ARRAY['beta', NULL]), name <> ALL ('{}'::text[]), name = NULL::text FROM sales.brands
        SELECT order_id, name = 'alpha', name = ANY ('{}'::text[]) FROM sales.orders LEFT JOIN (SELECT name FROM sales.brands) b ON order_id = 1
        SELECT invoice_id, name::text FROM sales.brands JOIN billing.invoices ON name = 'BETA' OR invoice_id = 1
        SELECT count(*) FILTER (WHERE name = 'alpha'), sum(CASE WHEN name > 'alpha' THEN 1 END) FROM sales.brands
        SELECT name = 'alpha', count(*) FROM sales.brands GROUP BY name = 'alpha'
        """);
  }

  /** KA35. The view is volatile, so that each of its scans could return other rows. */
  @Test
  void comparesAColumnOfAViewUnderANondeterministicCollation() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT name::text, name = 'alpha', name < 'BETA', name IN ('gamma', 'x') FROM sales.brand_tokens
        SELECT invoice_id, name::text FROM sales.brand_tokens JOIN billing.invoices ON name = 'BETA' OR invoice_id = 1
        """);
  }

  /** KA35. The two collations of the first statement conflict, so it compares bytewise. */
  @Test
  void comparesOneOfSeveralCollatedColumnsAboveASubquery() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT n = 'ann', n = 'Ann' FROM (SELECT name FROM sales.people UNION ALL SELECT nickname FROM sales.people) s(n)
        SELECT count(*) FROM (SELECT name FROM sales.people UNION ALL SELECT nickname FROM sales.people) s(n) WHERE n = 'ann'
        SELECT n::text, n = 'ann', n < 'BETA' FROM (SELECT name FROM sales.people UNION ALL SELECT name FROM sales.brands) s(n)
        WITH p(a, b) AS (SELECT name, nickname FROM sales.people) SELECT a::text, a = 'ann', b = 'ann', name = 'alpha' FROM p, sales.brands
        SELECT coalesce(b.name, p.name) = 'ann' FROM sales.brands b, sales.people p
        """);
  }

  /** QRY26. */
  @Test
  void filtersASampleOfACorrelatedSubqueryInItsBackend() throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(connection, "SET shunter.policy = 'bind'");
      String text =
          "EXPLAIN SELECT (SELECT count(*) FROM sales.scans s TABLESAMPLE BERNOULLI (50) WHERE s.scan_id = i.order_id) FROM billing.invoices i WHERE invoice_id = 2";
      assertThat(Queries.readRows(connection, text).toString())
          .as("the statement that reads the sample")
          .containsPattern("scans\\S* AS \\w+\\s+WHERE");
    }
  }

  /** KA37. */
  @Test
  void namesTheRowTypeOfATable() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT pg_typeof(o)::text, format_type(pg_typeof(o), NULL), pg_typeof(coalesce(o, o))::text FROM sales.orders o
        WITH RECURSIVE r(i, n) AS (SELECT i, 1 FROM billing.invoices i UNION ALL SELECT j, n + 1 FROM r, billing.invoices j WHERE n < 2) SELECT i::text, n FROM r
        SELECT pg_typeof(orders)::text, pg_typeof(orders) = 'sales.orders'::regtype FROM sales.orders
        SELECT pg_typeof(s)::text, pg_typeof(r)::text, pg_typeof(ROW(r))::text FROM (SELECT o AS r FROM sales.order_tokens o) s
        SELECT pg_typeof(s)::text, pg_typeof(ROW(s.*))::text FROM (SELECT * FROM sales.orders) s
        SELECT pg_typeof(i)::text, i::text FROM sales.orders o LEFT JOIN billing.invoices i ON i.amount = o.quantity
        SELECT r::text FROM (SELECT i AS r FROM billing.invoices i UNION SELECT i FROM billing.invoices i) s
        SELECT count(*) FROM billing.invoices i JOIN (SELECT * FROM billing.invoices) j ON i = j
        """);
  }

  /** KA30. */
  @Test
  void comparesAnArrayOfDatesBeyondTheLastTimestamp() throws SQLException {
    assertSameOutcomes(
        "Asia/Tokyo",
        1,
        """
        SELECT timestamp '2020-01-01' = ANY (ARRAY[date '300000-01-01'])
        SELECT order_id, ordered_at < ALL (ARRAY[date '300000-01-01', 'infinity', NULL]) FROM sales.orders
        SELECT order_id FROM sales.orders WHERE ordered_at < ALL ('{300000-01-01}'::date[])
        SELECT order_id FROM sales.orders WHERE date_trunc('day', ordered_at) = ANY ('{2024-03-01}'::date[])
        SELECT order_id, ordered_at < ANY (ARRAY[ordered_on + quantity * 100000000]) FROM sales.orders
        SELECT order_id FROM sales.orders WHERE ordered_at < ANY (SELECT date '300000-01-01')
        SELECT order_id FROM sales.orders, (SELECT ARRAY[date '300000-01-01'] AS dates) s WHERE ordered_at < ANY (dates)
        """);
  }

  @Test
  void readsAnOidWithALeadingZeroAsOctal() throws SQLException {
    for (String text : List.of("010", " -010 ", "0", "08", "0x1F", "0o7", "1_0")) {
      assertSameOutcomes("UTC", 1, "SELECT '%s'::text::oid::int8".formatted(text));
    }
  }

  /** QRY72. */
  @Test
  void readsUnusualTimestamps() throws SQLException {
    String texts =
        "2024-03-05 pm|2024.065 bc|2024 065|J2460000 bc|2024-03-05- 10:20|2024-03-05-05:00|2024-03-05T"
            + "|2024-03-05 10:|(2024-03-05 10:20:)|10:20 5.3.2024|2024-03-05 25:00 +16|2024-03-05T10:20";
    for (String text : texts.split("\\|", -1)) {
      assertSameOutcomes("UTC", 1, "SELECT '%s'::timestamptz::text".formatted(text));
    }
  }

  /** KA30. */
  @Test
  void rejectsAMalformedDateWithTheSameState() throws SQLException {
    assertSameOutcomes("UTC", 1, "SELECT '32 Mar 2024'::date");
  }

  /** QRY70. */
  @Test
  void followsUnusualNumberTemplates() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT n, t, to_char(n, t) FROM unnest(ARRAY[12.34, -12.34, 0.5]) n, unnest(ARRAY['999V9S', '999SV9', '999VS', '999V0', '99V90MI', '9RN', 'RNL', '9BEEEE', '99.9PRMI', 'FM99.9PRSG', 'FM99PRPL']) t
        SELECT to_char(1e15::float8, '.9S'), to_char(1e15::float8, 'SDG99')
        SELECT to_char(1, 'TH')
        SELECT to_char(1, '09RN')
        SELECT n, t, to_number(n, t)::text FROM unnest(ARRAY['1,234.56', '-12']) n, unnest(ARRAY['FM9,999D99', '999V', '99V0', 'x9999', 'TH9999.9']) t
        SELECT to_number('-1', 'D00')
        SELECT to_number('😀12', 'x99'), to_number('€123', 'L999'), to_number('€123', '9999')
        """);
  }

  /** QRY70. */
  @Test
  void closesTheBracketOfATemplateWithTwoSigns() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT to_char(100, 'FM990.PRSG')
        SELECT t, v, to_char(v, t), to_char(v::integer, t), to_char(v::float8, t) FROM unnest('{FM990.PRSG,FM9.9PRMI,9.PRSG,FM9.PRMI,FM.90PRMI,99PRSG,FM09.09PRMI,PRMI.}'::text[]) t, unnest('{0,0.5,-1,1.25,-12.5,100}'::numeric[]) v
        """);
  }

  /** QRY58. */
  @Test
  void distinguishesEnumsOfOneName() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT 'open'::sales.stage < 'held'::sales.stage, 'open'::billing.stage < 'held'::billing.stage
        SELECT s.stage::text FROM sales.stages s, billing.stages b WHERE s.stage = 'shipped'::sales.stage AND b.stage = 'paid'::billing.stage
        SELECT enumlabel, enumtypid = 'sales.stage'::regtype FROM pg_enum WHERE enumtypid IN ('sales.stage'::regtype, 'billing.stage'::regtype)
        SELECT nspname, pg_type_is_visible(t.oid), format_type(t.oid, -1), format_type(typarray, NULL), t.oid::regtype::text FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE typname = 'stage'
        SELECT stage::text FROM (SELECT 'open'::sales.stage) s
        """);
  }

  /** QRY53. */
  @Test
  void readsTheWholeRowOfAnOuterJoinedFunction() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT order_id_key, sum((item).amount), count(item), json_agg(item ORDER BY (item).amount)::text FROM %1$s LEFT JOIN LATERAL unnest(items) item ON true GROUP BY 1
        SELECT order_id_key, item::text, item IS NULL FROM %1$s LEFT JOIN LATERAL unnest(items) WITH ORDINALITY item ON true
        SELECT order_id_key, item::text FROM %1$s LEFT JOIN LATERAL unnest(items || ARRAY[items[9]]) item(a, b) ON order_id_key > 1
        SELECT item::text FROM %1$s LEFT JOIN LATERAL unnest(items) item(a, b, c, d) ON true GROUP BY a, b, c, d
        SELECT order_id_key, u::text FROM %1$s FULL JOIN unnest(ARRAY(SELECT i FROM billing.invoices i)) u ON amount = order_id_key
        """
            .formatted(
                "(SELECT order_id, ARRAY(SELECT i FROM billing.invoices i WHERE i.order_id < o.order_id ORDER BY invoice_id) FROM sales.orders o) carts(order_id_key, items)"));
  }

  /** QRY55. */
  @Test
  void keepsTheFieldNamesOfCombinedRows() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT to_json(e)::text FROM (SELECT p AS e FROM (SELECT order_id, quantity FROM sales.orders) p UNION ALL SELECT r FROM (SELECT order_id, amount FROM billing.invoices) r UNION ALL SELECT ROW(1, 2)) s
        SELECT to_jsonb(CASE WHEN order_id > 2 THEN p ELSE r END)::text, row_to_json(coalesce(r, p))::text, to_json(ARRAY[p, r, ROW(1, 2)])::text, to_json(ARRAY[p] || ARRAY[r])::text FROM (SELECT order_id, quantity FROM sales.orders) p, (SELECT 1 AS a, 2 AS b) r
        SELECT (SELECT to_json(e)::text FROM sales.orders LIMIT 1) FROM (SELECT p AS e FROM (SELECT 1 AS a) p UNION ALL SELECT r FROM (SELECT 1 AS b) r) s
        SELECT to_json(max(e))::text, json_agg(e ORDER BY e)::text FROM (SELECT p AS e FROM (SELECT 1 AS a) p UNION SELECT r FROM (SELECT 2 AS b) r) s
        SELECT to_json(e)::text FROM (SELECT ROW(ARRAY[p]) AS e FROM (SELECT 1 AS a) p UNION ALL SELECT ROW(ARRAY[r]) FROM (SELECT 2 AS b) r) s
        WITH RECURSIVE t(n, e) AS (SELECT 1, p FROM (SELECT 1 AS a) p UNION ALL SELECT n + 1, r FROM t, (SELECT 2 AS b) r WHERE n < 3) SELECT to_json(e)::text FROM t
        WITH RECURSIVE t(n, e) AS (SELECT 1, ROW('a'::varchar(3)) UNION ALL SELECT n + 1, e FROM t WHERE n < 3) SELECT e::text FROM t
        WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n % 3 + 1 FROM t) SEARCH BREADTH FIRST BY n SET position CYCLE n SET is_cycle USING path SELECT to_json(position)::text, to_json(path)::text FROM t
        """);
  }

  /** QRY56. */
  @Test
  void readsASettingThatTheStatementHasChanged() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT set_config('app.region', '1', false)
        SELECT set_config('app.first', 'a', true), current_setting('app.first'), set_config('app.first', 'b', true), current_setting('app.first', true)
        WITH c AS MATERIALIZED (SELECT set_config('app.region', '2', true)) SELECT (SELECT sum(quantity) FROM sales.orders WHERE region = current_setting('app.region')::integer) FROM c
        WITH c AS MATERIALIZED (SELECT set_config('app.region', '2', true)) SELECT sum(quantity) FROM c, sales.orders WHERE region = current_setting('app.region')::integer
        SELECT current_setting('app.last') FROM set_config('app.last', 'c', true)
        """);
  }

  /** QRY56. */
  @Test
  void readsASettingThatEachRowChanges() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT set_config('app.row', n::text, true), current_setting('app.row') FROM generate_series(1, 3) n
        SELECT set_config('app.row', order_id::text, true) || current_setting('app.row') FROM sales.orders
        SELECT count(*) FROM (SELECT set_config('app.row', n::text, true) AS value FROM generate_series(1, 100000) n) s WHERE value = current_setting('app.row')
        SELECT n, current_setting('app.row') FROM generate_series(1, 3) n WHERE set_config('app.row', n::text, true) <> ''
        SELECT current_setting('app.row'), set_config('app.row', n::text, true) FROM set_config('app.row', '0', true) s, generate_series(1, 3) n
        SELECT n, nullif(current_setting('app.previous', true), ''), set_config('app.previous', n::text, true) FROM generate_series(1, 3) n
        """);
  }

  /** QRY56. */
  @Test
  void readsAChangedSettingInASubqueryOfTheSelectList() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT set_config('app.region', '1', false), set_config('app.a', '9', false)
        SELECT set_config('app.region', '2', true), (SELECT sum(quantity) FROM sales.orders WHERE region = current_setting('app.region')::integer)
        SELECT pg_sleep(0.05)::text, set_config('app.a', '1', true), (SELECT current_setting('app.a')), set_config('app.a', '2', true), 2 IN (SELECT order_id FROM sales.orders WHERE order_id = current_setting('app.a')::integer), 'x'
        SELECT set_config('app.region', '2', true), (SELECT count(*) FROM billing.invoices i WHERE i.order_id = o.order_id AND amount > current_setting('app.region')::integer) FROM sales.orders o ORDER BY order_id
        WITH c AS MATERIALIZED (SELECT pg_sleep(0.05), set_config('app.b', '2', true)) SELECT (SELECT current_setting('app.b')) FROM c
        SELECT set_config('search_path', 'billing', true), current_schema()::text
        """);
  }

  /** QRY56. */
  @Test
  void refusesASettingChangeThatTheStatementCannotFollow() throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(connection, "SET TimeZone = 'UTC'");
      for (String text :
          List.of(
              "SELECT set_config('TimeZone', 'Asia/Tokyo', false), ordered_at::text FROM sales.orders",
              "SELECT set_config('timezone', 'Asia/Tokyo', true), current_date",
              "SELECT set_config('app.row', n::text, true), (SELECT current_setting('app.row')) FROM generate_series(1, 3) n",
              "SELECT set_config('app.row', '1', true) || (SELECT current_setting('app.row'))")) {
        assertThatThrownBy(() -> Queries.readRows(connection, text), text)
            .hasMessageContaining("set_config")
            .hasFieldOrPropertyWithValue("SQLState", "0A000");
      }
      assertThat(Queries.readValue(connection, "SHOW TimeZone")).isEqualTo("UTC");
    }
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT set_config('TimeZone', 'UTC', false), ordered_at::text FROM sales.orders
        SELECT set_config('app.a', 'Asia/Tokyo', true), ordered_at::text FROM sales.orders
        SELECT set_config('TimeZone', 'Asia/Tokyo', true), set_config('app.a', '1', true), current_setting('TimeZone')
        SELECT set_config(name, 'on', true) FROM pg_settings WHERE name = 'standard_conforming_strings'
        SELECT set_config('app.a', '1', true), set_config('app.b', (SELECT current_setting('app.a')), true)
        """);
  }

  /** QRY57. */
  @Test
  void acceptsTheRarerFormsOfListedFunctions() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT start, array_position(counts, 2, start), array_position(ARRAY[1, NULL, 1], NULL, start) FROM sales.orders, unnest(ARRAY[-5, 2, 3]) start
        SELECT array_position(ARRAY[1], 1, NULL)
        SELECT bit_length('abc'::bytea), bit_length('äb')
        SELECT to_date('2024-11-03 1', 'YYYY-MM-DD W'), to_number('$1,234+', 'FM$9,999S')
        """);
  }

  /** QRY57. */
  @Test
  void listsTheOffsetsOfTimeZones() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT utc_offset::text FROM pg_timezone_names WHERE name = 'Asia/Tokyo'
        SELECT * FROM pg_timezone_names WHERE name IN ('UTC', 'Etc/GMT+5', 'Asia/Kathmandu', 'America/St_Johns', 'Australia/Sydney')
        """);
  }

  /** QRY71. */
  @Test
  void findsTheExtremaOfRows() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT max(i)::text, to_json(min(i))::text, pg_typeof(max(i))::text FROM billing.invoices i
        SELECT region, max((quantity, NULL::text))::text FROM sales.orders GROUP BY ROLLUP (region)
        SELECT region, min(i)::text FROM sales.orders o LEFT JOIN billing.invoices i ON i.amount = o.quantity GROUP BY region
        SELECT (SELECT max(i)::text FROM billing.invoices i WHERE i.amount <= o.quantity) FROM sales.orders o
        SELECT max(ROW(order_id, '{}'::json))::text FROM sales.orders
        """);
  }

  /**
   * KA33, defined: a value that the result does not need may not be computed. The answer is then
   * PostgreSQL's for the same query without MATERIALIZED.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH r AS MATERIALIZED (SELECT 1 / quantity FROM sales.orders) SELECT count(*) FROM r",
        "WITH r AS MATERIALIZED (SELECT order_id, reference::integer FROM sales.orders) SELECT order_id FROM r ORDER BY 1",
        "WITH r AS MATERIALIZED (SELECT quantity, 1 / quantity AS share FROM sales.orders) SELECT share FROM r WHERE quantity <> 0",
        "WITH r AS MATERIALIZED (SELECT order_id, reference::integer FROM sales.orders) SELECT order_id FROM r WHERE order_id > 2 ORDER BY 1"
      })
  void skipsAFailingValueThatTheResultDoesNotNeed(String text) throws SQLException {
    Query query = Query.createAdHoc("materialized", text);
    try (ReferenceComparison comparison = new ReferenceComparison(reference, sandbox)) {
      var inlined =
          comparison.runOnReference(Query.createAdHoc("inlined", text.replace("MATERIALIZED", "")));
      assertThat(comparison.runOnReference(query).error().getSQLState()).startsWith("22");
      assertThat(inlined.answer()).isNotNull();
      assertThat(comparison.findDifferences(query, inlined, ReferenceComparison.ALL_POLICIES))
          .isEmpty();
    }
  }

  /** QRY100. */
  @Test
  void computesNoUnusedOutputForAClientWithARowLimit() throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        var statement = connection.createStatement()) {
      statement.setMaxRows(1);
      try (var rows =
          statement.executeQuery(
              "WITH r AS MATERIALIZED (SELECT n, 1 / (n - 3) FROM generate_series(1, 3) n) SELECT n FROM r")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getInt(1)).isEqualTo(1);
      }
    }
  }

  /** KA33, QRY100. */
  @Test
  void computesNoOutputThatPostgresqlSkips() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        WITH r AS MATERIALIZED (SELECT n, 1 / (n - 3) FROM generate_series(1, 3) n) SELECT DISTINCT 1 FROM r
        WITH r AS MATERIALIZED (SELECT order_id, 1 / quantity FROM sales.orders WHERE quantity > 0) SELECT sum(order_id) FROM r
        WITH r AS MATERIALIZED (SELECT n, 1 / (n - 3) FROM generate_series(1, 3) n) SELECT n FROM r LIMIT 1
        WITH r AS MATERIALIZED (SELECT n, 1 / (n - 3) FROM generate_series(1, 3) n) SELECT EXISTS (SELECT FROM r)
        SELECT EXISTS (WITH r AS MATERIALIZED (SELECT n, 1 / (n - 3) FROM generate_series(1, 3) n) SELECT FROM r)
        WITH r AS MATERIALIZED (SELECT order_id, 1 / quantity FROM sales.orders) SELECT order_id FROM r WHERE 1 = 0
        WITH r AS (SELECT 1 / quantity FROM sales.orders) SELECT count(*) FROM r
        """);
  }

  /** KA37. */
  @Test
  void namesTheTypeOfAnArrayOfRows() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT pg_typeof(ARRAY[o])::text FROM sales.orders o
        SELECT format_type(pg_typeof(array_agg(o)), NULL), pg_typeof(array_agg(o)) = 'sales.orders[]'::regtype FROM sales.orders o
        """);
  }

  /** KA37. */
  @Test
  void listsTheRowTypeOfATable() throws SQLException {
    assertSameOutcomes(
        "UTC", 1, "SELECT count(*) FROM pg_type WHERE oid = 'sales.orders'::regtype");
  }

  /** QRY58. */
  @Test
  void distinguishesEnumsOfOneNameAndFirstLabel() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT 'sales.phase'::regtype = 'billing.phase'::regtype, 'sales.phase[]'::regtype::text, 'billing.phase[]'::regtype::text, pg_typeof('new'::sales.phase)::text, pg_typeof('new'::billing.phase)::text
        SELECT attrelid::regclass::text, format_type(atttypid, atttypmod), enumlabel FROM pg_attribute JOIN pg_enum ON enumtypid = atttypid WHERE attname = 'phase'
        SELECT nspname, format_type(typarray, NULL) FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace WHERE typname = 'phase'
        """);
  }

  /** QRY58. */
  @Test
  void qualifiesAnEnumWithTheNameOfABuiltInType() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT format_type(atttypid, atttypmod), pg_type_is_visible(atttypid), atttypid = 'sales.date'::regtype FROM pg_attribute WHERE attrelid = 'sales.meetings'::regclass AND attnum > 0
        SELECT 'blind'::sales.date < 'double'::sales.date, '2024-01-01'::date
        """);
  }

  /** QRY80. */
  @Test
  void groupsByAFieldOfAnOuterJoinedFunction() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT (item).amount, count(*) FROM (SELECT ARRAY(SELECT i FROM billing.invoices i WHERE i.order_id < o.order_id) FROM sales.orders o) carts(items) LEFT JOIN LATERAL unnest(items) item ON true GROUP BY amount
        SELECT (i).amount, count(*) FROM sales.orders o LEFT JOIN billing.invoices i ON i.invoice_id = o.quantity GROUP BY i.amount
        """);
  }

  /** QRY81. */
  @Test
  void namesTheFieldsOfALiteralInARecursiveQuery() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        WITH RECURSIVE c AS (SELECT id, item FROM sales.parcels UNION ALL SELECT id + 10, item FROM c WHERE id < 10) SELECT to_json(coalesce(item, '(none,0)'))::text, to_json(ARRAY[item] || '{"(a,1)"}')::text FROM c
        WITH RECURSIVE c AS (SELECT id, item FROM sales.parcels UNION ALL SELECT id + 10, '(b,3)' FROM c WHERE id < 10) SELECT to_json(item)::text FROM c
        """);
  }

  /** QRY82. */
  @Test
  void correlatesEqualRowsWithDifferentFieldNames() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT to_json(e)::text, (SELECT max(order_id::text || to_json(e)::text) FROM sales.orders) FROM (SELECT p AS e FROM (SELECT 1 AS paid) p UNION ALL SELECT r FROM (SELECT 1 AS refunded) r) s
        """);
  }

  /** QRY83. */
  @Test
  void resolvesAnEnumByTheSearchPath() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT set_config('search_path', 'sales', false)
        SELECT 'open'::stage < 'held'::stage FROM billing.stages
        SELECT pg_typeof(s.stage)::text, pg_typeof(b.stage)::text, pg_type_is_visible(pg_typeof(s.stage)::oid), pg_type_is_visible(pg_typeof(b.stage)::oid), format_type('sales.date'::regtype, NULL) FROM sales.stages s, billing.stages b
        """);
  }

  /** QRY56. SQL does not order these reads and changes. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH c AS MATERIALIZED (SELECT n, set_config('app.row', n::text, true) FROM generate_series(1, 3) n) SELECT (SELECT current_setting('app.row') WHERE n > 0) FROM c",
        "WITH c AS (SELECT set_config('app.row', n::text, true) FROM generate_series(1, 3) n) SELECT current_setting('APP.row') FROM c",
        "SELECT * FROM set_config('app.a', '1', true) a, (SELECT current_setting('app.a', true) FROM sales.orders) b",
        "SELECT * FROM (SELECT current_schema() FROM sales.orders) b, set_config('search_path', 'sales', true) a",
        "WITH c AS (SELECT set_config('app.a', '1', true)), d AS (SELECT current_setting('app.a', true)) SELECT * FROM c, d",
        "SELECT current_setting('app.a', true), (SELECT set_config('app.a', '5', true))",
        "SELECT set_config('app.a', '1', true) UNION ALL SELECT current_setting('app.' || 'a', true)"
      })
  void refusesAReadOfASettingThatNothingOrdersWithItsChange(String text) throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      assertThatThrownBy(() -> Queries.readRows(connection, text))
          .hasMessageContaining("Call set_config in an earlier statement")
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }
  }

  /** QRY56. The sleeps let a read that does not wait for the change run first. */
  @Test
  void readsASettingThatIsUnchangedOrOrderedAfterItsChange() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT set_config('app.a', '0', false), set_config('app.b', '0', false)
        SELECT * FROM set_config('app.a', '1', true) a, (SELECT current_setting('app.b') FROM sales.orders) b
        WITH c AS (SELECT pg_sleep(0.05), set_config('app.a', '1', true)), d AS (SELECT current_setting('app.a') FROM c) SELECT d.* FROM c, d
        SELECT b.* FROM (SELECT pg_sleep(0.05), set_config('app.a', '2', true) AS v) a, LATERAL (SELECT order_id FROM sales.orders WHERE region = v::integer AND region = current_setting('app.a')::integer) b
        SELECT b.* FROM (SELECT pg_sleep(0.05), set_config('app.a', '2', true) AS v) a, LATERAL (SELECT * FROM (SELECT order_id, current_setting('app.a') AS s FROM sales.orders) o WHERE order_id = v::integer) b
        WITH c AS (SELECT set_config('app.a', region::text, true) FROM sales.orders WHERE order_id = 3) SELECT current_setting('app.a') FROM c
        SELECT (SELECT set_config('app.a', '5', true)), current_setting('app.a')
        """);
  }

  /** QRY91. */
  @Test
  void computesNoOutputBelowAContradiction() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        WITH r AS MATERIALIZED (SELECT order_id, 1 / quantity FROM sales.orders) SELECT order_id FROM r WHERE order_id = NULL
        WITH r AS MATERIALIZED (SELECT order_id, 1 / quantity FROM sales.orders) SELECT order_id FROM r WHERE order_id = 1 AND order_id = 2
        """);
  }

  /** QRY81. */
  @Test
  void extendsAPathOfRowsWithTypeModifiers() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        WITH RECURSIVE t(n, path) AS (SELECT 1, ARRAY[p] FROM sales.prices p UNION ALL SELECT n + 1, path || p FROM t, sales.prices p WHERE n < 2) SELECT to_json(path)::text FROM t
        WITH RECURSIVE t(n, e) AS (SELECT 1, p FROM sales.prices p UNION ALL SELECT n + 1, e FROM t WHERE n < 2) SELECT e::text, (e).price, pg_typeof(e)::text FROM t
        """);
  }

  /** QRY58. */
  @Test
  void describesEnumsOfOneNameAndFirstLabel() throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        var statement = connection.createStatement();
        var rows = statement.executeQuery("SELECT 'new'::sales.phase, 'new'::billing.phase")) {
      assertThat(rows.getMetaData().getColumnTypeName(2))
          .as("the type of the second column")
          .isNotEqualTo(rows.getMetaData().getColumnTypeName(1));
    }
  }

  /** QRY84. */
  @Test
  void comparesNullSafeKeysOfEachType() throws SQLException {
    for (String key :
        List.of(
            "nullif(quantity, 2)",
            "nullif(quantity, 2)::smallint",
            "round(nullif(region, 3), quantity)",
            "CASE quantity WHEN 0 THEN 'NaN'::float8 WHEN 2 THEN '-0' WHEN 5 THEN 0 END",
            "nullif(reference, '2')",
            "nullif(reference, '2')::varchar(1)",
            "(nullif(region, 3) || repeat(' ', quantity))::bpchar",
            "nullif(ordered_on, '2024-03-02')",
            "nullif(ordered_at, '2024-03-01 10:00Z')",
            "CASE quantity WHEN 0 THEN interval '1 day' WHEN 2 THEN '24 hours' END",
            "nullif(items, '{nut}')")) {
      assertSameOutcomes(
          "UTC",
          1,
          """
          SELECT a.order_id, b.order_id FROM %1$s a JOIN %1$s b ON a.k IS NOT DISTINCT FROM b.k
          SELECT a.order_id, b.order_id, a.k IS NOT DISTINCT FROM b.k FROM %1$s a LEFT JOIN %1$s b ON a.order_id < b.order_id
          """
              .formatted("(SELECT order_id, " + key + " AS k FROM sales.orders)"));
    }
  }

  /** QRY84, QRY102. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT reference FROM sales.orders EXCEPT SELECT status FROM billing.invoices",
        "SELECT count(*) FROM sales.orders a JOIN sales.orders b ON length(a.reference) IS NOT DISTINCT FROM length(b.reference) + 3000000000",
        "SELECT count(*) FROM sales.orders a JOIN sales.orders b ON lower(a.reference) IS NOT DISTINCT FROM b.reference::varchar(3)"
      })
  void sendsANullSafeJoinInAHashableForm(String text) throws SQLException {
    List<String> planLines = new ArrayList<>();
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      for (int seed = 1; seed <= 40; seed++) {
        Sql.executeStatement(connection, "SET shunter.policy = 'random:" + seed + "'");
        Queries.readRows(connection, "EXPLAIN " + text).forEach(planLines::addAll);
      }
    }

    assertThat(planLines)
        .filteredOn(line -> line.strip().startsWith("|"))
        .as("the statements that the backends get")
        .noneMatch(line -> line.contains("IS NOT DISTINCT FROM"))
        .anyMatch(line -> line.contains(") OPERATOR(pg_catalog.=) (ARRAY["));
  }

  /** QRY84. */
  @ParameterizedTest
  @CsvSource({
    "a.items IS NOT DISTINCT FROM b.items, false",
    "(a.quantity > 1) IS NOT DISTINCT FROM (b.quantity > 2), false",
    "a.items IS NOT DISTINCT FROM b.items AND a.quantity = b.quantity, true",
    "a.items IS NOT DISTINCT FROM b.items AND a.quantity IS NOT DISTINCT FROM b.quantity, true"
  })
  void pushesANullSafeJoinOnlyIfAKeyCanBeHashed(String condition, boolean isPushed)
      throws SQLException {
    String query = "SELECT count(*) FROM sales.orders a JOIN sales.orders b ON " + condition;
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(connection, "SET shunter.policy = 'push'");
      String statements =
          Queries.readRows(connection, "EXPLAIN " + query).stream()
              .map(row -> row.getFirst().strip())
              .filter(line -> line.startsWith("|"))
              .collect(joining("\n"));
      assertThat(statements.contains("JOIN")).as(statements).isEqualTo(isPushed);
    }
    assertSameOutcomes("UTC", 1, query);
  }

  /** The recursions do not end for a quantity of 0 or NULL. */
  @Test
  void startsNoRecursionForARowThatDoesNotReachIt() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT order_id, CASE WHEN quantity > 0 THEN (%1$s SELECT max(n) FROM r) END FROM sales.orders
        SELECT order_id, CASE WHEN quantity > 0 THEN region IN (%1$s TABLE r) ELSE false END FROM sales.orders
        SELECT quantity, CASE WHEN min(quantity) > 0 THEN (%1$s SELECT count(*) FROM r) END FROM sales.orders GROUP BY quantity
        SELECT order_id, (SELECT CASE WHEN quantity > 0 THEN (%1$s SELECT n FROM r ORDER BY n DESC LIMIT 1) END) FROM sales.orders
        """
            .formatted(
                "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n IS DISTINCT FROM quantity)"));
  }

  /** QRY111. Only the group with key 9 overflows, and no depot has that key. */
  @Test
  void ignoresAnOverflowInAGroupThatNoOuterRowSelects() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT depot_id, (SELECT sum(x) FROM %1$s WHERE k = depot_id) FROM billing.depots
        SELECT depot_id, (SELECT avg(x) FROM %1$s WHERE k = depot_id) FROM billing.depots
        SELECT depot_id, total FROM billing.depots, LATERAL (SELECT sum(x) AS total FROM %1$s WHERE k = depot_id GROUP BY x) t
        SELECT depot_id, total FROM billing.depots, LATERAL (SELECT sum(x) OVER () AS total FROM %1$s WHERE k = depot_id) t
        SELECT depot_id, (SELECT sum(CASE k WHEN 9 THEN interval '100000000 years' END) FROM %1$s WHERE k = depot_id) FROM billing.depots
        SELECT scan_id, (SELECT sum(x) FROM %1$s WHERE k = depot_id) FROM sales.scans
        SELECT depot_id, (SELECT sum(x) FROM %1$s WHERE k = depot_id + 5) FROM billing.depots
        """
            .formatted(
                "(SELECT least(scan_id, 9) AS k, CASE WHEN scan_id > 9 THEN 1e308::float8 ELSE volume END AS x FROM sales.scans) s"));
  }

  /** QRY103. A plan may compute the average from a pushed sum and count. */
  @Test
  void averagesFloatsToZero() throws SQLException {
    for (String value :
        List.of(
            "-volume * 0",
            "CASE scan_id WHEN 1 THEN 5e-324::float8 ELSE 0 END",
            "CASE WHEN scan_id <= 150 THEN -5e-324::float8 ELSE 0 END",
            "CASE WHEN scan_id <= 151 THEN -5e-324::float8 ELSE 0 END",
            "volume * 'Infinity'",
            "volume * 'NaN'",
            "nullif(volume, volume)")) {
      assertSameOutcomes(
          "UTC",
          1,
          "SELECT avg(%1$s)::text, sum(%1$s)::text FROM sales.scans JOIN billing.depots USING (depot_id)"
              .formatted(value));
    }
  }

  /** QRY103. */
  @Test
  void derivesTheCollationOfMixedOperands() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT german = code, german IS DISTINCT FROM code FROM sales.words WHERE plain IS NULL
        SELECT german = code FROM sales.words WHERE plain = 'none'
        SELECT german || code, length(german || code), coalesce(german, code) FROM sales.words
        SELECT german = plain, german = plain_label, german = plain::name, german = code COLLATE "C" FROM sales.words
        SELECT lower(plain_label), lower(plain::name), lower(label), lower('É'::name) FROM sales.words
        SELECT plain IN (german, code), (german, code) = (german, code), CASE plain WHEN german THEN 1 WHEN code THEN 2 END FROM sales.words
        SELECT german COLLATE "POSIX" IN (SELECT code FROM sales.words) FROM sales.words
        SELECT max(code COLLATE "C") = max(posix) FROM sales.words
        SELECT count(DISTINCT w), count(DISTINCT (german, code)) FROM sales.words w
        SELECT DISTINCT german, code FROM sales.words
        SELECT ARRAY[german] = ARRAY[code, code], replace(german, left(code, 0), 'x') FROM sales.words
        SELECT german FROM sales.words UNION SELECT DISTINCT code COLLATE "C" FROM sales.words
        SELECT german FROM sales.words EXCEPT SELECT code COLLATE "C" FROM sales.words
        SELECT w, w = 'apfel' FROM (SELECT german FROM sales.words UNION ALL SELECT code FROM sales.words) u(w)
        """);
  }

  /** QRY103. */
  @Test
  void endsACollateClauseAndAConflictAtTheOutputOfAQuery() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT lower(w) FROM %1$s
        SELECT lower(w || ''), w < 'b', w = code, upper(w COLLATE "C") FROM %1$s, sales.words
        SELECT w FROM %1$s ORDER BY w
        SELECT DISTINCT w FROM %1$s
        SELECT max(w) FROM %1$s
        SELECT w = w FROM %1$s
        SELECT w FROM %1$s UNION SELECT 'a'
        SELECT c = 'a', length(c) FROM (SELECT german || code AS c FROM sales.words) s
        SELECT (SELECT german || code FROM sales.words WHERE plain = 'apfel') = 'a'
        SELECT (SELECT 'a' COLLATE "C") = german FROM sales.words
        SELECT plain IN (SELECT german || code FROM sales.words) FROM sales.words
        SELECT c = 'a' COLLATE "POSIX" FROM (SELECT plain COLLATE "C" AS c FROM sales.words ORDER BY 1) s
        SELECT c = german FROM (SELECT max(plain COLLATE "C") AS c FROM sales.words) s, sales.words
        WITH s AS (SELECT plain COLLATE "C" AS c FROM sales.words) SELECT a.c = german FROM s a, s b, sales.words
        WITH s AS (SELECT plain COLLATE "C" AS c FROM sales.words) SELECT c = german FROM s, sales.words
        SELECT c = german FROM (VALUES ('a' COLLATE "C")) s(c), sales.words
        SELECT c = german FROM unnest(ARRAY['a' COLLATE "C"]) c, sales.words
        SELECT c = 'a' COLLATE "POSIX", lower(c) FROM btrim('Ä' COLLATE "C") c
        SELECT unnest(ARRAY['apfel' COLLATE "C"]) = german FROM sales.words
        SELECT plain COLLATE "C" = german FROM sales.words GROUP BY ROLLUP (plain COLLATE "C", german)
        SELECT first_value(plain COLLATE "C") OVER (ORDER BY plain) = german FROM sales.words
        SELECT count(*) OVER (PARTITION BY german || code) FROM sales.words
        SELECT count(DISTINCT german || code) FROM sales.words
        SELECT german FROM sales.words UNION SELECT code FROM sales.words UNION SELECT plain COLLATE "C" FROM sales.words
        SELECT plain COLLATE "C" FROM sales.words UNION SELECT plain FROM sales.words UNION SELECT german FROM sales.words
        SELECT plain COLLATE "C" FROM sales.words UNION SELECT plain FROM sales.words UNION SELECT plain COLLATE "POSIX" FROM sales.words
        SELECT german FROM sales.words UNION ALL SELECT code FROM sales.words UNION SELECT plain FROM sales.words
        SELECT lower(w) FROM (SELECT plain FROM sales.words INTERSECT SELECT code FROM sales.words) s(w)
        SELECT count(*) FROM (SELECT german AS w FROM sales.words) a JOIN (SELECT code AS w FROM sales.words) b USING (w)
        SELECT count(*) FROM sales.words a JOIN sales.words b ON a.german = b.code COLLATE "default"
        SELECT greatest(code, nullif(posix, posix)), (german || code) COLLATE "C" < 'b' FROM sales.words
        WITH RECURSIVE t(w, n) AS (SELECT 'Ä', 1 UNION ALL SELECT w || code, n + 1 FROM t, sales.words WHERE n < 2) TABLE t
        WITH RECURSIVE t(w, n) AS (SELECT 'Ä' COLLATE "C", 1 UNION ALL SELECT w || code, n + 1 FROM t, sales.words WHERE n < 2) SELECT lower(w), w = 'a' COLLATE "POSIX" FROM t
        """
            .formatted(
                "(SELECT german FROM sales.words UNION ALL SELECT code FROM sales.words) u(w)"));
  }

  /** QRY103. */
  @Test
  void rejectsConflictingCollations() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT plain COLLATE "C" FROM sales.words UNION SELECT plain COLLATE "POSIX" FROM sales.words
        SELECT c = german FROM (SELECT plain COLLATE "C" AS c, german FROM sales.words) s
        SELECT max(posix || code) FROM sales.words
        SELECT german = label FROM sales.words
        SELECT code < posix FROM sales.words
        SELECT german = 'apfel'::name FROM sales.words
        SELECT german || code = 'a' FROM sales.words
        SELECT german LIKE code FROM sales.words
        SELECT strpos(german, code) FROM sales.words
        SELECT replace(plain, german, code) FROM sales.words
        SELECT lower(code || posix) FROM sales.words
        SELECT greatest(code, posix) FROM sales.words
        SELECT nullif(german, code) FROM sales.words
        SELECT german = ANY (ARRAY[code]) FROM sales.words
        SELECT german IN (SELECT code FROM sales.words) FROM sales.words
        SELECT count(*) FROM sales.words a JOIN sales.words b ON a.german = b.code
        SELECT DISTINCT german || code FROM sales.words
        SELECT count(*) FROM sales.words GROUP BY coalesce(german, code)
        SELECT plain FROM sales.words ORDER BY code || posix
        SELECT german FROM sales.words UNION SELECT label FROM sales.words
        SELECT german FROM sales.words EXCEPT SELECT code FROM sales.words
        SELECT german FROM sales.words INTERSECT ALL SELECT code FROM sales.words
        SELECT ARRAY[plain COLLATE "C", plain COLLATE "POSIX"] FROM sales.words
        """);
  }

  /** QRY121. */
  @Test
  void derivesTheCollationOfNullifFromBothArguments() throws SQLException {
    assertSameOutcomes(
        "UTC",
        1,
        """
        SELECT lower(nullif('Ä', code)), lower(nullif(plain, 'x' COLLATE "C")) FROM sales.words
        SELECT nullif(plain || 'x', code) = posix FROM sales.words
        SELECT DISTINCT nullif(posix, code) FROM sales.words
        SELECT nullif(plain, code), count(*) FROM sales.words GROUP BY nullif(plain, code)
        """);
  }

  /** QRY40. */
  @Test
  void distinguishesCollationsOfOneName() throws SQLException {
    assertSameOutcomes(
        "UTC", 1, "SELECT name::text, name = 'ann', nickname = 'ann' FROM sales.people");
  }

  /** QRY41. */
  @Test
  void keepsThePaddingOfAnOpaqueColumn() throws SQLException {
    for (String query :
        List.of(
            "SELECT concat(code, '|'), ROW(code)::text, ARRAY[code]::text",
            "SELECT code::text || '|', code::varchar || '|', concat(code::char(7), code::bpchar, '|')",
            "SELECT codes::text, codes::text[]::text, concat(codes[1], '|'), codes[2] IS NULL",
            "SELECT length(code::text), concat(code::varchar(4), code::name, '|')")) {
      assertSameOutcomes("UTC", 1, query + " FROM sales.people");
    }
    assertSameOutcomes(
        "UTC",
        1,
        "SELECT count(*) FROM sales.people WHERE code::text COLLATE \"default\" IN ('Ann', 'Änn')");
  }

  /** QRY42, QRY51. */
  @Test
  void expandsAnArrayOfRowsInFrom() throws SQLException {
    String rows = "ARRAY(SELECT i FROM billing.invoices i ORDER BY i.order_id, i.amount)";
    for (String query :
        List.of(
            "SELECT u.amount FROM unnest(@) u",
            "SELECT * FROM unnest(@)",
            "SELECT to_json(u), u.a FROM unnest(@) u(a, b)",
            "SELECT to_json(u) FROM unnest(@) WITH ORDINALITY u(a, b)",
            "SELECT u::text, (u).amount FROM unnest(@) u",
            "SELECT * FROM unnest(@) WITH ORDINALITY u(a, b)",
            "SELECT * FROM unnest(@, ARRAY[1, 2]) WITH ORDINALITY u",
            "SELECT * FROM ROWS FROM (generate_series(1, 50), unnest(@)) u",
            "SELECT * FROM coalesce((@)[1]) u",
            "SELECT string_agg(amount::text, ',') FROM unnest(@) u",
            "SELECT g.order_id, u.amount FROM (SELECT order_id, array_agg(i) AS items FROM billing.invoices i GROUP BY 1) g LEFT JOIN unnest(g.items) u ON u.amount > 10",
            "SELECT o.order_id, (SELECT sum(amount) FROM unnest(ARRAY(SELECT i FROM billing.invoices i WHERE i.order_id = o.order_id))) FROM sales.orders o")) {
      assertSameOutcomes("UTC", 1, query.replace("@", rows));
    }
  }

  /** QRY300. The zones repeat an hour, half an hour and the hour before midnight. */
  @Test
  void filtersByTheTextOfARepeatedLocalTime() throws SQLException {
    String template =
        "SELECT count(*) FROM generate_series(timestamptz '%1$s' - interval '5 hours', timestamptz '%1$s' + interval '5 hours', '5 minutes') t WHERE to_char(t, 'YYYY-MM-DD HH24:MI') %2$s '%1$s'";
    Map<String, List<String>> localTimesByZone =
        Map.of(
            "America/New_York", List.of("2025-11-02 01:05", "2025-11-02 01:30"),
            "Australia/Lord_Howe", List.of("2024-04-07 01:45"),
            "America/Sao_Paulo", List.of("2018-02-17 23:30"));
    for (Map.Entry<String, List<String>> entry : localTimesByZone.entrySet()) {
      for (String localTime : entry.getValue()) {
        for (String operator : List.of("<", "<=", "=", ">=", ">")) {
          assertSameOutcomes(entry.getKey(), 1, template.formatted(localTime, operator));
        }
      }
    }
  }

  /** QRY6. */
  @Test
  void printsTheAbbreviationOfAZoneWithAFixedOffset() throws SQLException {
    for (String timeZone : List.of("GMT", "Etc/GMT+5")) {
      assertSameOutcomes(
          timeZone,
          1,
          "SELECT to_char(ordered_at, 'YYYY-MM-DD TZ'), count(*) FROM sales.orders GROUP BY 1");
    }
  }

  /**
   * KA28. The expected values are those of release 2026c of the time zone database, so that they do
   * not depend on the release that the reference server has.
   */
  @Test
  void usesTimeZoneRulesThatAreNewerThanTheJdks() throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      List<String> localTimes = new ArrayList<>();
      for (String timeZone :
          List.of("America/Vancouver", "America/Edmonton", "Africa/Casablanca")) {
        Sql.executeStatement(connection, "SET TimeZone = " + Sql.quoteLiteral(timeZone));
        localTimes.add(
            Queries.readValue(connection, "SELECT timestamptz '2027-01-08 12:00Z'::text"));
      }
      assertThat(localTimes)
          .containsExactly(
              "2027-01-08 05:00:00-07", "2027-01-08 06:00:00-06", "2027-01-08 12:00:00+00");
    }
  }

  /** KA28. The rules before 2025 are the same in all recent releases of the database. */
  @Test
  void readsTheOffsetsAndAbbreviationsOfEveryZone() throws SQLException {
    Query query =
        Query.createAdHoc(
            "zone",
            """
            SELECT md5(string_agg(t::text || to_char(t, 'TZ') || (t AT TIME ZONE 'UTC')::timestamptz, '' ORDER BY t)) \
            FROM generate_series(timestamptz '1976-01-01Z', timestamptz '2025-01-01Z', '1013 hours') t""");
    List<String> differences = new ArrayList<>();
    try (ReferenceComparison comparison = new ReferenceComparison(reference, sandbox);
        Connection connection = reference.openConnection()) {
      List<List<String>> zones =
          Queries.readRows(connection, "SELECT name FROM pg_timezone_names WHERE name ~ '^[A-Z]'");
      assertThat(zones).hasSizeGreaterThan(500);
      for (List<String> zone : zones) {
        comparison.applySetting("TimeZone", zone.getFirst());
        if (!comparison.findDifferences(query, List.of("learned")).isEmpty()) {
          differences.add(zone.getFirst());
        }
      }
    }
    // PostgreSQL ignores a compact file's last transition if that changes nothing, and so applies
    // these zones' yearly rules to years in which, also according to zdump, they did not hold.
    assertThat(differences)
        .isSubsetOf(
            "Antarctica/Macquarie",
            "Europe/Riga",
            "Europe/Tallinn",
            "Europe/Vilnius",
            "Pacific/Norfolk");
  }

  /**
   * KA28. PostgreSQL gives Riga a summer time in 2000, unlike the included rules, so the backend
   * has other rules for this zone. No plan may apply them.
   */
  @Test
  void ignoresTheTimeZoneRulesOfABackend() throws SQLException {
    String instant = "(ordered_at - interval '23 years 8 months')";
    Map<String, String> zonesByCondition =
        Map.of(
            "extract(hour FROM %s) = 12", "Europe/Riga",
            "%s::timestamp = '2000-07-01 12:00'", "Europe/Riga",
            "%s AT TIME ZONE 'Europe/Riga' = '2000-07-01 12:00'", "UTC",
            "%s AT TIME ZONE ('Europe/Riga' || left(reference, 0)) = '2000-07-01 12:00'", "UTC",
            "date_trunc('day', %s, 'Europe/Riga') = '2000-06-30 22:00Z' AND region = 1", "UTC",
            "%s = ('2000-07-01 12:00 Europe/Riga' || left(reference, 0))::timestamptz", "UTC");
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      for (Map.Entry<String, String> entry : zonesByCondition.entrySet()) {
        Sql.executeStatement(connection, "SET TimeZone = " + Sql.quoteLiteral(entry.getValue()));
        String text =
            "SELECT order_id FROM sales.orders WHERE " + entry.getKey().formatted(instant);
        for (String policy : ReferenceComparison.ALL_POLICIES) {
          Policies.applyPolicy(connection, policy, text, 0);
          assertThat(Queries.readRows(connection, text))
              .as("%s: %s", policy, text)
              .containsExactly(List.of("1"));
        }
      }
    }
  }

  /** KA28. */
  @Test
  void pushesAnExpressionWhoseTimeZoneHasEqualRules() throws SQLException {
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      Sql.executeStatement(connection, "SET TimeZone = 'Asia/Tokyo'; SET shunter.policy = 'push'");
      String text =
          "EXPLAIN ANALYZE SELECT extract(hour FROM ordered_at), ordered_at AT TIME ZONE 'America/New_York', count(*) FROM sales.orders GROUP BY 1, 2";
      for (int run = 0; run < 2; run++) {
        assertThat(Queries.readRows(connection, text).toString())
            .contains("pg_catalog.extract(", "pg_catalog.timezone(");
      }
    }
  }

  /**
   * Runs each line of {@code statements} {@code runCount} times under each policy. UNIQUE_ALIAS
   * becomes another name in each run, which makes the statement a new template.
   */
  private static void assertSameOutcomes(String timeZone, int runCount, String statements)
      throws SQLException {
    List<String> differences = new ArrayList<>();
    try (ReferenceComparison comparison = new ReferenceComparison(reference, sandbox)) {
      comparison.applySetting("TimeZone", timeZone);
      for (String text : statements.lines().toList()) {
        for (int index = 0; index < runCount; index++) {
          Query query = Query.createAdHoc("lowering", text.replace("UNIQUE_ALIAS", "run_" + index));
          differences.addAll(comparison.findDifferences(query, ReferenceComparison.ALL_POLICIES));
        }
      }
    }
    assertThat(String.join("\n", differences)).isEmpty();
  }
}
