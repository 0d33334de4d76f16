package dev.shunter.server.session;

import dev.shunter.access.GrantCheck;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.catalog.backend.BackendDirectory;
import dev.shunter.catalog.inference.InferredColumnCheck;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.engine.QueryResult;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.ResultTypeChangedException;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.server.session.SessionQuery.Purpose;
import dev.shunter.sql.AnalysisContext;
import dev.shunter.sql.OutputSource;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.RelationUse;
import dev.shunter.sql.Statement;
import dev.shunter.sql.StatementText;
import dev.shunter.sql.algebra.Laziness;
import dev.shunter.sql.algebra.PlanProperties;
import dev.shunter.sql.analyzer.EnumTypes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A session's query, which follows changes of the catalog and checks grants at every use. */
final class QueryHandle {
  private final ClientSession session;
  private final String text;
  private final List<Type> declaredTypes;
  private EvaluationContext literalContext;
  private List<String> searchPath;
  private List<String> verifiedSearchPath = List.of();
  private PreparedQuery query;
  private boolean isRepeatable;

  /** Whether {@code text} is a COPY of a table, whose query depends on that table's definition. */
  private boolean isTableCopy;

  /** The revision of views and accounts under which {@code query} last proved valid and granted. */
  private long analyzedViewRevision;

  /** The catalog in which {@code query} was last found valid. */
  private long catalogVersion;

  private @Nullable List<ResultColumn> publishedColumns;

  /** The description that precedes the error of an execution must not wait for a backend again. */
  private boolean wasExecuted;

  QueryHandle(ClientSession session, PreparedQuery query, String text, List<Type> declaredTypes) {
    this.session = session;
    this.query = query;
    isRepeatable = !PlanProperties.isVolatile(query.getTemplate().getPlan());
    this.text = text;
    this.declaredTypes = declaredTypes;
    literalContext = session.getEvaluationContext();
    searchPath = session.getSearchPath();
    requireGrants(query.getTemplate());
  }

  static QueryHandle createForTableCopy(
      ClientSession session, String text, List<Type> declaredTypes) {
    var copy = (Statement.CopyOut) session.analysis.analyzeStatement(new StatementText(text));
    var handle = new QueryHandle(session, copy.query(), text, declaredTypes);
    handle.isTableCopy = true;
    return handle;
  }

  static List<ResultColumn> getExplainColumns(boolean isJson) {
    return List.of(new ResultColumn("QUERY PLAN", isJson ? Type.JSON : Type.TEXT));
  }

  PreparedQuery getQuery() {
    return query;
  }

  List<Type> getParameterTypes() {
    return query.getTemplate().getClientParameterTypes();
  }

  /**
   * Returns the time zone and the time that the query's literals keep until the search path or a
   * relation changes, as in PostgreSQL.
   */
  EvaluationContext getLiteralContext() {
    return literalContext;
  }

  boolean hasProvisionalColumns() {
    return publishedColumns == null;
  }

  /** Returns the result's columns, which may no longer change once the client has seen them. */
  List<ResultColumn> getColumns() {
    return session.runAnalysis(
        token -> {
          if (publishedColumns == null && readsView()) {
            session.analysis.updateViews();
          }
          updateQuery();
          if (publishedColumns == null && !wasExecuted) {
            session
                .getServices()
                .backends()
                .getRefresher()
                .refreshChangedTables(DefinitionChecks.listDescribedTables(query.getTemplate()));
            updateQuery();
          }
          if (publishedColumns == null) {
            checkInferredColumns(false, Map.of(), token, session::getStatementTimeout);
          }
          return publishColumns();
        });
  }

  StatementResult.Rows execute(List<@Nullable Object> parameters, CancellationToken cancellation) {
    wasExecuted = true;
    long startNanos = System.nanoTime();
    var execution = new SessionQuery(session, this, parameters, Purpose.EXECUTE, cancellation);
    QueryResult result =
        session.runWithSideEffects(
            this, cancellation, () -> session.getServices().engine().execute(execution));
    session.recordResult(result);
    if (isRepeatable()
        && !literalContext.isDayFirst()
        && result.observationId() != null
        && session.getRecorder().progress.isPlanVisible()) {
      session
          .getServices()
          .engine()
          .getRecentQueries()
          .recordQuery(
              query,
              searchPath,
              literalContext.timeZone(),
              declaredTypes,
              parameters,
              System.nanoTime() - startNanos);
    }
    return new StatementResult.Rows(publishColumns(), result.rows());
  }

  private boolean readsView() {
    CatalogSnapshot catalog = session.views.getCatalog();
    return query.getTemplate().getRelationUses().stream()
        .anyMatch(use -> catalog.findView(use.relation().schema(), use.relation().name()) != null);
  }

  /** As {@link #refreshQuery}, but fails only if the query is invalid in the current catalog. */
  void updateQuery() {
    session.analysis.runWithCurrentCatalog(
        text,
        () -> {
          refreshQuery();
          verifySearchPath();
          return query;
        });
  }

