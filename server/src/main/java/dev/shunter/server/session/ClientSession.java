package dev.shunter.server.session;

import static dev.shunter.pgcatalog.settings.SettingDefinitions.ISOLATION;
import static dev.shunter.pgcatalog.settings.SettingDefinitions.IS_SUPERUSER;
import static dev.shunter.pgcatalog.settings.SettingDefinitions.LAST_OBSERVATION_ID;
import static dev.shunter.pgcatalog.settings.SettingDefinitions.MODEL_VERSION;
import static dev.shunter.pgcatalog.settings.SettingDefinitions.READ_ONLY;

import dev.shunter.access.GrantCheck;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.command.SessionAccounts;
import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.engine.QueryResult;
import dev.shunter.engine.activity.ActiveStatement;
import dev.shunter.engine.activity.NodeQueries;
import dev.shunter.engine.execution.SessionProfile;
import dev.shunter.pgcatalog.ActivityDirectory;
import dev.shunter.pgcatalog.SavedTableRow;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgcatalog.settings.SessionSettings;
import dev.shunter.pgcatalog.settings.Setting;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import dev.shunter.pgcatalog.settings.SettingValues;
import dev.shunter.pgwire.ClientConnection;
import dev.shunter.pgwire.ClientEncoding;
import dev.shunter.pgwire.FailedTransactionException;
import dev.shunter.pgwire.LocalConnection;
import dev.shunter.pgwire.PreparedStatement;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.Session;
import dev.shunter.pgwire.Session.TransactionStatus;
import dev.shunter.pgwire.StatementRegistry;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import dev.shunter.tables.SessionTables;
import dev.shunter.tables.TableSession;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state of one client connection, and the bookkeeping around each of its statements. */
final class ClientSession implements Session, TableSession {
  final ClientConnection connection;
  final SessionSettings settings;
  final Transaction transaction;
  final SessionViews views;
  final SessionAccounts accounts;
  final ActivityTracker activity;
  final SessionAnalysis analysis;
  final SessionProfile profile;
  final SessionUser user;

  private final SessionTables tables;
  private final SessionManager manager;
  private final NodeServices services;
  private final Queue<String> pendingWarnings = new ConcurrentLinkedQueue<>();
  private volatile String lastObservationId = "";
  private volatile @Nullable StatementRecorder recorder;
  private volatile CancellationToken cancellation = new CancellationToken();
  private volatile @Nullable QueryHandle runningQuery;
  private volatile @Nullable SideEffects sideEffects;

  /** The catalog of the latest analysis in the current request. */
  private volatile @Nullable CatalogSnapshot analyzedCatalog;

  /** The catalog of the running try's template, or null between tries of queries. */
  private volatile @Nullable CatalogSnapshot pinnedCatalog;

  private boolean isErrorRecorded;
  private @Nullable SettingValues reportedValues;
  private boolean isReportedAdministrator;
  private long reportedModelVersion = -1;

  ClientSession(
      SessionManager manager,
      NodeServices services,
      ClientConnection connection,
      User firstUser,
      SettingValues defaults) {
    this.manager = manager;
    this.services = services;
    this.connection = connection;
    settings = new SessionSettings(defaults, connection.getStartupParameters(), firstUser);
    user =
        new SessionUser(
            services.accounts(), connection, firstUser, () -> settings.getValues().getRole());
    if (settings.getValues().getRole() instanceof String role) {
      user.requireRole(role);
    }
    profile = new SessionProfile(() -> user.getAccountUser().accountId());
    tables = new SessionTables(manager.tableSpace, manager.savedTables, this, user::getAccountUser);
    views = new SessionViews(manager.viewStore, user::requireAccount, tables::extendCatalog);
    accounts = new SessionAccounts(services.accounts()::openWriter);
    transaction = new Transaction(settings, views, tables, accounts, connection);
    activity = new ActivityTracker(services.nodeName(), connection, settings, transaction);
    analysis = new SessionAnalysis(this, services);
    reportSettings();
  }

  @Override
  public PreparedStatement prepareStatement(String text, List<Type> parameterTypes) {
    return createStatement(new StatementText(text), parameterTypes);
  }

  @Override
  public List<Supplier<PreparedStatement>> prepareScript(String text) {
    List<Supplier<PreparedStatement>> script = new ArrayList<>(1);
    List<StatementText> statementTexts =
        StatementAnalyzer.isSingleStatement(text)
            ? List.of(new StatementText(text))
            : runAnalysis(_ -> StatementAnalyzer.splitStatements(text));
    if (statementTexts.size() > 1) {
      runAnalysis(
          _ -> {
            statementTexts.forEach(StatementAnalyzer::checkSyntax);
            return statementTexts;
          });
      transaction.beginImplicitBlock();
    }
    for (StatementText statementText : statementTexts) {
      script.add(
          () -> {
            // The previous statement may have ended the transaction whose time literals use.
            transaction.ensureStarted(activity.markActive());
            return createStatement(statementText, List.of());
          });
    }
    return script;
  }

