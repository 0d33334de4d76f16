package dev.shunter.connector.postgresql;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.postgresql.wire.ServerErrorException;
import dev.shunter.connector.sql.SqlExpression;
import dev.shunter.connector.sql.SqlExpression.Constant;
import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** What a statement needs of its session and its parameters. Constant once it is generated. */
final class StatementRequirements {
  private record ParameterCondition(
      int parameterIndex, Predicate<String> condition, String construct) {}

  /**
   * The syntax of an abbreviation other than UTC. Its meaning depends on the backend's version and
   * on its setting {@code timezone_abbreviations}.
   */
  private static final Pattern ZONE_ABBREVIATION = Pattern.compile("(?i)(?!utc$)[a-z]+|[+-]\\d+");

  private final DatabaseProfile profile;
  private final Set<String> settingNames = new TreeSet<>();
  private final List<ParameterCondition> parameterConditions = new ArrayList<>();
  private final List<Constant> zoneNames = new ArrayList<>();
  private final Set<Pattern> versionErrors = new HashSet<>();
  private boolean isTimeZoneDependent;
  private boolean usesSessionZoneRules;
  private boolean parsesDates;

  StatementRequirements(DatabaseProfile profile) {
    this.profile = profile;
  }

  boolean isTimeZoneDependent() {
    return isTimeZoneDependent || usesSessionZoneRules;
  }

  /** Returns the settings that must have the reference's value. */
  Set<String> getSettingNames() {
    return settingNames;
  }

  void requireTimeZone() {
    isTimeZoneDependent = true;
  }

  /** Records an operation on a value of {@code type}. */
  void recordOperand(Type type) {
    usesSessionZoneRules |= type.containsKind(TypeKind.TIMESTAMPTZ);
  }

  /** Records a text argument that names a time zone. It must be a constant, and no abbreviation. */
  void recordZoneName(SqlExpression name) {
    if (name.constant() == null) {
      throw new UnsupportedPushdownException("a time zone that is not constant");
    }
    requireConstant(
        name, ZONE_ABBREVIATION.asMatchPredicate().negate(), "a time zone abbreviation");
    zoneNames.add(name.constant());
  }

  /** Lists the zones whose rules the statement's own expressions apply. */
  List<TimeZoneCheck.ZoneUse> listZoneUses(FragmentArguments arguments) {
    List<TimeZoneCheck.ZoneUse> uses = new ArrayList<>();
    ZoneId sessionZone = arguments.context().timeZone();
    if (usesSessionZoneRules && !sessionZone.getRules().isFixedOffset()) {
      uses.add(new TimeZoneCheck.ZoneUse(sessionZone, null));
    }
    for (Constant constant : zoneNames) {
      if (PostgresDialect.getValue(constant, arguments) instanceof String name
          && TimeZoneCheck.ZoneUse.findByName(name) instanceof TimeZoneCheck.ZoneUse use
          && !uses.contains(use)) {
        uses.add(use);
      }
    }
    return uses;
  }

  /**
   * Records a conversion between {@code type} and text, or throws if the backend's would differ.
   */
  void requireTextForm(Type type) {
    switch (type.kind()) {
      case DATE, TIMESTAMP, TIMESTAMPTZ -> requireSetting("DateStyle");
      case INTERVAL -> requireSetting("IntervalStyle");
      case REAL, DOUBLE -> requireSetting("extra_float_digits");
      case BYTEA -> requireSetting("bytea_output");
      case MONEY, INT4RANGE, INT8RANGE, NUMRANGE, DATERANGE, TSRANGE, TSTZRANGE ->
          throw new UnsupportedPushdownException("the text form of " + type);
      case ARRAY -> requireTextForm(type.getElementType());
      default -> {}
    }
  }

  /** Records a cast of text to a date, which the backend reads with the month first. */
  void recordDateInput() {
    parsesDates = true;
  }

  /** Records a cast of text to an array, or throws if the backend would read NULL as a word. */
  void requireArrayInput() {
    requireSetting("array_nulls");
  }

  /** Throws unless {@code value} is a literal that meets {@code condition}, or a parameter. */
  void requireConstant(SqlExpression value, Predicate<String> condition, String construct) {
    Constant constant = value.constant();
    if (constant == null) {
      throw new UnsupportedPushdownException(construct);
    }
    if (constant.isParameter()) {
      parameterConditions.add(
          new ParameterCondition(constant.parameterIndex(), condition, construct));
    } else if (constant.value() instanceof String text) {
      requireSupport(condition.test(text), construct);
    }
  }

  /** Throws {@link PushdownRejectedException} unless each parameter and DateStyle are supported. */
  void checkParameters(FragmentArguments arguments, String backendName) {
    if (parsesDates && arguments.context().isDayFirst()) {
      throw new PushdownRejectedException(
          backendName, "a cast of text to a date under DateStyle DMY");
    }
    for (ParameterCondition required : parameterConditions) {
      if (arguments.context().parameters().get(required.parameterIndex()) instanceof String text
          && !required.condition().test(text)) {
        throw new PushdownRejectedException(backendName, required.construct());
      }
    }
  }

  /** Records errors, each as its SQLSTATE and its message, that the reference may not raise. */
  void recordVersionErrors(Pattern errors) {
    versionErrors.add(errors);
  }

  boolean isVersionError(ServerErrorException error) {
    String text = error.getCode() + " " + error.getMessage();
    return versionErrors.stream().anyMatch(pattern -> pattern.matcher(text).find());
  }

  private void requireSetting(String name) {
    requireSupport(!profile.differingSettings().contains(name), "the backend's " + name);
    settingNames.add(name);
  }
}
