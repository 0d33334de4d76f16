package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Casts of inferred integer columns. */
final class MongoInferredCastTest extends MongoInferredFixture {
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
}
