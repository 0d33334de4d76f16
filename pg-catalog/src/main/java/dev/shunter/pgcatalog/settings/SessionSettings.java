package dev.shunter.pgcatalog.settings;

import dev.shunter.access.User;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.planner.search.Policy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The parameters of one session. Thread-safe, because {@code set_config} runs in the executor. */
public final class SessionSettings {
  /**
   * The parameters at one moment, to which a rollback can return.
   *
   * @param session the values that outlive the transaction
   * @param effective those values with SET LOCAL applied
   */
  public record Snapshot(SettingValues session, SettingValues effective) {}

  private static final int VALUE_LENGTH_LIMIT = 16 * 1024;
  private static final Set<String> CONNECTION_PARAMETERS = Set.of("user", "database", "options");
  private static final Pattern OPTION_WORD = Pattern.compile("(?:\\\\.|[^\\s\\\\]++)++");
  private static final Pattern CUSTOM_NAME = Pattern.compile("(?i)(?!shunter\\.)\\w+\\.[\\w.]+");

  private final SettingValues initialValues;
  private volatile Snapshot snapshot;

  /** Applies the parameters of a startup message, {@code options} first, to {@code defaults}. */
  public SessionSettings(SettingValues defaults, Map<String, String> startupParameters, User user) {
    Map<String, String> assignments = parseOptions(startupParameters.getOrDefault("options", ""));
    assignments.putAll(startupParameters);
    assignments.keySet().removeAll(CONNECTION_PARAMETERS);
    SettingValues values = defaults;
    for (Map.Entry<String, String> assignment : assignments.entrySet()) {
      String name = assignment.getKey();
      values = values.withValue(name, normalizeValue(name, assignment.getValue(), user));
    }
    initialValues = values;
    snapshot = new Snapshot(values, values);
  }

  public static SqlException createUnknownParameterError(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
  }

  public static void requirePolicyPrivilege(Policy policy, User user) {
    if (!policy.equals(Policy.LEARNED) && !user.isAdministrator()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to set parameter \"" + SettingDefinitions.POLICY + "\"");
    }
  }

  public SettingValues getValues() {
    return snapshot.effective();
  }

  /** Assigns a parameter; a null {@code value} restores its value at the start of the session. */
  public synchronized void setValue(
      String name, @Nullable String value, boolean isLocal, User user) {
    String newValue;
    if (name.equalsIgnoreCase(SettingDefinitions.DATE_STYLE) && "iso".equalsIgnoreCase(value)) {
      // Drivers set the output style alone, which keeps the order of day and month.
      newValue = getValues().getValue(name);
    } else if (value != null) {
      newValue = normalizeValue(name, value, user);
    } else if (getValues().findValue(name) != null || CUSTOM_NAME.matcher(name).matches()) {
      newValue = Objects.requireNonNullElse(initialValues.findValue(name), "");
    } else {
      throw createUnknownParameterError(name);
    }
    snapshot =
        new Snapshot(
            isLocal ? snapshot.session() : snapshot.session().withValue(name, newValue),
            snapshot.effective().withValue(name, newValue));
  }

  /** As in PostgreSQL, this keeps the role. */
  public void resetAll() {
    UnaryOperator<SettingValues> reset =
        values ->
            initialValues.withValue(
                SettingDefinitions.ROLE, values.getValue(SettingDefinitions.ROLE));
    snapshot = new Snapshot(reset.apply(snapshot.session()), reset.apply(snapshot.effective()));
  }

  public Snapshot getSnapshot() {
    return snapshot;
  }

  public void restoreSnapshot(Snapshot earlierSnapshot) {
    snapshot = earlierSnapshot;
  }

  /** Discards the values of SET LOCAL. */
  public synchronized void commit() {
    if (!snapshot.session().equals(snapshot.effective())) {
      snapshot = new Snapshot(snapshot.session(), snapshot.session());
    }
  }

  private static String normalizeValue(String name, String value, User user) {
    if (name.length() + value.length() > VALUE_LENGTH_LIMIT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a parameter can have at most " + VALUE_LENGTH_LIMIT + " characters");
    }
    Setting setting = SettingDefinitions.find(name);
    if (setting == null) {
      if (CUSTOM_NAME.matcher(name).matches()) {
        return value;
      }
      throw createUnknownParameterError(name);
    }
    if (setting.name().equals(SettingDefinitions.POLICY)) {
      requirePolicyPrivilege(Policy.parse(value), user);
    }
    try {
      return setting.normalizer().apply(value);
    } catch (IllegalArgumentException exception) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for parameter \"%s\": \"%s\": %s"
              .formatted(setting.name(), value, exception.getMessage()));
    }
  }

  /** Parses {@code -c NAME=VALUE} and {@code --NAME=VALUE}, in which a backslash escapes. */
  private static Map<String, String> parseOptions(String options) {
    List<String> words = new ArrayList<>();
    OPTION_WORD
        .matcher(options)
        .results()
        .forEach(word -> words.add(word.group().replaceAll("\\\\(.)", "$1")));
    Map<String, String> assignments = new LinkedHashMap<>();
    while (!words.isEmpty()) {
      String word = words.removeFirst();
      String option = word.equals("-c") && !words.isEmpty() ? word + words.removeFirst() : word;
      int separator = option.indexOf('=');
      if (separator < 0 || !(option.startsWith("-c") || option.startsWith("--"))) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "invalid command-line argument for server process: " + option);
      }
      assignments.put(
          option.substring(2, separator).replace('-', '_'), option.substring(separator + 1));
    }
    return assignments;
  }
}