  <T> T runCounted(Supplier<T> action) {
    return manager.runCounted(this, action);
  }

  /** Runs all tries of a query, and keeps only the side effects of the run that answers. */
  QueryResult runWithSideEffects(
      QueryHandle query, CancellationToken cancellation, Supplier<QueryResult> tries) {
    runningQuery = query;
    SideEffects effects = new SideEffects(settings);
    sideEffects = effects;
    try {
      return effects.runQuery(cancellation, tries);
    } finally {
      sideEffects = null;
      unpinCatalog();
    }
  }

  SideEffects getSideEffects() {
    return Objects.requireNonNull(sideEffects);
  }

  @Override
  public void undoSideEffects() {
    getSideEffects().undoRuns();
  }

  @Override
  public boolean readsUnprovenRows() {
    return sideEffects != null && SessionAnalysis.readsBackend(getRunningTemplate());
  }

  @Override
  public void submitCommand(Runnable command) {
    if (readsUnprovenRows()) {
      getSideEffects().deferCommand(command);
    } else {
      recordIrreversibleEffect();
      command.run();
    }
  }

  /** The arguments of EXECUTE are evaluated once, outside any query. */
  @Override
  public void recordIrreversibleEffect() {
    if (sideEffects instanceof SideEffects effects) {
      effects.markIrreversible();
    }
  }

  /** Makes {@link #getCatalog} return the latest analysis' catalog until {@link #unpinCatalog}. */
  void pinCatalog() {
    pinnedCatalog = Objects.requireNonNull(analyzedCatalog);
    transaction.unpinTables();
  }

  void unpinCatalog() {
    pinnedCatalog = null;
  }

  @Override
  public QueryTemplate getRunningTemplate() {
    return Objects.requireNonNull(runningQuery).getQuery().getTemplate();
  }

  private <T> T runMetered(CancellationToken token, Supplier<T> action) {
    Duration timeout = getStatementTimeout();
    long deadlineNanos =
        System.nanoTime() + (timeout.isZero() ? Long.MAX_VALUE : timeout.toNanos());
    return services
        .executor()
        .runMetered(user.getAccountUser().name(), token, deadlineNanos, action);
  }

  /** Runs work outside the execution of a statement, under its timeout and cancellation. */
  <T> T runAnalysis(Function<CancellationToken, T> action) {
    return connection.runCancellable(token -> runMetered(token, () -> action.apply(token)));
  }

  private SessionStatement createStatement(StatementText text, List<Type> parameterTypes) {
    StatementRecorder failureRecorder =
        StatementRecorder.createForFailure(this, manager, text.getText());
    try {
      return runAnalysis(
          _ ->
              analysis.runWithCurrentCatalog(
                  text.getText(),
                  () -> {
                    Statement statement =
                        services.analyzer().analyze(text, createAnalysisContext(parameterTypes));
                    requireUsableTransaction(statement);
                    return new SessionStatement(this, statement, text.getText(), parameterTypes);
                  }));
    } catch (SqlException error) {
      boolean isMasked =
          transaction.getStatus() == TransactionStatus.FAILED
              && error.getState() != SqlState.SYNTAX_ERROR;
      SqlException reported = isMasked ? new FailedTransactionException() : error;
      isErrorRecorded = true;
      failureRecorder.recordError(reported);
      throw reported;
    }
  }

  /** Runs a statement that the client sent, as opposed to one that EXECUTE names. */
  StatementResult executeStatement(
      SessionStatement statement, List<@Nullable Object> parameters, CancellationToken token) {
    StatementRecorder current =
        new StatementRecorder(this, manager, statement.getText(), statement.isQuery());
    recorder = current;
    cancellation = token;
    transaction.unpinTables();
    analysis.beginStatement();
    transaction.ensureStarted(activity.beginStatement(statement.getText()));
    NodeQueries queries = services.queries().getLocal();
    queries.addActiveStatement(
        new ActiveStatement(
            getProcessId(),
            user.getAccountUser().name(),
            profile.getAccountId(),
            statement.getText(),
            statement.isQuery(),
            Instant.now(),
            token,
            current.progress));
    StatementResult result;
    try {
      user.requireAccount();
      requireUsableTransaction(statement.getStatement());
      result = runMetered(token, () -> statement.run(parameters, token));
    } catch (RuntimeException | Error failure) {
      SqlException error =
          failure instanceof SqlException known
              ? known
              : new SqlException(SqlState.INTERNAL_ERROR, "internal error; see the server log");
      isErrorRecorded = true;
      current.recordError(error);
      throw failure;
    } finally {
      queries.removeActiveStatement(getProcessId());
      // A client may stay idle before its Sync, and the recorder refers to the query's last run.
      recorder = null;
      while (pendingWarnings.poll() instanceof String warning) {
        connection.sendWarning(SqlState.WARNING, warning);
      }
    }
    BatchSource rows =
        switch (result) {
          case StatementResult.Rows selected -> selected.rows();
          case StatementResult.CopyOut copy -> copy.rows();
          case StatementResult.Command _, StatementResult.Empty _ -> null;
        };
    if (rows == null) {
      current.recordSuccess(0);
    } else {
      current.recordSuccessOrUndo(rows.getRowCount(), rows::close);
    }
    return result;
  }

