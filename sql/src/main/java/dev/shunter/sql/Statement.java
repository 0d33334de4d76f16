package dev.shunter.sql;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An analyzed statement. Unquoted names are in lower case. */
public sealed interface Statement {
  /** Separates the names in the value of an option; no name can contain it. */
  String OPTION_LIST_SEPARATOR = "\0";

  /** Returns the statement that runs {@code query}, which may be that of a write. */
  static Statement createFromQuery(PreparedQuery query) {
    return query.getTemplate().findWrite() == null
        ? new Query(query)
        : new ChangeTable(new TableCommand.WriteRows(), query);
  }

  /** A text that holds only white space and comments. */
  record Empty() implements Statement {}

  /** SELECT, VALUES, TABLE or WITH. */
  record Query(PreparedQuery query) implements Statement {}

  /**
   * EXPLAIN.
   *
   * @param target a {@link Query} or an {@link Execute}
   * @param options the other options by name; one without a value maps to {@code true}
   */
  record Explain(Statement target, boolean isAnalyze, Map<String, String> options)
      implements Statement {}

  /**
   * SET. The special forms have the names {@code timezone}, {@code search_path}, {@code
   * client_encoding}, {@code role} and {@code session_authorization}.
   *
   * @param values empty for DEFAULT
   */
  record SetSetting(String name, List<String> values, boolean isLocal) implements Statement {}

  /** RESET; {@code name} is null for ALL. */
  record Reset(@Nullable String name) implements Statement {}

  /** SHOW; {@code name} is null for ALL. */
  record Show(@Nullable String name) implements Statement {}

  /** BEGIN, or START TRANSACTION if {@code isStart}. */
  record Begin(TransactionModes modes, boolean isStart) implements Statement {}

  /** SET TRANSACTION, or SET SESSION CHARACTERISTICS if {@code isSessionDefault}. */
  record SetTransaction(TransactionModes modes, boolean isSessionDefault) implements Statement {}

  /** COMMIT or END. */
  record Commit(boolean isChained) implements Statement {}

  /** ROLLBACK or ABORT. */
  record Rollback(boolean isChained) implements Statement {}

  record Savepoint(String name) implements Statement {}

  record ReleaseSavepoint(String name) implements Statement {}

  record RollbackToSavepoint(String name) implements Statement {}

  record Prepare(String name, PreparedQuery query) implements Statement {}

  /** EXECUTE; see {@link StatementAnalyzer#evaluateArguments}. */
  record Execute(String name, List<StatementText> arguments) implements Statement {}

  /** DEALLOCATE; {@code name} is null for ALL. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** DISCARD; {@code target} is ALL, PLANS, SEQUENCES or TEMP, as in the command tag. */
  record Discard(String target) implements Statement {}

  record DeclareCursor(
      String name, PreparedQuery query, boolean isBinary, boolean isScrollable, boolean isHeld)
      implements Statement {}

  /**
   * FETCH, or MOVE if {@code isMove}.
   *
   * @param count {@link Long#MAX_VALUE} for ALL; never negative for FORWARD and BACKWARD
   */
  record Fetch(String name, FetchDirection direction, long count, boolean isMove)
      implements Statement {}

  /** CLOSE; {@code name} is null for ALL. */
  record CloseCursor(@Nullable String name) implements Statement {}

  /**
   * COPY TO STDOUT, of a query or a table.
   *
   * @param options by the names of the parenthesized syntax, such as {@code format} and {@code
   *     header}; one without a value maps to {@code true}, and a column list is joined with commas
   */
  record CopyOut(PreparedQuery query, Map<String, String> options, boolean isTable)
      implements Statement {}

  /**
   * CREATE VIEW, whose query is not yet analyzed.
   *
   * @param columnNames the names of the first columns
   */
  record CreateView(
      ViewName name,
      List<String> columnNames,
      StatementText query,
      boolean isReplacing,
      boolean isTemporary,
      boolean isSecurityBarrier)
      implements Statement {}

  /** ALTER VIEW, which sets or resets {@code security_barrier}. */
  record AlterView(ViewName name, boolean isMissingAllowed, boolean isSecurityBarrier)
      implements Statement {}

  /** DROP VIEW. */
  record DropView(List<ViewName> names, boolean isMissingAllowed, boolean isCascading)
      implements Statement {}

  /** A command on users, roles or grants. */
  record ChangeAccounts(AccountStatement command) implements Statement {}

  /**
   * A command that creates or changes a table.
   *
   * @param query computes the rows, for the commands that have one
   */
  record ChangeTable(TableCommand command, @Nullable PreparedQuery query) implements Statement {}

  /** A name as it is written. */
  record ViewName(@Nullable String schema, String name) {
    @Override
    public String toString() {
      return schema == null ? name : schema + "." + name;
    }
  }

  /** A command without an effect: UNLISTEN of connection pools, and LOCK TABLE of pg_dump. */
  record Ignored(String tag) implements Statement {}

  /**
   * The modes of a transaction; null where the statement does not give one.
   *
   * @param isolationLevel as SHOW prints it, such as {@code repeatable read}
   */
  record TransactionModes(@Nullable String isolationLevel, @Nullable Boolean isReadOnly) {}

  enum FetchDirection {
    FORWARD,
    BACKWARD,
    ABSOLUTE,
    RELATIVE
  }
}
