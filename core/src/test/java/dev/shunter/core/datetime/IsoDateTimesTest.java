package dev.shunter.core.datetime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.type.Type;
import java.time.ZoneId;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IsoDateTimesTest {
  /** A leading space sends a text through the general parser. */
  @Test
  void agreesWithTheGeneralParser() {
    Random random = new Random(1);
    List<String> examples =
        List.of(
            "2024-02-29",
            "0001-01-01 00:00:00+15:59",
            "2024-03-31 02:30:00",
            "2024-10-27T02:30:00.123456",
            "1890-12-31 23:59:59.5-03",
            "9999-12-31T23:59:59Z");
    String alphabet = "0123456789012345-+:. TZ";
    int matchCount = 0;
    for (int run = 0; run < 100_000; run++) {
      char[] characters = examples.get(random.nextInt(examples.size())).toCharArray();
      for (int change = random.nextInt(3); change > 0; change--) {
        characters[random.nextInt(characters.length)] =
            alphabet.charAt(random.nextInt(alphabet.length()));
      }
      String text = new String(characters);
      ZoneId zone = TimeZones.parse(random.nextBoolean() ? "Europe/Berlin" : "UTC");
      for (Type type : List.of(Type.DATE, Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
        long value = IsoDateTimes.parse(type.kind(), text, zone);
        if (value != IsoDateTimes.NO_MATCH) {
          assertThat(value).as(text).isEqualTo(DateTimeParser.parse(type, " " + text, zone));
          matchCount++;
        }
      }
    }
    assertThat(matchCount).isGreaterThan(50_000);
  }
}