  /** Returns the recorder of the statement that is being executed. */
  StatementRecorder getRecorder() {
    return Objects.requireNonNull(recorder);
  }

  @Override
  public void recordStatementStart() {
    getRecorder().recordStart();
  }

  private void requireUsableTransaction(Statement statement) {
    if (transaction.getStatus() == TransactionStatus.FAILED
        && !(statement instanceof Statement.Commit
            || statement instanceof Statement.Rollback
            || statement instanceof Statement.RollbackToSavepoint
            || statement instanceof Statement.Empty)) {
      throw new FailedTransactionException();
    }
  }

  @Override
  public CancellationToken getCancellation() {
    return cancellation;
  }

  @Override
  public SessionTables getTables() {
    return tables;
  }

  @Override
  public List<ResultColumn> describeQuery(String text) {
    try {
      return prepareQuery(text).describeColumns();
    } catch (SqlException error) {
      throw error.withPosition(0);
    }
  }

  QueryHandle prepareQuery(String text) {
    Statement statement = analysis.analyzeStatement(new StatementText(text));
    return new QueryHandle(this, ((Statement.Query) statement).query(), text, List.of());
  }

  @Override
  public void awaitCatalogChanges() {
    analysis.updateViews();
  }

  @Override
  public String requireCreationSchema(@Nullable String writtenSchema) {
    return new ViewCommands(this, views).requireCreationSchema(writtenSchema);
  }

  @Override
  public void requireWritableTransaction(String command) {
    transaction.requireWritable(command);
  }

  @Override
  public boolean isScheduled() {
    return connection instanceof LocalConnection;
  }

  @Override
  public Supplier<User> captureUser() {
    return user.captureUser();
  }

  @Override
  public List<SavedTableRow> listSavedTables() {
    analysis.updateViews();
    ShadowedRelations shadowed = new ShadowedRelations(this);
    return manager.savedTables.listRows().stream()
        .filter(row -> !shadowed.isShadowed(new RelationName(row.schemaName(), row.tableName())))
        .toList();
  }

  @Override
  public void dropDependentViews(Set<RelationName> names, boolean isCascading) {
    new ViewCommands(this, views).dropDependents(names, isCascading);
  }

  @Override
  public AnalysisContext createAnalysisContext(List<Type> parameterTypes) {
    SettingValues values = settings.getValues();
    CatalogSnapshot catalog = views.getCatalog();
    analyzedCatalog = catalog;
    return new AnalysisContext(
        catalog, values.getSearchPath(), values.getTimeZone(), parameterTypes, this::hasHiddenRows);
  }

  @Override
  public boolean hasHiddenRows(QueryTemplate template) {
    return GrantCheck.hasHiddenRows(user.getUser(), template, services.accounts().getUsers());
  }

  void recordResult(QueryResult result) {
    reportModelVersion(result.modelVersion());
    String observationId = result.observationId();
    if (observationId != null) {
      lastObservationId = observationId;
      getRecorder().setObservationId(observationId);
    }
  }

  /** Reads the cluster's model version, which updates the views, and reports it to the client. */
  long readModelVersion() {
    long version = analysis.updateViews();
    reportModelVersion(version);
    return version;
  }

  private void reportModelVersion(long version) {
    if (version != reportedModelVersion) {
      reportedModelVersion = version;
      connection.reportParameter(MODEL_VERSION, Long.toString(version));
    }
  }

  private void reportSettings() {
    SettingValues values = settings.getValues();
    boolean isAdministrator = user.getUser().isAdministrator();
    if (!values.equals(reportedValues) || isAdministrator != isReportedAdministrator) {
      reportedValues = values;
      isReportedAdministrator = isAdministrator;
      for (Setting setting : SettingDefinitions.getAll()) {
        if (setting.isReported()) {
          String name = setting.name();
          connection.reportParameter(
              name, name.equals(IS_SUPERUSER) ? getSetting(name) : values.getValue(name));
        }
      }
    }
  }

  @Override
  public void addWarning(String message) {
    // A function or a scan can raise one for each row.
    if (!pendingWarnings.contains(message)) {
      pendingWarnings.add(message);
    }
  }

