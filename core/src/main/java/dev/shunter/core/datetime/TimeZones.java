package dev.shunter.core.datetime;

import static dev.shunter.core.datetime.DateTimes.MICROSECONDS_PER_SECOND;
import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Time zone names, and conversions between instants and local timestamps. */
public final class TimeZones {
  private static final String POSIX_OFFSET =
      "([+-]?)0*(1[0-5]\\d|16[0-7]|\\d?\\d)(?::0*([0-5]?\\d)(?::0*(60|[0-5]?\\d))?)?";
  private static final Pattern POSIX_SYNTAX =
      Pattern.compile("(?:<[^>]*>|[^\\d,+-]*)" + POSIX_OFFSET);

  /** The DST modifier and POSIX daylight saving rules. */
  private static final Pattern UNSUPPORTED_SYNTAX =
      Pattern.compile(
          "dst|" + POSIX_SYNTAX + "(?:<[^>]*>|(?!:)[^\\d,+-]+)(?:" + POSIX_OFFSET + ")?(?:,.*)?");

  /** More than any change of an offset, and less than half the time between two transitions. */
  private static final Duration TRANSITION_MARGIN = Duration.ofHours(30);

  private static final Pattern HOURS_SYNTAX = Pattern.compile("[+-]?\\d{1,2}(?:\\.\\d+)?");
  private static final Map<String, String> IDS_BY_LOWER_CASE =
      ZoneId.getAvailableZoneIds().stream().collect(Collectors.toMap(Texts::toLowerCase, id -> id));

  private TimeZones() {}

  /** Returns the sorted names of the included database's zones that {@code java.time} resolves. */
  public static List<String> listNames() {
    return IDS_BY_LOWER_CASE.values().stream()
        .filter(id -> ZoneDatabase.Archive.findZone(id) != null)
        .sorted()
        .toList();
  }

  /** Parses a value of the TimeZone setting, where a bare number means hours east of UTC. */
  public static ZoneId parse(String name) {
    if (HOURS_SYNTAX.matcher(name).matches()) {
      return createOffset((long) (Double.parseDouble(name) * 3600));
    }
    String id = IDS_BY_LOWER_CASE.get(Texts.toLowerCase(name));
    return id != null ? ZoneId.of(id) : resolveName(name, ZoneOffset.UTC, DateTimes.INFINITY);
  }

