package dev.shunter.server.session;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.engine.RequestSource;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.report.QueryProgress;
import dev.shunter.pgcatalog.settings.SessionSettings;
import dev.shunter.pgcatalog.settings.SettingValues;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.RejectedFilterException;
import dev.shunter.sql.analyzer.EnumTypes;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the form of a query for each try of one execution, under one deadline. */
final class QueryRetries implements RequestSource {
  private static final Duration LONGEST_TIMEOUT = Duration.ofDays(7);

  /** An inferred schema can widen once for each value that does not fit it. */
  private static final int MAXIMUM_REBIND_COUNT = 3;

  /** The errors with which a backend may react to a table that has changed since its discovery. */
  private static final Set<SqlState> SCHEMA_CHANGE_STATES =
      EnumSet.of(
          SqlState.SERIALIZATION_FAILURE,
          SqlState.FDW_ERROR,
          SqlState.FDW_INVALID_DATA_TYPE,
          SqlState.UNDEFINED_TABLE,
          SqlState.UNDEFINED_COLUMN);

  /** Errors that no decoding raises, so that the costly late reads would not avoid them. */
  private static final Set<SqlState> EVALUATION_STATES =
      EnumSet.of(
          SqlState.DIVISION_BY_ZERO,
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          SqlState.INVALID_PARAMETER_VALUE,
          SqlState.CARDINALITY_VIOLATION);

  private final ClientSession session;
  private final QueryHandle handle;
  private final List<@Nullable Object> parameters;
  private final CancellationToken cancellation;
  private final QueryProgress progress;
  private final long deadlineNanos;
  private final boolean isRepeatable;
  private Map<String, PinnedSnapshot> pinnedSnapshots;
  private @Nullable PreparedQuery variant;
  private Laziness laziness = Laziness.NONE;
  private long requestNanos;
  private int rebindCount;
  private boolean isBound;
  private @Nullable SqlException accessError;

  /** The HV004 after which a query without hidden rows runs with late reads. */
  private @Nullable SqlException mismatchError;

  private boolean isViewChanged;
  private boolean hasCheckedDefinitions;

  QueryRetries(
      ClientSession session,
      QueryHandle handle,
      List<@Nullable Object> parameters,
      Map<String, PinnedSnapshot> pinnedSnapshots,
      CancellationToken cancellation) {
    this.pinnedSnapshots = pinnedSnapshots;
    this.session = session;
    this.handle = handle;
    this.parameters = parameters;
    this.cancellation = cancellation;
    isRepeatable = handle.isRepeatable();
    progress = session.getRecorder().progress;
    Duration timeout = session.getStatementTimeout();
    boolean isUnlimited = timeout.isZero() || timeout.compareTo(LONGEST_TIMEOUT) > 0;
    deadlineNanos = System.nanoTime() + (isUnlimited ? LONGEST_TIMEOUT : timeout).toNanos();
  }

  @Override
  public QueryRequest createRequest() {
    requestNanos = System.nanoTime();
    session.undoSideEffects();
    SettingValues settings = session.settings.getValues();
    SessionSettings.requirePolicyPrivilege(settings.getPolicy(), session.getUser());
    PreparedQuery query = variant == null ? handle.getQuery() : variant;
    isBound = false;
    List<Type> types = handle.getParameterTypes();
    for (int index = 0; index < Math.min(types.size(), parameters.size()); index++) {
      EnumTypes.checkLabels(types.get(index), parameters.get(index));
    }
    session.pinCatalog();
    var context =
        query.bindParameters(
            parameters, session.getEvaluationContext(), handle.getLiteralContext());
    isBound = true;
    if (!hasCheckedDefinitions
        && hasZeroLimit(query.getTemplate().getPlan(), context.parameters())) {
      hasCheckedDefinitions = true;
      session.unpinCatalog();
      pinnedSnapshots = Map.of();
      session
          .getServices()
          .backends()
          .getRefresher()
          .refreshChangedTables(DefinitionChecks.listUnscannedTables(query.getTemplate()));
      restartWithCurrentQuery();
      return createRequest();
    }
    boolean isPlanVisible = !handle.readsUngrantedTable();
    if (!isPlanVisible) {
      progress.hidePlan();
      if (!laziness.mayFollowHiddenError()) {
        ViewFilterCheck.requirePushdown(
            query.getTemplate(), context, session.getServices().backends());
      }
    }
    return new QueryRequest(
        query.getTemplate(),
        context,
        handle.getText(),
        session.user.getAccountUser().name(),
        isPlanVisible,
        session.profile,
        settings.getPolicy(),
        deadlineNanos,
        cancellation,
        pinnedSnapshots);
  }

  /** The input of such a limit does not run, so no scan verifies its tables' columns. */
  private static boolean hasZeroLimit(PlanNode plan, List<@Nullable Object> values) {
    if (plan instanceof PlanNode.Limit limit) {
      Object count =
          switch (limit.count()) {
            case Expression.Literal literal -> literal.value();
            case Expression.Parameter parameter when parameter.index() < values.size() ->
                values.get(parameter.index());
            default -> null;
          };
      if (count instanceof Long rowCount && rowCount == 0) {
        return true;
      }
    }
    return Plans.getChildren(plan).stream().anyMatch(input -> hasZeroLimit(input, values));
  }

