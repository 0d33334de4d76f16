package dev.shunter.core.datetime;

import dev.shunter.core.datetime.DateTimeInput.Part;
import dev.shunter.core.datetime.DateTimeLexer.Token;
import dev.shunter.core.datetime.DateTimeLexer.TokenKind;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Input of date, time and timestamps. As in PostgreSQL, a first pass splits the text into tokens,
 * and the meaning of each token then depends on the parts that the earlier ones have supplied.
 */
public final class DateTimeParser {
  private static final String TIME_LABEL = "t";

  private final DateTimeInput input;
  private final DateTimeNumbers numbers;
  private final boolean isTimeOnly;
  private final ZoneId sessionZone;
  private final LongSupplier clock;
  private ZoneId zone;
  private boolean hasZoneName;
  private @Nullable String zoneAbbreviation;
  private boolean hasMonthName;
  private @Nullable Long specialValue;

  /** A word such as T or J, which determines the meaning of the next number. */
  private @Nullable String label;

  private DateTimeParser(DateTimeInput input, ZoneId sessionZone, LongSupplier clock) {
    this.input = input;
    this.sessionZone = sessionZone;
    this.clock = clock;
    numbers = new DateTimeNumbers(input);
    isTimeOnly = input.type.kind() == TypeKind.TIME;
    zone = sessionZone;
  }

  public static long parse(Type type, String text, ZoneId timeZone) {
    return parse(type, text, timeZone, false, DateTimes::readClock);
  }

  /** Parses {@code text}; {@code clock} supplies the instant for words such as {@code today}. */
  public static long parse(
      Type type, String text, ZoneId timeZone, boolean isDayFirst, LongSupplier clock) {
    long isoValue = IsoDateTimes.parse(type.kind(), text, timeZone);
    if (isoValue != IsoDateTimes.NO_MATCH) {
      return isoValue;
    }
    DateTimeParser parser =
        new DateTimeParser(new DateTimeInput(type, text, isDayFirst), timeZone, clock);
    List<Token> tokens = DateTimeLexer.splitTokens(parser.input);
    if (parser.isTimeOnly && startsWithDate(tokens)) {
      parser.numbers.readDate(tokens.removeFirst().text());
    }
    tokens.forEach(parser::readToken);
    return parser.buildValue();
  }

  /** Tests whether the first token of a time is a date, which a time or a zone's name follows. */
  private static boolean startsWithDate(List<Token> tokens) {
    if (tokens.size() < 2) {
      return false;
    }
    Token first = tokens.getFirst();
    boolean endsWithCompound = tokens.getLast().kind() == TokenKind.COMPOUND;
    return first.kind() == TokenKind.COMPOUND
        ? endsWithCompound || tokens.get(1).kind() == TokenKind.CLOCK
        : endsWithCompound && first.kind() == TokenKind.NUMBER && first.text().contains(".");
  }

  private void readToken(Token token) {
    String text = token.text();
    switch (token.kind()) {
      case NUMBER -> readNumber(text);
      case CLOCK -> {
        takeTimeLabel();
        numbers.readClock(text);
      }
      case COMPOUND -> readCompound(text);
      case OFFSET -> setZone(numbers.parseOffset(text));
      case WORD -> readWord(text);
    }
  }

  /** Clears the label and returns whether there was one; raises 22007 if it is not T. */
  private boolean takeTimeLabel() {
    boolean hasLabel = label != null;
    input.checkSyntax(!hasLabel || TIME_LABEL.equals(label));
    label = null;
    return hasLabel;
  }

  private boolean hasJulianLabel() {
    return label != null && DateTimeLexer.JULIAN_LABELS.contains(label);
  }

  private void readNumber(String text) {
    int pointIndex = text.indexOf('.');
    if (hasJulianLabel()) {
      setJulianDay(numbers.parseInteger(text));
      if (pointIndex >= 0) {
        input.setTime(
            (long)
                (Double.parseDouble("0" + text.substring(pointIndex))
                    * DateTimes.MICROSECONDS_PER_DAY));
      }
    } else if (label != null) {
      numbers.parseInteger(text);
      takeTimeLabel();
      numbers.readCompactTime(text);
    } else if (isTimeOnly) {
      numbers.readCompactTime(text);
    } else if (pointIndex >= 0 && !input.hasDatePart()) {
      numbers.readDate(text);
    } else if (pointIndex > 2
        || (text.length() >= 6 && !(input.hasDatePart() && input.parts.contains(Part.TIME)))) {
      numbers.readCompact(text);
    } else {
      numbers.readNextPart(text, hasMonthName);
    }
  }

  private void readCompound(String text) {
    if (!isTimeOnly && hasJulianLabel()) {
      long julianDay = numbers.parseInteger(text);
      setZone(numbers.parseOffset(text.substring(Texts.skipDigits(text, 0))));
      setJulianDay(julianDay);
      input.setTime(0);
    } else if (!isTimeOnly
        && label == null
        && !(input.parts.contains(Part.MONTH) && input.parts.contains(Part.DAY))) {
      numbers.readDate(text);
    } else if ((!isTimeOnly && takeTimeLabel()) || Texts.isDigit(text.charAt(0))) {
      readTimeWithOffset(text);
    } else {
      setZone(TimeZones.resolveName(text, sessionZone, 0));
      hasZoneName = true;
    }
  }