  /** Resolves the zone of AT TIME ZONE, where an offset means hours west of UTC, as in POSIX. */
  public static ZoneId resolveName(String name, ZoneId sessionZone, long timestamp) {
    ZoneId zone = findByName(Texts.toLowerCase(name), sessionZone, timestamp);
    if (zone == null) {
      throw new SqlException(INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
    }
    return zone;
  }

  /** Resolves a zone name, or a signed offset that counts hours east of UTC as in ISO 8601. */
  public static ZoneId resolveIsoName(String name, ZoneId sessionZone, long timestamp) {
    if (name.startsWith("+") || name.startsWith("-")) {
      return createOffset(
          -DateTimeParser.parse(Type.TIMESTAMPTZ, "1970-01-01 00:00" + name, ZoneOffset.UTC)
              / MICROSECONDS_PER_SECOND);
    }
    if (HOURS_SYNTAX.matcher(name).lookingAt()) {
      throw new SqlException(
          INVALID_PARAMETER_VALUE, "numeric time zone \"" + name + "\" must start with a sign");
    }
    return resolveName(name, sessionZone, timestamp);
  }

  static @Nullable ZoneId findByName(String lowerCaseName, ZoneId sessionZone, long timestamp) {
    ZoneId abbreviated = ZoneAbbreviations.findZone(lowerCaseName, sessionZone, timestamp);
    if (abbreviated != null) {
      return abbreviated;
    }
    String id = IDS_BY_LOWER_CASE.get(lowerCaseName);
    if (id != null) {
      return ZoneId.of(id);
    }
    Matcher matcher = POSIX_SYNTAX.matcher(lowerCaseName);
    if (!matcher.matches()) {
      if (UNSUPPORTED_SYNTAX.matcher(lowerCaseName).matches()) {
        throw SqlException.createUnsupported("time zone \"" + lowerCaseName + "\"")
            .withHint("Use a zone name such as Europe/Berlin, or an offset.");
      }
      return null;
    }
    long seconds = 0;
    for (int group = 2; group <= 4; group++) {
      seconds =
          seconds * 60
              + (matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group)));
    }
    return createOffset(matcher.group(1).equals("-") ? seconds : -seconds);
  }

  /** Returns the name that PostgreSQL gives a fixed offset, such as {@code <+02>-02}. */
  public static String formatPosixName(ZoneOffset offset) {
    String magnitude = offset.getId().replace("Z", "+00").substring(1).replaceFirst(":00$", "");
    return (offset.getTotalSeconds() < 0 ? "<-%1$s>+%1$s" : "<+%1$s>-%1$s").formatted(magnitude);
  }

  public static ZoneOffset createOffset(long secondsEast) {
    if (Math.abs(secondsEast) > ZoneOffset.MAX.getTotalSeconds()) {
      throw SqlException.createUnsupported("a time zone offset of more than 18 hours");
    }
    return ZoneOffset.ofTotalSeconds((int) secondsEast);
  }

  /** Returns the offset east of UTC at a finite instant. */
  public static int getOffsetSeconds(long instant, ZoneId zone) {
    if (zone instanceof ZoneOffset offset) {
      return offset.getTotalSeconds();
    }
    return zone.getRules()
        .getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, MICROSECONDS_PER_SECOND)))
        .getTotalSeconds();
  }

  /**
   * Returns the transition that can affect how local times compare with {@code instant}, or null.
   */
  public static @Nullable ZoneOffsetTransition findNearbyTransition(Instant instant, ZoneId zone) {
    ZoneOffsetTransition transition =
        zone.getRules().nextTransition(instant.minus(TRANSITION_MARGIN));
    return transition == null || transition.getInstant().isAfter(instant.plus(TRANSITION_MARGIN))
        ? null
        : transition;
  }

  public static long convertToLocal(long instant, ZoneId zone) {
    return DateTimes.isFinite(instant)
        ? DateTimes.checkTimestamp(
            instant + getOffsetSeconds(instant, zone) * MICROSECONDS_PER_SECOND)
        : instant;
  }

  /**
   * Resolves a skipped time with the offset before the transition, a repeated one with that after.
   */
  public static long convertToInstant(long localTimestamp, ZoneId zone) {
    if (!DateTimes.isFinite(localTimestamp)) {
      return localTimestamp;
    }
    ZoneOffset offset;
    if (zone instanceof ZoneOffset fixedOffset) {
      offset = fixedOffset;
    } else {
      LocalDateTime local =
          LocalDateTime.ofEpochSecond(
              Math.floorDiv(localTimestamp, MICROSECONDS_PER_SECOND), 0, ZoneOffset.UTC);
      ZoneOffsetTransition transition = zone.getRules().getTransition(local);
      offset =
          transition != null && transition.isOverlap()
              ? transition.getOffsetAfter()
              : zone.getRules().getOffset(local);
    }
    return DateTimes.checkTimestamp(
        localTimestamp - offset.getTotalSeconds() * MICROSECONDS_PER_SECOND);
  }

  /** Returns the zone database's abbreviation at a finite instant. */
  public static String getAbbreviation(long instant, ZoneId zone) {
    ZoneFile file = ZoneDatabase.Archive.findZone(zone.getId());
    if (file == null) {
      throw SqlException.createUnsupported("the abbreviation of time zone \"%s\"".formatted(zone))
          .withHint("Use OF in place of TZ.");
    }
    return file.getAbbreviation(Math.floorDiv(instant, MICROSECONDS_PER_SECOND));
  }

  /** Tests whether the zone database has a daylight saving time at a finite instant. */
  public static boolean isDaylightSaving(long instant, ZoneId zone) {
    ZoneFile file = ZoneDatabase.Archive.findZone(zone.getId());
    return file != null && file.isDaylightSaving(Math.floorDiv(instant, MICROSECONDS_PER_SECOND));
  }
}
