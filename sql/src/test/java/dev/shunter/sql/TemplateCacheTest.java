package dev.shunter.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.type.Type;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TemplateCacheTest {
  private final TestDatabase database = new TestDatabase();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          select * from orders where id = %s                                         | 1      | 2147483647
          select * from orders where id in (%s)                                      | 1      | 2, -3, null
          select * from orders where note like %s                                    | 'a%'   | E'%\\n'
          select * from orders order by id limit %s                                  | 1      | 0
          select * from orders where created > now() - interval %s                   | '1 d'  | '2 h'
          select quantity + %1$s from orders group by quantity + %1$s                | 1      | 2
          select id %s from orders                                                   | /**/   | /* trace 7 */
          %s id from orders                                                          | select | SELECT
          """)
  void sharesTemplate(String text, String first, String second) {
    assertThat(database.getTemplate(text.formatted(second)))
        .isSameAs(database.getTemplate(text.formatted(first)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          select id, note from orders order by %s                                    | 1           | 2
          select date_trunc(%s, created) from orders                                 | 'day'       | 'year'
          select extract(%s from created) from orders                                | 'day'       | 'year'
          select id::numeric(10, %s) from orders                                     | 1           | 2
          select id / %s from orders                                                 | 0           | 2
          select id + %s from orders                                                 | 1           | 1.0
          select -%s                                                                 | 2147483648  | 2147483649
          select id from orders where id in (%s)                                     | 1, 2        | 1, 2.5
          select sum(id) over (order by id rows %s preceding) from orders            | 1           | 2
          select id + %s from orders group by rollup (id, id + 1)                    | 1           | 2
          select 1 as %s                                                             | "a b"       | "a""b"
          """)
  void separatesTemplates(String text, String first, String second) {
    QueryTemplate firstTemplate = database.getTemplate(text.formatted(first));
    QueryTemplate secondTemplate = database.getTemplate(text.formatted(second));
    assertThat(secondTemplate.getFingerprint()).isNotEqualTo(firstTemplate.getFingerprint());
    assertThat(database.getTemplate(text.formatted(first))).isSameAs(firstTemplate);
    assertThat(database.getTemplate(text.formatted(second))).isSameAs(secondTemplate);
  }

  @Test
  void bindsTheSameOnEveryNode() {
    String text =
        "select name, (select count(*) from orders where id < c.id and quantity > %d) from customers c order by 2";
    TestDatabase other = new TestDatabase();
    other.defineView("unrelated", "select 1");
    QueryTemplate first = database.getTemplate(text.formatted(1));
    QueryTemplate second = other.getTemplate(text.formatted(9));
    assertThat(second.getPlan()).isEqualTo(first.getPlan());
    assertThat(second.getFingerprint()).isEqualTo(first.getFingerprint());
  }

  /** The planner keys its plans by the template's identity. */
  @Test
  void keepsATemplateAfterAnUnrelatedChangeOfTheCatalog() {
    QueryTemplate template = database.getTemplate("select id from orders");
    database.defineView("unrelated", "select 1");
    assertThat(database.getTemplate("select id from orders"))
        .as("the template after CREATE VIEW")
        .isSameAs(template);
  }

  @Test
  void keepsLiteralValuesOutOfNormalizedText() {
    assertThat(
            database
                .getTemplate(
                    "SELECT id / 77 FROM sales.orders WHERE note = 'secret' AND id IN (4, 5); -- x")
                .getNormalizedText())
        .isEqualTo(
            "select id / $integer from sales.orders where note = $string and id in ($integer_list)");
  }

  @Test
  void bindsLiteralsOfEachText() {
    String text = "select id from orders where due > date '%s' + 1 and id in (%s)";
    database.getTemplate(text.formatted("2020-01-01", "1"));
    assertThat(database.bindParameters(text.formatted("2024-02-28", "5, -6")))
        .contains(LocalDate.of(2024, 2, 29).toEpochDay(), List.of(5L, -6L));
  }

  @Test
  void pointsToInvalidLiteralOfCachedTemplate() {
    database.getTemplate("select '' from orders where due = '2024-01-01'");
    assertThatThrownBy(() -> database.bindParameters("select '🚚🚚' from orders where due = 'x'"))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.getPosition()).isEqualTo(37));
  }

  @Test
  void infersParameterTypes() {
    assertThat(
            database
                .getTemplate(
                    "select $1, $2::date + 1 from orders where quantity = $3 and note like $4 and id = any($5) and due in ($6, $7) limit $8")
                .getClientParameterTypes())
        .containsExactly(
            Type.TEXT,
            Type.DATE,
            Type.INTEGER,
            Type.TEXT,
            Type.createArray(Type.BIGINT),
            Type.DATE,
            Type.DATE,
            Type.BIGINT);
    assertThat(
            database
                .prepareQuery("select $1 + $2", Type.NUMERIC)
                .getTemplate()
                .getClientParameterTypes())
        .containsExactly(Type.NUMERIC, Type.NUMERIC);
    assertThat(database.catchError("select $2::int").getState())
        .isEqualTo(SqlState.INDETERMINATE_DATATYPE);
    assertThat(database.bindParameters("select id from orders where $1 is null or id = $1", 4L))
        .contains(4L, false);
  }

  @Test
  void evaluatesOnlyConstantsThatConstantConditionsReach() {
    String text = "select id from orders where $1 = '' or id = $1::bigint";
    assertThat(database.bindParameters(text, "")).contains(true);
    assertThat(database.bindParameters(text, "12")).contains(12L);
    assertThatThrownBy(() -> database.bindParameters(text, "x"))
        .hasMessageContaining("invalid input syntax");
  }

  @Test
  void refreshesQueryWhenItsContextChanges() {
    database.defineView("open_orders", "select id from orders where note = 'open'");
    PreparedQuery query = database.prepareQuery("select * from open_orders where id = $1");
    assertThat(query.getTemplate().getRelationUses())
        .containsExactly(
            new RelationUse(null, new RelationName("sales", "open_orders"), Set.of("id")));
    assertThat(database.analyzer.refreshQuery(query, database.context)).isSameAs(query);
    AnalysisContext berlin =
        new AnalysisContext(database, List.of("sales"), ZoneId.of("Europe/Berlin"), List.of());
    assertThat(database.analyzer.refreshQuery(query, berlin).getTemplate())
        .isNotSameAs(query.getTemplate());
    AnalysisContext otherPath =
        new AnalysisContext(database, List.of("public"), ZoneOffset.UTC, List.of());
    assertThatThrownBy(() -> database.analyzer.refreshQuery(query, otherPath))
        .hasMessageContaining("does not exist");
    database.defineView("open_orders", "select id, name from customers");
    assertThat(
            database.analyzer.refreshQuery(query, database.context).getTemplate().getOutputNames())
        .containsExactly("id", "name");
  }

  @Test
  void keepsATemplateUntilOneOfItsOwnLookupsChanges() {
    String text = "select id from orders";
    PreparedQuery query = database.prepareQuery(text);
    database.defineView("unrelated", "select 1");
    assertThat(database.getTemplate(text)).isSameAs(query.getTemplate());
    assertThat(database.analyzer.refreshQuery(query, database.context)).isSameAs(query);
    database.defineView("orders", "select id from customers");
    assertThat(database.getTemplate(text).getTables())
        .extracting("name")
        .containsExactly("customers");
    assertThat(database.analyzer.refreshQuery(query, database.context).getTemplate())
        .isSameAs(database.getTemplate(text));
  }

  @Test
  void sharesOneTemplateAmongRowLimits() {
    PreparedQuery query = database.prepareQuery("select id from orders order by id");
    PreparedQuery limited = query.withRowLimit(50);
    assertThat(limited.getTemplate()).isSameAs(query.withRowLimit(7).getTemplate());
    assertThat(limited.getTemplate().getPlan()).isInstanceOf(Limit.class);
    assertThat(limited.bindParameters(List.of(), TestDatabase.EVALUATION).parameters())
        .containsExactly(50L);
  }
}
