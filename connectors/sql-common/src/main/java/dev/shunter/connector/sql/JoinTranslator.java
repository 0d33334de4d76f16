package dev.shunter.connector.sql;

import static dev.shunter.connector.sql.SqlExpression.createPredicate;
import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.util.Objects.requireNonNull;

import dev.shunter.connector.sql.SelectBlock.Stage;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode.Join;
import dev.shunter.core.plan.PlanNode.Mark;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Merges the block of a join's right input into the block of its left input. */
record JoinTranslator(SqlDialect dialect, Supplier<String> aliasSupplier) {
  /** An equality between an expression over the left input and one over the right input. */
  private record JoinKey(Expression left, Expression right) {}

  SelectBlock translateJoin(Join join, SelectBlock leftInput, SelectBlock rightInput) {
    JoinKind kind = join.kind();
    requireSupport(kind != JoinKind.FULL || dialect.isFullJoinSupported(), "a full join");
    boolean isOuter = kind == JoinKind.LEFT || kind == JoinKind.FULL;
    boolean isSubquery = !isOuter && kind != JoinKind.INNER && dialect.isCorrelationSupported();
    if (isOuter) {
      prepareNullPadding(rightInput);
    }
    if (kind == JoinKind.FULL) {
      prepareNullPadding(leftInput);
    }
    SelectBlock left = prepareInput(join, leftInput, kind == JoinKind.FULL, false);
    SelectBlock right =
        prepareInput(join, rightInput, kind != JoinKind.INNER && !isSubquery, !isSubquery);

    Map<Column, SqlExpression> columns = new LinkedHashMap<>(left.columns);
    columns.putAll(right.columns);
    ExpressionTranslator translator = new ExpressionTranslator(dialect, columns);
    requireSupport(!left.isFallible(join.condition()), "a join condition that can fail");

    List<JoinKey> keys = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      JoinKey key = findJoinKey(conjunct, ComparisonOperator.EQUAL, left, right);
      if (key != null) {
        keys.add(key);
        dialect.checkJoinKey(translator.translateExpression(key.left()));
      }
      conditions.add(translator.translateCondition(conjunct));
    }
    dialect.checkConjunctCount(conditions.size());
    boolean isKeyRequired =
        kind == JoinKind.FULL
            || (!dialect.isCorrelationSupported()
                && (kind != JoinKind.INNER || !conditions.isEmpty()));
    requireSupport(!keys.isEmpty() || !isKeyRequired, "a join without an equality");
    if (keys.isEmpty()) {
      checkNullSafeKeys(join, left, right);
    }

