package dev.shunter.sql.parser;

import dev.shunter.core.datetime.DateTimeUnit;
import dev.shunter.core.datetime.IntervalParser;
import dev.shunter.core.datetime.Intervals;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.sql.lexer.SqlErrors;
import dev.shunter.sql.lexer.Token;
import dev.shunter.sql.syntax.TypeName;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/** Parses the value of {@code SET TIME ZONE INTERVAL '+02:00' HOUR TO MINUTE}. */
final class IntervalZoneParser {
  private static final Map<String, ChronoUnit> ALLOWED_FIELDS =
      Map.of("hour", ChronoUnit.HOURS, "minute", ChronoUnit.MINUTES);

  private IntervalZoneParser() {}

  /** Returns the name of the zone that is the interval east of UTC. */
  static String parseZoneName(TokenCursor cursor) {
    TypeParser types = new TypeParser(cursor);
    TypeName type = types.parseConstantType();
    Token text = cursor.expectKind(Token.Kind.STRING);
    List<String> fields = types.parseIntervalFields(type).intervalFields();
    if (!ALLOWED_FIELDS.keySet().containsAll(fields)) {
      throw SqlErrors.createSyntaxError(
          text.start(), "time zone interval must be HOUR or HOUR TO MINUTE");
    }
    String lastField = fields.isEmpty() ? "second" : fields.getLast();
    Interval interval =
        IntervalParser.parse(text.text(), DateTimeUnit.resolveName(lastField, TypeKind.INTERVAL));
    if (interval.months() != 0 || interval.days() != 0) {
      throw SqlErrors.createError(
          SqlState.INVALID_PARAMETER_VALUE,
          text.start(),
          "time zone interval \"" + text.text() + "\" cannot specify months or days");
    }
    if (!type.modifiers().isEmpty()) {
      interval =
          Intervals.round(
              interval, Types.applyModifiers(Type.INTERVAL, type.modifiers()).precision());
    }
    Duration offset =
        Duration.of(interval.microseconds(), ChronoUnit.MICROS)
            .truncatedTo(ALLOWED_FIELDS.getOrDefault(lastField, ChronoUnit.SECONDS));
    return TimeZones.formatPosixName(TimeZones.createOffset(offset.toSeconds()));
  }
}
