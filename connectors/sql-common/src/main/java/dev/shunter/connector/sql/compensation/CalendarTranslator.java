package dev.shunter.connector.sql.compensation;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static dev.shunter.connector.sql.compensation.Calendars.MICROSECONDS_PER_DAY;
import static dev.shunter.connector.sql.compensation.CompensatingDialect.TIMESTAMP_DIFFERENCE;
import static dev.shunter.connector.sql.compensation.CompensatingDialect.requireConstant;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Date and time functions. Everything below a day is integer arithmetic, so that only the calendar
 * of whole days depends on the engine.
 */
final class CalendarTranslator {
  private static final Set<String> DATE_FIELDS =
      Set.of("year", "isoyear", "quarter", "month", "week", "day", "doy", "dow", "isodow");
  private static final Set<String> DATE_UNITS = Set.of("year", "quarter", "month", "week");
  private static final Map<String, Long> UNIT_LENGTHS =
      Map.of("second", 1_000_000L, "minute", 60_000_000L, "hour", 3_600_000_000L);
  private static final Pattern DATE_FORMAT = Pattern.compile("(YYYY|MM|DD)([-/. ](YYYY|MM|DD))*");

  private final CompensatingDialect dialect;
  private final CalendarSyntax calendar;

  CalendarTranslator(CompensatingDialect dialect) {
    this.dialect = dialect;
    calendar = dialect.getCalendar();
  }

  SqlExpression translateCall(
      String signature, String name, List<SqlExpression> arguments, Type type) {
    SqlExpression first = arguments.getFirst();
    SqlExpression last = arguments.getLast();
    return switch (signature.replace("timestamptz", "timestamp")) {
      case "+(date,int)", "-(date,int)" -> addDays(name, first, last);
      case "+(int,date)" -> addDays(name, last, first);
      case "-(date,date)" ->
          new SqlExpression(
              dialect.formatIntegerOperation(
                  "-", calendar.formatEpochDays(first), calendar.formatEpochDays(last), type),
              type);
      case "-(timestamp,timestamp)" -> {
        String length = "(" + formatMicroseconds(first) + " - " + formatMicroseconds(last) + ")";
        yield new SqlExpression(length, type).withStored(length, TIMESTAMP_DIFFERENCE);
      }
      case "+(timestamp,interval)", "-(timestamp,interval)" -> addInterval(name, first, last);
      case "+(date,interval)", "-(date,interval)" ->
          addInterval(name, calendar.convertValue(first, Type.TIMESTAMP), last);
      case "date_trunc(text,timestamp)" ->
          isUnknown(first) ? formatCall(name, arguments, type) : truncate(readName(first), last);
      case "timezone(text,timestamp)" ->
          isUnknown(first) ? formatCall(name, arguments, type) : convertZone(readName(first), last);
      case "date_bin(interval,timestamp,timestamp)" -> findBinStart(first, arguments.get(1), last);
      case "to_char(timestamp,text)" ->
          isUnknown(last) ? formatCall(name, arguments, type) : formatDate(first, last);
      case "extract(text,date)", "extract(text,timestamp)", "extract(text,interval)" ->
          isUnknown(first)
              ? formatCall(name, arguments, Type.createNumeric(10, 0))
              : extractNumeric(readName(first), last);
      case "date_part(text,date)", "date_part(text,timestamp)" ->
          isUnknown(first)
              ? formatCall(name, arguments, type)
              : new SqlExpression(
                  dialect.formatCast(formatField(readName(first), last), type), type);
      default -> throw new UnsupportedPushdownException(signature);
    };
  }

  /**
   * Compares a local time with a constant instant. Only the zone's offsets near that instant can
   * decide the result. At a transition, PostgreSQL applies the new offset from the first local time
   * that exists under it.
   */
  SqlExpression compareLocalTime(
      ComparisonOperator operator, SqlExpression local, long microseconds, ZoneId zone) {
    if (Calendars.isInfinite(Type.TIMESTAMPTZ, microseconds)) {
      return compareTimestamp(operator, local, microseconds, ZoneOffset.UTC);
    }
    Calendars.checkRange(Type.TIMESTAMPTZ, microseconds);
    Instant instant = Instant.EPOCH.plus(microseconds, ChronoUnit.MICROS);
    ZoneOffsetTransition transition = TimeZones.findNearbyTransition(instant, zone);
    if (transition == null) {
      return compareTimestamp(operator, local, microseconds, zone.getRules().getOffset(instant));
    }
    long transitionMicroseconds = TimeUnit.SECONDS.toMicros(transition.toEpochSecond());
    return SqlExpression.createPredicate(
        "(CASE WHEN %s THEN %s ELSE %s END)"
            .formatted(
                compareTimestamp(
                        ComparisonOperator.LESS,
                        local,
                        transitionMicroseconds,
                        transition.getOffsetAfter())
                    .text(),
                compareTimestamp(operator, local, microseconds, transition.getOffsetBefore())
                    .text(),
                compareTimestamp(operator, local, microseconds, transition.getOffsetAfter())
                    .text()));
  }