  /**
   * As in PostgreSQL, a query looks for new tables again only if the path or a relation changes.
   */
  private void verifySearchPath() {
    if (!searchPath.equals(verifiedSearchPath)) {
      if (session.analysis.discoverShadowingTables(query.getTemplate())) {
        refreshQuery();
      }
      verifiedSearchPath = searchPath;
    }
  }

  private static List<RelationName> listNamedRelations(QueryTemplate template) {
    return template.getRelationUses().stream()
        .filter(use -> use.viewOwner() == null)
        .map(RelationUse::relation)
        .toList();
  }

  /** Updates the query, and returns whether its template has changed. */
  boolean refreshChangesQuery() {
    long fingerprint = query.getTemplate().getFingerprint();
    updateQuery();
    return query.getTemplate().getFingerprint() != fingerprint;
  }

  /** A volatile query must not run twice. */
  boolean isRepeatable() {
    return isRepeatable;
  }

  /**
   * Checks the grants after a run, which can wait for any time before it reads a table. Returns
   * true if the query has changed meanwhile, and the user may not see the former query's rows.
   */
  boolean verifyAccess() {
    if (session.getViewRevision() == analyzedViewRevision) {
      return false;
    }
    session.user.requireAccount();
    if (readsUngrantedTable()) {
      return refreshChangesQuery();
    }
    try {
      requireGrants(query.getTemplate());
      return false;
    } catch (SqlException error) {
      // The former query can depend on a view that was dropped since.
      if (refreshChangesQuery()) {
        return true;
      }
      throw error;
    }
  }

  StatementResult.Rows explain(
      List<@Nullable Object> parameters,
      boolean isAnalyze,
      boolean isJson,
      CancellationToken cancellation) {
    Purpose purpose = isAnalyze ? Purpose.EXPLAIN_ANALYZE : Purpose.EXPLAIN;
    var execution = new SessionQuery(session, this, parameters, purpose, cancellation);
    QueryResult result =
        session.runWithSideEffects(
            this,
            cancellation,
            () -> session.getServices().engine().explain(execution, isAnalyze, isJson));
    // A grant on a view keeps the query valid after those on its tables are revoked.
    try {
      requireTableGrants();
    } catch (SqlException error) {
      result.rows().close();
      throw error;
    }
    session.recordResult(result);
    return new StatementResult.Rows("EXPLAIN", getExplainColumns(isJson), result.rows());
  }

