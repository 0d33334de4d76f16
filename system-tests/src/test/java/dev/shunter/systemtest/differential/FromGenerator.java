package dev.shunter.systemtest.differential;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates FROM clauses: tables, derived tables, value lists and all kinds of joins. */
final class FromGenerator {
  private static final List<String> JOIN_KEYWORDS =
      List.of("JOIN", "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");

  private static final List<ValueKind> TIME_KINDS = List.of(ValueKind.DATE, ValueKind.TIMESTAMP);

  private final QueryGenerator queries;
  private final List<Term> outerScope;
  private final int depth;

  FromGenerator(QueryGenerator queries, List<Term> outerScope, int depth) {
    this.queries = queries;
    this.outerScope = outerScope;
    this.depth = depth;
  }

  Relation generate(Choices choices, int relationCount) {
    if (relationCount == 1) {
      return generateSource(choices.fork(), outerScope);
    }
    int rightCount = relationCount > 2 && choices.drawChance(20) ? 2 : 1;
    Relation left = generate(choices.fork(), relationCount - rightCount);
    String keyword = choices.drawElement(JOIN_KEYWORDS);
    boolean isLateral =
        rightCount == 1
            && depth > 0
            && List.of("JOIN", "LEFT JOIN").contains(keyword)
            && choices.drawChance(9);
    Relation right =
        !isLateral
            ? generate(choices.fork(), rightCount)
            : choices.drawChance(30)
                ? generateTableFunction(choices.fork(), left.columns())
                : generateDerived(choices.fork(), left.columns());
    List<Term> columns = Stream.concat(left.columns().stream(), right.columns().stream()).toList();
    if (relationCount == 2 && !isLateral && choices.drawChance(10)) {
      Optional<Relation> merged = generateUsingJoin(left, keyword, right);
      if (merged.isPresent()) {
        return merged.get();
      }
    }
    boolean needsEquality = keyword.equals("FULL JOIN");
    String condition =
        isLateral
            ? "true"
            : generateJoinCondition(choices.fork(), left.columns(), right.columns(), needsEquality);
    // PostgreSQL refuses a full join whose only condition is no equality.
    if (choices.drawChance(20) && !(needsEquality && condition.equals("true"))) {
      condition +=
          " AND "
              + new ExpressionGenerator(queries, columns, 0).generatePredicate(choices.fork(), 2);
    }
    String rightSql =
        isLateral
            ? "LATERAL " + right.sql()
            : rightCount > 1 ? "(" + right.sql() + ")" : right.sql();
    return new Relation(left.sql() + " " + keyword + " " + rightSql + " ON " + condition, columns);
  }

  /** Joins on the first integer column that both sides have, and adds the merged column. */
  private Optional<Relation> generateUsingJoin(Relation left, String keyword, Relation right) {
    return left.columns().stream()
        .filter(
            column ->
                column.kind().isInteger()
                    && right.columns().stream()
                        .anyMatch(
                            other ->
                                other.kind() == column.kind()
                                    && other.getColumnName().equals(column.getColumnName())))
        .findFirst()
        .map(
            column -> {
              String alias = queries.createAlias("u");
              Term merged = new Term(alias + "." + column.getColumnName(), column.kind(), true);
              return new Relation(
                  "%s %s %s USING (%s) AS %s"
                      .formatted(left.sql(), keyword, right.sql(), column.getColumnName(), alias),
                  Stream.of(List.of(merged), left.columns(), right.columns())
                      .flatMap(List::stream)
                      .toList());
            });
  }

