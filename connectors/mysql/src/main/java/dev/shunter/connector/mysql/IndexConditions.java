package dev.shunter.connector.mysql;

import dev.shunter.connector.sql.Placeholders;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.SqlExpression.Stored;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Derives the conditions on stored columns that let one statement use indexes. They may match too
 * many rows, such as 'A ' for 'a', so each accompanies the exact condition.
 */
final class IndexConditions {
  /**
   * @param column the searchable column whose value {@code value} is, if any
   * @param isHidden whether the text of {@code value} keeps the optimizer from using that column
   */
  private record Operand(SqlExpression value, @Nullable Stored column, boolean isHidden) {}

  private static final Pattern PREFIX = Pattern.compile("([A-Za-z0-9 @.:/+#-]+)[A-Za-z0-9]");

  private final Placeholders placeholders;
  private final Map<String, Stored> columnsByCanonicalText = new HashMap<>();

  IndexConditions(Placeholders placeholders) {
    this.placeholders = placeholders;
  }

  /** Records a searchable column whose canonical form hides it from the optimizer. */
  void addColumn(String canonicalText, Stored column) {
    columnsByCanonicalText.put(canonicalText, column);
  }

  boolean hasColumn(String canonicalText) {
    return columnsByCanonicalText.containsKey(canonicalText);
  }

  /** Returns null unless {@code condition} tests a column that its translation hides. */
  @Nullable String findCondition(
      Expression condition, Function<Expression, SqlExpression> translator) {
    return switch (condition) {
      case And(var operands) -> findConnective(" AND ", operands, translator);
      case Or(var operands) -> findConnective(" OR ", operands, translator);
      case Comparison(var operator, var left, var right)
          when operator != ComparisonOperator.NOT_EQUAL
              && operator != ComparisonOperator.DISTINCT -> {
        Operand first = translateOperand(left, translator);
        Operand second = translateOperand(right, translator);
        yield first.column == null
            ? findComparison(operator.swapOperands(), second, first)
            : findComparison(operator, first, second);
      }
      case ArrayComparison(var operator, var isAll, var value, var array)
          when operator == ComparisonOperator.EQUAL && !isAll ->
          findMembership(translateOperand(value, translator), translator.apply(array));
      case Call(var function, var arguments, var _)
          when function.getName().equals("~~") || function.getName().equals("starts_with") ->
          findPrefixTest(
              translator.apply(arguments.getFirst()), translator.apply(arguments.getLast()));
      case ColumnReference flag -> findFlagTest(translator.apply(flag), 1);
      case Not(ColumnReference flag) -> findFlagTest(translator.apply(flag), 0);
      case IsNull(ColumnReference value) -> findNullTest(translator.apply(value));
      default -> null;
    };
  }

  /** An operand without an index condition stands for itself. */
  private @Nullable String findConnective(
      String keyword, List<Expression> operands, Function<Expression, SqlExpression> translator) {
    StringJoiner text = new StringJoiner(keyword, "(", ")");
    boolean hasIndexCondition = false;
    for (Expression operand : operands) {
      String condition = findCondition(operand, translator);
      hasIndexCondition |= condition != null;
      text.add(condition == null ? translator.apply(operand).text() : condition);
    }
    return hasIndexCondition ? text.toString() : null;
  }

  private Operand translateOperand(
      Expression expression, Function<Expression, SqlExpression> translator) {
    SqlExpression value = translator.apply(expression);
    if (columnsByCanonicalText.get(value.text()) instanceof Stored column) {
      return new Operand(value, column, true);
    }
    // An integer is widened for a comparison with a BIGINT UNSIGNED or a DECIMAL.
    boolean isWidened = expression instanceof Cast && expression.type().equals(Type.NUMERIC);
    Stored stored =
        isWidened ? translator.apply(((Cast) expression).operand()).stored() : value.stored();
    return stored != null && StorageType.isExactNumber(stored.storageType())
        ? new Operand(value, stored, isWidened)
        : new Operand(value, null, false);
  }

