package dev.shunter.core.datetime;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The offsets and abbreviations of one zone, from a TZif file of version 2 or later (RFC 9636). */
final class ZoneFile {
  private static final int COUNTS_POSITION = 20;
  private static final int SECONDS_PER_DAY = 86_400;
  private static final String NAME = "<?((?<=<)[^>]+|[A-Za-z]+)>?";
  private static final String TIME = "[+-]?[\\d:]+";
  private static final String RULE = ",M(\\d+)\\.(\\d)\\.(\\d)(?:/(" + TIME + "))?";

  /**
   * The footer of a zone that changes its offset every year, such as CET-1CEST,M3.5.0,M10.5.0/3.
   */
  private static final Pattern YEARLY_RULES =
      Pattern.compile(NAME + "(" + TIME + ")" + NAME + "(" + TIME + ")?" + RULE + RULE);

  private record Period(ZoneOffset offset, String abbreviation, boolean isDaylightSaving) {}

  private final NavigableMap<Long, Period> periodsByStartSecond = new TreeMap<>();
  private final List<ZoneOffsetTransitionRule> yearlyRules = new ArrayList<>();
  private final Map<ZoneOffset, Period> yearlyPeriods = new HashMap<>();
  private final Map<String, NavigableMap<Long, Period>> periodsByAbbreviation =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final ZoneRules rules;

