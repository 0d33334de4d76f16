package dev.shunter.connector.clickhouse.dialect;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.Aggregation;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.type.Type;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The window functions that navigate or divide a partition. ClickHouse's own read only their frame,
 * skip NULLs, or return a type's default value for a missing row.
 *
 * @param unifier converts values to one type of the engine, and refuses an unsupported type
 */
record ClickHouseWindows(Aggregation call, UnaryOperator<List<SqlExpression>> unifier) {
  private static final String PARTITION_FRAME =
      "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING";

  /** Returns null for any other function. */
  @Nullable SqlExpression findFunction() {
    if (call.overClause().isEmpty()) {
      return null;
    }
    String over = call.formatOverClause(PARTITION_FRAME);
    String rowCount = "toInt64(count(*)" + over + ")";
    return switch (call.name()) {
      case "lag", "lead" -> translateOffset(over);
      case "first_value" -> selectValue("nth_value(%s, 1)");
      case "nth_value" -> selectValue("nth_value(%s, " + readInteger(1, 1) + ")");
      case "last_value" -> selectValue("last_value(%s) RESPECT NULLS");
      case "percent_rank" ->
          new SqlExpression(
              "((rank()%s - 1) / greatest(%s - 1, 1))".formatted(call.overClause(), rowCount),
              Type.DOUBLE);
      case "cume_dist" ->
          new SqlExpression("(count(*)" + call.overClause() + " / " + rowCount + ")", Type.DOUBLE);
      case "ntile" -> translateTile("(toInt64(row_number()" + over + ") - 1)", rowCount);
      default -> null;
    };
  }

  private SqlExpression translateOffset(String over) {
    List<SqlExpression> arguments = call.arguments();
    String function =
        "%sInFrame(%%s, %d)".formatted(call.name(), arguments.size() > 1 ? readInteger(1, 0) : 1);
    if (arguments.size() < 3) {
      return selectValue(function, over, unifier.apply(arguments.subList(0, 1)).getFirst());
    }
    List<SqlExpression> values = unifier.apply(List.of(arguments.getFirst(), arguments.getLast()));
    SqlExpression found = selectValue(function, over, values.getFirst());
    String choice = "if(" + formatCall(function, "1", over) + " IS NULL, ";
    SqlExpression result =
        new SqlExpression(
            choice + values.getLast().text() + ", " + found.text() + ")", found.type());
    return values.stream().allMatch(value -> value.displayScale() == null)
        ? result
        : result.withDisplayScale(
            choice + values.getLast().getScaleText() + ", " + found.getScaleText() + ")");
  }

  /** The first {@code rowCount % tileCount} tiles have one more row than the others. */
  private SqlExpression translateTile(String rowIndex, String rowCount) {
    return new SqlExpression(
        ("toInt32(1 + greatest(intDiv(%1$s, intDiv(%2$s, %3$d) + 1),"
                + " if(%2$s < %3$d, 0, intDiv(%1$s - %2$s %% %3$d, greatest(intDiv(%2$s, %3$d), 1)))))")
            .formatted(rowIndex, rowCount, readInteger(0, 1)),
        Type.INTEGER);
  }

  private SqlExpression selectValue(String function) {
    return selectValue(
        function, call.overClause(), unifier.apply(call.arguments().subList(0, 1)).getFirst());
  }

  private static SqlExpression selectValue(String function, String over, SqlExpression value) {
    String scale = value.displayScale();
    return new SqlExpression(formatCall(function, value.text(), over), value.type())
        .withDisplayScale(scale == null ? null : formatCall(function, scale, over));
  }

  private static String formatCall(String function, String argument, String over) {
    return "(" + function.formatted("toNullable(" + argument + ")") + over + ")";
  }

  /** Returns a constant argument; while its value is unknown, {@code minimum}. */
  private long readInteger(int argumentIndex, long minimum) {
    Constant constant = call.arguments().get(argumentIndex).constant();
    if (constant == null) {
      throw new UnsupportedPushdownException("an argument that is not constant");
    }
    long value = constant.value() instanceof Long number ? number : minimum - 1;
    requireSupport(!constant.isKnown() || value >= minimum, "the argument " + constant.value());
    return Math.max(value, minimum);
  }
}
