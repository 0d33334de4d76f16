package dev.shunter.connector.neo4j;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.neo4j.schema.GraphTable;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.History;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks changed rows through the server's plugin. Without it, the version of a table is its
 * declared one, or else the bookmark.
 */
final class Neo4jCopySource implements CopySource {
  private final ChangeFeed feed;
  private final Neo4jBackend backend;
  private final Cache<Table, ChangeTracking> rowTrackings =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  Neo4jCopySource(Neo4jBackend backend) {
    this.backend = backend;
    feed = new ChangeFeed(backend);
  }

  /** In other editions than Community, a revoked privilege would change no bookmark. */
  @Override
  public @Nullable ChangeTracking findTracking(Table table) {
    ServerPlugin plugin = backend.getPlugin();
    if (plugin.isAvailable()) {
      return rowTrackings.get(
          table,
          _ ->
              new ChangeTracking.Rows(
                  GraphTable.appendRowId(table), List.of(table.columns().size())));
    }
    return plugin.isCommunityEdition() ? ChangeTracking.Coarse.VERSION : null;
  }

  @Override
  public Map<CopySource.Scope, TableState> readBarrier(
      Set<CopySource.Scope> scopes, long deadlineNanos) {
    List<Table> tables = scopes.stream().map(CopySource.Scope::table).toList();
    Map<Table, TableState> states = readStates(tables, deadlineNanos);
    return scopes.stream()
        .filter(scope -> states.containsKey(scope.table()))
        .collect(
            Collectors.toMap(scope -> scope, scope -> requireNonNull(states.get(scope.table()))));
  }

  private Map<Table, TableState> readStates(List<Table> tables, long deadlineNanos) {
    if (backend.getPlugin().isAvailable()) {
      StatementRunner runner = new StatementRunner(backend, deadlineNanos);
      LogPosition position = backend.getPlugin().readPosition(runner);
      return backend
          .getSchemaCheck()
          .mapValidTables(runner, tables, position.identifySchema(), _ -> position);
    }
    try (StateSession session =
        new BookmarkSession(backend, new SessionOptions(false, 1, deadlineNanos), tables)) {
      return session.readStates();
    }
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    return backend.getPlugin().isAvailable()
        ? new ChangeLogSession(backend, options, tables)
        : new BookmarkSession(backend, options, tables);
  }

  @Override
  public TableChanges readChanges(
      Table table,
      BitSet columns,
      TableState.Position from,
      TableState.Position to,
      long timeoutNanos) {
    return feed.readChanges(table, columns, (LogPosition) from, (LogPosition) to, timeoutNanos);
  }

  @Override
  public List<?> encodePosition(TableState.Position position) {
    return ((LogPosition) position).encodeValues();
  }

  @Override
  public TableState.Position decodePosition(List<?> values) {
    return LogPosition.parseValues(values, History::createDecoded);
  }

  @Override
  public boolean requestsChanges() {
    return true;
  }

  @Override
  public String describeFeed() {
    ServerPlugin plugin = backend.getPlugin();
    plugin.detectIfRequested(backend::queryRows);
    if (plugin.isAvailable()) {
      return "The change log of Shunter's Neo4j plugin.";
    }
    return plugin.isCommunityEdition()
        ? "None, so every commit invalidates reads and copies of tables without a declared version."
            + " For a feed, put shunter-neo4j-plugin-VERSION.jar into Neo4j's plugins directory and restart"
            + " Neo4j."
        : "None, and no table is copied: both need Neo4j's Community Edition.";
  }
}