  @Override
  public UserDirectory readUsers() {
    analysis.updateViews();
    return services.accounts().getUsers();
  }

  @Override
  public EvaluationContext getEvaluationContext() {
    SettingValues values = settings.getValues();
    return new EvaluationContext(
        List.of(),
        values.getTimeZone(),
        transaction.getStartMicros(),
        values.isDayFirst(),
        this,
        new CancellationToken());
  }

  @Override
  public ClientEncoding getClientEncoding() {
    return settings.getValues().getClientEncoding();
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return transaction.getStatus();
  }

  @Override
  public void beginMessage() {
    transaction.ensureStarted(activity.markActive());
    analysis.beginStatement();
  }

  @Override
  public void handleError(SqlException error, String statementText) {
    if (!isErrorRecorded) {
      StatementRecorder.createForFailure(this, manager, statementText).tryRecordError(error);
    }
    isErrorRecorded = false;
    transaction.handleError();
  }

  @Override
  public void finishRequest() {
    analyzedCatalog = null;
    if (tables.hasUncommittedChanges()) {
      // The commit encodes files, which must share the CPU like a statement.
      runMetered(
          new CancellationToken(),
          () -> {
            transaction.finishImplicit();
            return true;
          });
    } else {
      transaction.finishImplicit();
    }
    activity.finishRequest();
    reportSettings();
  }

  @Override
  public void close() {
    manager.removeSession(this);
    tables.close();
  }

  @Override
  public NodeServices getServices() {
    return services;
  }

  @Override
  public ActivityDirectory getActivityDirectory() {
    return manager.getActivityDirectory();
  }

  @Override
  public StatementRegistry getRegistry() {
    return connection.getRegistry();
  }

  /** Ownership is matched by name, so it must come from the catalog that the query reads. */
  @Override
  public User getUser() {
    return user.getUser().withOwnedViews(getPinnedOrLatestCatalog());
  }

  @Override
  public User getActivityUser() {
    return user.getActivityUser();
  }

  /** A function or system table sees every change of views that preceded its statement. */
  @Override
  public CatalogSnapshot getCatalog() {
    analysis.updateViews();
    return getPinnedOrLatestCatalog();
  }

  private CatalogSnapshot getPinnedOrLatestCatalog() {
    return Objects.requireNonNullElseGet(pinnedCatalog, views::getCatalog);
  }

  /** Runs SET ROLE; a null {@code role} restores that of the session's start. */
  void setRole(@Nullable String role, boolean isLocal) {
    if (role != null && !role.equals(SettingDefinitions.NO_ROLE)) {
      user.requireRole(role);
    }
    settings.setValue(SettingDefinitions.ROLE, role, isLocal, user.getSessionUser());
    manager.setQueueShare(this);
  }

  long getViewRevision() {
    return manager.viewStore.getRevision();
  }

  @Override
  public int getProcessId() {
    return connection.getProcessId();
  }

  @Override
  public String getDatabaseName() {
    return activity.getDatabaseName();
  }

  @Override
  public List<String> getSearchPath() {
    return settings.getValues().getSearchPath();
  }

  @Override
  public Duration getStatementTimeout() {
    return user.getAccountUser().limits().limitTimeout(settings.getValues().getStatementTimeout());
  }

  @Override
  public @Nullable String findSetting(String name) {
    Setting setting = SettingDefinitions.find(name);
    return switch (setting == null ? "" : setting.name()) {
      case MODEL_VERSION -> Long.toString(services.engine().readModelVersion());
      case LAST_OBSERVATION_ID -> lastObservationId;
      case IS_SUPERUSER -> user.getUser().isAdministrator() ? "on" : "off";
      case SettingDefinitions.SESSION_AUTHORIZATION -> user.getSessionUserName();
      case ISOLATION -> transaction.getIsolationLevel();
      case READ_ONLY -> transaction.isReadOnly() ? "on" : "off";
      default -> settings.getValues().findValue(name);
    };
  }

  @Override
  public void setSetting(String name, @Nullable String value, boolean isLocal) {
    // A view or a BI tool's user could otherwise change the role from inside a query.
    if (name.equalsIgnoreCase(SettingDefinitions.ROLE)) {
      throw SqlException.createUnsupported("set_config of the role").withHint("Use SET ROLE.");
    }
    if (value == null && (name.equalsIgnoreCase(ISOLATION) || name.equalsIgnoreCase(READ_ONLY))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "parameter \"" + name + "\" cannot be reset");
    }
    settings.setValue(name, value, isLocal, user.getUser());
    if (name.equalsIgnoreCase(ISOLATION)) {
      transaction.setIsolationLevel(settings.getValues().getValue(ISOLATION));
    } else if (name.equalsIgnoreCase(READ_ONLY)) {
      transaction.setReadOnly(settings.getValues().getValue(READ_ONLY).equals("on"));
    }
  }
}
