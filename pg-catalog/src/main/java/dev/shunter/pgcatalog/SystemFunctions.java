package dev.shunter.pgcatalog;

import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.access.User;
import dev.shunter.configuration.ProductVersion;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.function.builtin.BuiltInFunctions;
import dev.shunter.pgcatalog.ActivityDirectory.Action;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The SQL functions that read or change the state of the session, the node or the cluster. */
public final class SystemFunctions {
  private static final long SLEEP_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The implementation of a function that depends on the session. */
  @FunctionalInterface
  interface SessionBody {
    @Nullable Object apply(SessionContext session, @Nullable Object[] arguments);
  }

  private SystemFunctions() {}

  /** Returns the built-in functions, extended with all that need a server. */
  public static FunctionRegistry createRegistry() {
    return BuiltInFunctions.getRegistry()
        .extend(
            definitions -> {
              FunctionDefinitions stable = definitions.withVolatility(Volatility.STABLE);
              defineSessionProperties(stable);
              defineCommands(definitions.withVolatility(Volatility.VOLATILE));
              CatalogFunctions.defineAll(stable);
              PrivilegeFunctions.defineAll(stable);
            });
  }

  static void define(FunctionDefinitions definitions, String signature, SessionBody body) {
    definitions.defineBody(
        signature, (arguments, context) -> body.apply(SessionContext.getFrom(context), arguments));
  }

  /** Defines functions, separated by semicolons, that always return {@code value}. */
  static void defineConstants(
      FunctionDefinitions definitions, String signatures, @Nullable Object value) {
    for (String signature : signatures.split(";")) {
      definitions.defineBody(signature.strip().replaceAll("\\s+", " "), (_, _) -> value);
    }
  }

  private static void defineSessionProperties(FunctionDefinitions stable) {
    defineConstants(
        stable,
        "version() text",
        "PostgreSQL %s (Shunter %s) on x86_64-pc-linux-gnu, 64-bit"
            .formatted(SettingDefinitions.SERVER_VERSION, ProductVersion.VERSION));
    defineConstants(stable, "pg_is_in_recovery() bool; pg_is_other_temp_schema(oid) bool", false);
    defineProperty(
        stable,
        "pg_my_temp_schema() oid",
        session -> session.getCatalog().getSchemaOids().getOrDefault(View.TEMPORARY_SCHEMA, 0L));
    defineConstants(stable, "pg_advisory_unlock_all() text", "");
    defineConstants(stable, "pg_encoding_to_char(int4) name; getdatabaseencoding() name", "UTF8");
    defineProperty(
        stable,
        "pg_client_encoding() name",
        session -> session.getSetting(SettingDefinitions.CLIENT_ENCODING));
    defineProperty(
        stable, "current_user getpgusername() name", session -> session.getUser().name());
    defineProperty(
        stable,
        "session_user() name",
        session -> session.getSetting(SettingDefinitions.SESSION_AUTHORIZATION));
    defineProperty(stable, "current_database() name", SessionContext::getDatabaseName);
    defineProperty(stable, "pg_backend_pid() int4", SessionContext::getProcessId);
    defineProperty(
        stable,
        "pg_postmaster_start_time() timestamptz",
        session -> ChronoUnit.MICROS.between(Instant.EPOCH, session.getServices().startTime()));
    defineProperty(
        stable,
        "current_schema() name",
        session ->
            ObjectNames.createFor(session).listSchemas(false).stream().findFirst().orElse(null));
    define(
        stable,
        "current_schemas(bool) name[]",
        (session, arguments) ->
            ObjectNames.createFor(session).listSchemas(getArgument(arguments, 0)));
    define(
        stable,
        "current_setting(text) text",
        (session, arguments) -> session.getSetting(getArgument(arguments, 0)));
    stable.define(
        "current_setting(text, bool) text",
        (String name, Boolean isMissingAllowed, EvaluationContext context) ->
            isMissingAllowed
                ? SessionContext.getFrom(context).findSetting(name)
                : SessionContext.getFrom(context).getSetting(name));
  }

