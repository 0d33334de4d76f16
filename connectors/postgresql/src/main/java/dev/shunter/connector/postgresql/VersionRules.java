package dev.shunter.connector.postgresql;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.core.datetime.Intervals;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeCategory;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What PostgreSQL 14 to 17 evaluate differently from 18. An expression that can have another value
 * is rewritten or not pushed. One that can only fail instead is pushed, and Shunter evaluates it
 * after that error. Each version number here is the first that agrees with 18. See
 * journal/engine-versions.md.
 */
record VersionRules(long majorVersion, StatementRequirements requirements) {
  // An error is matched as its SQLSTATE, a space and its message.
  private static final Pattern DATE_TIME_ERROR = Pattern.compile("^(2200[789]|22015|22023)");
  private static final Pattern OVERFLOW_ERROR = Pattern.compile("^(22008|22015|22P01)");
  private static final Pattern UNIT_ERROR = Pattern.compile("^22023");
  private static final Pattern NUMBER_SYNTAX_ERROR =
      Pattern.compile("(?is)^(22P02|22003).*(0[xob]|\\d_\\d)");

  private static final Pattern TRUNCATION_UNIT =
      Pattern.compile(
          "(?i)((micro|milli)?second|minute|hour|day|week|month|year|decade)s?|quarter|century|millennium");
  private static final Pattern QUARTER_OR_WEEK = Pattern.compile("(?i)^[qw]");
  private static final Pattern SHIFT_TEMPLATE = Pattern.compile("(?i)V");
  private static final Pattern ROMAN_TEMPLATE = Pattern.compile("(?i)RN");
  private static final Pattern LOWER_CASE_ZONE_TEMPLATE = Pattern.compile("of|tz[hm]");
  private static final Pattern OFFSET_TEMPLATE = Pattern.compile("(?i)OF");
  private static final Pattern OVERFLOWING_TEMPLATE = Pattern.compile("(?i)Y,YYY|CC|W|MS");

  /** 7,005 years, by which the range of timestamps exceeds that of their differences. */
  private static final String RANGE_EXCESS = "'61400000 hours'::interval";

  /** Tests whether a server of {@code majorVersion} can represent the boxed {@code value}. */
  static boolean isRepresentable(long majorVersion, @Nullable Object value) {
    return majorVersion >= 17 || !containsInfiniteInterval(value);
  }

  /** Returns the arguments with which a call has the reference's outcome, or throws. */
  List<SqlExpression> adaptCall(String name, List<SqlExpression> arguments, Type type) {
    if (majorVersion >= DatabaseProfile.REFERENCE_VERSION || arguments.isEmpty()) {
      return arguments;
    }
    recordOperation(type);
    arguments.forEach(argument -> recordOperation(argument.type()));
    SqlExpression first = arguments.getFirst();
    SqlExpression last = arguments.getLast();
    switch (name) {
      case "power", "pow", "^" -> requireVersion(16, name);
      case "width_bucket" -> requireVersion(Types.isFloat(first.type()) ? 16 : 14, name);
      case "justify_days", "justify_hours", "justify_interval" -> requireVersion(15, name);
      case "date_trunc" ->
          // Before 18, an invalid unit is no error for an infinite value.
          requirements.requireConstant(first, TRUNCATION_UNIT.asMatchPredicate(), "this unit");
      case "extract", "date_part" -> {
        rejectErrors(15, UNIT_ERROR);
        if (last.getKind() == TypeKind.INTERVAL) {
          excludeConstant(18, first, QUARTER_OR_WEEK);
        }
      }
      case "to_char", "to_number", "to_date", "to_timestamp" -> checkTemplate(name, arguments);
      case "-" -> {
        if (majorVersion < 16 && type.kind() == TypeKind.INTERVAL && isTimestamp(first)) {
          // The addition fails for a value whose difference could overflow silently.
          return arguments.stream()
              .map(value -> wrapValue("(%s OPERATOR(pg_catalog.+) " + RANGE_EXCESS + ")", value))
              .toList();
        }
      }
      default -> {}
    }
    return arguments;
  }

