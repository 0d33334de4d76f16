package dev.shunter.sandbox.standin;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.pgwire.PreparedStatement;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.Session;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.profile.Capability;
import dev.shunter.sandbox.profile.StandinRuntime;
import dev.shunter.sandbox.standin.StatementClassifier.Classification;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBPreparedStatement;
import org.jspecify.annotations.Nullable;

/** One client of a stand-in: a DuckDB connection, its transaction and its statement timeout. */
final class StandinSession implements Session {
  private static final Pattern SCRIPT_STATEMENT =
      Pattern.compile("(?:[^;'\"]++|'[^']*+'?|\"[^\"]*+\"?)++");
  private static final Pattern TRANSACTION_COMMAND =
      Pattern.compile("(?i)\\s*(BEGIN|START|COMMIT|END|ROLLBACK|ABORT)\\b[\\w\\s,]*;?\\s*");
  private static final Pattern SET_COMMAND =
      Pattern.compile("(?is)\\s*SET\\s+(\\w+)\\s*(?:=|TO)\\s*'?(.*?)'?\\s*;?\\s*");

  private final StandinDatabase database;
  private final StatementClassifier classifier;
  private final StandinRuntime runtime;
  private TransactionStatus transactionStatus = TransactionStatus.IDLE;
  private long timeoutMillis;
  private @Nullable DuckDBConnection connection;
  private @Nullable QueryRun currentRun;

  StandinSession(StandinDatabase database, StatementClassifier classifier, StandinRuntime runtime) {
    this.database = database;
    this.classifier = classifier;
    this.runtime = runtime;
  }

  @Override
  public PreparedStatement prepareStatement(String text, List<Type> parameterTypes) {
    Matcher transactionCommand = TRANSACTION_COMMAND.matcher(text);
    Matcher setCommand = SET_COMMAND.matcher(text);
    if (text.isBlank()) {
      return new Command(StatementResult.Empty::new);
    } else if (transactionCommand.matches()) {
      return new Command(
          () -> changeTransaction(transactionCommand.group(1).toUpperCase(Locale.ROOT)));
    } else if (setCommand.matches()) {
      return new Command(
          () -> changeSetting(setCommand.group(1).toLowerCase(Locale.ROOT), setCommand.group(2)));
    }
    checkTransaction();
    return callDuckDb(
        () ->
            new Query(
                classifier.classifyStatement(getConnection(), text),
                getConnection().prepare(text),
                parameterTypes));
  }

  @Override
  public List<Supplier<PreparedStatement>> prepareScript(String text) {
    return SCRIPT_STATEMENT
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .filter(statement -> !statement.isBlank())
        .<Supplier<PreparedStatement>>map(statement -> () -> prepareStatement(statement, List.of()))
        .toList();
  }

  @Override
  public TransactionStatus getTransactionStatus() {
    return transactionStatus;
  }

  @Override
  public void handleError(SqlException error, String statementText) {
    if (transactionStatus == TransactionStatus.IN_TRANSACTION) {
      transactionStatus = TransactionStatus.FAILED;
    }
  }

  @Override
  public void close() {
    if (connection != null) {
      runDuckDb(connection::close);
    }
  }

  private StatementResult changeTransaction(String keyword) {
    if (keyword.equals("BEGIN") || keyword.equals("START")) {
      checkTransaction();
      if (transactionStatus == TransactionStatus.IDLE) {
        executeCommand("BEGIN");
        transactionStatus = TransactionStatus.IN_TRANSACTION;
      }
      return new StatementResult.Command("BEGIN");
    }
    boolean isCommitted =
        (keyword.equals("COMMIT") || keyword.equals("END"))
            && transactionStatus != TransactionStatus.FAILED;
    if (transactionStatus != TransactionStatus.IDLE) {
      transactionStatus = TransactionStatus.IDLE;
      executeCommand("ROLLBACK");
    }
    return new StatementResult.Command(isCommitted ? "COMMIT" : "ROLLBACK");
  }

