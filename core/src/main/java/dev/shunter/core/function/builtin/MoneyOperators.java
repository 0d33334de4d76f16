package dev.shunter.core.function.builtin;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FunctionDefinitions;
import java.util.List;
import java.util.function.LongSupplier;

/** Arithmetic on the money type. */
final class MoneyOperators {
  private MoneyOperators() {}

  static void defineAll(FunctionDefinitions fallible) {
    fallible.define("+(money, money) money", MoneyOperators::addAmounts);
    fallible.define(
        "-(money, money) money",
        (Long left, Long right) -> computeExactly(() -> Math.subtractExact(left, right)));
    fallible.define(
        "/(money, money) float8",
        (Long left, Long right) -> {
          checkDivisor(right == 0);
          return left.doubleValue() / right.doubleValue();
        });
    for (String type : List.of("int2", "int4", "int8")) {
      for (String operands : List.of("money, " + type, type + ", money")) {
        fallible.define(
            "*(" + operands + ") money",
            (Long left, Long right) -> computeExactly(() -> Math.multiplyExact(left, right)));
      }
      fallible.define(
          "/(money, " + type + ") money",
          (Long cents, Long divisor) -> {
            checkDivisor(divisor == 0);
            return computeExactly(() -> Math.divideExact(cents, divisor));
          });
    }
    for (String type : List.of("float4", "float8")) {
      fallible.define(
          "*(money, " + type + ") money",
          (Long cents, Double factor) -> roundCents(cents * factor));
      fallible.define(
          "*(" + type + ", money) money",
          (Double factor, Long cents) -> roundCents(cents * factor));
      fallible.define(
          "/(money, " + type + ") money",
          (Long cents, Double divisor) -> {
            checkDivisor(divisor == 0);
            return roundCents(cents / divisor);
          });
    }
  }

  private static long addAmounts(long left, long right) {
    return computeExactly(() -> Math.addExact(left, right));
  }

  private static long roundCents(double cents) {
    if (!(cents >= -0x1p63 && cents < 0x1p63)) {
      throw createRangeError();
    }
    return (long) Math.rint(cents);
  }

  private static long computeExactly(LongSupplier operation) {
    try {
      return operation.getAsLong();
    } catch (ArithmeticException _) {
      throw createRangeError();
    }
  }

  private static void checkDivisor(boolean isZero) {
    if (isZero) {
      throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
  }

  private static SqlException createRangeError() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "money out of range");
  }
}
