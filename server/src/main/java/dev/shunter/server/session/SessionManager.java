package dev.shunter.server.session;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.shunter.access.QueryLimits;
import dev.shunter.access.User;
import dev.shunter.access.UserDirectory;
import dev.shunter.access.team.TeamQueue;
import dev.shunter.access.view.ViewStore;
import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.configuration.Durations;
import dev.shunter.configuration.ServerConfiguration;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.PeriodicTask;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.pgcatalog.ActivityDirectory;
import dev.shunter.pgcatalog.SavedTableRow;
import dev.shunter.pgcatalog.node.NodeServices;
import dev.shunter.pgcatalog.settings.SettingDefinitions;
import dev.shunter.pgcatalog.settings.SettingValues;
import dev.shunter.pgwire.ClientConnection;
import dev.shunter.pgwire.LocalConnection;
import dev.shunter.pgwire.Login;
import dev.shunter.pgwire.Session;
import dev.shunter.pgwire.SessionFactory;
import dev.shunter.scheduler.queue.UserShares;
import dev.shunter.tables.SavedTables;
import dev.shunter.tables.TableSpace;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the sessions of this node, and enforces the limits that span sessions. */
public final class SessionManager implements SessionFactory, AutoCloseable {
  private static final int RESERVED_CONNECTION_COUNT = 8;

  final ViewStore viewStore;
  final TableSpace tableSpace;
  final SavedTables savedTables;
  private final NodeServices services;
  private final int nodeConnectionLimit;
  private final Consumer<StatementOutcome> outcomeListener;
  private final Supplier<Optional<String>> auditFailure;
  private final Map<Integer, ClientSession> sessions = new ConcurrentHashMap<>();
  private final Multiset<String> sessionCounts = ConcurrentHashMultiset.create();
  private final Multiset<String> runningQueryCounts = ConcurrentHashMultiset.create();
  private final SessionAdmission admission;
  private final UserShares userShares;
  private final TeamQueue teams;
  private final ClusterSessions clusterSessions;
  private final CancelForwarder cancelForwarder;
  private final PeriodicTask scheduler = new PeriodicTask("sessions");
  private final OutageMonitor outageMonitor;
  private final WorkspaceMaintenance maintenance;
  private @Nullable UserDirectory appliedUsers;

  /** {@code auditFailure} returns why {@code outcomeListener} currently fails every statement. */
  public SessionManager(
      NodeServices services,
      Consumer<StatementOutcome> outcomeListener,
      Supplier<Optional<String>> auditFailure) {
    this.auditFailure = auditFailure;
    this.services = services;
    Supplier<ServerConfiguration> configuration = services.configuration()::getConfiguration;
    tableSpace =
        new TableSpace(
            services.executor(),
            () -> configuration.get().limits().temporaryTableSize().byteCount());
    savedTables =
        new SavedTables(
            services.catalogStore(),
            services.accounts()::getUsers,
            configuration.get().workspace(),
            services.cluster()::getLogId);
    viewStore =
        new ViewStore(
            services.catalogStore(),
            services.backends()::getCatalog,
            savedTables::listSchemas,
            services.accounts(),
            services.cluster()::getWriteFormat);
    userShares = services.executor().getUserShares();
    admission = new SessionAdmission(userShares);
    nodeConnectionLimit = services.configuration().getConfiguration().listen().maxConnections();
    this.outcomeListener = outcomeListener;
    teams = new TeamQueue(services.cluster(), services.nodeName());
    clusterSessions = new ClusterSessions(services, sessions);
    cancelForwarder = new CancelForwarder(services, sessions);
    outageMonitor = new OutageMonitor(services);
    services.accounts().registerOwnedObjects(savedTables::listOwnedObjects);
    maintenance = new WorkspaceMaintenance(this, services);
    scheduler.start(Duration.ofMillis(100), this::applyUsers);
    scheduler.start(Duration.ofSeconds(1), this::terminateIdleTransactions);
  }

  /** Passes the process ID and secret key of cancel requests from peers to {@code handler}. */
  public void receiveCancelRequests(BiConsumer<Integer, Integer> handler) {
    cancelForwarder.receiveRequests(handler);
  }

  public Collection<View> listCreatedViews() {
    return viewStore.listViews();
  }

  /** Returns the catalog of a session without temporary relations. */
  public CatalogSnapshot getCatalog() {
    return savedTables.extendCatalog(viewStore.getCatalog());
  }

  public List<SavedTableRow> listSavedTables() {
    return savedTables.listRows();
  }

  public int getSessionCount() {
    return sessions.size();
  }

