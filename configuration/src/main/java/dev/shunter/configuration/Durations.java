package dev.shunter.configuration;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations in the notation of PostgreSQL's settings, such as {@code 250ms} or {@code 10min}. */
public final class Durations {
  private static final Pattern FORMAT =
      Pattern.compile("([0-9]{1,10}(?:\\.[0-9]+)?) *(d|h|min|m|s|ms)");
  private static final Map<String, Long> UNIT_MILLISECONDS = new LinkedHashMap<>();

  static {
    UNIT_MILLISECONDS.put("d", 86_400_000L);
    UNIT_MILLISECONDS.put("h", 3_600_000L);
    UNIT_MILLISECONDS.put("min", 60_000L);
    UNIT_MILLISECONDS.put("s", 1_000L);
    UNIT_MILLISECONDS.put("ms", 1L);
  }

  private Durations() {}

  /** Parses a duration of at most 2^31 - 1 milliseconds. Only {@code 0} needs no unit. */
  public static Duration parse(String text) {
    if (text.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = FORMAT.matcher(text);
    if (matcher.matches()) {
      // The unit "m" is a synonym of "min".
      long unit = UNIT_MILLISECONDS.getOrDefault(matcher.group(2), 60_000L);
      long milliseconds = Math.round(Double.parseDouble(matcher.group(1)) * unit);
      if (milliseconds <= Integer.MAX_VALUE) {
        return Duration.ofMillis(milliseconds);
      }
    }
    throw new IllegalArgumentException(
        "expected a duration such as 500ms, 30s or 10min, up to 24d");
  }

  /** Formats a duration in the largest unit that divides it. */
  public static String format(Duration duration) {
    long milliseconds = duration.toMillis();
    return UNIT_MILLISECONDS.entrySet().stream()
        .filter(unit -> milliseconds > 0 && milliseconds % unit.getValue() == 0)
        .map(unit -> milliseconds / unit.getValue() + unit.getKey())
        .findFirst()
        .orElse("0");
  }

  /** As {@link #parse}, but a number without a unit counts milliseconds, as in SET. */
  public static Duration parseSetting(String text) {
    return parse(text.matches("[0-9.]+") ? text + "ms" : text);
  }
}
