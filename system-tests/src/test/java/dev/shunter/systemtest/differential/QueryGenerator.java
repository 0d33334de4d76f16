package dev.shunter.systemtest.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates one query whose result SQL fully determines, up to the order of its rows. */
final class QueryGenerator {
  private static final List<ValueKind> KINDS = List.of(ValueKind.values());

  /**
   * A complete statement.
   *
   * @param isOrdered whether it sorts by all its columns
   * @param isFallible whether its select list can raise a data exception
   */
  record Query(String sql, boolean isOrdered, boolean isFallible) {
    /** Marks a literal that is sent as a bound parameter. */
    static final Pattern PARAMETER = Pattern.compile("«([^»]*)»");
  }

  private final List<Relation> tables;
  private final List<Relation> commonTables = new ArrayList<>();
  private final int literalOffset;
  private int aliasCount;

  private QueryGenerator(List<Relation> tables, int literalOffset) {
    this.literalOffset = literalOffset;
    this.tables = tables;
  }

  /**
   * The same choices with another {@code literalOffset} give the same query with other literals.
   */
  static Query generate(List<Relation> tables, Choices choices, int literalOffset) {
    return new QueryGenerator(tables, literalOffset).generateStatement(choices);
  }

  List<Relation> getTables() {
    return tables;
  }

  List<Relation> getCommonTables() {
    return commonTables;
  }

  int getLiteralOffset() {
    return literalOffset;
  }

  String createAlias(String prefix) {
    return prefix + ++aliasCount;
  }

  static List<ValueKind> drawKinds(Choices choices) {
    Choices kindChoices = choices.fork();
    return Stream.generate(() -> kindChoices.drawElement(KINDS))
        .limit(1 + choices.drawInteger(3))
        .toList();
  }