  private static void defineProperty(
      FunctionDefinitions stable,
      String signature,
      Function<SessionContext, @Nullable Object> property) {
    define(stable, signature, (session, _) -> property.apply(session));
  }

  private static void defineCommands(FunctionDefinitions volatiles) {
    InferredNameFunctions.defineAll(volatiles);
    define(
        volatiles.withNullArguments(),
        "set_config(text, text, bool) text",
        (session, arguments) -> {
          if (!(arguments[0] instanceof String name)) {
            throw new SqlException(
                SqlState.NULL_VALUE_NOT_ALLOWED, "the parameter name of set_config is NULL");
          }
          session.setSetting(name, (String) arguments[1], Boolean.TRUE.equals(arguments[2]));
          return session.getSetting(name);
        });
    define(
        volatiles,
        "pg_cancel_backend(int4) bool",
        (session, arguments) -> signalSession(session, Action.CANCEL, getArgument(arguments, 0)));
    define(
        volatiles,
        "pg_terminate_backend(int4) bool",
        (session, arguments) ->
            signalSession(session, Action.TERMINATE, getArgument(arguments, 0)));
    define(volatiles, "pg_reload_conf() bool", (session, _) -> reloadConfiguration(session));
    define(
        volatiles,
        "shunter.reset_primary(text) text",
        (session, arguments) -> {
          beginAdministration(session, "reset_primary");
          session.recordIrreversibleEffect();
          return session
              .getServices()
              .primaryResets()
              .resetPrimary(getArgument(arguments, 0), session::addWarning);
        });
    define(
        volatiles,
        "pg_sleep(float8) text",
        (_, arguments) -> sleepInterruptibly(getArgument(arguments, 0)));
    define(
        volatiles,
        "shunter.get_observation_version(text) int8",
        (session, arguments) -> {
          OptionalLong version =
              session.getServices().engine().findObservationVersion(getArgument(arguments, 0));
          return version.isPresent() ? version.getAsLong() : null;
        });
  }

  private static boolean signalSession(SessionContext session, Action action, Long processId) {
    session.recordStatementStart();
    ActivityDirectory directory = session.getActivityDirectory();
    User user = session.getActivityUser();
    int targetId = processId.intValue();
    if (!session.readsUnprovenRows()) {
      session.recordIrreversibleEffect();
      return !directory.applyToSessions(user, action, targetId, session::addWarning).isEmpty();
    }
    boolean hasTarget =
        directory.applyToSessions(user, Action.LIST, targetId, session::addWarning).stream()
            .anyMatch(activity -> activity.pid() == targetId);
    if (hasTarget) {
      session.submitCommand(
          () -> directory.applyToSessions(user, action, targetId, session::addWarning));
    }
    return hasTarget;
  }

  /** Refuses a user who is no administrator, and writes the statement to the audit log. */
  static void beginAdministration(SessionContext session, String functionName) {
    if (!session.getUser().isAdministrator()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for function " + functionName);
    }
    session.recordStatementStart();
  }

  private static boolean reloadConfiguration(SessionContext session) {
    beginAdministration(session, "pg_reload_conf");
    session.submitCommand(
        () -> {
          if (session.getServices().configuration().reload() instanceof String problems) {
            throw new SqlException(SqlState.CONFIG_FILE_ERROR, problems);
          }
          if (session.getServices().configuration().findRestartWarning()
              instanceof String warning) {
            session.addWarning(warning);
          }
        });
    return true;
  }

  private static String sleepInterruptibly(Double seconds) {
    long sleepNanos = (long) (Math.max(0, seconds) * 1e9);
    long startNanos = System.nanoTime();
    WorkMeter meter = WorkMeter.getCurrent();
    meter.runBlocking(
        () -> {
          for (long nanos = sleepNanos;
              nanos > 0;
              nanos = sleepNanos - (System.nanoTime() - startNanos)) {
            LockSupport.parkNanos(Math.min(nanos, SLEEP_CHECK_INTERVAL_NANOS));
            meter.checkLimits();
          }
        });
    return "";
  }
}