  private SqlExpression compareTimestamp(
      ComparisonOperator operator, SqlExpression local, long microseconds, ZoneOffset offset) {
    Constant bound =
        Constant.createLiteral(microseconds + TimeUnit.SECONDS.toMicros(offset.getTotalSeconds()));
    return dialect.translateComparison(
        operator, local, dialect.translateConstant(bound, Type.TIMESTAMP));
  }

  private SqlExpression addDays(String symbol, SqlExpression date, SqlExpression dayCount) {
    // A bound on the addend keeps the result inside PostgreSQL's range.
    String days = dialect.formatCast(dayCount.text(), Type.SMALLINT);
    return calendar.createDate(
        "(" + calendar.formatEpochDays(date) + " " + symbol + " " + days + ")");
  }

  private SqlExpression addInterval(
      String symbol, SqlExpression timestamp, SqlExpression interval) {
    String start = formatMicroseconds(timestamp);
    String length = interval.text();
    if (requireConstant(interval).value() instanceof Interval value) {
      if (value.months() != 0 || value.days() != 0) {
        dialect.requireUtc(timestamp.type());
      }
      if (value.months() != 0) {
        int monthCount = symbol.equals("+") ? value.months() : -value.months();
        start = addMonths(timestamp, Integer.toString(monthCount));
        length = Long.toString(value.days() * MICROSECONDS_PER_DAY + value.microseconds());
      }
    }
    return calendar.createTimestamp(
        "(" + start + " " + symbol + " " + length + ")", timestamp.type());
  }

  /**
   * Translates {@code time + factor * interval}, or the subtraction. Fails for a fraction of days
   * or months, which PostgreSQL spreads over the smaller units.
   */
  SqlExpression addMultiple(
      String symbol, SqlExpression time, SqlExpression factor, SqlExpression interval) {
    dialect.requireScalar(time.type());
    SqlExpression timestamp =
        time.getKind() == TypeKind.DATE ? calendar.convertValue(time, Type.TIMESTAMP) : time;
    String start = formatMicroseconds(timestamp);
    Interval value = isUnknown(interval) ? new Interval(0, 0, 0) : readInterval(interval);
    String count =
        dialect.formatGuard(
            "NOT (abs(%s) <= %d)".formatted(factor.text(), Calendars.getMaximumFactor(value)),
            factor.text());
    SqlExpression microseconds =
        new SqlExpression(
            "(%s * %s)".formatted(count, dialect.formatValue(value.microseconds(), Type.BIGINT)),
            Type.DOUBLE);
    String length = dialect.translateCast(microseconds, Type.BIGINT).text();
    if (value.months() != 0 || value.days() != 0) {
      dialect.requireUtc(timestamp.type());
      String wholeCount =
          dialect.formatCast(
              dialect.formatGuard("%1$s <> floor(%1$s)".formatted(factor.text()), count),
              Type.BIGINT);
      if (value.months() != 0) {
        start =
            addMonths(timestamp, "(0 %s %s * (%d))".formatted(symbol, wholeCount, value.months()));
      }
      length =
          "(%s + %s * %s)"
              .formatted(
                  length,
                  wholeCount,
                  dialect.formatValue(value.days() * MICROSECONDS_PER_DAY, Type.BIGINT));
    }
    return calendar.createTimestamp(
        "(" + start + " " + symbol + " " + length + ")", timestamp.type());
  }

  /** Formats the result in microseconds. */
  private String addMonths(SqlExpression timestamp, String monthCount) {
    SqlExpression date = calendar.addMonths(convertToDate(timestamp), monthCount);
    return "(%s + %s)"
        .formatted(
            formatMicroseconds(calendar.convertValue(date, Type.TIMESTAMP)),
            formatRemainder(formatMicroseconds(timestamp), MICROSECONDS_PER_DAY));
  }

  private static Interval readInterval(SqlExpression operand) {
    if (requireConstant(operand).value() instanceof Interval interval) {
      return interval;
    }
    throw new UnsupportedPushdownException("a NULL interval");
  }

  private SqlExpression truncate(String unit, SqlExpression timestamp) {
    Long length = UNIT_LENGTHS.get(unit);
    if (length != null) {
      return calendar.createTimestamp(
          "("
              + formatMicroseconds(timestamp)
              + " - "
              + formatRemainder(formatMicroseconds(convertToLocal(timestamp)), length)
              + ")",
          timestamp.type());
    }
    requireSupport(unit.equals("day") || DATE_UNITS.contains(unit), "the unit " + unit);
    SqlExpression date = convertToDate(timestamp);
    SqlExpression start =
        calendar.convertValue(
            unit.equals("day") ? date : calendar.truncateDate(unit, date), Type.TIMESTAMP);
    return timestamp.getKind() == TypeKind.TIMESTAMPTZ
        ? dialect.getSessionZone().convertToInstant(start)
        : start;
  }

