package dev.shunter.planner.graph;

import dev.shunter.core.datetime.DateTimeUnit;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a truncated timestamp from which a function gives the same result as from the timestamp.
 */
final class TimeBuckets {
  private static final Pattern DATE_FORMAT =
      Pattern.compile("(?i)(FM|[YI]YYY|YY|MM|MON(TH)?|DD|DAY|DY|IW|WW|Q|[-/., ])*+");

  private TimeBuckets() {}

  /**
   * Returns {@code expression} over its timestamp truncated to a day or a minute, or null if that
   * is not exact.
   */
  static @Nullable Expression truncateArgument(Expression expression) {
    List<Expression> timestamps =
        Expressions.getChildren(expression).stream()
            .filter(child -> child.type().kind() == TypeKind.TIMESTAMP)
            .toList();
    String unit = timestamps.size() == 1 ? findTruncationUnit(expression) : null;
    if (unit == null) {
      return null;
    }
    ScalarFunction truncation =
        FunctionRegistry.getBuiltIn()
            .resolveScalar("date_trunc", List.of(Type.TEXT, Type.TIMESTAMP))
            .function();
    return Expressions.mapChildren(
        expression,
        child ->
            timestamps.contains(child)
                ? new Call(truncation, List.of(new Literal(unit, Type.TEXT), child), Type.TIMESTAMP)
                : child);
  }

  private static @Nullable String findTruncationUnit(Expression expression) {
    if (!(expression instanceof Call(var function, var arguments, _))) {
      return expression instanceof Cast && expression.type().kind() == TypeKind.DATE ? "day" : null;
    }
    return switch (function.getName()) {
      case "to_char" ->
          arguments.getLast() instanceof Literal(String format, _)
                  && DATE_FORMAT.matcher(format).matches()
              ? "day"
              : null;
      case "date_trunc", "extract", "date_part" -> {
        DateTimeUnit unit =
            arguments.getFirst() instanceof Literal(String name, _)
                ? DateTimeUnit.findByName(name)
                : null;
        yield switch (unit) {
          case HOUR, MINUTE -> "minute";
          case DAY,
              WEEK,
              MONTH,
              QUARTER,
              YEAR,
              DAY_OF_WEEK,
              ISO_DAY_OF_WEEK,
              DAY_OF_YEAR,
              ISO_YEAR ->
              "day";
          case null, default -> null;
        };
      }
      default -> null;
    };
  }
}