  static String drawDirection(Choices choices) {
    return choices.drawElement(
        List.of("", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"));
  }

  private Query generateStatement(Choices choices) {
    Choices bodyChoices = choices.fork();
    String prefix = choices.drawChance(10) ? generateWith(choices.fork()) : "";
    int choice = choices.drawInteger(100);
    if (choice >= 96) {
      Relation source = generateFilteredSource(bodyChoices.fork(), List.of(), 1);
      return new Query(
          prefix
              + "SELECT "
              + new ExpressionGenerator(this, source.columns(), 0)
                  .generateFallible(bodyChoices.fork())
              + source.sql(),
          false,
          true);
    }
    if (choice >= 55 && choice < 65) {
      return new Query(prefix + generateTopRows(bodyChoices), true, false);
    }
    boolean isOrdered = choice >= 65;
    Relation query =
        generateBody(
            bodyChoices,
            choices.drawChance(25) ? drawKinds(choices) : List.of(),
            List.of(),
            2,
            isOrdered);
    return new Query(
        prefix + query.sql() + (isOrdered ? generateOrdering(choices.fork(), query) : ""),
        isOrdered,
        false);
  }

  /** Generates the first rows of a join by its plain columns, which a batch loop can find. */
  private String generateTopRows(Choices choices) {
    Relation source = generateFilteredSource(choices.fork(), List.of(), 2);
    List<Term> items =
        Stream.generate(() -> choices.drawElement(source.columns()).makeCanonical())
            .limit(1 + choices.drawInteger(3))
            .toList();
    return "SELECT "
        + formatSelectList(items)
        + source.sql()
        + generateOrdering(choices.fork(), new Relation("", items));
  }

  private String generateWith(Choices choices) {
    Optional<Relation> lanesTable =
        tables.stream().filter(table -> table.sql().equals("routes.lanes")).findFirst();
    if (choices.drawChance(20) && lanesTable.isPresent()) {
      Relation lanes = lanesTable.get().withAlias("routes.lanes", createAlias("t"));
      String condition =
          new ExpressionGenerator(this, lanes.columns(), 0).generatePredicate(choices.fork(), 1);
      commonTables.add(
          new Relation(
              "reach",
              List.of(
                  new Term("hub_id", ValueKind.SMALL, true),
                  new Term("hops", ValueKind.SMALL, true))));
      return "WITH RECURSIVE reach(hub_id, hops) AS (SELECT hub_id, 0 FROM routes.hubs WHERE hub_id <= %d %s SELECT to_hub_id, hops + 1 FROM reach JOIN %s ON from_hub_id = reach.hub_id WHERE hops < 2 AND %s) "
          .formatted(
              2 + literalOffset,
              choices.drawElement(List.of("UNION", "UNION ALL")),
              lanes.sql(),
              condition);
    }
    Relation query = generateQuery(choices.fork(), drawKinds(choices), List.of(), 1);
    commonTables.add(new Relation("shared", query.columns()));
    return "WITH shared AS (" + query.sql() + ") ";
  }

  /** Generates a subquery with columns c1, c2 and so on of the given kinds. */
  Relation generateQuery(Choices choices, List<ValueKind> kinds, List<Term> outerScope, int depth) {
    boolean isOrdered = choices.drawChance(15);
    Relation query = generateBody(choices.fork(), kinds, outerScope, depth, isOrdered);
    if (isOrdered && choices.drawChance(25)) {
      String keys =
          query.columns().stream()
              .map(column -> column.sql() + drawDirection(choices))
              .collect(Collectors.joining(", "));
      return new Relation(
          "SELECT DISTINCT ON (c1) * FROM ("
              + query.sql()
              + ") "
              + createAlias("d")
              + " ORDER BY "
              + keys,
          query.columns());
    }
    return isOrdered
        ? new Relation(query.sql() + generateOrdering(choices.fork(), query), query.columns())
        : query;
  }

  /** Generates a subquery that returns at most one row. */
  String generateSingleValue(Choices choices, ValueKind kind, List<Term> outerScope, int depth) {
    if (choices.drawChance(25)) {
      return generateBody(choices.fork(), List.of(kind), outerScope, depth, true).sql()
          + " ORDER BY 1"
          + drawDirection(choices)
          + " LIMIT 1";
    }
    Relation source = generateFilteredSource(choices.fork(), outerScope, depth);
    return "SELECT "
        + new ExpressionGenerator(this, source.columns(), 0)
            .generateAggregate(choices.fork(), kind, false)
            .sql()
        + source.sql();
  }

  private String generateOrdering(Choices choices, Relation query) {
    int columnCount = query.columns().size();
    int firstIndex = choices.drawInteger(columnCount);
    String keys =
        IntStream.range(0, columnCount)
            .mapToObj(index -> (firstIndex + index) % columnCount + 1 + drawDirection(choices))
            .collect(Collectors.joining(", "));
    String limit =
        choices.drawChance(70)
            ? " LIMIT " + (choices.drawElement(List.of(1, 3, 10, 0)) + literalOffset)
            : "";
    return " ORDER BY "
        + keys
        + limit
        + (choices.drawChance(15) ? " OFFSET " + (1 + choices.drawInteger(4)) : "");
  }

  /** If {@code kinds} is empty, the select list follows the available columns. */
  private Relation generateBody(
      Choices choices,
      List<ValueKind> kinds,
      List<Term> outerScope,
      int depth,
      boolean needsCanonical) {
    boolean isSetOperation = depth > 0 && choices.drawChance(10);
    String operator =
        choices.drawElement(
            List.of(
                "UNION ALL",
                "UNION ALL",
                "UNION",
                "INTERSECT",
                "INTERSECT ALL",
                "EXCEPT",
                "EXCEPT ALL"));
    if (!isSetOperation) {
      return generateSelect(choices.fork(), kinds, outerScope, depth, needsCanonical);
    }
    Relation left = generateSelect(choices.fork(), kinds, outerScope, depth - 1, true);
    List<ValueKind> leftKinds = left.columns().stream().map(Term::kind).toList();
    Relation right = generateSelect(choices.fork(), leftKinds, outerScope, depth - 1, true);
    // The branches may have different scales, so their numerics are rounded to one.
    return new Relation(
        unifyScales(left) + " " + operator + " " + unifyScales(right), left.columns());
  }

  private String unifyScales(Relation query) {
    if (query.columns().stream().noneMatch(column -> column.kind() == ValueKind.NUMERIC)) {
      return query.sql();
    }
    List<Term> columns =
        query.columns().stream()
            .map(
                column ->
                    new Term(column.sql(), column.kind(), column.kind() != ValueKind.NUMERIC)
                        .makeCanonical())
            .toList();
    return "SELECT "
        + formatSelectList(columns)
        + " FROM ("
        + query.sql()
        + ") "
        + createAlias("d");
  }

  private Relation generateFilteredSource(Choices choices, List<Term> outerScope, int depth) {
    int relationCount =
        choices.drawElement(depth == 2 ? List.of(1, 1, 2, 2, 2, 2, 3, 3, 4) : List.of(1, 1, 1, 2));
    Relation from =
        new FromGenerator(this, outerScope, depth).generate(choices.fork(), relationCount);
    Choices correlationChoices = choices.fork();
    List<String> conditions = new ArrayList<>();
    if (!outerScope.isEmpty() && correlationChoices.drawChance(70)) {
      conditions.add(
          FromGenerator.generateJoinCondition(
              correlationChoices.fork(), outerScope, from.columns(), false));
    }
    List<Term> scope =
        correlationChoices.drawChance(25)
            ? Stream.concat(from.columns().stream(), outerScope.stream()).toList()
            : from.columns();
    for (int count = choices.drawElement(List.of(0, 0, 1, 1, 1, 2)); count > 0; count--) {
      conditions.add(
          new ExpressionGenerator(this, scope, depth).generatePredicate(choices.fork(), 2));
    }
    return new Relation(
        " FROM "
            + from.sql()
            + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions)),
        from.columns());
  }