  private void readTimeWithOffset(String text) {
    int signIndex = text.indexOf('-');
    input.checkSyntax(signIndex >= 0 && !input.parts.contains(Part.TIME));
    setZone(numbers.parseOffset(text.substring(signIndex)));
    if (isTimeOnly) {
      numbers.readCompactTime(text.substring(0, signIndex));
    } else {
      numbers.readCompact(text.substring(0, signIndex));
    }
  }

  private void setJulianDay(long julianDay) {
    label = null;
    input.hasJulianDay = true;
    input.setDate(julianDay - DateTimes.EPOCH_JULIAN_DAY);
  }

  private void setZone(ZoneId newZone) {
    input.addPart(Part.ZONE);
    zone = newZone;
  }

  private void readWord(String word) {
    switch (word) {
      case "at", "on" -> {}
      case "ad", "bc" -> {
        input.addPart(Part.ERA);
        input.isBeforeCommonEra = word.equals("bc");
      }
      case "am", "pm" -> {
        input.addPart(Part.MERIDIEM);
        input.isAfternoon = word.equals("pm");
      }
      case TIME_LABEL -> {
        input.checkSyntax(isTimeOnly || input.hasDate());
        setLabel(word);
      }
      case "allballs" -> {
        input.addPart(Part.TIME);
        setZone(ZoneOffset.UTC);
      }
      case "now" -> readNow();
      case "today" -> setRelativeDay(0);
      case "tomorrow" -> setRelativeDay(1);
      case "yesterday" -> setRelativeDay(-1);
      case "epoch" -> setSpecialValue(0);
      case "infinity", "+infinity" -> setSpecialValue(DateTimes.INFINITY);
      case "-infinity" -> setSpecialValue(DateTimes.NEGATIVE_INFINITY);
      default -> readName(word);
    }
  }

  private void readName(String word) {
    if (DateTimeLexer.MONTHS_BY_NAME.get(word) instanceof Integer month) {
      input.checkSyntax(!isTimeOnly && !hasMonthName);
      // A number before the name, as in 5 March, was taken for the month.
      if (input.parts.contains(Part.MONTH) && input.month >= 1 && input.month <= 31) {
        input.addPart(Part.DAY);
        input.day = input.month;
      } else {
        input.addPart(Part.MONTH);
      }
      input.month = month;
      hasMonthName = true;
    } else if (DateTimeLexer.WEEKDAY_NAMES.contains(word)) {
      input.checkSyntax(!isTimeOnly);
      input.addPart(Part.WEEKDAY);
    } else if (DateTimeLexer.JULIAN_LABELS.contains(word)
        || DateTimeLexer.UNIT_LABELS.contains(word)) {
      setLabel(word);
    } else if (ZoneAbbreviations.findZone(word, sessionZone, 0) != null) {
      input.addPart(Part.ZONE);
      if (!ZoneAbbreviations.isFixedStandardTime(word, sessionZone)) {
        input.addPart(Part.ZONE_VARIANT);
      }
      zoneAbbreviation = word;
    } else {
      input.checkSyntax(TimeZones.findByName(word, sessionZone, 0) != null);
      setZone(TimeZones.resolveName(word, sessionZone, 0));
      hasZoneName = true;
    }
  }

  private void setLabel(String word) {
    input.checkSyntax(label == null);
    label = word;
  }

  private void readNow() {
    long instant = clock.getAsLong();
    long now = TimeZones.convertToLocal(instant, sessionZone);
    input.setTime(DateTimes.getTimeOfDay(now));
    if (isTimeOnly && input.parts.removeAll(DateTimeInput.DATE_PARTS)) {
      // The current date replaces one that precedes the time, even an invalid one.
      input.setDate(DateTimes.convertToDate(now));
    } else if (!isTimeOnly) {
      input.setDate(DateTimes.convertToDate(now));
      setZone(TimeZones.createOffset(TimeZones.getOffsetSeconds(instant, sessionZone)));
    }
  }

  private void setRelativeDay(int dayCount) {
    input.checkSyntax(!isTimeOnly);
    input.setDate(
        DateTimes.convertToDate(TimeZones.convertToLocal(clock.getAsLong(), sessionZone))
            + dayCount);
  }

  /** Such a value leaves no part of the date, the time or the zone to another token. */
  private void setSpecialValue(long value) {
    input.checkSyntax(!isTimeOnly);
    input.setDate(0);
    input.setTime(0);
    setZone(ZoneOffset.UTC);
    specialValue = value;
  }

  private long buildValue() {
    input.checkSyntax(label == null);
    if (specialValue != null) {
      return specialValue;
    }
    input.normalizeParts();
    if (isTimeOnly) {
      input.checkTimeOfDay();
      input.checkSyntax(input.parts.contains(Part.TIME));
      input.checkSyntax(!hasZoneName || input.hasDate() || zone.getRules().isFixedOffset());
      return input.getTime();
    }
    long date = input.getDate();
    if (input.type.kind() == TypeKind.DATE) {
      return date;
    }
    long local = DateTimes.addMicroseconds(DateTimes.convertToTimestamp(date), input.getTime());
    return input.type.kind() == TypeKind.TIMESTAMP
        ? local
        : TimeZones.convertToInstant(
            local,
            zoneAbbreviation == null
                ? zone
                : TimeZones.resolveName(zoneAbbreviation, sessionZone, local));
  }
}