  ZoneFile(byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes);
    readBlock(input, Integer.BYTES);
    periodsByStartSecond.clear();
    readBlock(input, Long.BYTES);
    String footer = StandardCharsets.US_ASCII.decode(input).toString().strip();
    if (footer.contains(",")) {
      readYearlyRules(footer);
    }
    rules = createRules();
    periodsByStartSecond.forEach(
        (start, period) -> {
          var periods =
              periodsByAbbreviation.computeIfAbsent(
                  period.abbreviation(), _ -> new TreeMap<>(Map.of(Long.MIN_VALUE, period)));
          if (!periods.lastEntry().getValue().equals(period)) {
            periods.put(start + period.offset().getTotalSeconds(), period);
          }
        });
  }

  ZoneRules getRules() {
    return rules;
  }

  String getAbbreviation(long epochSecond) {
    return getPeriod(epochSecond).abbreviation();
  }

  boolean isDaylightSaving(long epochSecond) {
    return getPeriod(epochSecond).isDaylightSaving();
  }

  /** Returns the latest meaning of {@code abbreviation} at a local time, or else its first one. */
  @Nullable ZoneOffset findOffset(String abbreviation, long localSecond) {
    var periods = periodsByAbbreviation.get(abbreviation);
    return periods == null ? null : periods.floorEntry(localSecond).getValue().offset();
  }

  boolean isFixedStandardTime(String abbreviation) {
    var periods = periodsByAbbreviation.get(abbreviation);
    return periods != null
        && periods.size() == 1
        && !periods.firstEntry().getValue().isDaylightSaving();
  }

  private Period getPeriod(long epochSecond) {
    return (!yearlyRules.isEmpty() && epochSecond > periodsByStartSecond.lastKey())
        ? Objects.requireNonNull(
            yearlyPeriods.get(rules.getOffset(Instant.ofEpochSecond(epochSecond))))
        : periodsByStartSecond.floorEntry(epochSecond).getValue();
  }

  /** Reads a header and its data block, whose times have {@code timeSize} bytes. */
  private void readBlock(ByteBuffer input, int timeSize) {
    input.position(input.position() + COUNTS_POSITION);
    int indicatorCount = input.getInt() + input.getInt();
    int leapSecondCount = input.getInt();
    long[] startSeconds = new long[input.getInt()];
    int typeCount = input.getInt();
    byte[] characters = new byte[input.getInt()];
    for (int index = 0; index < startSeconds.length; index++) {
      startSeconds[index] = timeSize == Long.BYTES ? input.getLong() : input.getInt();
    }
    byte[] typeIndexes = new byte[startSeconds.length];
    input.get(typeIndexes);
    input.get(input.position() + typeCount * (Integer.BYTES + 2), characters);
    String names = new String(characters, StandardCharsets.US_ASCII);
    List<Period> types = new ArrayList<>();
    for (int index = 0; index < typeCount; index++) {
      ZoneOffset offset = ZoneOffset.ofTotalSeconds(input.getInt());
      boolean isDaylightSaving = input.get() != 0;
      int nameStart = Byte.toUnsignedInt(input.get());
      String abbreviation = names.substring(nameStart, names.indexOf('\0', nameStart));
      types.add(new Period(offset, abbreviation, isDaylightSaving));
    }
    input.position(
        input.position()
            + characters.length
            + leapSecondCount * (timeSize + Integer.BYTES)
            + indicatorCount);
    periodsByStartSecond.put(Long.MIN_VALUE, types.getFirst());
    for (int index = 0; index < startSeconds.length; index++) {
      periodsByStartSecond.put(
          startSeconds[index], types.get(Byte.toUnsignedInt(typeIndexes[index])));
    }
  }

  private void readYearlyRules(String footer) {
    Matcher matcher = YEARLY_RULES.matcher(footer);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("unsupported rule in a time zone file: " + footer);
    }
    ZoneOffset standard = ZoneOffset.ofTotalSeconds(-parseSeconds(matcher.group(2)));
    ZoneOffset daylight =
        ZoneOffset.ofTotalSeconds(
            matcher.group(4) == null
                ? standard.getTotalSeconds() + 3600
                : -parseSeconds(matcher.group(4)));
    yearlyPeriods.put(standard, new Period(standard, matcher.group(1), false));
    yearlyPeriods.put(daylight, new Period(daylight, matcher.group(3), true));
    yearlyRules.add(createRule(matcher, 5, standard, daylight));
    yearlyRules.add(createRule(matcher, 9, daylight, standard));
    yearlyRules.sort(Comparator.comparing(ZoneOffsetTransitionRule::getMonth));
    // java.time applies these rules to the whole year of the last change of offset, and the file
    // only after its last period starts. A year of explicit periods makes both agree.
    long lastStart = periodsByStartSecond.lastKey();
    int lastYear = LocalDateTime.ofEpochSecond(lastStart, 0, ZoneOffset.UTC).getYear();
    for (int year = lastYear; year <= lastYear + 1; year++) {
      for (ZoneOffsetTransitionRule rule : yearlyRules) {
        long start = rule.createTransition(year).toEpochSecond();
        if (start > lastStart) {
          periodsByStartSecond.put(
              start, Objects.requireNonNull(yearlyPeriods.get(rule.getOffsetAfter())));
        }
      }
    }
  }

  /**
   * Converts the month, week, weekday and time from {@code group} on; the time can exceed a day.
   */
  private static ZoneOffsetTransitionRule createRule(
      Matcher matcher, int group, ZoneOffset before, ZoneOffset after) {
    Month month = Month.of(Integer.parseInt(matcher.group(group)));
    int week = Integer.parseInt(matcher.group(group + 1));
    int seconds = parseSeconds(Objects.requireNonNullElse(matcher.group(group + 3), "2"));
    int dayShift = Math.floorDiv(seconds, SECONDS_PER_DAY);
    int earliestDay = week == 5 ? month.maxLength() - 6 : 7 * week - 6;
    return ZoneOffsetTransitionRule.of(
        month,
        earliestDay + dayShift,
        DayOfWeek.SUNDAY.plus((long) Integer.parseInt(matcher.group(group + 2)) + dayShift),
        LocalTime.ofSecondOfDay(Math.floorMod(seconds, SECONDS_PER_DAY)),
        false,
        ZoneOffsetTransitionRule.TimeDefinition.WALL,
        before,
        before,
        after);
  }

  private static int parseSeconds(String time) {
    String[] fields = time.split(":", -1);
    int seconds = 0;
    for (int index = 0; index < 3; index++) {
      seconds =
          60 * seconds + (index < fields.length ? Math.abs(Integer.parseInt(fields[index])) : 0);
    }
    return time.startsWith("-") ? -seconds : seconds;
  }

  /** The rules treat every offset as a standard one, since Shunter reads only their sum. */
  private ZoneRules createRules() {
    ZoneOffset initial = periodsByStartSecond.firstEntry().getValue().offset();
    ZoneOffset before = initial;
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    for (Map.Entry<Long, Period> period : periodsByStartSecond.entrySet()) {
      ZoneOffset after = period.getValue().offset();
      if (!after.equals(before)) {
        transitions.add(
            ZoneOffsetTransition.of(
                LocalDateTime.ofEpochSecond(period.getKey(), 0, before), before, after));
        before = after;
      }
    }
    return ZoneRules.of(initial, initial, transitions, transitions, yearlyRules);
  }
}