  private SqlExpression findBinStart(
      SqlExpression stride, SqlExpression timestamp, SqlExpression origin) {
    if (isUnknown(stride)) {
      return formatCall("date_bin", List.of(stride, timestamp, origin), timestamp.type());
    }
    if (requireConstant(stride).value() instanceof Interval interval
        && interval.months() == 0
        && Calendars.getLength(interval) > 0) {
      String time = formatMicroseconds(timestamp);
      return calendar.createTimestamp(
          "("
              + time
              + " - "
              + formatRemainder(
                  "(" + time + " - " + formatMicroseconds(origin) + ")",
                  Calendars.getLength(interval))
              + ")",
          timestamp.type());
    }
    throw new UnsupportedPushdownException("this stride");
  }

  private SqlExpression convertZone(String zoneName, SqlExpression timestamp) {
    requireSupport(
        zoneName.equals("utc") || zoneName.contains("/"),
        "a zone abbreviation, whose meaning depends on the date");
    ZoneTranslator zone;
    try {
      zone = new ZoneTranslator(dialect, TimeZones.parse(zoneName));
    } catch (SqlException _) {
      throw new UnsupportedPushdownException("an unknown time zone");
    }
    return timestamp.getKind() == TypeKind.TIMESTAMPTZ
        ? zone.convertToLocal(timestamp)
        : zone.convertToInstant(timestamp);
  }

  private SqlExpression convertToLocal(SqlExpression value) {
    return value.getKind() == TypeKind.TIMESTAMPTZ
        ? dialect.getSessionZone().convertToLocal(value)
        : value;
  }

  private SqlExpression formatDate(SqlExpression timestamp, SqlExpression format) {
    if (requireConstant(format).value() instanceof String pattern
        && DATE_FORMAT.matcher(pattern).matches()) {
      String translated = pattern.replace("YYYY", "%Y").replace("MM", "%m").replace("DD", "%d");
      return new SqlExpression(
          calendar.formatDate(convertToDate(timestamp), SqlText.quoteString(translated)),
          Type.TEXT);
    }
    throw new UnsupportedPushdownException("this format");
  }

  private SqlExpression extractNumeric(String field, SqlExpression value) {
    Decimals decimals = dialect.getDecimals();
    if (!field.equals("epoch")) {
      return decimals.convertInteger(formatField(field, value), Type.INTEGER);
    }
    if (value.getKind() == TypeKind.DATE) {
      return decimals.convertInteger(
          dialect.formatIntegerOperation(
              "*", calendar.formatEpochDays(value), "86400", Type.BIGINT),
          Type.BIGINT);
    }
    SqlExpression secondsPerMicrosecond =
        dialect.translateConstant(Constant.createLiteral(BigDecimal.valueOf(1, 6)), Type.NUMERIC);
    return decimals.applyOperator(
        "*",
        decimals.convertInteger(formatMicroseconds(value), Type.BIGINT),
        secondsPerMicrosecond);
  }

  private String formatField(String field, SqlExpression value) {
    if (value.getKind() == TypeKind.INTERVAL) {
      requireSupport(field.equals("day"), "the field " + field);
      return formatQuotient(formatMicroseconds(value), MICROSECONDS_PER_DAY);
    }
    if (DATE_FIELDS.contains(field)) {
      return calendar.formatField(field, convertToDate(value));
    }
    requireSupport(
        value.getKind() != TypeKind.DATE && (field.equals("hour") || field.equals("minute")),
        "the field " + field);
    long length = UNIT_LENGTHS.getOrDefault(field, 1L);
    long period = field.equals("hour") ? MICROSECONDS_PER_DAY : 60 * length;
    return formatQuotient(
        formatRemainder(formatMicroseconds(convertToLocal(value)), period), length);
  }

  private SqlExpression convertToDate(SqlExpression value) {
    return value.getKind() == TypeKind.DATE
        ? value
        : calendar.convertValue(convertToLocal(value), Type.DATE);
  }

  private String formatMicroseconds(SqlExpression value) {
    if (value.getKind() != TypeKind.INTERVAL) {
      return calendar.formatEpochMicroseconds(value);
    }
    requireSupport(value.stored() != null, "an interval that may have months");
    return value.text();
  }

  private String formatQuotient(String dividend, long divisor) {
    return dialect.formatIntegerOperation("/", dividend, Long.toString(divisor), Type.BIGINT);
  }

  /** Formats the remainder that is never negative. */
  private String formatRemainder(String dividend, long divisor) {
    String modulus = Long.toString(divisor);
    String remainder = dialect.formatIntegerOperation("%", dividend, modulus, Type.BIGINT);
    return dialect.formatIntegerOperation(
        "%", "(" + remainder + " + " + modulus + ")", modulus, Type.BIGINT);
  }

  private static boolean isUnknown(SqlExpression operand) {
    return !requireConstant(operand).isKnown();
  }

  private static String readName(SqlExpression operand) {
    return String.valueOf(requireConstant(operand).value()).toLowerCase(Locale.ROOT);
  }

  /** Shows a call whose translation depends on a parameter that has no value yet. */
  private static SqlExpression formatCall(String name, List<SqlExpression> arguments, Type type) {
    return new SqlExpression(name + "(" + SqlText.joinTexts(", ", arguments) + ")", type);
  }
}