  /**
   * Returns the operand with which a cast to {@code type} has the reference's outcome, or throws.
   */
  SqlExpression adaptCast(SqlExpression operand, Type type) {
    if (majorVersion >= DatabaseProfile.REFERENCE_VERSION) {
      return operand;
    }
    boolean isArray = type.kind() == TypeKind.ARRAY;
    Type target = isArray ? type.getElementType() : type;
    if (target.precision() != Type.UNCONSTRAINED) {
      switch (target.kind()) {
        case NUMERIC ->
            requireVersion(
                target.scale() < 0 || target.scale() > target.precision() ? 15 : 14, "this scale");
        case INTERVAL -> requireVersion(17, "the rounding of an interval");
        default -> {}
      }
    }
    if (operand.type().containsKind(TypeKind.JSONB)
        && (target.kind() == TypeKind.BOOLEAN
            || TypeCategory.classify(target) == TypeCategory.NUMBER)) {
      requireSupport(!isArray, "a cast of JSON nulls in an array");
      return wrapValue("(CASE WHEN %1$s OPERATOR(pg_catalog.<>) 'null' THEN %1$s END)", operand);
    }
    if (!PostgresValues.isCollatable(operand.type())) {
      return operand;
    }
    if (isArray && (operand.getKind() != TypeKind.ARRAY || isDateOrTime(target))) {
      requireVersion(17, "the input of an array");
    }
    return adaptInput(operand, target);
  }

  /** Records an operation, also an aggregate, that takes or returns a value of {@code type}. */
  void recordOperation(Type type) {
    if (type.kind() == TypeKind.INTERVAL || type.kind() == TypeKind.MONEY) {
      rejectErrors(18, OVERFLOW_ERROR);
    }
  }

  private SqlExpression adaptInput(SqlExpression text, Type target) {
    switch (target.kind()) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC -> rejectErrors(16, NUMBER_SYNTAX_ERROR);
      case OID -> requireVersion(16, "the input of oid");
      case CHAR -> requireVersion(15, "the input of \"char\"");
      case INTERVAL -> requireVersion(17, "the input of an interval");
      case DATE, TIME, TIMESTAMP -> {
        rejectErrors(18, DATE_TIME_ERROR);
        if (majorVersion < 16) {
          // These versions accept more words, so any letter outside ISO 8601 causes an error.
          return wrapValue(
              "pg_catalog.regexp_replace(%s::pg_catalog.text COLLATE pg_catalog.\"C\", '(?!T[0-9]|Z$)[A-Za-z]', ' invalid ')",
              text);
        }
      }
      default -> {}
    }
    return text;
  }

  private void checkTemplate(String name, List<SqlExpression> arguments) {
    if (arguments.size() != 2) {
      return;
    }
    SqlExpression template = arguments.getLast();
    if (PostgresFunctions.hasNumberTemplate(name, arguments.getFirst().type())) {
      excludeConstant(16, template, SHIFT_TEMPLATE);
      excludeConstant(18, template, ROMAN_TEMPLATE);
      return;
    }
    excludeConstant(15, template, LOWER_CASE_ZONE_TEMPLATE);
    if (!name.equals("to_char")) {
      excludeConstant(17, template, OFFSET_TEMPLATE);
      excludeConstant(18, template, OVERFLOWING_TEMPLATE);
    }
  }

  private void requireVersion(int firstVersion, String construct) {
    requireSupport(majorVersion >= firstVersion, construct);
  }

  private void excludeConstant(int firstVersion, SqlExpression value, Pattern excluded) {
    if (majorVersion < firstVersion) {
      requirements.requireConstant(
          value,
          excluded.asPredicate().negate(),
          "an argument that needs PostgreSQL " + firstVersion);
    }
  }

  private void rejectErrors(int firstVersion, Pattern errors) {
    if (majorVersion < firstVersion) {
      requirements.recordVersionErrors(errors);
    }
  }

  private static SqlExpression wrapValue(String format, SqlExpression value) {
    return new SqlExpression(format.formatted(value.text()), value.type());
  }

  private static boolean isTimestamp(SqlExpression value) {
    return value.getKind() == TypeKind.TIMESTAMP || value.getKind() == TypeKind.TIMESTAMPTZ;
  }

  private static boolean isDateOrTime(Type type) {
    return List.of(TypeKind.DATE, TypeKind.TIME, TypeKind.TIMESTAMP).contains(type.kind());
  }

  private static boolean containsInfiniteInterval(@Nullable Object value) {
    return value instanceof List<?> elements
        ? elements.stream().anyMatch(VersionRules::containsInfiniteInterval)
        : value instanceof Interval interval && !Intervals.isFinite(interval);
  }
}
