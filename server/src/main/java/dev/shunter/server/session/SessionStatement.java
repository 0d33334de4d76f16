package dev.shunter.server.session;

import dev.shunter.access.command.Passwords;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.pgwire.CopyFormat;
import dev.shunter.pgwire.PreparedStatement;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.StatementRegistry;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.pgwire.StatementResult.Command;
import dev.shunter.sql.PreparedQuery;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An analyzed statement of one session. Runs queries, and dispatches the other commands. */
final class SessionStatement implements PreparedStatement {
  private static final int FIXED_BYTE_COUNT = 512;

  private final ClientSession session;
  private final StatementRegistry registry;
  private final Statement statement;
  private final String text;
  private final List<Type> declaredTypes;
  private final @Nullable QueryHandle query;

  SessionStatement(
      ClientSession session, Statement statement, String text, List<Type> declaredTypes) {
    this.session = session;
    this.statement = statement;
    this.text =
        statement instanceof Statement.ChangeAccounts(var command)
            ? Passwords.redactStatement(command, text)
            : text;
    this.declaredTypes = declaredTypes;
    registry = session.connection.getRegistry();
    PreparedQuery ownQuery = findOwnQuery(statement);
    query = ownQuery == null ? null : new QueryHandle(session, ownQuery, text, declaredTypes);
  }

  Statement getStatement() {
    return statement;
  }

  @Override
  public String getText() {
    return text;
  }

  boolean isQuery() {
    return query != null || statement instanceof Statement.Execute;
  }

  @Override
  public Footprint estimateFootprint(int textByteCount) {
    PreparedQuery prepared =
        statement instanceof Statement.Prepare prepare ? prepare.query() : findOwnQuery(statement);
    long byteCount = FIXED_BYTE_COUNT + 2L * textByteCount;
    return prepared == null
        ? new Footprint(byteCount, this, 0)
        : new Footprint(
            byteCount + prepared.estimateByteCount(),
            prepared.getTemplate(),
            prepared.getTemplate().estimateByteCount());
  }

  @Override
  public List<Type> getParameterTypes() {
    return query == null ? declaredTypes : query.getParameterTypes();
  }

  @Override
  public @Nullable List<ResultColumn> getColumns() {
    return switch (statement) {
      case Statement.Query _ -> getQuery().getColumns();
      case Statement.Explain explain -> QueryHandle.getExplainColumns(isJsonFormat(explain));
      case Statement.Show show -> SettingCommands.getColumns(show);
      case Statement.Execute execute -> findTarget(execute).getColumns();
      case Statement.ChangeTable change -> createTableStatement(change).getColumns();
      case Statement.Fetch fetch when !fetch.isMove() ->
          findBoundQuery(fetch) instanceof SessionStatement bound
              ? bound.getColumns()
              : registry.getCursor(fetch.name()).getColumns();
      default -> null;
    };
  }

  @Override
  public boolean hasProvisionalColumns() {
    return statement instanceof Statement.Query && getQuery().hasProvisionalColumns();
  }

  @Override
  public @Nullable List<ResultColumn> publishColumns() {
    return getQuery().publishColumns();
  }

  @Override
  public StatementResult execute(List<@Nullable Object> parameters, CancellationToken token) {
    if (statement instanceof Statement.Fetch fetch && findBoundQuery(fetch) != null) {
      registry.startPortal(fetch.name(), token);
    }
    return session.executeStatement(this, parameters, token);
  }

  /** Returns the query of the portal that {@code fetch} names, if no Execute has started it. */
  private @Nullable SessionStatement findBoundQuery(Statement.Fetch fetch) {
    return registry.findUnstartedStatement(fetch.name()) instanceof SessionStatement bound
            && (bound.statement instanceof Statement.Query
                || bound.statement instanceof Statement.Execute
                || bound.statement instanceof Statement.Explain
                || bound.statement instanceof Statement.Show)
        ? bound
        : null;
  }

