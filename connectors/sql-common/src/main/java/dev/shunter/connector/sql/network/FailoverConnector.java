package dev.shunter.connector.sql.network;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.MaintenanceTask;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.PreparedFragment;
import dev.shunter.core.vector.BatchSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a backend through one of several hosts, which a subclass chooses. A session stays on the
 * host where it began. If that host is replaced, the session throws {@link
 * SnapshotChangedException}, so that the whole query starts again.
 */
public abstract class FailoverConnector implements Connector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverConnector.class);
  private static final Duration RESPONSE_DELAY = Duration.ofSeconds(1);

  /** One of the backend's addresses, and when a session last received a response from it. */
  protected record Host(Endpoint endpoint, Connector connector, AtomicLong lastResponseNanos) {}

  protected final String backendName;
  protected final List<Host> hosts;
  private final Set<HostSession> sessions = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Host> currentHost;
  private final @Nullable InferredSchema inferredSchema;
  private final Map<Future<?>, Host> runningCalls = new ConcurrentHashMap<>();

  /**
   * Starts with the first of {@code endpoints}.
   *
   * @param connectorFactory creates connectors whose sessions accept each other's fragments
   */
  @SuppressWarnings("this-escape") // FailoverSearch only stores the reference.
  protected FailoverConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, ? extends Connector> connectorFactory) {
    this.backendName = backendName;
    hosts =
        endpoints.stream()
            .map(
                endpoint ->
                    new Host(
                        endpoint,
                        connectorFactory.apply(endpoint),
                        new AtomicLong(System.nanoTime())))
            .toList();
    currentHost = new AtomicReference<>(hosts.getFirst());
    inferredSchema =
        getConnector().findInferredSchema() == null
            ? null
            : new InferredSchema(new FailoverSearch(this));
    if (inferredSchema instanceof InferredSchema schema) {
      hosts.forEach(
          host ->
              Objects.requireNonNull(host.connector().findInferredSchema()).shareCatalog(schema));
    }
  }

  /**
   * Moves to another host than {@code failedHost}, or throws {@link BackendUnavailableException}.
   */
  protected abstract void replaceFailedHost(Host failedHost, BackendUnavailableException failure);

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    return readCatalog(connector -> connector.discoverRelations(filter));
  }

  @Override
  public @Nullable Discovery readRelations(RelationFilter filter, Set<ExposedName> names) {
    return readCatalog(connector -> Optional.ofNullable(connector.readRelations(filter, names)))
        .orElse(null);
  }

  @Override
  public @Nullable RelationListing listRelations(RelationFilter filter) {
    return readCatalog(connector -> Optional.ofNullable(connector.listRelations(filter)))
        .orElse(null);
  }

  /** Runs {@code reader}, which may be the first contact, on a host that responds. */
  protected <T> T readCatalog(Function<Connector, T> reader) {
    try {
      return callCurrentHost(reader::apply);
    } catch (BackendUnavailableException _) {
      checkNewConnection();
      return callCurrentHost(reader::apply);
    }
  }

  @Override
  public Set<Table> findChangedTables(Set<Table> tables) {
    return callCurrentHost(connector -> connector.findChangedTables(tables));
  }

  @Override
  public boolean mayHaveRelation(String schema, String name) {
    return callCurrentHost(connector -> connector.mayHaveRelation(schema, name));
  }

  @Override
  public Set<ExposedName> searchRelations(Set<ExposedName> names) {
    return callCurrentHost(connector -> connector.searchRelations(names));
  }

  /** The id of a session's snapshot starts with the endpoint of its host. */
  @Override
  public void verifyRowsRetained(Table table, String snapshotId) {
    getConnector().verifyRowsRetained(table, snapshotId.substring(snapshotId.indexOf(' ') + 1));
  }

  @Override
  public @Nullable InferredSchema findInferredSchema() {
    return inferredSchema;
  }

  @Override
  public @Nullable PreparedFragment prepareFragment(PlanNode fragment) {
    return getConnector().prepareFragment(fragment);
  }

  @Override
  public @Nullable PreparedFragment prepareRowEstimate(Table table) {
    return getConnector().prepareRowEstimate(table);
  }

  @Override
  public @Nullable PreparedFragment prepareSample(PlanNode.Scan scan, int rowCount) {
    return getConnector().prepareSample(scan, rowCount);
  }

  @Override
  public boolean canSortByIndex() {
    return getConnector().canSortByIndex();
  }

  /** States of different hosts cannot be compared, so only an engine's own wrapper has a source. */
  @Override
  public @Nullable CopySource findCopySource() {
    return null;
  }

  @Override
  public boolean allowsConcurrentStatements() {
    return getConnector().allowsConcurrentStatements();
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    HostSession session = createSession(getHost(), options);
    sessions.add(session);
    return session;
  }

  protected HostSession createSession(Host host, SessionOptions options) {
    return new HostSession(host, host.connector().openSession(options));
  }

  @Override
  public OptionalLong findLastResponseNanos() {
    return getConnector().findLastResponseNanos();
  }

  @Override
  public OptionalInt readCoreCount() {
    return getConnector().readCoreCount();
  }

  @Override
  public boolean supportsOperators() {
    return getConnector().supportsOperators();
  }

  @Override
  public boolean hasSnapshotIds() {
    return getConnector().hasSnapshotIds();
  }

  @Override
  public void checkNewConnection() {
    replaceHostIfDown(Connector::checkNewConnection);
  }

  /** A host that answers queries during the check, or reports its overload, is busy and stays. */
  protected final void replaceHostIfDown(Consumer<Connector> check) {
    Host host = getHost();
    long startNanos = System.nanoTime();
    try {
      check.accept(host.connector());
    } catch (BackendUnavailableException failure) {
      if (isBusy(host, startNanos, failure)) {
        throw failure;
      }
      replaceFailedHost(host, failure);
    }
  }

  /** Moves to {@code replacement} if {@code host} is the current one, and restarts its work. */
  protected final void replaceHost(Host host, Host replacement, String reason) {
    if (!host.equals(replacement) && currentHost.compareAndSet(host, replacement)) {
      LOGGER.warn("Backend {} fails over to {}: {}", backendName, replacement.endpoint(), reason);
      sessions.stream().filter(session -> session.host.equals(host)).forEach(HostSession::abandon);
      runningCalls.entrySet().stream()
          .filter(call -> call.getValue().equals(host))
          .forEach(call -> call.getKey().cancel(true));
    }
  }

  @Override
  public @Nullable MaintenanceTask findMaintenanceTask() {
    return getConnector().findMaintenanceTask();
  }

  @Override
  public @Nullable PinnedSnapshot pinSnapshot(List<Table> tables) {
    return getConnector().pinSnapshot(tables);
  }

  @Override
  public void closeIdleConnections(int retainedCount) {
    hosts.forEach(
        host -> host.connector().closeIdleConnections(host.equals(getHost()) ? retainedCount : 0));
  }

  @Override
  public void close() {
    hosts.forEach(host -> host.connector().close());
  }

  /** Runs work outside a session, and repeats it if its host is replaced meanwhile. */
  <T> T callCurrentHost(Function<Connector, T> action) {
    while (true) {
      Host host = getHost();
      FutureTask<T> call = new FutureTask<>(() -> action.apply(host.connector()));
      runningCalls.put(call, host);
      try {
        if (host.equals(getHost())) {
          Thread.startVirtualThread(call);
          return call.get();
        }
      } catch (CancellationException _) {
        // The next iteration calls the replacement.
      } catch (ExecutionException exception) {
        if (host.equals(getHost())) {
          throw exception.getCause() instanceof RuntimeException cause
              ? cause
              : new IllegalStateException("a call of " + host.endpoint() + " failed", exception);
        }
      } catch (InterruptedException exception) {
        call.cancel(true);
        Thread.currentThread().interrupt();
        throw new SqlException(SqlState.QUERY_CANCELED, "the call was interrupted", exception);
      } finally {
        runningCalls.remove(call);
      }
    }
  }

  protected final Host getHost() {
    return Objects.requireNonNull(currentHost.get());
  }

  private Connector getConnector() {
    return getHost().connector();
  }

  /** Responses early in the check may have been in transit when the host failed. */
  private static boolean isBusy(Host host, long startNanos, BackendUnavailableException failure) {
    return host.lastResponseNanos().get() - startNanos > RESPONSE_DELAY.toNanos()
        || failure.getCause() instanceof BackendOverloadedException;
  }

  /** A connector learns its server's settings in a discovery. */
  protected static void prepareHost(Host host) {
    host.connector().checkNewConnection();
    host.connector().discoverRelations((_, _) -> false);
  }

  /** A session on one host. */
  protected class HostSession implements BackendSession {
    protected final Host host;
    private final BackendSession session;
    private volatile boolean isAbandoned;

    protected HostSession(Host host, BackendSession session) {
      this.host = host;
      this.session = session;
    }

    @Override
    public void executeFragment(
        PreparedFragment fragment, FragmentArguments arguments, BatchSink sink) {
      BatchSink recordingSink =
          batch -> {
            host.lastResponseNanos().set(System.nanoTime());
            sink.accept(batch);
          };
      runOnHost(() -> session.executeFragment(fragment, arguments, recordingSink));
      host.lastResponseNanos().set(System.nanoTime());
    }

    @Override
    public void verifySnapshot() {
      runOnHost(session::verifySnapshot);
    }

    @Override
    public @Nullable String findSnapshotId() {
      String snapshotId = session.findSnapshotId();
      return snapshotId == null ? null : host.endpoint() + " " + snapshotId;
    }

    @Override
    public void cancel() {
      session.cancel();
    }

    @Override
    public void close() {
      sessions.remove(this);
      session.close();
    }

    void abandon() {
      isAbandoned = true;
      session.cancel();
    }

    protected void runOnHost(Runnable operation) {
      try {
        operation.run();
      } catch (BackendUnavailableException failure) {
        checkNewConnection();
        throw host.equals(getHost()) ? failure : new SnapshotChangedException(backendName);
      } catch (SqlException failure) {
        throw isAbandoned ? new SnapshotChangedException(backendName) : failure;
      }
    }
  }
}
