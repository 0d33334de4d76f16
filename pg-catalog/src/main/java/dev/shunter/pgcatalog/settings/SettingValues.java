package dev.shunter.pgcatalog.settings;

import static dev.shunter.pgcatalog.settings.SettingDefinitions.POLICY;
import static dev.shunter.pgcatalog.settings.SettingDefinitions.SEARCH_PATH;
import static dev.shunter.pgcatalog.settings.SettingDefinitions.SESSION_AUTHORIZATION;
import static dev.shunter.pgcatalog.settings.SettingDefinitions.STATEMENT_TIMEOUT;
import static dev.shunter.pgcatalog.settings.SettingDefinitions.TIME_ZONE;

import dev.shunter.configuration.Durations;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Identifiers;
import dev.shunter.pgwire.ClientEncoding;
import dev.shunter.planner.search.Policy;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable assignment of all parameters, with those that every query needs already parsed. */
public final class SettingValues {
  private static final int ASSIGNMENT_LIMIT = 256;
  private static final int BYTE_LIMIT = 64 * 1024;
  private static final int ASSIGNMENT_BYTE_COUNT = 64;

  /** Backends need a finite deadline, so this stands for a statement_timeout of 0. */
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(7);

  private final Map<String, String> assignments = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final ZoneId timeZone;
  private final List<String> searchPath;
  private final Duration statementTimeout;
  private final Duration queueTimeout;
  private final Policy policy;
  private final boolean isDayFirst;
  private final @Nullable String role;
  private final ClientEncoding clientEncoding;

  /** Creates values from normalized assignments, which replace the defaults. */
  public SettingValues(Map<String, String> newAssignments) {
    assignments.putAll(newAssignments);
    if (assignments.size() > ASSIGNMENT_LIMIT || estimateByteCount() > BYTE_LIMIT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can set at most "
              + ASSIGNMENT_LIMIT
              + " parameters, of "
              + BYTE_LIMIT
              + " bytes together");
    }
    timeZone = TimeZones.parse(getValue(TIME_ZONE));
    String roleValue = getValue(SettingDefinitions.ROLE);
    role = roleValue.equals(SettingDefinitions.NO_ROLE) ? null : roleValue;
    String userName = role == null ? getValue(SESSION_AUTHORIZATION) : role;
    searchPath =
        Identifiers.parseList(getValue(SEARCH_PATH), ',').stream()
            .map(schema -> schema.equals("$user") ? userName : schema)
            .toList();
    Duration timeout = Durations.parse(getValue(STATEMENT_TIMEOUT));
    statementTimeout = timeout.isZero() ? LONGEST_TIMEOUT : timeout;
    clientEncoding = ClientEncoding.valueOf(getValue(SettingDefinitions.CLIENT_ENCODING));
    queueTimeout = Durations.parse(getValue(SettingDefinitions.QUEUE_TIMEOUT));
    policy = Policy.parse(getValue(POLICY));
    isDayFirst = getValue(SettingDefinitions.DATE_STYLE).endsWith("DMY");
  }

  public boolean isDayFirst() {
    return isDayFirst;
  }

  /** Returns the name of SET ROLE, or null if there is none. */
  public @Nullable String getRole() {
    return role;
  }

  /** Returns the value of a defined parameter. */
  public String getValue(String name) {
    return Objects.requireNonNull(findValue(name));
  }

  /** Returns null for a parameter that is neither defined nor assigned. */
  public @Nullable String findValue(String name) {
    Setting setting = SettingDefinitions.find(name);
    return assignments.getOrDefault(name, setting == null ? null : setting.defaultValue());
  }

  SettingValues withValue(String name, String value) {
    Map<String, String> newAssignments = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    newAssignments.putAll(assignments);
    newAssignments.put(name, value);
    return new SettingValues(newAssignments);
  }

  public long estimateByteCount() {
    return assignments.entrySet().stream()
        .mapToLong(
            entry -> ASSIGNMENT_BYTE_COUNT + entry.getKey().length() + entry.getValue().length())
        .sum();
  }

  public ZoneId getTimeZone() {
    return timeZone;
  }

  public List<String> getSearchPath() {
    return searchPath;
  }

  public Duration getStatementTimeout() {
    return statementTimeout;
  }

  /** Returns zero for no limit. */
  public Duration getQueueTimeout() {
    return queueTimeout;
  }

  public ClientEncoding getClientEncoding() {
    return clientEncoding;
  }

  public Policy getPolicy() {
    return policy;
  }
}