  StatementResult run(List<@Nullable Object> parameters, CancellationToken token) {
    Transaction transaction = session.transaction;
    StatementRecorder recorder = session.getRecorder();
    return switch (statement) {
      case Statement.Query _ -> getQuery().execute(parameters, token);
      case Statement.Empty _ -> new StatementResult.Empty();
      case Statement.Explain explain -> explainQuery(explain, parameters, token);
      case Statement.Execute execute ->
          findExecutedTarget(execute).run(evaluateArguments(execute), token);
      case Statement.ChangeTable change -> createTableStatement(change).run(parameters, token);
      case Statement.CopyOut copy -> copyQuery(copy, parameters, token);
      case Statement.DeclareCursor declare -> declareCursor(declare, parameters, token);
      case Statement.Fetch fetch -> CursorCommands.fetchRows(registry, fetch, recorder);
      case Statement.CloseCursor close ->
          CursorCommands.closeCursor(registry, close.name(), recorder);
      case Statement.Prepare prepare -> prepareQuery(prepare);
      case Statement.Deallocate deallocate -> deallocateStatement(deallocate.name());
      case Statement.Discard discard -> discardState(discard.target());
      case Statement.CreateView create -> createView(create);
      case Statement.AlterView alter ->
          changeViews("ALTER VIEW", commands -> commands.alterView(alter));
      case Statement.DropView drop ->
          changeViews("DROP VIEW", commands -> commands.dropViews(drop));
      case Statement.ChangeAccounts(var command) ->
          new AccountCommands(session, command).runCommand(text);
      case Statement.Ignored ignored -> new Command(ignored.tag());
      case Statement.Show show -> SettingCommands.showSetting(session, show);
      case Statement.SetSetting set -> SettingCommands.setSetting(session, set);
      case Statement.Reset reset -> SettingCommands.resetSetting(session, reset.name());
      case Statement.SetTransaction set -> SettingCommands.setTransaction(session, set);
      case Statement.Begin begin -> {
        transaction.beginBlock();
        transaction.applyModes(begin.modes());
        yield new Command(begin.isStart() ? "START TRANSACTION" : "BEGIN");
      }
      case Statement.Commit commit ->
          new Command(transaction.endBlock(true, commit.isChained(), recorder));
      case Statement.Rollback rollback ->
          new Command(transaction.endBlock(false, rollback.isChained(), recorder));
      case Statement.Savepoint savepoint -> {
        transaction.addSavepoint(savepoint.name());
        yield new Command("SAVEPOINT");
      }
      case Statement.ReleaseSavepoint release -> {
        transaction.releaseSavepoint(release.name(), recorder);
        yield new Command("RELEASE");
      }
      case Statement.RollbackToSavepoint rollback -> {
        transaction.rollBackToSavepoint(rollback.name(), recorder);
        yield new Command("ROLLBACK");
      }
    };
  }

  private static @Nullable PreparedQuery findOwnQuery(Statement statement) {
    return switch (statement) {
      case Statement.Query select -> select.query();
      case Statement.Explain explain -> findOwnQuery(explain.target());
      case Statement.DeclareCursor declare -> declare.query();
      case Statement.CopyOut copy -> copy.query();
      case Statement.ChangeTable change -> change.query();
      default -> null;
    };
  }

  private QueryHandle getQuery() {
    return Objects.requireNonNull(query);
  }

  private TableStatement createTableStatement(Statement.ChangeTable change) {
    return new TableStatement(session, change.command(), query);
  }

  private SessionStatement findTarget(Statement.Execute execute) {
    SessionStatement target = (SessionStatement) registry.getStatement(execute.name());
    if (!(target.statement instanceof Statement.Query
        || target.statement instanceof Statement.ChangeTable(TableCommand.WriteRows _, _))) {
      throw SqlException.createUnsupported("EXECUTE of a statement that is not a query");
    }
    return target;
  }

  private SessionStatement findExecutedTarget(Statement.Execute execute) {
    SessionStatement target = findTarget(execute);
    session.getRecorder().setPreparedText(target.getText());
    return target;
  }

  private List<@Nullable Object> evaluateArguments(Statement.Execute execute) {
    return findTarget(execute).getQuery().evaluateArguments(execute);
  }

