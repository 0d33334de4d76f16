package dev.shunter.planner.graph;

import dev.shunter.core.datetime.DateTimeUnit;
import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.Literal;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.sql.algebra.Predicates;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds a truncated timestamp from which a function gives the same result as from the timestamp.
 */
final class TimeBuckets {
  private static final Pattern DATE_FORMAT =
      Pattern.compile("(?i)(FM|[YI]YYY|YY|MM|MON(TH)?|DD|DAY|DY|IW|WW|Q|[-/., ])*+");
  private static final Pattern TIME_FIELD = Pattern.compile("(?i)HH(12|24)?|MI|[AP]M|:");

  private static final Set<String> ZONE_IDS = ZoneId.getAvailableZoneIds();

  /** A year after the last listed transition of every zone. */
  private static final int RECURRING_RULE_YEAR = 3000;

  private TimeBuckets() {}

  /**
   * Returns {@code expression} over its timestamp truncated to a day, an hour or a minute, if that
   * is exact and passes {@code isUsable}.
   */
  static Expression truncateArgument(Expression expression, Predicate<Expression> isUsable) {
    List<Expression> timestamps =
        Expressions.getChildren(expression).stream()
            .filter(child -> child.type().kind() == TypeKind.TIMESTAMP)
            .toList();
    DateTimeUnit unit = timestamps.size() == 1 ? findTruncationUnit(expression) : null;
    if (unit == null) {
      return expression;
    }
    return Expressions.mapChildren(
        expression,
        child -> timestamps.contains(child) ? truncateTimestamp(child, unit, isUsable) : child);
  }

  /**
   * A local time in a named zone is computed from its instant, truncated in UTC where that is
   * exact.
   */
  private static Expression truncateTimestamp(
      Expression timestamp, DateTimeUnit unit, Predicate<Expression> isUsable) {
    ZoneId zone = findZone(timestamp);
    if (zone == null) {
      Expression bucket = createCall("date_trunc", formatUnit(unit), timestamp);
      return isUsable.test(bucket) ? bucket : timestamp;
    }
    Expression instant = ((Call) timestamp).arguments().getLast();
    Expression utc =
        ZoneOffset.UTC.equals(findZone(instant))
            ? ((Call) instant).arguments().getLast()
            : createCall("timezone", "UTC", instant);
    DateTimeUnit utcUnit =
        unit != DateTimeUnit.MINUTE
                && findAlignedStart(zone, DateTimeUnit.HOUR) < DateTimes.EPOCH_2000_MICROSECONDS
            ? DateTimeUnit.HOUR
            : DateTimeUnit.MINUTE;
    Expression isAligned =
        new Comparison(
            ComparisonOperator.GREATER_OR_EQUAL,
            utc,
            new Literal(findAlignedStart(zone, utcUnit), Type.TIMESTAMP));
    Expression bucket =
        Predicates.createIf(isAligned, createCall("date_trunc", formatUnit(utcUnit), utc), utc);
    return Expressions.mapChildren(
        timestamp,
        argument ->
            argument.equals(instant) && isUsable.test(bucket)
                ? createCall("timezone", "UTC", bucket)
                : argument);
  }

  /** Returns the zone of an AT TIME ZONE that names UTC or a region. */
  private static @Nullable ZoneId findZone(Expression expression) {
    return expression instanceof Call(var function, var arguments, _)
            && function.getName().equals("timezone")
            && arguments.getFirst() instanceof Literal(String name, _)
            && (name.equals("UTC") || (name.contains("/") && ZONE_IDS.contains(name)))
        ? ZoneId.of(name).normalized()
        : null;
  }

  /**
   * Returns a time from which all offsets and transitions of {@code zone} are multiples of {@code
   * unit}.
   */
  private static long findAlignedStart(ZoneId zone, DateTimeUnit unit) {
    long unitSeconds = unit == DateTimeUnit.HOUR ? 3600 : 60;
    ZoneRules rules = zone.getRules();
    Predicate<ZoneOffsetTransition> isUnaligned =
        transition ->
            transition.toEpochSecond() % unitSeconds != 0
                || transition.getOffsetBefore().getTotalSeconds() % unitSeconds != 0;
    if (rules.getOffset(LocalDateTime.of(RECURRING_RULE_YEAR, 1, 1, 0, 0)).getTotalSeconds()
                % unitSeconds
            != 0
        || rules.getTransitionRules().stream()
            .map(rule -> rule.createTransition(RECURRING_RULE_YEAR))
            .anyMatch(isUnaligned)) {
      return DateTimes.INFINITY;
    }
    long lastSecond =
        rules.getTransitions().stream()
            .filter(isUnaligned)
            .mapToLong(ZoneOffsetTransition::toEpochSecond)
            .reduce(0, Math::max);
    return (lastSecond + DateTimes.SECONDS_PER_DAY) * DateTimes.MICROSECONDS_PER_SECOND;
  }

  private static String formatUnit(DateTimeUnit unit) {
    return unit.name().toLowerCase(Locale.ROOT);
  }

  static Expression createCall(String name, String text, Expression value) {
    var resolved =
        BuiltInFunctions.getRegistry().resolveScalar(name, List.of(Type.TEXT, value.type()));
    return new Call(
        resolved.function(), List.of(new Literal(text, Type.TEXT), value), resolved.resultType());
  }

  /** Returns the day, hour or minute within which a function of a local time is constant. */
  private static @Nullable DateTimeUnit findTruncationUnit(Expression expression) {
    if (!(expression instanceof Call(var function, var arguments, _))) {
      return expression instanceof Cast && expression.type().kind() == TypeKind.DATE
          ? DateTimeUnit.DAY
          : null;
    }
    return switch (function.getName()) {
      case "to_char" ->
          arguments.getLast() instanceof Literal(String format, _) ? findFormatUnit(format) : null;
      case "date_trunc", "extract", "date_part" -> {
        DateTimeUnit unit =
            arguments.getFirst() instanceof Literal(String name, _)
                ? DateTimeUnit.findByName(name)
                : null;
        yield switch (unit) {
          case HOUR, MINUTE -> unit;
          case DAY,
              WEEK,
              MONTH,
              QUARTER,
              YEAR,
              DAY_OF_WEEK,
              ISO_DAY_OF_WEEK,
              DAY_OF_YEAR,
              ISO_YEAR ->
              DateTimeUnit.DAY;
          case null, default -> null;
        };
      }
      default -> null;
    };
  }

  /** Returns the smallest unit that {@code format} shows, or null if that may be below a minute. */
  private static @Nullable DateTimeUnit findFormatUnit(String format) {
    String dateFormat = TIME_FIELD.matcher(format).replaceAll(" ");
    if (!DATE_FORMAT.matcher(dateFormat).matches()) {
      return null;
    }
    if (dateFormat.equals(format)) {
      return DateTimeUnit.DAY;
    }
    return format.toUpperCase(Locale.ROOT).contains("MI") ? DateTimeUnit.MINUTE : DateTimeUnit.HOUR;
  }
}