  void requireTableGrants() {
    if (readsUngrantedTable()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "EXPLAIN of a view needs grants on the view's tables");
    }
  }

  String getText() {
    return text;
  }

  @Nullable PreparedQuery findLazyVariant(Laziness laziness) {
    PreparedQuery variant =
        session
            .getServices()
            .analyzer()
            .findLazyVariant(query, session.createAnalysisContext(declaredTypes), laziness);
    if (variant != null) {
      requireGrants(variant.getTemplate());
    }
    return variant;
  }

  /** An error can quote a value of a row or a column that a view omits. */
  SqlException redactError(SqlException error) {
    return readsUngrantedTable()
        ? ErrorRedaction.redactError(error, SessionAnalysis.listBackends(query.getTemplate()))
        : error;
  }

  boolean readsUngrantedTable() {
    return GrantCheck.readsUngrantedTable(session.getUser(), query.getTemplate());
  }

  void refreshQuery() {
    long viewRevision = session.getViewRevision();
    AnalysisContext context = session.createAnalysisContext(declaredTypes);
    PreparedQuery current;
    try {
      current =
          session
              .getServices()
              .analyzer()
              .refreshQuery(isTableCopy ? deriveTableQuery(context) : query, context);
    } catch (SqlException error) {
      throw session.analysis.addPermittedReason(error);
    }
    QueryTemplate template = current.getTemplate();
    requireGrants(template);
    if (!template.equals(query.getTemplate())) {
      CatalogSnapshot catalog = session.views.getCatalog();
      UnaryOperator<Type> update = type -> EnumTypes.updateLabels(type, catalog);
      List<ResultColumn> expectedColumns =
          publishedColumns == null || template.findWrite() != null
              ? null
              : publishedColumns.stream()
                  .map(column -> new ResultColumn(column.name(), update.apply(column.type())))
                  .toList();
      if (!template
              .getClientParameterTypes()
              .equals(getParameterTypes().stream().map(update).toList())
          || (expectedColumns != null && !expectedColumns.equals(createColumns(template)))) {
        throw new ResultTypeChangedException();
      }
      publishedColumns = expectedColumns == null ? null : describeOutputs(template);
      if (!listNamedRelations(template).equals(listNamedRelations(query.getTemplate()))) {
        verifiedSearchPath = List.of();
      }
      isRepeatable = !PlanProperties.isVolatile(template.getPlan());
    }
    if (template.getRelationHash() != query.getTemplate().getRelationHash()
        || !searchPath.equals(session.getSearchPath())) {
      literalContext = session.getEvaluationContext();
      searchPath = session.getSearchPath();
    }
    query = current;
    analyzedViewRevision = viewRevision;
    catalogVersion = context.catalog().getVersion();
  }

  private PreparedQuery deriveTableQuery(AnalysisContext context) {
    var copy =
        (Statement.CopyOut)
            session.getServices().analyzer().analyze(new StatementText(text), context);
    return copy.query().getText().getText().equals(query.getText().getText())
        ? query
        : copy.query();
  }

  /**
   * Updates the query of a COPY, and returns whether its table now needs another than {@code
   * executed}.
   */
  boolean hasOtherTableQuery(PreparedQuery executed) {
    if (isTableCopy) {
      updateQuery();
    }
    return isTableCopy && !query.getText().getText().equals(executed.getText().getText());
  }

  /** Evaluates the arguments of EXECUTE, which may be labels that the catalog still lacks. */
  List<@Nullable Object> evaluateArguments(Statement.Execute execute) {
    // An argument can call a function that depends on the user's rights.
    session.analysis.updateViews();
    Supplier<List<@Nullable Object>> evaluation =
        () ->
            session
                .getServices()
                .analyzer()
                .evaluateArguments(
                    execute,
                    query,
                    session.createAnalysisContext(List.of()),
                    session.getEvaluationContext());
    return getParameterTypes().stream().noneMatch(type -> type.containsKind(TypeKind.ENUM))
        ? evaluation.get()
        : session.analysis.runWithCurrentCatalog(
            text,
            () -> {
              refreshQuery();
              return evaluation.get();
            });
  }

  /** Returns the snapshots that were searched, unless the query's tables have changed since. */
  Map<String, PinnedSnapshot> checkInferredColumns(
      boolean searchesFractions,
      Map<String, String> snapshotIds,
      CancellationToken cancellation,
      Supplier<Duration> timeout) {
    QueryTemplate template = query.getTemplate();
    Map<String, PinnedSnapshot> snapshots = new HashMap<>();
    for (InferredColumnCheck check : InferredColumnCheck.listChecks(template)) {
      check
          .updateCatalog(
              session.getServices().backends(),
              searchesFractions,
              snapshotIds,
              cancellation,
              timeout.get())
          .ifPresent(snapshot -> snapshots.put(check.getBackendName(), snapshot));
      refreshQuery();
    }
    return query.getTemplate().getTables().equals(template.getTables()) ? snapshots : Map.of();
  }

  private void requireGrants(QueryTemplate template) {
    GrantCheck.requireGrants(
        session.getUser(),
        template,
        session.views.getCatalog(),
        session.getServices().accounts().getUsers());
    new ShadowedRelations(session).requireIntactViews(template);
    for (NativeQuery call : template.getNativeQueries()) {
      session.getServices().backends().requireNativeQueries(call.backend());
    }
  }

  void registerBackendReads() {
    List<String> backends = new ArrayList<>(2);
    for (Table table : query.getTemplate().getTables()) {
      if (!table.backend().equals(BackendDirectory.SYSTEM_BACKEND)) {
        backends.add(table.backend());
        session.getServices().backends().recordUse(table);
      }
    }
    for (NativeQuery call : query.getTemplate().getNativeQueries()) {
      session.transaction.requireOwnSnapshots(call.backend());
      backends.add(call.backend());
    }
    session.transaction.registerReads(backends);
  }

  /** Returns the versions of all that the latest analysis and its check of the grants have read. */
  List<Long> getAnalysisVersions() {
    return List.of(analyzedViewRevision, catalogVersion);
  }

  boolean hasSchemaChanged() {
    session.analysis.refreshTables(query.getTemplate(), text);
    return session.views.getCatalog().getVersion() != catalogVersion;
  }

  /** Returns the columns that the result would have now, without fixing them. */
  List<ResultColumn> describeColumns() {
    session.analysis.updateViews();
    updateQuery();
    return describeOutputs(query.getTemplate());
  }

  List<ResultColumn> publishColumns() {
    if (publishedColumns == null) {
      publishedColumns = describeOutputs(query.getTemplate());
    }
    return publishedColumns;
  }

  private List<ResultColumn> describeOutputs(QueryTemplate template) {
    List<ResultColumn> columns = new ArrayList<>(template.getOutputNames().size());
    for (OutputSource source : template.getOutputSources()) {
      Relation table =
          source.table() instanceof RelationName name
              ? session.views.getCatalog().findRelation(name.schema(), name.name())
              : null;
      columns.add(
          new ResultColumn(
              template.getOutputNames().get(columns.size()),
              template.getOutputTypes().get(columns.size()),
              source.collation(),
              table == null ? 0 : table.oid(),
              table == null ? 0 : source.columnNumber()));
    }
    return columns;
  }

  /** Returns the names and types, which may not change once a client has seen them. */
  static List<ResultColumn> createColumns(QueryTemplate template) {
    List<String> names = template.getOutputNames();
    List<Type> types = template.getOutputTypes();
    List<ResultColumn> columns = new ArrayList<>(names.size());
    for (int index = 0; index < names.size(); index++) {
      columns.add(new ResultColumn(names.get(index), types.get(index)));
    }
    return columns;
  }
}