  @Override
  public Login beginLogin(String userName) {
    if (auditFailure.get().orElse(null) instanceof String failure) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, failure);
    }
    return new AccountLogin(this, services.accounts(), userName);
  }

  @Override
  public void forwardCancelRequest(int processId, int secretKey) {
    cancelForwarder.forwardRequest(processId, secretKey);
  }

  /** A node that cannot answer refuses the connection, so that the client tries its next host. */
  synchronized Session openSession(ClientConnection connection, Supplier<User> currentUser) {
    Optional<String> refusal = services.cluster().findConnectionRefusal();
    if (refusal.isPresent()) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, refusal.get());
    }
    User user = currentUser.get();
    String userName = user.name();
    int sessionCount = sessionCounts.count(userName);
    // A scheduled refresh takes no socket, and its owner can be a role without sign-in.
    if (!(connection instanceof LocalConnection)
        && sessionCount >= computeConnectionLimit(user, sessions.size() - sessionCount)) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS, "too many connections for role \"" + userName + "\"");
    }
    ClientSession session =
        new ClientSession(this, services, connection, user, createDefaultSettings(user));
    sessionCounts.add(userName);
    admission.addSession(connection.getProcessId(), userName);
    userShares.setShare(userName, user.limits().queueShare());
    sessions.put(connection.getProcessId(), session);
    return session;
  }

  /** A user leaves a tenth of what the others have left, and the administrators' reserve. */
  private int computeConnectionLimit(User user, int otherSessionCount) {
    if (user.isAdministrator()) {
      return user.connectionLimit();
    }
    int availableCount =
        nodeConnectionLimit
            - Math.min(RESERVED_CONNECTION_COUNT, nodeConnectionLimit / 4)
            - otherSessionCount;
    return Math.min(
        user.connectionLimit(), availableCount <= 1 ? availableCount : availableCount * 9 / 10);
  }

  synchronized void removeSession(ClientSession session) {
    sessions.remove(session.getProcessId());
    sessionCounts.remove(session.user.getSessionUser().name());
    admission.removeSession(session.getProcessId());
  }

  /** Runs a query of an open session, within the limits of its user, its team and this planner. */
  <T> T runCounted(ClientSession session, Supplier<T> query) {
    User user = session.user.getAccountUser();
    services.executor().recordClientQuery();
    int runningCount = runningQueryCounts.add(user.name(), 1) + 1;
    try {
      user.limits().checkQueryCount(user.name(), runningCount);
      return runAdmitted(session, user.limits(), query);
    } finally {
      runningQueryCounts.remove(user.name());
    }
  }

  private <T> T runAdmitted(ClientSession session, QueryLimits limits, Supplier<T> query) {
    // A pool's validation query, and an operator's look at the system views, never wait.
    if (!SessionAnalysis.readsBackend(session.getRunningTemplate())) {
      return query.get();
    }
    Supplier<T> admitted = () -> admission.runQuery(session, limits.waitsOnOverload(), query);
    return limits.team() instanceof QueryLimits.TeamLimit team
        ? teams.runQuery(team, session.settings.getValues().getQueueTimeout(), admitted)
        : admitted.get();
  }

  void publishOutcome(StatementOutcome outcome) {
    outcomeListener.accept(outcome);
  }

  ActivityDirectory getActivityDirectory() {
    return clusterSessions;
  }

  @Override
  public void close() {
    scheduler.close();
    outageMonitor.close();
    teams.close();
    maintenance.close();
    savedTables.close();
  }

  private SettingValues createDefaultSettings(User user) {
    var limits = services.configuration().getConfiguration().limits();
    return new SettingValues(
        Map.of(
            SettingDefinitions.SESSION_AUTHORIZATION,
            user.name(),
            SettingDefinitions.NODE,
            services.nodeName(),
            SettingDefinitions.STATEMENT_TIMEOUT,
            Durations.format(limits.statementTimeout()),
            SettingDefinitions.QUEUE_TIMEOUT,
            Durations.format(limits.queueTimeout())));
  }

  /** Ends the sessions of removed users, and gives the others their current queue shares. */
  private void applyUsers() {
    UserDirectory users = services.accounts().getUsers();
    if (users.equals(appliedUsers)) {
      return;
    }
    for (ClientSession session : listSessions()) {
      try {
        session.user.requireAccount();
        setQueueShare(session);
      } catch (SqlException error) {
        if (error.getState() == SqlState.CANNOT_CONNECT_NOW) {
          return;
        }
      }
    }
    appliedUsers = users;
  }

  private synchronized List<ClientSession> listSessions() {
    return List.copyOf(sessions.values());
  }

  synchronized void setQueueShare(ClientSession session) {
    if (sessions.containsKey(session.getProcessId())) {
      User user = session.user.getAccountUser();
      userShares.setShare(user.name(), user.limits().queueShare());
    }
  }

  private void terminateIdleTransactions() {
    for (ClientSession session : sessions.values()) {
      if (session.activity.hasExceededIdleTransactionTimeout()) {
        session.connection.terminate(
            new SqlException(
                SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                "terminating connection due to idle-in-transaction timeout"));
      }
    }
  }
}
