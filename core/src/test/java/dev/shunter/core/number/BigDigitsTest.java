package dev.shunter.core.number;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.concurrent.WorkMeter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BigDigitsTest {
  private static final class CancelledMeter extends WorkMeter {
    @Override
    public void checkLimits() {
      throw new CancellationException();
    }

    Object runAction(Supplier<Object> action) {
      return runAsCurrent(action);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"D", "-D", "+D.D", "-.D", "-ZD.Z", "-0.ZD", "DZ.", "D.De-77", "-DE+5", "Z.Z"})
  void convertsAsTheJdkDoes(String pattern) {
    String text =
        pattern
            .replace("D", BigInteger.valueOf(7).pow(5000).toString())
            .replace("Z", "0".repeat(5001));
    BigDecimal expected = new BigDecimal(text);
    assertThat(BigDigits.parseDecimal(text)).isEqualTo(expected);
    assertThat(BigDigits.formatDecimal(expected)).isEqualTo(expected.toPlainString());
  }

  @Test
  void cancelsTheConversionOfALongNumeric() {
    CancelledMeter meter = new CancelledMeter();
    assertThatThrownBy(() -> meter.runAction(() -> Numerics.parse("7".repeat(100_000))))
        .isInstanceOf(CancellationException.class);
    assertThatThrownBy(
            () -> meter.runAction(() -> Numerics.format(BigDecimal.valueOf(7).pow(100_000))))
        .isInstanceOf(CancellationException.class);
  }
}
