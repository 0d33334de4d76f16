package dev.shunter.access.command;

import com.google.common.primitives.Ints;
import dev.shunter.access.QueryLimits;
import dev.shunter.access.UsersFile.RoleEntry;
import dev.shunter.configuration.Durations;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The limits of a role as the parameters of ALTER ROLE SET. */
public final class RoleLimits {
  private static final String TIMEOUT = "statement_timeout";
  private static final String CONCURRENT_QUERIES = "shunter.concurrent_queries";
  private static final String TEAM_QUERIES = "shunter.team_queries";
  private static final String QUEUE_SHARE = "shunter.queue_share";
  private static final String WAIT_ON_OVERLOAD = "shunter.wait_on_overload";

  private RoleLimits() {}

  /** Returns the limits that {@code role} sets, each as {@code NAME=VALUE}. */
  public static List<String> formatSettings(RoleEntry role) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    values.put(
        TIMEOUT,
        role.statementTimeout() instanceof Duration timeout ? Durations.format(timeout) : null);
    values.put(CONCURRENT_QUERIES, role.concurrentQueries());
    values.put(TEAM_QUERIES, role.teamQueries());
    values.put(QUEUE_SHARE, role.queueShare());
    values.put(WAIT_ON_OVERLOAD, role.waitOnOverload());
    values.values().removeIf(Objects::isNull);
    return values.entrySet().stream()
        .map(value -> value.getKey() + "=" + value.getValue())
        .toList();
  }

  /** A null {@code setting} means all of them, and a null {@code value} removes the limit. */
  static RoleEntry applySetting(RoleEntry role, @Nullable String setting, @Nullable String value) {
    if (setting == null) {
      return new RoleEntry(role.grants(), null, null, null, null, null);
    }
    List<String> names =
        List.of(TIMEOUT, CONCURRENT_QUERIES, TEAM_QUERIES, QUEUE_SHARE, WAIT_ON_OVERLOAD);
    if (!names.contains(setting)) {
      throw SqlException.createUnsupported("the parameter \"" + setting + "\" of a role")
          .withHint("A role has the limits " + String.join(", ", names) + ".");
    }
    try {
      return new RoleEntry(
          role.grants(),
          setting.equals(TIMEOUT) ? parseTimeout(value) : role.statementTimeout(),
          setting.equals(CONCURRENT_QUERIES)
              ? parseCount(value, 0, Integer.MAX_VALUE)
              : role.concurrentQueries(),
          setting.equals(QUEUE_SHARE)
              ? parseCount(value, 1, QueryLimits.MAXIMUM_QUEUE_SHARE)
              : role.queueShare(),
          setting.equals(TEAM_QUERIES)
              ? parseCount(value, 0, Integer.MAX_VALUE)
              : role.teamQueries(),
          setting.equals(WAIT_ON_OVERLOAD) ? parseFlag(value) : role.waitOnOverload());
    } catch (IllegalArgumentException exception) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\": %s"
              .formatted(setting, value, exception.getMessage()));
    }
  }

  private static @Nullable Duration parseTimeout(@Nullable String value) {
    return value == null ? null : Durations.parseSetting(value);
  }

  private static @Nullable Boolean parseFlag(@Nullable String value) {
    try {
      return value == null ? null : (Boolean) TextCodec.parse(Type.BOOLEAN, value, ZoneOffset.UTC);
    } catch (SqlException exception) {
      throw new IllegalArgumentException("expected on or off", exception);
    }
  }

  private static @Nullable Integer parseCount(@Nullable String value, int minimum, int maximum) {
    if (value == null) {
      return null;
    }
    if (Ints.tryParse(value) instanceof Integer count && count >= minimum && count <= maximum) {
      return count;
    }
    throw new IllegalArgumentException(
        "expected an integer from %d to %d".formatted(minimum, maximum));
  }
}
