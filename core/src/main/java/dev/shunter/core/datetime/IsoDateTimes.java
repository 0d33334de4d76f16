package dev.shunter.core.datetime;

import dev.shunter.core.number.Numerics;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.TypeKind;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;

/**
 * Parses the ISO 8601 forms that programs write, several times as fast as {@link DateTimeParser},
 * which decides about every other text and raises all errors.
 */
final class IsoDateTimes {
  static final long NO_MATCH = Long.MIN_VALUE;

  private static final int DATE_LENGTH = "2024-01-02".length();
  private static final int SECONDS_LENGTH = "2024-01-02 03:04:05".length();
  private static final int MAXIMUM_OFFSET_HOURS = 15;

  private IsoDateTimes() {}

  static long parse(TypeKind kind, String text, ZoneId timeZone) {
    int year = readDigits(text, 0, 4);
    int month = readField(text, 4, '-');
    int day = readField(text, 7, '-');
    if (year < 1
        || month < 1
        || month > 12
        || day < 1
        || day > Month.of(month).length(Year.isLeap(year))) {
      return NO_MATCH;
    }
    long date = LocalDate.of(year, month, day).toEpochDay();
    return switch (kind) {
      case DATE -> text.length() == DATE_LENGTH ? date : NO_MATCH;
      case TIMESTAMP, TIMESTAMPTZ -> parseTimestamp(kind, date, text, timeZone);
      default -> NO_MATCH;
    };
  }

  private static long parseTimestamp(TypeKind kind, long date, String text, ZoneId timeZone) {
    int hour = Math.max(readField(text, DATE_LENGTH, ' '), readField(text, DATE_LENGTH, 'T'));
    int minute = readField(text, DATE_LENGTH + 3, ':');
    int second = readField(text, DATE_LENGTH + 6, ':');
    if (hour < 0 || hour > 23 || minute < 0 || minute > 59 || second < 0 || second > 59) {
      return NO_MATCH;
    }
    long local =
        date * DateTimes.MICROSECONDS_PER_DAY
            + (hour * 3600L + minute * 60L + second) * DateTimes.MICROSECONDS_PER_SECOND;
    int end = SECONDS_LENGTH;
    if (text.startsWith(".", end)) {
      end = Texts.skipDigits(text, end + 1);
      int digitCount = end - SECONDS_LENGTH - 1;
      if (digitCount < 1 || digitCount > 6) {
        return NO_MATCH;
      }
      local +=
          readDigits(text, SECONDS_LENGTH + 1, digitCount) * Numerics.getPowerOfTen(6 - digitCount);
    }
    if (end == text.length()) {
      return kind == TypeKind.TIMESTAMP ? local : TimeZones.convertToInstant(local, timeZone);
    }
    long offset = parseOffset(text, end);
    return offset == NO_MATCH ? NO_MATCH : kind == TypeKind.TIMESTAMP ? local : local - offset;
  }

  /** Returns the microseconds of Z, +HH or +HH:MM, which must end the text. */
  private static long parseOffset(String text, int start) {
    int length = text.length() - start;
    char sign = text.charAt(start);
    if (sign != '+' && sign != '-') {
      return sign == 'Z' && length == 1 ? 0 : NO_MATCH;
    }
    int hours = readDigits(text, start + 1, 2);
    int minutes = length == 3 ? 0 : length == 6 ? readField(text, start + 3, ':') : -1;
    return hours < 0 || hours > MAXIMUM_OFFSET_HOURS || minutes < 0 || minutes > 59
        ? NO_MATCH
        : (sign == '+' ? 1 : -1) * (hours * 60L + minutes) * DateTimes.MICROSECONDS_PER_MINUTE;
  }

  /** Returns the two digits after {@code separator} at {@code index}, or -1. */
  private static int readField(String text, int index, char separator) {
    return index < text.length() && text.charAt(index) == separator
        ? readDigits(text, index + 1, 2)
        : -1;
  }

  private static int readDigits(String text, int start, int count) {
    int value = 0;
    for (int index = start; index < start + count; index++) {
      if (index >= text.length() || !Texts.isDigit(text.charAt(index))) {
        return -1;
      }
      value = value * 10 + text.charAt(index) - '0';
    }
    return value;
  }
}
