package dev.shunter.server.session;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.QueryTimes.Activity;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.engine.ClientQuery;
import dev.shunter.engine.QueryResult;
import dev.shunter.engine.execution.QueryRequest;
import dev.shunter.engine.report.QueryProgress;
import dev.shunter.engine.retry.RetryCause;
import dev.shunter.engine.retry.RetryPolicy;
import dev.shunter.pgcatalog.settings.SessionSettings;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.RejectedFilterException;
import dev.shunter.sql.analyzer.EnumTypes;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Analyzes and authorizes one execution of a query, and chooses its form for each attempt. */
final class SessionQuery implements ClientQuery {
  enum Purpose {
    EXECUTE,
    EXPLAIN,
    EXPLAIN_ANALYZE
  }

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
  private final Purpose purpose;

  /** Null for EXPLAIN, and until the rights are confirmed. */
  private @Nullable ResultValidation validation;

  private @Nullable QueryRequest unconfirmedRequest;
  private List<Long> unconfirmedVersions = List.of();
  private @Nullable PreparedQuery variant;
  private Laziness laziness = Laziness.NONE;
  private long requestNanos;

  /** Whether {@code validation} runs, whose errors no other form of the query avoids. */
  private boolean isValidating;

  private boolean isBound;
  private @Nullable SqlException accessError;

  /** The HV004 after which a query without hidden rows runs with late reads. */
  private @Nullable SqlException mismatchError;

  private boolean mayRepeatAfterAccessError;
  private boolean hasCheckedDefinitions;

  SessionQuery(
      ClientSession session,
      QueryHandle handle,
      List<@Nullable Object> parameters,
      Purpose purpose,
      CancellationToken cancellation) {
    this.session = session;
    this.handle = handle;
    this.parameters = parameters;
    this.purpose = purpose;
    this.cancellation = cancellation;
    progress = session.getRecorder().progress;
  }

  @Override
  public @Nullable QueryRequest findUnconfirmedRequest() {
    if (purpose == Purpose.EXPLAIN
        || !session.getServices().engine().mayReadCopies(handle.getQuery().getTemplate())) {
      return null;
    }
    PreparedQuery query = handle.getQuery();
    handle.refreshQuery();
    // A search for fractions must precede the state that the query reads.
    if (!handle.getQuery().equals(query)
        || !handle.isRepeatable()
        || ResultValidation.hasIntegerDivision(query.getTemplate())) {
      return null;
    }
    EvaluationContext context = bindParameters();
    if (!hasZeroLimit(query.getTemplate().getPlan(), context.parameters())) {
      unconfirmedVersions = handle.getAnalysisVersions();
      unconfirmedRequest = createRequest(context, Map.of());
    }
    return unconfirmedRequest;
  }

  @Override
  public void confirmRights() {
    session.unpinCatalog();
    progress.getTimes().startPhase(Activity.MAJORITY);
    session.analysis.updateViews();
    progress.getTimes().startPhase(Activity.PLANNING);
    if (purpose == Purpose.EXECUTE) {
      session.analysis.refreshListings(handle.getQuery().getTemplate());
    }
    long viewRevision = session.getViewRevision();
    handle.updateQuery();
    if (purpose == Purpose.EXECUTE) {
      validation = new ResultValidation(session, handle, viewRevision, cancellation);
    } else {
      handle.requireTableGrants();
    }
    if (purpose != Purpose.EXPLAIN) {
      handle.registerBackendReads();
    }
  }

  @Override
  public <T> T runAdmitted(Supplier<T> action) {
    return session.runCounted(action);
  }