  @Override
  public Duration getQueueTimeout() {
    return session.settings.getValues().getQueueTimeout();
  }

  @Override
  public QueryProgress getProgress() {
    return progress;
  }

  @Override
  public void verifyAccess() {
    session.unpinCatalog();
    isViewChanged = false;
    try {
      // The counters of a run with grants on all tables would show a view's hidden rows.
      isViewChanged =
          handle.verifyAccess() || (progress.isPlanVisible() && handle.readsUngrantedTable());
      if (isViewChanged) {
        throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "a view or its table was changed during a query that cannot be repeated")
            .withHint("Run the query again.");
      }
    } catch (SqlException error) {
      accessError = error;
      throw error;
    }
  }

  @Override
  public void prepareRetry(SqlException error) {
    session.unpinCatalog();
    // The retry may use tables that were discovered after these snapshots.
    pinnedSnapshots = Map.of();
    boolean isUndone = session.getSideEffects().tryUndoRuns();
    if (error.equals(accessError)) {
      if (!isUndone || !isViewChanged || !isRepeatable || rebindCount++ >= MAXIMUM_REBIND_COUNT) {
        throw error;
      }
      restartWithCurrentQuery();
      return;
    }
    if (!isUndone) {
      throw handle.redactError(error);
    }
    if (error instanceof SnapshotChangedException change && !change.isRetryable()) {
      throw handle.redactError(error);
    }
    // A driver's timeout can expire while this process is paused, although the backend responds.
    if (error instanceof BackendUnavailableException
        && areBackendsAvailable()
        && session.getServices().backends().wasPausedSince(requestNanos)) {
      return;
    }
    // A parameter may be an enum label that was added since the discovery.
    boolean mayBeNewLabel = !isBound && error.getState() == SqlState.INVALID_TEXT_REPRESENTATION;
    if ((mayBeNewLabel || SCHEMA_CHANGE_STATES.contains(error.getState()))
        && rebindCount++ < MAXIMUM_REBIND_COUNT
        && handle.hasSchemaChanged()) {
      restartWithCurrentQuery();
    } else if (findVariant(error) instanceof PreparedQuery found) {
      variant = found;
    } else if (error instanceof RejectedFilterException && mismatchError != null) {
      throw handle.redactError(mismatchError);
    } else {
      // An error in the binding of constants and parameters precedes the first row.
      throw isBound ? handle.redactError(error) : error;
    }
  }

  private void restartWithCurrentQuery() {
    handle.updateQuery();
    variant = null;
    mismatchError = null;
    laziness = Laziness.NONE;
  }

  /** The health checks exclude pauses of this process, so an outage that they report is real. */
  private boolean areBackendsAvailable() {
    return SessionAnalysis.listBackends(handle.getQuery().getTemplate()).stream()
        .allMatch(name -> session.getServices().backends().getBackend(name).isAvailable());
  }

  /** The ordinary plan can fail on a value that no row needs; the lazy one decides then. */
  private @Nullable PreparedQuery findVariant(SqlException error) {
    if (error instanceof SnapshotChangedException change) {
      return variant == null ? handle.getQuery().findSharedScanVariant(change.getBackend()) : null;
    }
    Laziness needed;
    if (error instanceof RejectedFilterException) {
      needed = Laziness.UNFILTERED_VALUES;
    } else if (isBound
        && Laziness.mayDependOnRow(error.getState())
        && handle.readsUngrantedTable()) {
      needed =
          EVALUATION_STATES.contains(error.getState())
              ? Laziness.HIDDEN_ROWS
              : Laziness.HIDDEN_VALUES;
    } else if (isBound
        && error.getState() == SqlState.FEATURE_NOT_SUPPORTED
        && handle.getQuery().hasCollatedComparison()) {
      needed = Laziness.COLLATIONS;
    } else if (isBound
        && error.getState() == SqlState.FDW_INVALID_DATA_TYPE
        && InferredSchema.mayHoldFractions(handle.getQuery().getTemplate().getPlan())) {
      mismatchError = error;
      needed = Laziness.HIDDEN_VALUES;
    } else if (error.getState().canDependOnValue()) {
      needed = isBound ? Laziness.selectFor(error.getState()) : Laziness.CONSTANTS;
    } else if (!isBound && error.getState() == SqlState.UNDEFINED_OBJECT) {
      // No row may need the setting that current_setting did not find. Below a barrier, the
      // variant still evaluates it before the first row.
      needed = Laziness.CONSTANTS;
    } else {
      return null;
    }
    PreparedQuery found = raiseLaziness(needed);
    return found == null && error.isFromJoinKey() ? raiseLaziness(Laziness.JOIN_KEYS) : found;
  }

  /** Returns the variant for {@code needed}, or null if it was tried or would not help. */
  private @Nullable PreparedQuery raiseLaziness(Laziness needed) {
    if (laziness.includes(needed)) {
      return null;
    }
    laziness = needed;
    return handle.findLazyVariant(needed);
  }
}