    switch (kind) {
      case INNER, LEFT, FULL -> {
        appendJoin(left, kind.name(), right, conditions);
        left.conditions.addAll(right.conditions);
        left.fallibleColumns.addAll(right.fallibleColumns);
        left.hasComputedColumns |= right.hasComputedColumns;
        left.columns = columns;
      }
      case SEMI, ANTI -> {
        if (isSubquery) {
          left.conditions.add(
              (kind == JoinKind.ANTI ? "NOT " : "") + formatExists(right, conditions));
        } else if (kind == JoinKind.SEMI
            && conditions.size() == 1
            && keys.getFirst().left().type().kind() != TypeKind.NUMERIC) {
          // Unlike a join, IN lets the engine prune the left table by the right keys.
          left.conditions.add(formatIn(keys.getFirst(), right, translator));
        } else {
          appendJoin(left, "LEFT " + kind.name(), right, conditions);
        }
      }
      case MARK -> {
        requireSupport(isSubquery, "a subquery in an expression");
        Mark mark = requireNonNull(join.mark());
        left.columns.put(mark.column(), translateMark(mark, left, right, conditions, translator));
        left.hasComputedColumns = true;
      }
      case SINGLE -> throw new UnsupportedPushdownException("a scalar subquery");
    }
    left.isTable = false;
    left.ordering = List.of();
    return left;
  }

  /** Shunter hashes the keys of every type, where the engine would compare all pairs of rows. */
  private void checkNullSafeKeys(Join join, SelectBlock left, SelectBlock right) {
    List<JoinKey> keys =
        Expressions.splitConjuncts(join.condition()).stream()
            .map(conjunct -> findJoinKey(conjunct, ComparisonOperator.NOT_DISTINCT, left, right))
            .filter(Objects::nonNull)
            .toList();
    requireSupport(
        keys.isEmpty()
            || keys.stream()
                .anyMatch(key -> dialect.canHashNullSafeKey(key.left().type(), key.right().type())),
        "a null-safe join whose keys cannot be hashed");
  }

  /**
   * Nests an input unless its clauses can be merged with the join's.
   *
   * @param isEvaluatedFirst whether its conditions and expressions must not move above the join
   * @param isSingleItem whether its FROM clause must be one item
   */
  private SelectBlock prepareInput(
      Join join, SelectBlock input, boolean isEvaluatedFirst, boolean isSingleItem) {
    input.ordering = input.stage == Stage.LIMITED ? input.ordering : List.of();
    if (input.readsFallibleColumn(join.condition())
        || (join.mark() != null && input.readsFallibleColumn(join.mark().test()))) {
      return input.nestBehindBarrier(aliasSupplier.get());
    }
    boolean isNested =
        input.stage != Stage.FILTERED
            || (isSingleItem && input.isJoin)
            || (isEvaluatedFirst && (!input.conditions.isEmpty() || input.hasComputedColumns));
    return isNested ? input.nestAs(aliasSupplier.get()) : input;
  }

  private void prepareNullPadding(SelectBlock block) {
    Map<Column, SqlExpression> columns = new LinkedHashMap<>(block.columns);
    columns.replaceAll((_, value) -> dialect.prepareNullPadding(value));
    block.hasComputedColumns |= !columns.equals(block.columns);
    block.columns = columns;
    if (block.limit.isEmpty() && !columns.values().stream().allMatch(dialect::isPaddedWhenMerged)) {
      // A limit makes the engine materialize the subquery.
      block.limit = " LIMIT " + Long.MAX_VALUE;
      block.hasComputedColumns = true;
    }
  }

  private static void appendJoin(
      SelectBlock left, String keywords, SelectBlock right, List<String> conditions) {
    if (conditions.isEmpty() && keywords.equals(JoinKind.INNER.name())) {
      left.from += " CROSS JOIN " + right.from;
    } else {
      String condition = conditions.isEmpty() ? "TRUE" : String.join(" AND ", conditions);
      left.from += " " + keywords + " JOIN " + right.from + " ON " + condition;
    }
    left.isJoin = true;
  }

  private SqlExpression translateMark(
      Mark mark,
      SelectBlock left,
      SelectBlock right,
      List<String> conditions,
      ExpressionTranslator translator) {
    if (mark.test().equals(Literal.TRUE)) {
      return createPredicate("(" + formatExists(right, conditions) + ")");
    }
    JoinKey key = findJoinKey(mark.test(), ComparisonOperator.EQUAL, left, right);
    if (key == null || left.isFallible(mark.test())) {
      throw new UnsupportedPushdownException("a quantified comparison other than IN");
    }
    requireSupport(conditions.isEmpty() || dialect.isCorrelatedInExact(), "a correlated IN");
    right.conditions.addAll(conditions);
    return createPredicate(formatIn(key, right, translator));
  }

  private String formatIn(JoinKey key, SelectBlock right, ExpressionTranslator translator) {
    String rightKey = translator.translateExpression(key.right()).text();
    return "(%s %s (%s))"
        .formatted(
            translator.translateExpression(key.left()).text(),
            dialect.formatMembershipOperator(key.left().type()),
            right.formatSubquery(List.of(rightKey)));
  }

  private static String formatExists(SelectBlock right, List<String> conditions) {
    right.conditions.addAll(conditions);
    return "EXISTS (" + right.formatSubquery(List.of()) + ")";
  }

  private static @Nullable JoinKey findJoinKey(
      Expression conjunct, ComparisonOperator equality, SelectBlock left, SelectBlock right) {
    if (conjunct instanceof Comparison(var operator, var first, var second)
        && operator == equality) {
      if (isComputedFrom(first, left) && isComputedFrom(second, right)) {
        return new JoinKey(first, second);
      }
      if (isComputedFrom(second, left) && isComputedFrom(first, right)) {
        return new JoinKey(second, first);
      }
    }
    return null;
  }

  private static boolean isComputedFrom(Expression expression, SelectBlock block) {
    Set<Column> columns = Expressions.collectColumns(expression);
    return block.columns.keySet().containsAll(columns)
        && columns.stream()
            .anyMatch(column -> block.getTranslator().getColumn(column).constant() == null);
  }
}
