package dev.shunter.core.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.concurrent.CountingMeter;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

final class UnicodeTextTest {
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
      assertThat(CountingMeter.countChecks(() -> function.apply(text))).isGreaterThan(50);
    }
    assertThat(UnicodeText.capitalizeWords("éCOLE 1st o'neil")).isEqualTo("École 1st O'Neil");
  }
}
