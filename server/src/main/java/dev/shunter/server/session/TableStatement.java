package dev.shunter.server.session;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.pgwire.StatementResult.Command;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableWrite;
import dev.shunter.tables.ConstantRows;
import dev.shunter.tables.DefinitionCommands;
import dev.shunter.tables.MaterializedViews;
import dev.shunter.tables.RowCommands;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Runs a statement that creates or changes a table, with its query if it has one. */
record TableStatement(ClientSession session, TableCommand command, @Nullable QueryHandle query) {
  /** Returns the columns of RETURNING, or null. */
  @Nullable List<ResultColumn> getColumns() {
    return command instanceof TableCommand.WriteRows
        ? session.runAnalysis(_ -> new RowCommands(session).describeResult(updateWrite()))
        : null;
  }

  StatementResult run(List<@Nullable Object> parameters, CancellationToken token) {
    try {
      return dispatchCommand(parameters, token);
    } finally {
      session.getTables().finishStatement();
    }
  }

  private StatementResult dispatchCommand(
      List<@Nullable Object> parameters, CancellationToken token) {
    DefinitionCommands commands = new DefinitionCommands(session);
    return switch (command) {
      case TableCommand.WriteRows _ -> writeRows(parameters, token);
      case TableCommand.CopyIn copy -> copyRows(copy);
      case TableCommand.CreateAs create -> {
        session.transaction.requireWritable("CREATE TABLE AS");
        OptionalLong rowCount =
            commands.createTableAs(
                create, getQuery()::describeColumns, () -> getQuery().execute(parameters, token));
        session.transaction.reserveMemory();
        session.getRecorder().recordSuccess(rowCount.orElse(0));
        yield new Command(
            rowCount.isPresent() ? "SELECT " + rowCount.getAsLong() : "CREATE TABLE AS");
      }
      case TableCommand.Create create ->
          changeDefinition("CREATE TABLE", () -> commands.createTable(create));
      case TableCommand.AddElements add ->
          changeDefinition("ALTER TABLE", () -> commands.addElements(add));
      case TableCommand.CreateIndex create ->
          changeDefinition("CREATE INDEX", () -> commands.createIndex(create));
      case TableCommand.DropIndex drop ->
          changeDefinition("DROP INDEX", () -> commands.dropIndexes(drop));
      case TableCommand.Drop drop ->
          changeDefinition(drop.formatTag(), () -> commands.dropTables(drop));
      case TableCommand.CreateMaterializedView create -> {
        session.transaction.requireWritable("CREATE MATERIALIZED VIEW");
        yield new MaterializedViewRunner(session, token).createView(create);
      }
      case TableCommand.Refresh refresh ->
          changeDefinition(
              "REFRESH MATERIALIZED VIEW",
              () -> new MaterializedViewRunner(session, token).refreshView(refresh));
      case TableCommand.SetRefreshInterval set ->
          changeDefinition(
              "ALTER MATERIALIZED VIEW",
              () -> new MaterializedViews(session).setRefreshInterval(set));
      case TableCommand.Rename rename ->
          changeDefinition(
              rename.target().formatTag(),
              () -> new RelationCommands(session).renameRelation(rename));
      case TableCommand.ChangeOwner change ->
          changeDefinition(
              change.target().formatTag(), () -> new OwnerCommands(session).changeOwner(change));
      case TableCommand.ReassignOwned reassign ->
          changeDefinition(
              "REASSIGN OWNED", () -> new OwnerCommands(session).reassignOwned(reassign));
      case TableCommand.Comment comment ->
          changeDefinition("COMMENT", () -> new RelationCommands(session).setComment(comment));
      case TableCommand.CreateSchema create ->
          changeDefinition("CREATE SCHEMA", () -> new SchemaCommands(session).createSchema(create));
      case TableCommand.DropSchema drop ->
          changeDefinition("DROP SCHEMA", () -> new SchemaCommands(session).dropSchemas(drop));
      case TableCommand.Truncate truncate ->
          changeDefinition("TRUNCATE TABLE", () -> commands.truncateTables(truncate));
      case TableCommand.Analyze analyze -> {
        commands.analyzeTables(analyze);
        yield new Command("ANALYZE");
      }
    };
  }

  private StatementResult changeDefinition(String tag, Runnable change) {
    session.transaction.requireWritable(tag);
    change.run();
    session.transaction.reserveMemory();
    return new Command(tag);
  }

  private StatementResult writeRows(List<@Nullable Object> parameters, CancellationToken token) {
    RowCommands commands = new RowCommands(session);
    commands.requireValidWrite(updateWrite());
    BatchSource constants =
        ConstantRows.tryEvaluate(
            getQuery().getQuery(),
            parameters,
            session.getEvaluationContext().withCancellation(token),
            getQuery().getLiteralContext());
    try (BatchSource values =
        constants != null ? constants : getQuery().execute(parameters, token).rows()) {
      return commands.writeRows(getWrite(), values, session.getRecorder()::setWrittenRowCount);
    }
  }

  private StatementResult copyRows(TableCommand.CopyIn copy) {
    long rowCount =
        new RowCommands(session)
            .copyRows(
                copy,
                (tableName, columns) ->
                    CopyOptions.createRequest(
                        copy.options(), tableName, columns, session.getClientEncoding()),
                session.connection);
    session.getRecorder().recordSuccess(rowCount);
    return new Command("COPY " + rowCount);
  }

  private TableWrite updateWrite() {
    getQuery().updateQuery();
    return getWrite();
  }

  private TableWrite getWrite() {
    return Objects.requireNonNull(getQuery().getQuery().getTemplate().findWrite());
  }

  private QueryHandle getQuery() {
    return Objects.requireNonNull(query);
  }
}
