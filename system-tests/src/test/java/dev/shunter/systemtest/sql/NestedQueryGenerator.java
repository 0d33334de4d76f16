package dev.shunter.systemtest.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates deterministic queries that nest joins, correlated subqueries, grouping, windows, limits
 * and set operations, over tables with the integer columns a, b and c.
 */
final class NestedQueryGenerator {
  /** The columns that an expression can use, and how many more levels of subqueries it may have. */
  private record Scope(List<String> local, List<String> outer, int depth) {
    List<String> getAll() {
      return Stream.concat(local.stream(), outer.stream()).toList();
    }

    Scope withDepth(int newDepth) {
      return new Scope(local, outer, newDepth);
    }
  }

  private record Relation(String text, List<String> columns) {}

  private final Random random;
  private final List<String> tables;
  private final boolean hasRepetitions;
  private final List<String> views;
  private int aliasCount;

  /**
   * @param hasRepetitions whether to generate the forms whose lowering repeats an operand or a
   *     subplan: subqueries in rows and grouping keys, sorted common tables, and correlation with
   *     equal values of different texts
   */
  NestedQueryGenerator(long seed, List<String> tables, boolean hasRepetitions) {
    this(seed, tables, hasRepetitions, List.of());
  }

  /**
   * @param views have the further columns {@code read_at}, which is stable, and {@code noise},
   *     which is volatile and between 0 and 1. No result depends on their values
   */
  NestedQueryGenerator(long seed, List<String> tables, boolean hasRepetitions, List<String> views) {
    this.views = views;
    this.hasRepetitions = hasRepetitions;
    random = new Random(seed);
    this.tables = new ArrayList<>(tables);
  }

  String generateQuery() {
    aliasCount = 0;
    return generateQuery(List.of(), pick(1, 1, 2, 2, 3), pick(1, 2, 3), false);
  }

  private String generateQuery(List<String> outer, int depth, int width, boolean isScalar) {
    String ordering = " order by " + repeat(width, index -> (index + 1) + pick("", " desc"));
    if (depth > 0 && !isScalar && flip(0.1)) {
      String operator =
          pick(
              "union",
              "union all",
              "union all",
              "except",
              "intersect",
              "except all",
              "intersect all");
      return "(%s) %s (%s)%s"
          .formatted(
              generateQuery(outer, depth - 1, width, false),
              operator,
              generateQuery(outer, depth - 1, width, false),
              flip(0.3) ? ordering + " limit 3" : "");
    }
    if (depth > 0 && flip(0.06)) {
      String name = "w" + aliasCount++;
      String definition = generateQuery(outer, depth - 1, 3, false);
      tables.add(name);
      String body = generateSelect(outer, depth, width, isScalar, ordering);
      tables.remove(name);
      return "with %s(a, b, c) as (%s) %s".formatted(name, definition, body);
    }
    return generateSelect(outer, depth, width, isScalar, ordering);
  }

  private String generateSelect(
      List<String> outer, int depth, int width, boolean isScalar, String ordering) {
    Relation from = generateFrom(outer, depth);
    Scope scope = new Scope(from.columns(), outer, depth);
    String source =
        " from "
            + from.text()
            + (flip(0.75) ? " where " + generateCondition(scope) : " where true");
    source += flip(0.2) ? " and " + generateCondition(scope) : "";
    if (flip(isScalar ? 0.6 : 0.12)) {
      return "select "
          + repeat(width, _ -> generateAggregate(scope))
          + source
          + (flip(0.2) ? " having " + generateAggregate(scope) + " > 1" : "");
    }
    String select;
    if (hasRepetitions && depth > 0 && flip(0.15)) {
      String key = "(%s + %s)".formatted(pick(scope.local()), generateSubquery(scope));
      select =
          "select "
              + repeat(width, _ -> flip(0.3) ? generateAggregate(scope) : key)
              + source
              + pick(" group by %s", " group by rollup (%s)").formatted(key);
    } else if (flip(0.17)) {
      Scope groups = new Scope(List.of(pick(scope.local()), pick(scope.local())), outer, depth);
      select =
          "select "
              + repeat(width, _ -> flip(0.5) ? generateAggregate(scope) : generateValue(groups))
              + source
              + pick(" group by %s", " group by %s", " group by rollup (%s)")
                  .formatted(String.join(", ", groups.local()))
              + (flip(0.3) ? " having " + generateCondition(groups) : "");
    } else {
      select =
          (flip(0.12) ? "select distinct " : "select ")
              + repeat(width, _ -> flip(0.08) ? generateWindow(scope) : generateValue(scope))
              + source;
    }
    if (isScalar) {
      return select + ordering + " limit 1";
    }
    return flip(0.15)
        ? select
            + ordering
            + pick(
                " limit 2", " limit 3 offset 1", " fetch first 2 rows with ties", " offset 2", "")
        : select;
  }

