package dev.shunter.core.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.concurrent.CountingMeter;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.type.Type;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** KC14. */
final class FunctionCancellationTest {
  @Test
  void checksForCancellationWithinADivisorOfLongNumerics() {
    BigDecimal divisor = BigDecimal.valueOf(11).pow(100);
    BigDecimal left = BigDecimal.valueOf(7).pow(5000).multiply(divisor);
    BigDecimal right = BigDecimal.valueOf(3).pow(9000).multiply(divisor);

    assertThat(callFunction("gcd", Type.NUMERIC, left.negate(), right)).isEqualTo(divisor);
    for (String name : List.of("gcd", "lcm")) {
      assertThat(CountingMeter.countChecks(() -> callFunction(name, Type.NUMERIC, left, right)))
          .as(name)
          .isGreaterThan(50);
    }
  }

  @Test
  void checksForCancellationWithinADigest() {
    assertThat(callFunction("md5", Type.TEXT, "a".repeat(1_000_000)))
        .isEqualTo("7707d6ae4e027c70eea2a935c2296f21");
    assertThat(
            CountingMeter.countChecks(() -> callFunction("sha512", Type.BYTEA, new byte[4 << 20])))
        .isGreaterThan(50);
  }

  private static @Nullable Object callFunction(String name, Type type, Object... arguments) {
    return BuiltInFunctions.getRegistry()
        .resolveScalar(name, Collections.nCopies(arguments.length, type))
        .function()
        .apply(arguments, new EvaluationContext(List.of(), ZoneOffset.UTC, 0, null));
  }
}
