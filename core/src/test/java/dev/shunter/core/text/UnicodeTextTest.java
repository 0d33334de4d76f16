package dev.shunter.core.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.concurrent.WorkMeter;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class UnicodeTextTest {
  private static final class CountingMeter extends WorkMeter {
    private int checkCount;

    @Override
    public void checkLimits() {
      checkCount++;
    }

    int countChecks(UnaryOperator<String> function, String text) {
      runAsCurrent(() -> function.apply(text));
      return checkCount;
    }
  }

  /** KC14 = KA38. */
  @Test
  void checksForCancellationWithinALongText() {
    String text = "ab 😀".repeat(200_000);
    for (UnaryOperator<String> function :
        List.<UnaryOperator<String>>of(
            UnicodeText::toLowerCase,
            UnicodeText::toUpperCase,
            UnicodeText::foldCase,
            UnicodeText::capitalizeWords)) {
      assertThat(new CountingMeter().countChecks(function, text)).isGreaterThan(50);
    }
    assertThat(UnicodeText.capitalizeWords("éCOLE 1st o'neil")).isEqualTo("École 1st O'Neil");
  }
}
