package dev.shunter.pgcatalog;

import dev.shunter.access.GrantCheck;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.ObjectNameResolver;
import dev.shunter.core.type.TypeKind;
import dev.shunter.engine.execution.UserSession;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgcatalog.settings.SessionSettings;
import dev.shunter.pgwire.StatementRegistry;
import dev.shunter.sql.QueryTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A session as the system tables and functions see it, from any of the executor's threads. */
public interface SessionContext extends ObjectNameResolver, UserSession {
  /** Returns the session that evaluates an expression or scans a system table. */
  static SessionContext getFrom(EvaluationContext context) {
    return (SessionContext) Objects.requireNonNull(context.session());
  }

  NodeServices getServices();

  ActivityDirectory getActivityDirectory();

  /** Sends a warning when the running statement ends. Callable from any thread. */
  void addWarning(String message);

  /** Writes the running statement to the audit log before an effect, or throws 58030. */
  void recordStatementStart();

  /** Returns the registry, which the session leaves unchanged while its statement runs. */
  StatementRegistry getRegistry();

  User getUser();

  /** Returns the user whose sessions and queries are this session's own. A role has none. */
  User getActivityUser();

  @Override
  default String getUserName() {
    return getUser().name();
  }

  /** Returns the users with every change that preceded the running statement. */
  UserDirectory readUsers();

  int getProcessId();

  String getDatabaseName();

  /** Returns the schemas of the search path, whether they exist or not. */
  List<String> getSearchPath();

  Duration getStatementTimeout();

  QueryTemplate getRunningTemplate();

  /** Tests whether the running query reads a backend, whose rows are proven only at its end. */
  boolean readsUnprovenRows();

  /**
   * Runs {@code command}, which cannot be undone: at once, or if {@link #readsUnprovenRows}, when
   * the current run has answered the query.
   */
  void submitCommand(Runnable command);

  /** Forbids another run of the query, before an effect that is neither undone nor deferred. */
  void recordIrreversibleEffect();

  /** Returns null for an unknown parameter. */
  @Nullable String findSetting(String name);

  /** Assigns a parameter; a null {@code value} resets it. */
  void setSetting(String name, @Nullable String value, boolean isLocal);

  default String getSetting(String name) {
    String value = findSetting(name);
    if (value == null) {
      throw SessionSettings.createUnknownParameterError(name);
    }
    return value;
  }

  /** Returns the catalog with this session's temporary and uncommitted views. */
  CatalogSnapshot getCatalog();

  /** Finds a relation, in the search path if {@code schema} is null. */
  default @Nullable Relation findRelation(@Nullable String schema, String name) {
    if (schema != null) {
      return getCatalog().findRelation(schema, name);
    }
    Relation listed = ObjectNames.createFor(this).findUnqualified(name);
    return listed == null ? null : getCatalog().loadDefinition(listed);
  }

  /** See {@link GrantCheck#hasHiddenRows}. */
  boolean hasHiddenRows(QueryTemplate template);

  /**
   * Returns the columns as this user's queries get them, and none for a view that is invalid, or
   * whose backend was never reachable.
   */
  default List<TableColumn> listColumns(Relation relation) {
    try {
      return relation.view() instanceof View view
          ? getServices().viewColumns().getColumns(getCatalog(), view, this::hasHiddenRows)
          : requireColumns(relation);
    } catch (BackendUnavailableException _) {
      return List.of();
    }
  }

  /**
   * Returns no columns for an invalid view; throws a transient error of its analysis, or HV00N if
   * its backend was never reachable.
   */
  default List<TableColumn> requireColumns(Relation relation) {
    if (relation.view() instanceof View view) {
      return getServices().viewColumns().getColumns(getCatalog(), view);
    }
    Relation loaded = getCatalog().loadDefinition(relation);
    return loaded == null ? List.of() : Objects.requireNonNull(loaded.table()).columns();
  }

  @Override
  default long resolveName(TypeKind kind, String name) {
    return new ObjectNames(getCatalog(), getSearchPath()).resolveName(kind, name);
  }

  @Override
  default String formatName(TypeKind kind, long oid) {
    return new ObjectNames(getCatalog(), getSearchPath()).formatName(kind, oid);
  }
}
