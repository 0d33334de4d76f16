package dev.shunter.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ExpressionFormatter;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/**
 * The shapes of plans that the planner relies on. Their answers are checked in the system tests.
 */
class NormalFormTest {
  /** Groups of three lines: a name, a query and its plan. */
  private static final String CASES =
      """
      inlines common tables and derived tables, and prunes columns
      with o as (select *, quantity * 2 as twice from orders) select twice from (select * from o) s where id = 1
      Project(Filter[id = $](orders[id, quantity]))
      propagates constants into the right input of a left join
      select note, name from orders o left join customers c on c.id = o.customer where o.customer = 1
      Project(LEFT(Filter[customer = $](orders[customer, note]), Filter[id = $](customers[id, name])))
      simplifies an outer join below a filter that rejects NULLs
      select 1 from orders o full join customers c on c.id = o.customer where name = 'a' and quantity > 1
      Project(INNER(Filter[quantity > $](orders[customer, quantity]), Filter[name = $](customers[id, name])))
      factors a disjunction and derives filters from it
      select 1 from orders o, customers c where (c.id = customer and name = 'a' and due is null) or (customer = c.id and name = 'b')
      Project(INNER(orders[customer, due], Filter[(name = $) OR (name = $)](customers[id, name])))
      combines adjacent equalities of one column
      select 1 from orders where id = 1 or id = 2 or id = 3 or quantity = 4 or note = 'a' or note = 'b'
      Project(Filter[(id = ANY ($)) OR (quantity = $) OR (note = ANY ($))](orders[id, quantity, note]))
      keeps a conjunct that can fail above the joins
      select 1 from (select * from orders where 10 / quantity > 1 and quantity / 2 > 1) o join customers c on c.id = customer
      Project(Filter[($ / quantity) > $](INNER(Filter[(quantity / 2) > $](orders[customer, quantity]), customers[id])))
      joins on an equality that can fail if there is no other
      select 1 from orders, customers c where c.id = note::bigint and note <> ''
      Project(INNER(Filter[note <> $](orders[note]), customers[id]))
      never moves a volatile conjunct
      select 1 from orders join customers using (id) where random() < quantity
      Project(Filter[random() < quantity::double precision](INNER(orders[id, quantity], customers[id])))
      keeps columns bare
      select id from orders where due > now() - interval '7 days' and created < now() and created::date = current_date
      Project(Filter[(due > $) AND (created < $) AND (created >= $) AND (created <= $)](orders[id, due, created]))
      turns NOT IN over NOT NULL columns into an anti join
      select id from customers where id not in (select customer from orders)
      ANTI(customers[id], orders[customer])
      keeps a mark join for NOT IN over a nullable column
      select id from customers where id not in (select quantity from orders)
      Project(Filter[NOT any](MARK(customers[id], orders[quantity])))
      turns a left join with IS NULL into an anti join
      select c.id from customers c left join orders o on customer = c.id where o.id is null
      ANTI(customers[id], orders[customer])
      groups a correlated aggregate
      select (select count(*) from orders where customer = c.id) from customers c
      Project(LEFT(customers[id], Aggregate(orders[customer])))
      joins a scalar subquery on a key without a cardinality check
      select (select name from customers where id = customer) from orders
      Project(LEFT(orders[customer], customers[id, name]))
      numbers the rows of a lateral top-N
      select o.id from customers c, lateral (select id from orders where customer = c.id order by due limit 3) o
      Project(INNER(customers[id], Filter[row_number <= $](Window(orders[id, customer, due]))))
      limits a lateral top-N for one key directly
      select o.id from customers c, lateral (select id from orders where customer = c.id order by due limit 3) o where c.id = 1
      Project(INNER(Filter[id = $](customers[id]), Filter[row_number <= $](Window(Limit(Sort(Filter[customer = $](orders[id, customer, due])))))))
      decorrelates an inequality with a domain join
      select (select max(due) from orders where customer < c.id) from customers c
      Project(LEFT(customers[id], Aggregate(INNER(Aggregate(customers[id]), orders[customer, due]))))
      joins the nearest row by a range
      select (select max(id) from orders where id < c.id) from customers c
      Project(LEFT(customers[id], Window(Project(Filter[id IS NOT NULL](orders[id])))))
      evaluates a volatile subquery for each row
      select (select count(*) from orders where customer = c.id and random() < 0.5) from customers c
      Project(Apply(customers[id], Aggregate(Filter[(customer = $) AND (random() < $)](orders[customer]))))
      pushes a top-N into the inputs of a union
      select id from orders union all select id from customers order by 1 limit 3
      Limit(Sort(Union(Limit(Sort(orders[id])), Limit(Sort(customers[id])))))
      computes the select list above the limit
      select upper(note) from orders order by id limit 3
      Project(Limit(Sort(orders[id, note])))
      reads no row for an unused left join on a key
      select o.id from orders o left join customers c on c.id = customer
      LEFT(orders[id], Filter[false](customers[]))
      aggregates the input of a rollup once
      select note, avg(quantity) from orders group by rollup (note)
      With(Aggregate(orders[quantity, note]), Union(Project(Aggregate(Reference())), Project(Aggregate(Reference()))))
      """;

