package dev.shunter.server.session;

import dev.shunter.access.User;
import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.AccountId;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.pgcatalog.settings.SessionSettings;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import dev.shunter.tables.MaterializedViews;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** Analyzes and runs the query of a materialized view as a temporary view that no one else sees. */
record MaterializedViewRunner(ClientSession session, CancellationToken token) {
  StatementResult createView(TableCommand.CreateMaterializedView command) {
    Statement.ViewName name =
        new MaterializedViews(session).createView(command, () -> defineView(command));
    session.transaction.reserveMemory();
    return new StatementResult.Command(
        name == null || !command.hasData()
            ? "CREATE MATERIALIZED VIEW"
            : "SELECT " + refreshView(new TableCommand.Refresh(name, true)));
  }

  long refreshView(TableCommand.Refresh command) {
    long rowCount = new MaterializedViews(session).refreshView(command, this::runAsOwner);
    session.getRecorder().setWrittenRowCount(rowCount);
    return rowCount;
  }

  private Map.Entry<View, List<ResultColumn>> defineView(
      TableCommand.CreateMaterializedView command) {
    RelationName name = new RelationName(View.TEMPORARY_SCHEMA, UUID.randomUUID().toString());
    SessionViews.State start = session.views.getState();
    try {
      session.analysis.discoverViewTables(command.query());
      new ViewCommands(session, session.views)
          .createView(
              new Statement.CreateView(
                  new Statement.ViewName(name.schema(), name.name()),
                  command.columnNames(),
                  command.query(),
                  false,
                  true,
                  false),
              session.analysis.analyzeTemplate(command.query()),
              session.getEvaluationContext());
      View view = Objects.requireNonNull(session.views.listViews().get(name));
      return Map.entry(view, session.describeQuery(formatQuery(view)));
    } finally {
      session.views.restoreState(start);
    }
  }

  /**
   * With another {@code current_user}, a view's filter could pass rows that the owner may not see.
   */
  private StatementResult.Rows runAsOwner(View view) {
    SessionViews.State startViews = session.views.getState();
    SessionSettings.Snapshot startSettings = session.settings.getSnapshot();
    try {
      String ownerId = Objects.requireNonNull(view.creation()).owner();
      if (!(session.readUsers().findViewOwner(ownerId) instanceof User owner)) {
        throw new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "materialized view owner \"" + AccountId.getUserName(ownerId) + "\" no longer exists");
      }
      // The rows must not depend on whether a client or the schedule refreshes them.
      ZoneId zone = ZoneId.of(view.creation().timeZone());
      session.setSetting(
          SettingDefinitions.TIME_ZONE,
          zone instanceof ZoneOffset offset ? TimeZones.formatPosixName(offset) : zone.getId(),
          true);
      session.setSetting(
          SettingDefinitions.DATE_STYLE, view.creation().isDayFirst() ? "DMY" : "MDY", true);
      session.views.changeView(
          new RelationName(view.schema(), view.name()), view, session.views.listViews());
      return session.user.runAsOwner(
          owner, () -> session.prepareQuery(formatQuery(view)).execute(List.of(), token));
    } catch (SqlException error) {
      throw error.withPosition(0).withHint("The error is in the query of the materialized view.");
    } finally {
      session.views.restoreState(startViews);
      session.settings.restoreSnapshot(startSettings);
    }
  }

  private static String formatQuery(View view) {
    return "TABLE " + view.schema() + "." + Quoting.quoteIdentifier(view.name());
  }
}
