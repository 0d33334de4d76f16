package dev.shunter.server.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.google.common.collect.Comparators;
import dev.shunter.access.User;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Quoting;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgwire.LocalConnection;
import dev.shunter.pgwire.Session;
import dev.shunter.sql.RelationName;
import dev.shunter.tables.SavedTables;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, refreshes materialized views on their intervals, and deletes unused files. */
final class WorkspaceMaintenance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkspaceMaintenance.class);
  private static final Duration DELETION_INTERVAL = Duration.ofMinutes(10);
  private static final Duration MAXIMUM_RETRY_DELAY = Duration.ofMinutes(1);

  private final SessionManager sessions;
  private final NodeServices services;
  private final PeriodicTask refreshTask = new PeriodicTask("refresh-scheduler");
  private final PeriodicTask deletionTask = new PeriodicTask("workspace-cleaner");

  /** By owner: each has one refresh at a time, so that no one can delay those of the others. */
  private final Map<String, LocalConnection> runningRefreshes = new ConcurrentHashMap<>();

  private final Cache<RelationName, Duration> retryDelays =
      Caffeine.newBuilder()
          .expireAfter(Expiry.<RelationName, Duration>writing((_, delay) -> delay))
          .build();

  WorkspaceMaintenance(SessionManager sessions, NodeServices services) {
    this.sessions = sessions;
    this.services = services;
    refreshTask.start(Duration.ofSeconds(1), () -> runAsLeader(this::startDueRefreshes));
    deletionTask.start(
        DELETION_INTERVAL, () -> runAsLeader(sessions.savedTables::deleteUnusedFiles));
  }

  @Override
  public void close() {
    refreshTask.close();
    deletionTask.close();
    runningRefreshes.values().forEach(LocalConnection::cancelStatement);
  }

  private void runAsLeader(Runnable action) {
    if (services.cluster().isReady() && services.cluster().isLeader()) {
      action.run();
    }
  }

  private void startDueRefreshes() {
    for (SavedTables.DueRefresh refresh : sessions.savedTables.listDueRefreshes(Instant.now())) {
      if (retryDelays.getIfPresent(refresh.name()) == null
          && !runningRefreshes.containsKey(refresh.owner())) {
        // The ids of clients' sessions are positive.
        LocalConnection connection =
            new LocalConnection(
                ThreadLocalRandom.current().nextInt(Integer.MIN_VALUE, 0),
                Map.of("database", "shunter", "application_name", "scheduled refresh"));
        runningRefreshes.put(refresh.owner(), connection);
        Thread.startVirtualThread(() -> runRefresh(refresh, connection));
      }
    }
  }

  private void runRefresh(SavedTables.DueRefresh refresh, LocalConnection connection) {
    RelationName name = refresh.name();
    boolean isRefreshed = false;
    try (Session session = sessions.openSession(connection, () -> requireOwner(refresh))) {
      connection.runCommand(
          session,
          "REFRESH MATERIALIZED VIEW %s.%s"
              .formatted(
                  Quoting.quoteIdentifier(name.schema()), Quoting.quoteIdentifier(name.name())));
      isRefreshed = true;
    } catch (SqlException error) {
      // The message can quote a value; the owner finds it in shunter.query_history.
      LOGGER.warn("The refresh of {} failed with SQLSTATE {}", name, error.getState().getCode());
    } finally {
      if (!isRefreshed) {
        retryDelays.put(name, Comparators.min(refresh.interval(), MAXIMUM_RETRY_DELAY));
      }
      runningRefreshes.remove(refresh.owner());
    }
  }

  private User requireOwner(SavedTables.DueRefresh refresh) {
    if (services.accounts().getUsers().findViewOwner(refresh.owner()) instanceof User owner) {
      return owner;
    }
    throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "the owner no longer exists");
  }
}