  /** Compares columns with the same name, or else integer columns, or else any of one kind. */
  static String generateJoinCondition(
      Choices choices, List<Term> leftColumns, List<Term> rightColumns, boolean needsEquality) {
    List<BiPredicate<Term, Term>> rules =
        List.of(
            (left, right) ->
                left.getColumnName().equals(right.getColumnName()) && left.kind() == right.kind(),
            (left, right) -> left.kind().isInteger() && right.kind().isInteger(),
            (left, right) -> left.kind() == right.kind() && !left.kind().isInteger());
    int firstRule = choices.drawElement(List.of(0, 0, 0, 1, 2));
    String operator =
        needsEquality || !choices.drawChance(8)
            ? " = "
            : choices.drawElement(List.of(" IS NOT DISTINCT FROM ", " < "));
    for (int offset = 0; offset < rules.size(); offset++) {
      BiPredicate<Term, Term> rule = rules.get((firstRule + offset) % rules.size());
      List<String> conditions =
          leftColumns.stream()
              .flatMap(
                  left ->
                      rightColumns.stream()
                          .filter(right -> rule.test(left, right))
                          .map(right -> left.sql() + operator + right.sql()))
              .toList();
      if (!conditions.isEmpty()) {
        return choices.drawElement(conditions)
            + (choices.drawChance(10) ? " AND " + choices.drawElement(conditions) : "")
            + (choices.drawChance(15)
                ? generateFurtherConditions(choices.fork(), leftColumns, rightColumns)
                : "");
      }
    }
    return "true";
  }

  /** Returns up to two comparisons of columns of one kind, each preceded by AND. */
  private static String generateFurtherConditions(
      Choices choices, List<Term> leftColumns, List<Term> rightColumns) {
    StringBuilder conditions = new StringBuilder();
    for (int count = 1 + choices.drawInteger(2); count > 0; count--) {
      Term left = choices.drawElement(leftColumns);
      List<Term> partners =
          rightColumns.stream()
              .filter(
                  right ->
                      right.kind() == left.kind()
                          || TIME_KINDS.containsAll(List.of(left.kind(), right.kind())))
              .toList();
      if (!partners.isEmpty()) {
        conditions
            .append(" AND ")
            .append(left.sql())
            .append(choices.drawElement(List.of(" <= ", " >= ", " < ", " > ", " = ")))
            .append(choices.drawElement(partners).sql());
      }
    }
    return conditions.toString();
  }

  private Relation generateSource(Choices choices, List<Term> visibleColumns) {
    int choice = choices.drawInteger(100);
    if (choice >= 97) {
      return generateValues(choices);
    }
    if (choice >= 80 && depth > 0) {
      return generateDerived(choices.fork(), choices.drawChance(20) ? visibleColumns : List.of());
    }
    Relation source =
        choices.drawElement(
            choice >= 50 && !queries.getCommonTables().isEmpty()
                ? queries.getCommonTables()
                : queries.getTables());
    return source.withAlias(
        source.sql(), queries.createAlias(source.sql().contains(".") ? "t" : "w"));
  }

  private Relation generateDerived(Choices choices, List<Term> visibleColumns) {
    Relation query =
        queries.generateQuery(
            choices.fork(), QueryGenerator.drawKinds(choices), visibleColumns, depth - 1);
    return query.withAlias("(" + query.sql() + ")", queries.createAlias("d"));
  }

  private Relation generateTableFunction(Choices choices, List<Term> visibleColumns) {
    ExpressionGenerator expressions = new ExpressionGenerator(queries, visibleColumns, 0);
    ValueKind kind = expressions.drawKind(choices);
    String form =
        kind == ValueKind.SMALL
            ? "generate_series(1, {S} % 4)"
            : kind.specialize("unnest(ARRAY[{X}, {X}])");
    String alias = queries.createAlias("f");
    return new Relation(
        expressions.expandForm(choices.fork(), form, 1) + " " + alias + "(c1)",
        List.of(new Term(alias + ".c1", kind, false)));
  }

  private Relation generateValues(Choices choices) {
    List<ValueKind> kinds = QueryGenerator.drawKinds(choices);
    ExpressionGenerator literals = new ExpressionGenerator(queries, List.of(), 0);
    String rows =
        Stream.generate(
                () ->
                    kinds.stream()
                        .map(kind -> literals.generateTypedLiteral(choices.fork(), kind))
                        .collect(Collectors.joining(", ", "(", ")")))
            .limit(1 + choices.drawInteger(3))
            .collect(Collectors.joining(", "));
    List<Term> columns =
        IntStream.range(0, kinds.size())
            .mapToObj(index -> new Term("column" + (index + 1), kinds.get(index), false))
            .toList();
    return new Relation(rows, columns).withAlias("(VALUES " + rows + ")", queries.createAlias("v"));
  }
}