  private static @Nullable String findComparison(
      ComparisonOperator operator, Operand left, Operand right) {
    if (left.column == null || (!left.isHidden && !right.isHidden)) {
      return null;
    }
    StorageType storage = StorageType.parseText(left.column.storageType());
    boolean isEquality = operator == ComparisonOperator.EQUAL;
    String bound = null;
    if (right.value.constant() instanceof Constant constant) {
      isEquality |= operator == ComparisonOperator.NOT_DISTINCT;
      if (!constant.isKnown()) {
        bound = isEquality || !Types.isString(right.value.type()) ? right.value.text() : null;
      } else if (constant.value() instanceof Object value) {
        bound =
            isEquality
                ? IndexLiterals.findKey(storage, value, right.value.type())
                : IndexLiterals.findBound(storage, value, right.value.type());
      }
    } else if (right.column != null
        && operator != ComparisonOperator.NOT_DISTINCT
        && (isEquality
            || storage.isTemporal()
            || StorageType.isExactNumber(left.column.storageType()))
        && isComparable(left.column, right.column)) {
      bound = right.column.text();
    }
    return bound == null
        ? null
        : left.column.text() + " " + (isEquality ? "=" : operator.getSymbol()) + " " + bound;
  }

  private @Nullable String findMembership(Operand operand, SqlExpression array) {
    if (operand.column == null || !operand.isHidden || array.constant() == null) {
      return null;
    }
    if (!(array.constant().value() instanceof List<?> elements)) {
      return array.constant().isKnown() ? null : operand.column.text() + " IN " + array.text();
    }
    StorageType storage = StorageType.parseText(operand.column.storageType());
    StringJoiner list = new StringJoiner(", ").setEmptyValue(IndexLiterals.NO_MATCH);
    for (Object element : elements.stream().filter(Objects::nonNull).toList()) {
      String key = IndexLiterals.findKey(storage, element, operand.value.type());
      if (key == null) {
        return null;
      }
      if (!key.equals(IndexLiterals.NO_MATCH)) {
        list.add(key);
      }
    }
    return operand.column.text() + " IN (" + placeholders.addLiteral(list.toString()) + ")";
  }

  /**
   * Omits the prefix's last letter or digit. In some collations, the server's range for LIKE 'a%'
   * lacks 'a' followed by an emoji.
   */
  private @Nullable String findPrefixTest(SqlExpression value, SqlExpression pattern) {
    if (!(columnsByCanonicalText.get(value.text()) instanceof Stored column)
        || !StorageType.parseText(column.storageType()).isCharacterString()
        || pattern.constant() == null
        || !(pattern.constant().value() instanceof String text)) {
      return null;
    }
    Matcher prefix = PREFIX.matcher(text);
    return prefix.lookingAt()
        ? column.text() + " LIKE " + Literals.formatText(prefix.group(1) + "%")
        : null;
  }

  private @Nullable String findFlagTest(SqlExpression flag, int bit) {
    return columnsByCanonicalText.get(flag.text()) instanceof Stored column
        ? column.text() + " = " + bit
        : null;
  }

  private @Nullable String findNullTest(SqlExpression value) {
    if (!(columnsByCanonicalText.get(value.text()) instanceof Stored column)) {
      return null;
    }
    StorageType storage = StorageType.parseText(column.storageType());
    return storage.invalidDates() == StorageType.InvalidDates.ZERO
        ? "(" + column.text() + " IS NULL OR " + storage.formatZeroTest(column.text()) + ")"
        : null;
  }

  private static boolean isComparable(Stored first, Stored second) {
    StorageType left = StorageType.parseText(first.storageType());
    StorageType right = StorageType.parseText(second.storageType());
    if (left.hasLabels() || right.hasLabels()) {
      // The server would look up only the first of the labels 'a' and 'A'.
      return false;
    }
    if (!left.collation().isEmpty()) {
      return left.collation().equals(right.collation()) && !left.collation().startsWith("ascii");
    }
    return left.name().equals(right.name())
        || (StorageType.isExactNumber(first.storageType())
            && StorageType.isExactNumber(second.storageType()));
  }
}
