package dev.shunter.pgcatalog.settings;

import com.google.common.primitives.Doubles;
import dev.shunter.configuration.Durations;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Identifiers;
import dev.shunter.core.type.Type;
import dev.shunter.pgwire.ClientEncoding;
import dev.shunter.planner.search.Policy;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The run-time parameters. One that would change results in PostgreSQL accepts only the values that
 * Shunter implements, so that no client silently gets a form that it did not ask for.
 */
public final class SettingDefinitions {
  /** The PostgreSQL release whose catalogs are served. */
  public static final String SERVER_VERSION = "16.0";

  public static final String POLICY = "shunter.policy";
  public static final String QUEUE_TIMEOUT = "shunter.queue_timeout";
  public static final String MODEL_VERSION = "shunter.model_version";
  public static final String LAST_OBSERVATION_ID = "shunter.last_observation_id";
  public static final String NODE = "shunter.node";
  public static final String APPLICATION_NAME = "application_name";
  public static final String CLIENT_ENCODING = "client_encoding";
  public static final String SEARCH_PATH = "search_path";
  public static final String DATE_STYLE = "DateStyle";
  public static final String TIME_ZONE = "TimeZone";
  public static final String STATEMENT_TIMEOUT = "statement_timeout";
  public static final String IDLE_TRANSACTION_TIMEOUT = "idle_in_transaction_session_timeout";
  public static final String ISOLATION = "transaction_isolation";
  public static final String DEFAULT_ISOLATION = "default_transaction_isolation";
  public static final String READ_ONLY = "transaction_read_only";
  public static final String DEFAULT_READ_ONLY = "default_transaction_read_only";
  public static final String IS_SUPERUSER = "is_superuser";
  public static final String ROLE = "role";
  public static final String NO_ROLE = "none";
  public static final String SESSION_AUTHORIZATION = "session_authorization";

  private static final Map<String, Setting> SETTINGS = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private static final String NO_EFFECT = "Accepted for compatibility; has no effect.";

  static {
    defineConstant("server_version", SERVER_VERSION, true);
    defineConstant("server_version_num", "160000", false);
    defineConstant("server_encoding", "UTF8", true);
    defineConstant("integer_datetimes", "on", true);
    defineConstant("in_hot_standby", "off", true);
    defineConstant(IS_SUPERUSER, "off", true);
    defineConstant(SESSION_AUTHORIZATION, "", true);
    defineConstant("lc_collate", "C", false);
    defineConstant("lc_ctype", "C", false);
    defineConstant("max_identifier_length", "63", false);
    defineConstant("max_index_keys", "32", false);
    defineConstant("max_function_args", "100", false);
    defineConstant("max_prepared_transactions", "0", false);
    defineConstant("block_size", "8192", false);
    defineConstant(MODEL_VERSION, "", false);
    defineConstant(LAST_OBSERVATION_ID, "", false);
    defineConstant(NODE, "", false);

    define(
        DATE_STYLE,
        "ISO, MDY",
        true,
        SettingDefinitions::normalizeDateStyle,
        "The order of day and month in input. Output is always ISO.");
    defineFixed("IntervalStyle", "postgres", true, "postgres");
    defineFixed("standard_conforming_strings", "on", true, "on|true|yes|1");
    defineFixed("bytea_output", "hex", false, "hex");
    define(ROLE, NO_ROLE, false, UnaryOperator.identity(), "The role of SET ROLE.");
    for (String category : List.of("lc_messages", "lc_monetary", "lc_numeric", "lc_time")) {
      defineFixed(category, "C", false, "c|posix|c\\.utf-?8|en_us(\\.utf-?8)?");
    }

    define(
        APPLICATION_NAME,
        "",
        true,
        SettingDefinitions::normalizeApplicationName,
        "The client's name.");
    define(
        CLIENT_ENCODING,
        "UTF8",
        true,
        SettingDefinitions::normalizeEncoding,
        "The client's encoding.");
    define(
        TIME_ZONE,
        "UTC",
        true,
        SettingDefinitions::normalizeTimeZone,
        "The zone of timestamptz values.");
    define(
        SEARCH_PATH,
        "\"$user\", public",
        false,
        SettingDefinitions::validateSearchPath,
        "The schemas of unqualified names.");
    define(
        STATEMENT_TIMEOUT,
        "0",
        false,
        SettingDefinitions::normalizeDuration,
        "The longest duration of a statement.");
    define(
        QUEUE_TIMEOUT,
        "0",
        false,
        SettingDefinitions::normalizeDuration,
        "The longest wait of a query for its first statement to start.");
    define(
        IDLE_TRANSACTION_TIMEOUT,
        "0",
        false,
        SettingDefinitions::normalizeDuration,
        "The longest idle time in a transaction.");
    define(
        "extra_float_digits",
        "1",
        false,
        SettingDefinitions::normalizeFloatDigits,
        "Floating-point output is always exact.");
    define(
        POLICY, "learned", false, value -> Policy.parse(value).toString(), "How plans are chosen.");
    for (String name : List.of(ISOLATION, DEFAULT_ISOLATION)) {
      define(
          name,
          "read committed",
          false,
          SettingDefinitions::normalizeIsolation,
          "The isolation level.");
    }
    for (String name : List.of(READ_ONLY, DEFAULT_READ_ONLY)) {
      define(
          name,
          "off",
          name.equals(DEFAULT_READ_ONLY),
          SettingDefinitions::normalizeBoolean,
          "Refuses changes of saved tables, views, roles and grants.");
    }

    defineIgnored(
        """
        client_min_messages=notice lock_timeout=0 idle_session_timeout=0 work_mem=4MB jit=off
        row_security=on synchronous_commit=on geqo=on enable_seqscan=on enable_nestloop=on
        enable_hashjoin=on enable_mergejoin=on enable_indexscan=on cursor_tuple_fraction=0.1
        max_parallel_workers_per_gather=2 plan_cache_mode=auto escape_string_warning=on
        check_function_bodies=on xmloption=content default_tablespace= synchronize_seqscans=on
        default_table_access_method=heap transaction_deferrable=off tcp_keepalives_idle=0
        default_transaction_deferrable=off tcp_keepalives_interval=0 tcp_keepalives_count=0
        ssl_renegotiation_limit=0 password_encryption=scram-sha-256""");
  }