  private StatementResult changeSetting(String name, String value) {
    switch (name) {
      case "statement_timeout" -> {
        if (!value.matches("\\d{1,10}")) {
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "statement_timeout must be a number of milliseconds, but is \"" + value + "\"");
        }
        timeoutMillis = Long.parseLong(value);
      }
      case "application_name", "extra_float_digits" -> {}
      default ->
          throw new SqlException(
              SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return new StatementResult.Command("SET");
  }

  /** Connects on first use, so that a login and an empty query do not wait for DuckDB. */
  private DuckDBConnection getConnection() throws SQLException {
    if (connection == null) {
      connection = database.openConnection();
      OperatorProfiler.enableProfiling(connection);
    }
    return connection;
  }

  private void checkTransaction() {
    if (transactionStatus == TransactionStatus.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  private void executeCommand(String text) {
    runDuckDb(() -> Sql.executeStatement(getConnection(), text));
  }

  /** A call on the session's connection. */
  private interface DuckDbCall<T> extends Callable<T> {
    @Override
    T call() throws SQLException;
  }

  /** A call without a result. */
  private interface DuckDbAction {
    void run() throws SQLException;
  }

  /** Runs a short call, after ending any query whose rows the client has not read to the end. */
  private <T> T callDuckDb(DuckDbCall<T> call) {
    if (currentRun != null) {
      currentRun.close();
      currentRun = null;
    }
    try {
      return call.call();
    } catch (SQLException exception) {
      throw DuckDbErrors.translateError(exception);
    }
  }

  private void runDuckDb(DuckDbAction action) {
    callDuckDb(
        () -> {
          action.run();
          return true;
        });
  }

  /** A statement that the session itself executes. */
  private record Command(Supplier<StatementResult> action) implements PreparedStatement {
    @Override
    public List<Type> getParameterTypes() {
      return List.of();
    }

    @Override
    public @Nullable List<ResultColumn> getColumns() {
      return null;
    }

    @Override
    public StatementResult execute(
        List<@Nullable Object> parameters, CancellationToken cancellation) {
      return action.get();
    }
  }

  /** A SELECT statement, prepared in DuckDB. */
  private final class Query implements PreparedStatement {
    private final Classification classification;
    private final DuckDBPreparedStatement statement;
    private final List<Type> parameterTypes = new ArrayList<>();

    Query(
        Classification classification, DuckDBPreparedStatement statement, List<Type> declaredTypes)
        throws SQLException {
      this.classification = classification;
      this.statement = statement;
      int parameterCount =
          Math.max(declaredTypes.size(), statement.getParameterMetaData().getParameterCount());
      for (int index = 0; index < parameterCount; index++) {
        boolean isDeclared =
            index < declaredTypes.size() && declaredTypes.get(index).kind() != TypeKind.UNKNOWN;
        parameterTypes.add(isDeclared ? declaredTypes.get(index) : Type.TEXT);
      }
    }

    @Override
    public List<Type> getParameterTypes() {
      return parameterTypes;
    }

    @Override
    public List<ResultColumn> getColumns() {
      return callDuckDb(() -> ResultConverter.describeColumns(statement.getMetaData()));
    }

    @Override
    public StatementResult execute(
        List<@Nullable Object> parameters, CancellationToken cancellation) {
      checkTransaction();
      for (Capability capability : classification.capabilities()) {
        if (classification.readsData()
            && !runtime.getProfile().capabilities().contains(capability)) {
          throw SqlException.createUnsupported(
              "operator " + capability.getSqlName() + " in backend " + database.getBackend());
        }
      }
      long valueCount =
          callDuckDb(() -> ParameterBinder.bindParameters(statement, parameterTypes, parameters));
      QueryRun run =
          new QueryRun(
              database,
              runtime,
              callDuckDb(StandinSession.this::getConnection),
              statement,
              classification,
              valueCount);
      currentRun = run;
      return run.start(timeoutMillis, cancellation);
    }

    @Override
    public void close() {
      runDuckDb(statement::close);
    }
  }
}