  private static boolean isJsonFormat(Statement.Explain explain) {
    String format = explain.options().getOrDefault("format", "text");
    if (!format.matches("(?i)text|json")) {
      throw SqlException.createUnsupported("EXPLAIN in the format " + format);
    }
    return format.equalsIgnoreCase("json");
  }

  private StatementResult explainQuery(
      Statement.Explain explain, List<@Nullable Object> parameters, CancellationToken token) {
    boolean isJson = isJsonFormat(explain);
    if (explain.target() instanceof Statement.Execute execute
        && findTarget(execute).statement instanceof Statement.ChangeTable) {
      throw SqlException.createUnsupported("EXPLAIN of a write");
    }
    return explain.target() instanceof Statement.Execute execute
        ? findExecutedTarget(execute)
            .getQuery()
            .explain(evaluateArguments(execute), explain.isAnalyze(), isJson, token)
        : getQuery().explain(parameters, explain.isAnalyze(), isJson, token);
  }

  private StatementResult copyQuery(
      Statement.CopyOut copy, List<@Nullable Object> parameters, CancellationToken token) {
    CopyOptions.createFormat(copy.options(), getQuery().getQuery().getTemplate().getOutputNames());
    StatementResult.Rows result =
        (copy.isTable() ? QueryHandle.createForTableCopy(session, text, declaredTypes) : getQuery())
            .execute(parameters, token);
    try {
      List<String> columnNames = result.columns().stream().map(ResultColumn::name).toList();
      CopyFormat format = CopyOptions.createFormat(copy.options(), columnNames);
      return new StatementResult.CopyOut(result.columns(), result.rows(), format);
    } catch (SqlException error) {
      result.rows().close();
      throw error;
    }
  }

  private StatementResult declareCursor(
      Statement.DeclareCursor declare, List<@Nullable Object> parameters, CancellationToken token) {
    if (!declare.isHeld()) {
      session.transaction.requireAnyBlock("DECLARE CURSOR");
    }
    registry.declareCursor(
        declare.name(),
        getQuery().execute(parameters, token),
        declare.isHeld(),
        declare.isBinary());
    return new Command("DECLARE CURSOR");
  }

  private StatementResult prepareQuery(Statement.Prepare prepare) {
    List<Type> types = prepare.query().getTemplate().getClientParameterTypes();
    registry.addStatement(
        prepare.name(),
        new SessionStatement(session, Statement.createFromQuery(prepare.query()), text, types),
        text.length());
    session.getRecorder().recordSuccessOrUndo(0, () -> registry.removeStatement(prepare.name()));
    return new Command("PREPARE");
  }

  private StatementResult deallocateStatement(@Nullable String name) {
    if (name == null) {
      session.getRecorder().recordSuccess(0);
      registry.removeNamedStatements();
      return new Command("DEALLOCATE ALL");
    }
    registry.getStatement(name);
    session.getRecorder().recordSuccess(0);
    registry.removeStatement(name);
    return new Command("DEALLOCATE");
  }

  private StatementResult createView(Statement.CreateView create) {
    session.analysis.discoverViewTables(create.query());
    return changeViews(
        "CREATE VIEW",
        commands ->
            commands.createView(
                create,
                session.analysis.analyzeTemplate(create.query()),
                session.getEvaluationContext()));
  }

  private StatementResult changeViews(String tag, Consumer<ViewCommands> change) {
    session.readModelVersion();
    change.accept(new ViewCommands(session, session.views));
    session.transaction.reserveMemory();
    return new Command(tag);
  }

  private StatementResult discardState(String target) {
    if (target.equals("ALL")) {
      session.transaction.requireNoBlock("DISCARD ALL");
      session.getRecorder().recordSuccess(0);
      registry.closeCursors();
      registry.removeNamedStatements();
      session.settings.resetAll();
      session.setRole(null, false);
    }
    if (target.equals("ALL") || target.equals("TEMP")) {
      session.views.dropTemporaryViews();
      session.getTables().dropTemporaryTables();
    }
    return new Command("DISCARD " + target);
  }
}
