package dev.shunter.connector.clickhouse;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.dialect.ScanTranslator;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.sql.compensation.Calendars;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.ExpressionCompiler;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.TypeKind;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** A scan, with the conjuncts of the filters directly above it. */
record FilteredScan(Scan scan, List<Expression> conjuncts) {
  /** From 1971 to 2105, every calendar function keeps the order of dates and times. */
  private static final long FIRST_ORDERED_DAY = LocalDate.of(1971, 1, 2).toEpochDay();

  private static final long LAST_ORDERED_DAY = LocalDate.of(2105, 1, 1).toEpochDay();

  static List<FilteredScan> listScans(PlanNode fragment) {
    List<Expression> conjuncts = new ArrayList<>();
    PlanNode input = fragment;
    while (input instanceof Filter filter) {
      conjuncts.addAll(Expressions.splitConjuncts(filter.predicate()));
      input = filter.input();
    }
    return input instanceof Scan scan
        ? List.of(new FilteredScan(scan, conjuncts))
        : Plans.getChildren(input).stream().flatMap(child -> listScans(child).stream()).toList();
  }

  /**
   * Restores the pruning by a key such as {@code toDate(column)}, from which comparisons are hidden
   * because it wraps around. That is exact for a range in which no value wraps.
   */
  void addKeyOperandRanges(EvaluationContext context, ScanTranslator translator) {
    for (int position = 0; position < scan.columns().size(); position++) {
      int columnIndex = scan.columnIndexes().get(position);
      String storageType =
          ClickHouseTable.getSqlTable(scan.table()).storageTypes().get(columnIndex);
      if (NativeType.isKeyOperand(storageType)
          && NativeType.parse(storageType).name().startsWith("Date")) {
        Column column = scan.columns().get(position);
        long dayLength = column.type().kind() == TypeKind.DATE ? 1 : Calendars.MICROSECONDS_PER_DAY;
        KeyRange range = findRange(column, context);
        boolean canWrapAtEnd =
            range.maximumKey() > LAST_ORDERED_DAY * dayLength
                && !NativeType.parse(storageType).name().equals("DateTime");
        if (range.minimumKey() >= FIRST_ORDERED_DAY * dayLength && !canWrapAtEnd) {
          translator.addKeyRanges(scan, columnIndex, List.of(range));
        }
      }
    }
  }

  /** Returns inclusive bounds of the values of {@code column} that pass the filters. */
  private KeyRange findRange(Column column, EvaluationContext context) {
    long minimum = Long.MIN_VALUE;
    long maximum = Long.MAX_VALUE;
    Expression reference = new Expression.ColumnReference(column);
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Expression.Comparison(var operator, var left, var right)
          && (left.equals(reference) || right.equals(reference))) {
        Expression operand = left.equals(reference) ? right : left;
        if (isConstant(operand)
            && ExpressionCompiler.evaluateConstant(operand, context) instanceof Long bound) {
          switch (left.equals(reference) ? operator : operator.swapOperands()) {
            case GREATER, GREATER_OR_EQUAL -> minimum = Math.max(minimum, bound);
            case LESS, LESS_OR_EQUAL -> maximum = Math.min(maximum, bound);
            default -> {}
          }
        }
      }
    }
    return new KeyRange(minimum, maximum);
  }

  static boolean isConstant(Expression expression) {
    return expression instanceof Expression.Parameter || expression instanceof Expression.Literal;
  }
}