  private Relation generateFrom(List<String> outer, int depth) {
    Relation left = generateRelation(new Scope(List.of(), outer, depth));
    for (int remaining = pick(0, 0, 0, 1, 1, 2); remaining > 0; remaining--) {
      String kind = pick("inner", "inner", "left", "left", "right", "full");
      Relation right =
          generateRelation(
              new Scope(
                  kind.equals("inner") || kind.equals("left") ? left.columns() : List.of(),
                  outer,
                  depth));
      Scope both =
          new Scope(
              Stream.concat(left.columns().stream(), right.columns().stream()).toList(),
              outer,
              kind.equals("full") ? 0 : depth - 1);
      String condition =
          !kind.equals("full") && flip(0.2)
              ? generateCondition(both)
              : pick(left.columns()) + " = " + pick(right.columns());
      condition += flip(0.3) ? " and " + generateCondition(both) : "";
      left =
          new Relation(
              "%s %s join %s on %s".formatted(left.text(), kind, right.text(), condition),
              both.local());
    }
    return left;
  }

  /** Generates a FROM item, which may refer laterally to the local columns of {@code scope}. */
  private Relation generateRelation(Scope scope) {
    String alias = "x" + aliasCount++;
    if (scope.depth() > 0 && flip(0.03)) {
      return new Relation(
          "generate_series(1, %s) %s(a)".formatted(pickColumn(scope), alias),
          List.of(alias + ".a"));
    }
    String source;
    if (!views.isEmpty() && flip(0.3)) {
      source = generateViewQuery();
    } else if (hasRepetitions && flip(0.1)) {
      source =
          ("(select u.a::int, (select count(*) from %s t where t.b <= u.a), u.b"
                  + " from (select a::numeric(4, 1), b from %s union select a::numeric(5, 2), b from %s) u)")
              .formatted(pick(tables), pick(tables), pick(tables));
    } else if (scope.depth() <= 0 || flip(0.6)) {
      source =
          flip(0.08)
              ? "(select a, 6 / b, c from %s where b <> 0)".formatted(pick(tables))
              : pick(tables);
    } else if (flip(0.1)) {
      source =
          "lateral (values (%s, 1, 2), (2, %s, null))"
              .formatted(pickColumn(scope), pickColumn(scope));
    } else {
      source =
          "lateral ("
              + generateQuery(
                  flip(0.6) ? scope.getAll() : scope.outer(), scope.depth() - 1, 3, false)
              + ")";
    }
    return new Relation(
        source + " " + alias + "(a, b, c)", List.of(alias + ".a", alias + ".b", alias + ".c"));
  }

  /** Generates a relation whose rows change if a rewrite evaluates a view's functions twice. */
  private String generateViewQuery() {
    String view = pick(views);
    return pick(
            "(select a, (select count(*) from %2$s t where t.b < v.b + v.noise + 0.0001 and t.b <= v.b), c from %1$s v)",
            "(select a, (select count(*) from %2$s t where v.read_at - t.c * interval '1 day' < v.read_at), b from %1$s v)",
            "(select u.a, v.b, v.c from %1$s u join %1$s v on u.a = v.a and u.read_at = v.read_at)",
            "(with drawn as (select * from %1$s) select u.a, v.b, v.c from drawn u join drawn v using (noise))",
            "(with drawn as not materialized (select * from %1$s) select a, b, c from drawn where noise in (select noise from drawn))",
            "(select count(distinct noise), count(*), count(distinct read_at) from (select noise, read_at, count(distinct a) from %1$s group by grouping sets ((noise, read_at), (noise, read_at, b))) g)",
            "(select a, b, c from %1$s where noise < 1 and read_at > '2020-01-01')")
        .formatted(view, pick(tables.stream().filter(name -> name.contains(".")).toList()));
  }

  private String generateSubquery(Scope scope) {
    if (flip(0.5)) {
      return "(" + generateQuery(scope.getAll(), scope.depth() - 1, 1, true) + ")";
    }
    if (flip(0.5)) {
      // Only the value 1 has duplicates, but no key proves that.
      return "(select %s from %s where a = %s and a <> 1)"
          .formatted(
              pick("b", "c"),
              pick(tables.stream().filter(name -> name.contains(".")).toList()),
              pick(scope.local()));
    }
    return "(with sorted(a, b, c) as (%s order by 1 desc, 2, 3) %s)"
        .formatted(
            "select * from (" + generateQuery(scope.getAll(), scope.depth() - 1, 3, false) + ") s",
            pick(
                "select (array_agg(b))[2] from sorted",
                "select c from sorted limit 1",
                "select (array_agg(c))[1] + (select count(*) from sorted) from sorted"));
  }