  private Relation generateSelect(
      Choices choices,
      List<ValueKind> requiredKinds,
      List<Term> outerScope,
      int depth,
      boolean needsCanonical) {
    Relation source = generateFilteredSource(choices.fork(), outerScope, depth);
    Choices groupChoices = choices.fork();
    boolean isGrouped = choices.drawChance(40);
    boolean isDistinct = choices.drawChance(12);
    Relation input = isGrouped ? generateGrouping(groupChoices, source, requiredKinds) : source;
    ExpressionGenerator expressions =
        new ExpressionGenerator(this, input.columns(), isGrouped ? 0 : depth);
    int itemCount = requiredKinds.isEmpty() ? 1 + choices.drawInteger(4) : requiredKinds.size();
    List<Term> items = new ArrayList<>();
    for (int index = 0; index < itemCount; index++) {
      Choices itemChoices = choices.fork();
      ValueKind kind =
          requiredKinds.isEmpty() ? expressions.drawKind(itemChoices) : requiredKinds.get(index);
      int choice = itemChoices.drawInteger(100);
      ExpressionGenerator windows = new ExpressionGenerator(this, input.columns(), 0);
      // Identical rows are interchangeable only under one positional window, and only if their
      // texts are identical too.
      boolean allowsPositional = index == 0 && input.columns().stream().allMatch(Term::isCanonical);
      Term item =
          choice >= 95
              ? windows.generateWindow(itemChoices.fork(), kind)
              : choice >= 88 && allowsPositional
                  ? windows.generatePositionalWindow(itemChoices.fork(), kind)
                  : expressions.generate(itemChoices.fork(), kind, 2);
      items.add(needsCanonical || isDistinct ? item.makeCanonical() : item);
    }
    List<Term> columns =
        IntStream.range(0, itemCount)
            .mapToObj(
                index ->
                    new Term(
                        "c" + (index + 1), items.get(index).kind(), items.get(index).isCanonical()))
            .toList();
    return new Relation(
        "SELECT " + (isDistinct ? "DISTINCT " : "") + formatSelectList(items) + input.sql(),
        columns);
  }

  private static String formatSelectList(List<Term> items) {
    return IntStream.range(0, items.size())
        .mapToObj(index -> items.get(index).sql() + " AS c" + (index + 1))
        .collect(Collectors.joining(", "));
  }

  /** Appends GROUP BY and HAVING; the resulting columns are the keys and the aggregates. */
  private Relation generateGrouping(
      Choices choices, Relation source, List<ValueKind> requiredKinds) {
    ExpressionGenerator expressions = new ExpressionGenerator(this, source.columns(), 0);
    Choices keyChoices = choices.fork();
    List<Term> keys =
        Stream.generate(keyChoices::fork)
            .limit(choices.drawElement(List.of(0, 1, 1, 1, 2)))
            .map(key -> expressions.generate(key, expressions.drawKind(key), 1).makeCanonical())
            .toList();
    List<Term> columns = new ArrayList<>(keys);
    Choices aggregateChoices = choices.fork();
    List<ValueKind> commonKinds =
        List.of(ValueKind.BIGINT, ValueKind.NUMERIC, expressions.drawKind(choices));
    for (ValueKind kind : requiredKinds.isEmpty() ? commonKinds : requiredKinds) {
      columns.add(expressions.generateAggregate(aggregateChoices.fork(), kind, false));
    }
    String keyList = keys.stream().map(Term::sql).collect(Collectors.joining(", "));
    String grouping = keyList;
    // PostgreSQL's constant folding makes a key without columns NULL in some positions only.
    boolean allowsSets =
        !keys.isEmpty()
            && keys.stream()
                .allMatch(
                    key ->
                        source.columns().stream()
                            .anyMatch(column -> key.sql().contains(column.sql())));
    if (choices.drawChance(10) && allowsSets) {
      grouping =
          choices
              .drawElement(List.of("ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS ((%s), (%s), ())"))
              .formatted(keyList, keys.getLast().sql());
      columns.add(new Term("grouping(" + keyList + ")", ValueKind.SMALL, true));
    }
    String having =
        choices.drawChance(20)
            ? " HAVING "
                + new ExpressionGenerator(this, columns, 0).generatePredicate(choices.fork(), 1)
            : "";
    return new Relation(
        source.sql() + (keys.isEmpty() ? "" : " GROUP BY " + grouping) + having, columns);
  }
}