  @TestFactory
  List<DynamicTest> normalizesPlans() {
    List<String> lines = CASES.lines().toList();
    return IntStream.range(0, lines.size() / 3)
        .mapToObj(index -> lines.subList(3 * index, 3 * index + 3))
        .map(
            parts ->
                DynamicTest.dynamicTest(
                    parts.get(0),
                    () ->
                        assertThat(
                                describePlan(
                                    new TestDatabase().getTemplate(parts.get(1)).getPlan()))
                            .isEqualTo(parts.get(2))))
        .toList();
  }

  @Test
  void pushesOnlyLeakproofFiltersIntoAView() {
    TestDatabase database = new TestDatabase();
    database.defineView("visible", "select o.* from orders o join customers c on c.id = customer");
    AnalysisContext context =
        new AnalysisContext(database, List.of("sales"), ZoneOffset.UTC, List.of(), _ -> true);
    Function<String, String> describer =
        text ->
            describePlan(
                database
                    .analyzer
                    .refreshQuery(database.prepareQuery(text), context)
                    .getTemplate()
                    .getPlan());
    assertThat(describer.apply("select 1 from visible where id = 3 and quantity * 2 > 1"))
        .isEqualTo(
            "Project(Filter[(quantity * $) > $](Limit(INNER(Filter[id = $](orders[id, customer, quantity]), customers[id]))))");
    // USER1: the barrier stays below a join, and below whatever can fail.
    for (String text :
        List.of(
            "select count(*) from visible v join customers c on c.id = v.quantity",
            "select max(quantity * 2) from visible",
            "select sum(quantity::float8) from visible",
            "select id from visible order by quantity * 2 limit 1",
            "select quantity * 2 from visible",
            "select max(id) from visible where quantity * 2 > 1")) {
      assertThat(describer.apply(text)).as(text).containsPattern("Limit\\(INNER\\(orders");
    }
    // USER25: a leakproof aggregation or top-N has the plan of a reader with all grants.
    for (String text :
        List.of(
            "select sum(quantity) * 2 from visible where id = 3",
            "select max(id), count(*) from visible",
            "select quantity * 2 from visible order by id desc limit 10")) {
      assertThat(describer.apply(text))
          .as(text)
          .isEqualTo(describePlan(database.getTemplate(text).getPlan()));
    }
  }

  private static String describePlan(PlanNode node) {
    String inputs =
        Plans.getChildren(node).stream()
            .map(NormalFormTest::describePlan)
            .collect(Collectors.joining(", ", "(", ")"));
    return switch (node) {
      case Scan scan -> scan.table().name() + scan.columns().stream().map(Column::name).toList();
      case Filter filter ->
          "Filter["
              + ExpressionFormatter.format(filter.predicate()).replaceAll("\\$\\d+", "\\$")
              + "]"
              + inputs;
      case Join join -> join.kind() + inputs;
      default -> node.getClass().getSimpleName() + inputs;
    };
  }
}