  private String generateRepetition(Scope scope) {
    String column = pick(scope.local());
    String subquery = generateSubquery(scope);
    return switch (random.nextInt(5)) {
      case 0 ->
          "(%s, %s) %s ((1, 1), (2, 2), (%s, 0))"
              .formatted(column, subquery, pick("in", "not in"), pickColumn(scope));
      case 1 -> "%s between symmetric 2 and %s".formatted(column, subquery);
      case 2 ->
          "(%s, %s) %s (1, 1) and (3, 1)"
              .formatted(column, subquery, pick("between", "not between"));
      case 3 ->
          "(%s, %s) %s (select a, b from %s)"
              .formatted(column, subquery, pick("in", "not in", "< any"), pick(tables));
      default ->
          "case when %1$s <> 0 then 6 / %1$s + %2$s in (select c from %3$s) end"
              .formatted(column, subquery, pick(tables));
    };
  }

  private String generateValue(Scope scope) {
    return switch (random.nextInt(20)) {
      case 0, 1 -> "(0 + " + random.nextInt(5) + ")";
      case 2 ->
          "(%s %s %s)"
              .formatted(
                  generateValue(scope), pick("+", "-", "*"), generateValue(scope.withDepth(0)));
      case 3 -> "coalesce(%s, %s)".formatted(pickColumn(scope), generateValue(scope));
      case 4 ->
          pick("(%s / nullif(%s, 0))", "(%s::text::int + %s)")
              .formatted(pickColumn(scope), pickColumn(scope));
      case 5 ->
          "case when %s then %s else %s end"
              .formatted(generateCondition(scope), generateValue(scope), pickColumn(scope));
      case 6, 7, 8 ->
          scope.depth() > 0
              ? "(" + generateQuery(scope.getAll(), scope.depth() - 1, 1, true) + ")"
              : pickColumn(scope);
      default -> pickColumn(scope);
    };
  }

  private String generateCondition(Scope scope) {
    if (hasRepetitions && scope.depth() > 0 && flip(0.3)) {
      return generateRepetition(scope);
    }
    String column = pick(scope.local());
    if (!scope.outer().isEmpty() && flip(0.25)) {
      return flip(0.1) ? "random() < 2" : column + " = " + pick(scope.outer());
    }
    if (scope.depth() > 0 && flip(0.25)) {
      String test =
          pick("exists", "exists", "not exists", "%s in", "%s not in", "%s > all", "%s <= any")
              .formatted(pickColumn(scope));
      return test + " (" + generateQuery(scope.getAll(), scope.depth() - 1, 1, false) + ")";
    }
    return switch (random.nextInt(12)) {
      case 0 -> column + pick(" is null", " is not null");
      case 1 -> column + pick(" in", " not in") + " (1, 2, " + pick("0", "3", "null") + ")";
      case 2, 3, 4 ->
          "(%s %s %s)"
              .formatted(
                  generateCondition(scope), pick("and", "or", "or"), generateCondition(scope));
      case 5 ->
          pick("not (%s)", "(%s) is not true", "(%s) is null").formatted(generateCondition(scope));
      case 6 ->
          "(%s, %s) %s (%s, 2)"
              .formatted(column, pickColumn(scope), pick("<", ">=", "=", "<>"), pickColumn(scope));
      default ->
          column
              + " "
              + pick("=", "=", "<", ">=", "<>", "<=", "is not distinct from")
              + " "
              + generateValue(scope);
    };
  }

  private String generateAggregate(Scope scope) {
    String argument = pick(scope.local()) + (flip(0.3) ? " + " + pickColumn(scope) : "");
    return pick(
            "count(*)",
            "count(%s)",
            "max(%s)",
            "min(%s)",
            "sum(%s)::bigint",
            "count(distinct %s)",
            "coalesce(max(%s), 0)")
        .formatted(argument);
  }

  private String generateWindow(Scope scope) {
    String function = pick("rank()", "count(*)", "max(%s)").formatted(pick(scope.local()));
    return "%s over (partition by %s order by %s)"
        .formatted(function, pick(scope.local()), pickColumn(scope));
  }

  private String pickColumn(Scope scope) {
    if (scope.getAll().isEmpty()) {
      return "1";
    }
    return pick(
        scope.local().isEmpty() || (!scope.outer().isEmpty() && flip(0.3))
            ? scope.outer()
            : scope.local());
  }

  private static String repeat(int count, IntFunction<String> generator) {
    return IntStream.range(0, count).mapToObj(generator).collect(Collectors.joining(", "));
  }

  private boolean flip(double probability) {
    return random.nextDouble() < probability;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
