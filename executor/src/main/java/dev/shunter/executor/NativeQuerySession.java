package dev.shunter.executor;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.connector.RetainedSnapshot;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The session of a run that has native queries in a backend. Each gets a session of its own, so it
 * cannot affect the snapshot or the connection of another statement. Thread-safe.
 */
final class NativeQuerySession implements BackendSession {
  private final Connector connector;
  private final RetainedSnapshot sessionFactory;
  private final SessionOptions options;
  private final List<BackendSession> nativeSessions = new ArrayList<>(1);
  private volatile @Nullable BackendSession tableSession;
  private boolean isCancelled;

  /** {@code sessionFactory} opens the session of all other fragments. */
  private NativeQuerySession(
      Connector connector, RetainedSnapshot sessionFactory, SessionOptions options) {
    this.connector = connector;
    this.sessionFactory = sessionFactory;
    this.options = options;
  }

  /** Returns {@code retained} unless one of {@code fragments} is a native query. */
  static @Nullable RetainedSnapshot isolateNativeQueries(
      List<PlanNode> fragments, Connector connector, @Nullable RetainedSnapshot retained) {
    for (PlanNode fragment : fragments) {
      if (NativeQuery.findQuery(fragment) != null) {
        RetainedSnapshot tableSessions = retained == null ? connector::openSession : retained;
        return options -> new NativeQuerySession(connector, tableSessions, options);
      }
    }
    return retained;
  }

  @Override
  public void executeFragment(
      PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
    if (!(fragment instanceof NativeFragment)) {
      openTableSession().executeFragment(fragment, arguments, sink);
      return;
    }
    BackendSession session = openNativeSession();
    try {
      session.executeFragment(fragment, arguments, sink);
      session.verifySnapshot();
    } finally {
      closeNativeSession(session);
    }
  }

  @Override
  public void verifySnapshot() {
    if (tableSession instanceof BackendSession session) {
      session.verifySnapshot();
    }
  }

  @Override
  public synchronized void cancel() {
    isCancelled = true;
    nativeSessions.forEach(BackendSession::cancel);
    if (tableSession instanceof BackendSession session) {
      session.cancel();
    }
  }

  @Override
  public synchronized void close() {
    isCancelled = true;
    nativeSessions.forEach(BackendSession::cancel);
    if (tableSession instanceof BackendSession session) {
      session.close();
    }
  }

  private synchronized BackendSession openTableSession() {
    throwIfCancelled();
    BackendSession session = tableSession;
    if (session == null) {
      session =
          sessionFactory.openSession(
              new SessionOptions(
                  options.isMultiStatement(),
                  options.connectionCount(),
                  options.deadlineNanos(),
                  options.spareConnections(),
                  options.plannedFragments().stream()
                      .filter(planned -> NativeQuery.findQuery(planned) == null)
                      .toList(),
                  options.isBackendBusy()));
      tableSession = session;
    }
    return session;
  }

  private synchronized BackendSession openNativeSession() {
    throwIfCancelled();
    nativeSessions.add(
        connector.openSession(
            new SessionOptions(
                false,
                1,
                options.deadlineNanos(),
                SpareConnections.NONE,
                List.of(),
                options.isBackendBusy())));
    return nativeSessions.getLast();
  }

  private synchronized void closeNativeSession(BackendSession session) {
    nativeSessions.remove(session);
    session.close();
  }

  private void throwIfCancelled() {
    if (isCancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the backend statement was cancelled");
    }
  }
}
