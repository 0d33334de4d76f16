package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scope of dormant column names in subqueries. */
final class MongoInferredScopeTest extends MongoInferredFixture {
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
}