  @Override
  public QueryRequest createRequest() {
    QueryRequest unconfirmed = unconfirmedRequest;
    unconfirmedRequest = null;
    isValidating = true;
    Map<String, PinnedSnapshot> snapshots = validation == null ? Map.of() : validation.prepareRun();
    isValidating = false;
    if (unconfirmed != null
        && unconfirmed.template().equals(handle.getQuery().getTemplate())
        && unconfirmedVersions.equals(handle.getAnalysisVersions())) {
      session.pinCatalog();
      return unconfirmed;
    }
    EvaluationContext context = bindParameters();
    if (hasCheckedDefinitions
        || !hasZeroLimit(getForm().getTemplate().getPlan(), context.parameters())) {
      return createRequest(context, snapshots);
    }
    session.unpinCatalog();
    session
        .getServices()
        .backends()
        .getRefresher()
        .refreshChangedTables(DefinitionChecks.listUnscannedTables(getForm().getTemplate()));
    handle.updateQuery();
    resetForm();
    hasCheckedDefinitions = true;
    return createRequest(bindParameters(), Map.of());
  }

  private PreparedQuery getForm() {
    return variant == null ? handle.getQuery() : variant;
  }

  private EvaluationContext bindParameters() {
    requestNanos = System.nanoTime();
    session.undoSideEffects();
    SessionSettings.requirePolicyPrivilege(
        session.settings.getValues().getPolicy(), session.getUser());
    isBound = false;
    List<Type> types = handle.getParameterTypes();
    for (int index = 0; index < Math.min(types.size(), parameters.size()); index++) {
      EnumTypes.checkLabels(types.get(index), parameters.get(index));
    }
    session.pinCatalog();
    EvaluationContext context =
        getForm()
            .bindParameters(parameters, session.getEvaluationContext(), handle.getLiteralContext());
    isBound = true;
    return context;
  }

  private QueryRequest createRequest(
      EvaluationContext context, Map<String, PinnedSnapshot> pinnedSnapshots) {
    PreparedQuery query = getForm();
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
        session.settings.getValues().getPolicy(),
        session.getRecorder().getDeadlineNanos(),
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
    mayRepeatAfterAccessError = false;
    boolean wasRepeatable = handle.isRepeatable();
    try {
      // The counters of a run with grants on all tables would show a view's hidden rows.
      if (handle.verifyAccess() || (progress.isPlanVisible() && handle.readsUngrantedTable())) {
        mayRepeatAfterAccessError = wasRepeatable;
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
  public @Nullable RetryCause validateResult(QueryResult result) {
    isValidating = true;
    RetryCause cause = validation == null ? null : validation.validateResult(result);
    resetForm();
    return cause;
  }

  @Override
  public RetryCause diagnoseError(SqlException error, List<RetryCause> history) {
    session.unpinCatalog();
    try {
      return diagnoseRunError(error, history);
    } catch (SqlException clientError) {
      if (validation == null) {
        throw clientError;
      }
      resetForm();
      return validation.diagnoseError(clientError);
    }
  }

  private RetryCause diagnoseRunError(SqlException error, List<RetryCause> history) {
    boolean isUndone = session.getSideEffects().tryUndoRuns();
    if (isValidating) {
      throw error;
    }
    if (error.equals(accessError)) {
      if (!isUndone || !mayRepeatAfterAccessError) {
        throw error;
      }
      return restartWithCurrentQuery(error);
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
      return new RetryCause.ProcessPause();
    }
    // A parameter may be an enum label that was added since the discovery.
    boolean mayBeNewLabel = !isBound && error.getState() == SqlState.INVALID_TEXT_REPRESENTATION;
    // An error in the binding of constants and parameters precedes the first row.
    SqlException clientError = isBound ? handle.redactError(error) : error;
    if ((mayBeNewLabel || SCHEMA_CHANGE_STATES.contains(error.getState()))
        && RetryPolicy.allowsChangedDefinition(history)
        && handle.hasSchemaChanged()) {
      return restartWithCurrentQuery(clientError);
    }
    if (findVariant(error) instanceof PreparedQuery found) {
      variant = found;
      return new RetryCause.UntriedForm();
    }
    throw error instanceof RejectedFilterException && mismatchError != null
        ? handle.redactError(mismatchError)
        : clientError;
  }

  private RetryCause restartWithCurrentQuery(SqlException clientError) {
    handle.updateQuery();
    resetForm();
    return new RetryCause.ChangedDefinition(clientError);
  }

  private void resetForm() {
    variant = null;
    mismatchError = null;
    laziness = Laziness.NONE;
    hasCheckedDefinitions = false;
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
