package dev.shunter.connector.clickhouse.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChangeTokenTest {
  private static final ChangeToken EARLIER = parseToken("all_1_1_0=10 all_3_3_0=5");

  @Test
  void ignoresAMergeOfEarlierParts() {
    assertThat(parseToken("all_1_3_1=15").hasSameRows(EARLIER)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"all_4_4_0=1", "all_2_2_0=1", "other_0_0_0=1"})
  void separatesALaterInsertFromTheEarlierRows(String insertedPart) {
    ChangeToken token = parseToken("all_1_1_0=10 all_3_3_0=5 " + insertedPart);
    assertThat(token.hasSameRows(EARLIER)).isFalse();
    assertThat(token.findEarlierRows(EARLIER)).isEqualTo(EARLIER);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "all_1_1_0=10 all_3_4_1=6",
        "all_1_3_1=16",
        "all_1_1_0_4=10 all_3_3_0=5",
        "all_1_3_1_4=2"
      })
  void coversButCannotSeparateRowsThatWereMixedOrMutated(String parts) {
    assertThat(parseToken(parts).findEarlierRows(EARLIER)).isNull();
    assertThat(parseToken(parts).coversParts(EARLIER, true)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "all_3_3_0=5",
        "all_1_3_1=14",
        "all_1_1_0=11 all_3_3_0=5",
        "all_4_4_0=15",
        "all_1_3_1=15 patch-a-all_4_4_0_3=1"
      })
  void detectsDroppedAndPatchedParts(String parts) {
    assertThat(parseToken(parts).coversParts(EARLIER, true)).isFalse();
    assertThat(parseToken(parts).hasSameRows(EARLIER)).isFalse();
  }

  private static ChangeToken parseToken(String parts) {
    return new ChangeToken(
        "",
        Pattern.compile("(\\S+)=(\\d+)")
            .matcher(parts)
            .results()
            .map(part -> Part.parse(part.group(1), Long.parseLong(part.group(2))))
            .toList());
  }
}
