package dev.shunter.connector.clickhouse.pruning;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.dialect.ClickHouseCalendar;
import dev.shunter.connector.clickhouse.dialect.ClickHouseValues;
import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.dialect.ScanTranslator;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.sql.compensation.Calendars;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A scan, with the conjuncts of the filters directly above it. */
public record FilteredScan(Scan scan, List<Expression> conjuncts) {

  /**
   * Covers a conversion, which moves a value by less than a day, and the rounding of a bound to a
   * day.
   */
  private static final long CONVERSION_MARGIN_DAYS = 2;

  private static final long MAXIMUM_DAY = LocalDate.of(9999, 1, 1).toEpochDay();
  private static final Set<ComparisonOperator> LOWER_BOUND_OPERATORS =
      Set.of(
          ComparisonOperator.EQUAL,
          ComparisonOperator.GREATER,
          ComparisonOperator.GREATER_OR_EQUAL);

  /**
   * Lists the scans of {@code fragment}. One that occurs twice has no conjuncts, since a hint
   * applies to both.
   */
  public static List<FilteredScan> listScans(PlanNode fragment) {
    List<FilteredScan> scans = collectScans(fragment);
    return scans.stream()
        .map(
            scan ->
                scans.stream().filter(other -> other.scan.equals(scan.scan)).count() > 1
                    ? new FilteredScan(scan.scan, List.of())
                    : scan)
        .toList();
  }

  private static List<FilteredScan> collectScans(PlanNode fragment) {
    List<Expression> conjuncts = new ArrayList<>();
    PlanNode input = fragment;
    while (input instanceof Filter filter) {
      conjuncts.addAll(Expressions.splitConjuncts(filter.predicate()));
      input = filter.input();
    }
    return input instanceof Scan scan
        ? List.of(new FilteredScan(scan, conjuncts))
        : Plans.getChildren(input).stream().flatMap(child -> collectScans(child).stream()).toList();
  }

  /**
   * Lets ClickHouse prune by date and time columns where it cannot use the filter itself: under a
   * zone conversion, or because a key such as {@code toDate(column)} wraps around. The latter is
   * exact for a range in which no value wraps.
   */
  public void addTemporalRanges(EvaluationContext context, ScanTranslator translator) {
    for (int position = 0; position < scan.columns().size(); position++) {
      int columnIndex = scan.columnIndexes().get(position);
      String storageType =
          ClickHouseTable.getSqlTable(scan.table()).storageTypes().get(columnIndex);
      String typeName = NativeType.parse(storageType).name();
      if (typeName.startsWith("Date")) {
        Column column = scan.columns().get(position);
        KeyRange range = findRange(column, context);
        boolean isConverted =
            conjuncts.stream()
                .flatMap(conjunct -> Expressions.getChildren(conjunct).stream())
                .anyMatch(operand -> countConversions(operand, column) > 0);
        if (NativeType.isKeyOperand(storageType)
            ? canPrune(scan.table(), columnIndex, List.of(range))
            : isConverted && range.minimumKey() > Long.MIN_VALUE) {
          translator.addKeyRanges(scan, columnIndex, List.of(range));
        }
      }
    }
  }