  private SettingDefinitions() {}

  public static Collection<Setting> getAll() {
    return SETTINGS.values();
  }

  public static boolean isDuration(String name) {
    return name.equals(STATEMENT_TIMEOUT) || name.equals(IDLE_TRANSACTION_TIMEOUT);
  }

  /** Finds a definition by its name in any case. */
  public static @Nullable Setting find(String name) {
    return SETTINGS.get(name);
  }

  private static void define(
      String name,
      String value,
      boolean isReported,
      UnaryOperator<String> normalizer,
      String text) {
    SETTINGS.put(name, new Setting(name, value, isReported, normalizer, text));
  }

  private static void defineConstant(String name, String value, boolean isReported) {
    UnaryOperator<String> normalizer =
        _ -> {
          throw new SqlException(
              SqlState.CANT_CHANGE_RUNTIME_PARAM, "parameter \"" + name + "\" cannot be changed");
        };
    define(name, value, isReported, normalizer, "Cannot be changed.");
  }

  /** Defines a parameter with one supported value, whose spellings match {@code pattern}. */
  private static void defineFixed(String name, String value, boolean isReported, String pattern) {
    UnaryOperator<String> normalizer =
        newValue -> {
          if (!newValue.strip().toLowerCase(Locale.ROOT).matches(pattern)) {
            throw SqlException.createUnsupported(name + " \"" + newValue + "\"")
                .withHint("The supported value is \"" + value + "\".");
          }
          return value;
        };
    define(name, value, isReported, normalizer, "Only this value is supported.");
  }

  private static void defineIgnored(String assignments) {
    Arrays.stream(assignments.split("\\s+"))
        .map(assignment -> assignment.split("=", 2))
        .forEach(parts -> define(parts[0], parts[1], false, UnaryOperator.identity(), NO_EFFECT));
  }

  private static String normalizeApplicationName(String value) {
    return value.substring(0, Math.min(63, value.length())).replaceAll("[^ -~]", "?");
  }

  private static String normalizeEncoding(String value) {
    return ClientEncoding.findByName(value)
        .map(ClientEncoding::name)
        .orElseThrow(
            () ->
                SqlException.createUnsupported("client_encoding \"" + value + "\"")
                    .withHint("Use UTF8, for example by setting PGCLIENTENCODING=UTF8."));
  }

  private static String normalizeDateStyle(String value) {
    String order = value.strip().toLowerCase(Locale.ROOT).replaceAll("^iso *, *| *, *iso$", "");
    return switch (order) {
      case "iso", "mdy", "us", "noneuro", "noneuropean" -> "ISO, MDY";
      case "dmy", "euro", "european" -> "ISO, DMY";
      default ->
          throw SqlException.createUnsupported("DateStyle \"" + value + "\"")
              .withHint("The supported values are \"ISO, MDY\" and \"ISO, DMY\".");
    };
  }

  private static String normalizeTimeZone(String value) {
    ZoneId zone = TimeZones.parse(value);
    if (zone instanceof ZoneOffset offset && Doubles.tryParse(value) != null) {
      // A bare number means hours east only here, so it becomes a POSIX zone, as in PostgreSQL.
      return TimeZones.formatPosixName(offset);
    }
    return zone.getId().equalsIgnoreCase(value) ? zone.getId() : value;
  }

  private static String validateSearchPath(String value) {
    var _ = Identifiers.parseList(value, ',');
    return value;
  }

  private static String normalizeDuration(String value) {
    return Durations.format(Durations.parseSetting(value));
  }

  private static String normalizeFloatDigits(String value) {
    if (!value.matches("[123]")) {
      throw SqlException.createUnsupported("extra_float_digits other than 1, 2 or 3");
    }
    return value;
  }

  private static String normalizeBoolean(String value) {
    try {
      return (Boolean) TextCodec.parse(Type.BOOLEAN, value, ZoneOffset.UTC) ? "on" : "off";
    } catch (SqlException error) {
      throw new IllegalArgumentException("expected a Boolean value", error);
    }
  }

  private static String normalizeIsolation(String value) {
    String level = value.toLowerCase(Locale.ROOT);
    if (!level.matches("read (un)?committed|repeatable read|serializable")) {
      throw new IllegalArgumentException("expected an isolation level such as read committed");
    }
    return level;
  }
}