  /**
   * Lets ClickHouse prune by the comparisons with constants, if the filter cannot reach the scan.
   */
  public void addKeyComparisons(EvaluationContext context, ScanTranslator translator) {
    if (!translator.needsKeyComparisons(scan)) {
      return;
    }
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Expression.Comparison(var operator, var left, var right)
          && isConstant(left) != isConstant(right)) {
        addKeyComparison(
            isConstant(left) ? right : left,
            isConstant(left) ? operator.swapOperands() : operator,
            Collections.singletonList(
                ExpressionCompiler.evaluateConstant(isConstant(left) ? left : right, context)),
            translator);
      } else if (conjunct
              instanceof Expression.ArrayComparison(var operator, var isAll, var operand, var array)
          && operator == ComparisonOperator.EQUAL
          && !isAll
          && isConstant(array)
          && ExpressionCompiler.evaluateConstant(array, context) instanceof List<?> values) {
        addKeyComparison(operand, operator, values, translator);
      }
    }
  }

  private void addKeyComparison(
      Expression operand, ComparisonOperator operator, List<?> values, ScanTranslator translator) {
    Expression key =
        operand instanceof Expression.Cast(var input, var type)
                && Types.isInteger(input.type())
                && Types.isInteger(type)
            ? input
            : operand;
    if (key instanceof Expression.ColumnReference(var column) && scan.columns().contains(column)) {
      translator.addKeyComparison(
          scan, scan.columnIndexes().get(scan.columns().indexOf(column)), operator, values);
    }
  }

  /** Tests whether no key such as {@code toDate(column)} wraps around within {@code ranges}. */
  public static boolean canPrune(Table table, int columnIndex, List<KeyRange> ranges) {
    String storageType = ClickHouseTable.getSqlTable(table).storageTypes().get(columnIndex);
    String typeName = NativeType.parse(storageType).name();
    long dayLength = getDayLength(table.columns().get(columnIndex).type());
    if (ClickHouseTable.getHandle(table)
        .pruning()
        .inexactColumns()
        .contains(table.columns().get(columnIndex).name())) {
      return false;
    }
    return !(NativeType.isKeyOperand(storageType) && typeName.startsWith("Date"))
        || ranges.stream()
            .allMatch(
                range ->
                    range.minimumKey() >= ClickHouseCalendar.FIRST_ORDERED_DAY * dayLength
                        && (range.maximumKey() <= ClickHouseCalendar.LAST_ORDERED_DAY * dayLength
                            || typeName.equals("DateTime")));
  }

  /** Tests whether a filter reads the table's column with {@code columnIndex}. */
  boolean isRestricted(int columnIndex) {
    int position = scan.columnIndexes().indexOf(columnIndex);
    return position >= 0
        && conjuncts.stream()
            .anyMatch(
                conjunct ->
                    Expressions.collectColumns(conjunct).contains(scan.columns().get(position)));
  }

  /**
   * Returns disjoint, ascending ranges with all values of {@code column} that pass, or null if it
   * is unbounded.
   */
  public @Nullable List<KeyRange> findValueRanges(Column column, EvaluationContext context) {
    for (Expression conjunct : conjuncts) {
      if (conjunct
              instanceof
              Expression.ArrayComparison(
                  var operator,
                  var isAll,
                  Expression.ColumnReference(var operand),
                  var array)
          && operator == ComparisonOperator.EQUAL
          && !isAll
          && operand.equals(column)
          && isConstant(array)
          && ExpressionCompiler.evaluateConstant(array, context) instanceof List<?> values) {
        return values.stream()
            .filter(Objects::nonNull)
            .map(Long.class::cast)
            .sorted()
            .distinct()
            .map(value -> new KeyRange(value, value))
            .toList();
      }
    }
    KeyRange range = findRange(column, context);
    return range.equals(new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE)) ? null : List.of(range);
  }

  /** Returns inclusive bounds of the values of {@code column} that pass the filters. */
  private KeyRange findRange(Column column, EvaluationContext context) {
    long minimum = Long.MIN_VALUE;
    long maximum = Long.MAX_VALUE;
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Expression.Comparison(var operator, var left, var right)
          && isConstant(left) != isConstant(right)) {
        Expression constant = isConstant(left) ? left : right;
        int conversionCount = countConversions(isConstant(left) ? right : left, column);
        if (conversionCount >= 0
            && ExpressionCompiler.evaluateConstant(constant, context) instanceof Long value) {
          long day = value / getDayLength(constant.type());
          if (conversionCount > 0 && (day < -MAXIMUM_DAY || day > MAXIMUM_DAY)) {
            continue;
          }
          long bound = conversionCount == 0 ? value : day * getDayLength(column.type());
          long margin = conversionCount * CONVERSION_MARGIN_DAYS * getDayLength(column.type());
          ComparisonOperator direction = isConstant(left) ? operator.swapOperands() : operator;
          if (LOWER_BOUND_OPERATORS.contains(direction)) {
            minimum = Math.max(minimum, bound - margin);
          }
          if (LOWER_BOUND_OPERATORS.contains(direction.swapOperands())) {
            maximum = Math.min(maximum, bound + margin);
          }
        }
      }
    }
    return new KeyRange(minimum, maximum);
  }

  /**
   * Counts the casts and zone conversions that lead from {@code column} to {@code operand};
   * negative if none do.
   */
  private static int countConversions(Expression operand, Column column) {
    return switch (operand) {
      case Expression.ColumnReference(var referenced) when referenced.equals(column) -> 0;
      case Expression.Cast(var input, var type)
          when ClickHouseValues.isTemporal(type) && ClickHouseValues.isTemporal(input.type()) ->
          1 + countConversions(input, column);
      case Expression.Call call when call.function().getName().equals("timezone") ->
          1 + countConversions(call.arguments().getLast(), column);
      default -> Integer.MIN_VALUE;
    };
  }

  private static long getDayLength(Type type) {
    return type.kind() == TypeKind.DATE ? 1 : Calendars.MICROSECONDS_PER_DAY;
  }

  private static boolean isConstant(Expression expression) {
    return expression instanceof Expression.Parameter || expression instanceof Expression.Literal;
  }
}
