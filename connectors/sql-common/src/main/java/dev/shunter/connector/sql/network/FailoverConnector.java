package dev.shunter.connector.sql.network;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.MaintenanceTask;
import dev.shunter.core.connector.PinnedSnapshot;
import dev.shunter.core.connector.PreparedFragment;
import dev.shunter.core.connector.RangeCopies;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.BatchSink;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a backend through one of several hosts with the same data, and keeps that host until it
 * fails. A session stays on the host where it began. If that host is replaced, the session throws
 * {@link SnapshotChangedException}, so that the whole query starts again.
 */
public final class FailoverConnector implements Connector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverConnector.class);
  private static final Duration RESPONSE_DELAY = Duration.ofSeconds(1);

  private static final Duration SLOW_CHECK_DURATION = Duration.ofSeconds(1);
  private static final Duration FAILBACK_INTERVAL = Duration.ofSeconds(2);

  /** Decides whether a connector returns to its first host. */
  @FunctionalInterface
  public interface FailbackPolicy {
    /** Tests whether {@code current} replays the data of {@code first}, and so may lag. */
    boolean allowsFailback(Connector current, Connector first, List<Connector> others);
  }

  /** A policy that also needs the state of a host at the failover, and knows former primaries. */
  public interface StatefulFailbackPolicy extends FailbackPolicy {
    /** Runs after each move to {@code current} that a failure has caused. */
    void recordFailover(Connector current, boolean hasLeftFirstHost);

    /** Returns the one of {@code others} that has succeeded {@code candidate} as the primary. */
    @Nullable Connector findSuccessor(Connector candidate, List<Connector> others);

    /** Tests whether {@code other} has answered {@link #findSuccessor} since the last failover. */
    boolean isCompared(Connector other);

    /** Tests whether {@code candidate} is a primary whose successor this policy has seen. */
    boolean isFormerPrimary(Connector candidate);
  }

  private record Host(Endpoint endpoint, Connector connector, AtomicLong lastResponseNanos) {}

  private final String backendName;
  private final List<Host> hosts;
  private final Set<PinnedSession> sessions = ConcurrentHashMap.newKeySet();
  private final AtomicReference<Host> currentHost;

  private final FailbackPolicy failbackPolicy;
  private final @Nullable InferredSchema inferredSchema;
  private final Map<Future<?>, Host> runningCalls = new ConcurrentHashMap<>();
  private CompletableFuture<?> latestCheck = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> latestFailback = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> latestComparison = CompletableFuture.completedFuture(null);
  private boolean hasPreviousCheckFailed;
  private volatile boolean hasDiscovered;

  private FailoverConnector(String backendName, List<Host> hosts, FailbackPolicy failbackPolicy) {
    this.failbackPolicy = failbackPolicy;
    this.backendName = backendName;
    this.hosts = hosts;
    currentHost = new AtomicReference<>(hosts.getFirst());
    inferredSchema =
        getConnector().findInferredSchema() == null
            ? null
            : new InferredSchema(new FailoverSearch(this));
    if (inferredSchema instanceof InferredSchema schema) {
      hosts.forEach(
          host -> Objects.requireNonNull(host.connector().findInferredSchema()).shareFacts(schema));
    }
  }

  /**
   * Creates a connector that starts with the first of {@code endpoints}.
   *
   * @param connectorFactory creates connectors whose sessions accept each other's fragments
   */
  public static Connector createConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, Connector> connectorFactory) {
    return createConnector(backendName, endpoints, connectorFactory, (_, _, _) -> false);
  }

  /**
   * Creates a connector that also returns to the first host, if {@code failbackPolicy} allows that.
   */
  public static Connector createConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, Connector> connectorFactory,
      FailbackPolicy failbackPolicy) {
    List<Host> hosts =
        endpoints.stream()
            .map(
                endpoint ->
                    new Host(
                        endpoint,
                        connectorFactory.apply(endpoint),
                        new AtomicLong(System.nanoTime())))
            .toList();
    return hosts.size() == 1
        ? hosts.getFirst().connector()
        : new FailoverConnector(backendName, hosts, failbackPolicy);
  }

  @Override
  public Discovery discoverRelations(RelationFilter filter) {
    Discovery discovery;
    try {
      discovery = callCurrentHost(connector -> connector.discoverRelations(filter));
    } catch (BackendUnavailableException _) {
      checkNewConnection();
      discovery = callCurrentHost(connector -> connector.discoverRelations(filter));
    }
    // No query precedes the first discovery, so none reads a former primary.
    if (!hasDiscovered && moveToSuccessor()) {
      discovery = callCurrentHost(connector -> connector.discoverRelations(filter));
    }
    hasDiscovered = true;
    return discovery;
  }

  private boolean needsComparison(Host host) {
    return !host.equals(getHost())
        && failbackPolicy instanceof StatefulFailbackPolicy policy
        && !policy.isCompared(host.connector());
  }

  /** Compares the current host with those that have not answered yet; returns whether it moved. */
  private boolean moveToSuccessor() {
    Host host = getHost();
    Host successor = findSuccessor(host, this::needsComparison);
    return !successor.equals(host)
        && replaceHost(host, successor, "it has a later timeline than " + host.endpoint());
  }

  /** Returns {@code candidate}, unless another host that passes {@code filter} has succeeded it. */
  private Host findSuccessor(Host candidate, Predicate<Host> filter) {
    if (!(failbackPolicy instanceof StatefulFailbackPolicy policy)) {
      return candidate;
    }
    List<Host> others =
        hosts.stream().filter(host -> !host.equals(candidate)).filter(filter).toList();
    Connector successor =
        policy.findSuccessor(candidate.connector(), others.stream().map(Host::connector).toList());
    return others.stream()
        .filter(host -> host.connector().equals(successor))
        .findFirst()
        .orElse(candidate);
  }

  @Override
  public boolean mayHaveRelation(String schema, String name) {
    return callCurrentHost(connector -> connector.mayHaveRelation(schema, name));
  }

  @Override
  public Set<ExposedName> searchRelations(Set<ExposedName> names) {
    return callCurrentHost(connector -> connector.searchRelations(names));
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

  @Override
  public boolean allowsConcurrentStatements() {
    return getConnector().allowsConcurrentStatements();
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    PinnedSession session = new PinnedSession(getHost(), options);
    sessions.add(session);
    return session;
  }

  @Override
  public boolean hasTableVersions(Table table) {
    return getConnector().hasTableVersions(table);
  }

  /** Copies of ranges are identified by one host's parts, so there are none. */
  @Override
  public @Nullable RangeCopies findRangeCopies() {
    return null;
  }

  @Override
  public boolean hasSnapshotIds() {
    return getConnector().hasSnapshotIds();
  }

  /**
   * Succeeds if any host responds. A slow check of the current host then continues in the
   * background, so that the backend's queries can wait for the failover.
   */
  @Override
  public void checkHealth() {
    CompletableFuture<?> check;
    boolean acceptsOtherHosts;
    synchronized (this) {
      if (latestCheck.isDone()) {
        hasPreviousCheckFailed = latestCheck.isCompletedExceptionally();
        latestCheck =
            CompletableFuture.runAsync(
                () -> replaceHostIfDown(Connector::checkHealth), Thread::startVirtualThread);
      }
      if (latestComparison.isDone() && hosts.stream().anyMatch(this::needsComparison)) {
        latestComparison =
            CompletableFuture.runAsync(this::moveToSuccessor, createExecutor(FAILBACK_INTERVAL));
      }
      if (latestFailback.isDone() && !getHost().equals(hosts.getFirst())) {
        latestFailback =
            CompletableFuture.runAsync(this::returnToPrimary, createExecutor(FAILBACK_INTERVAL));
      }
      check = latestCheck;
      acceptsOtherHosts = !hasPreviousCheckFailed;
    }
    CompletableFuture<?> outcome = check.copy();
    if (acceptsOtherHosts) {
      Host checkedHost = getHost();
      for (Host host : hosts) {
        if (!host.equals(checkedHost)) {
          createExecutor(SLOW_CHECK_DURATION).execute(() -> completeIfResponding(outcome, host));
        }
      }
    }
    try {
      outcome.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  @Override
  public void checkNewConnection() {
    replaceHostIfDown(Connector::checkNewConnection);
  }

  private static Executor createExecutor(Duration delay) {
    return CompletableFuture.delayedExecutor(
        delay.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread);
  }

  private static void completeIfResponding(CompletableFuture<?> outcome, Host host) {
    if (outcome.isDone()) {
      return;
    }
    try {
      host.connector().checkHealth();
      outcome.complete(null);
    } catch (SqlException failure) {
      LOGGER.debug("Host {} does not respond", host.endpoint(), failure);
    }
  }

  private void returnToPrimary() {
    Host host = getHost();
    Host primary = hosts.getFirst();
    List<Connector> others =
        hosts.stream().skip(1).filter(other -> !other.equals(host)).map(Host::connector).toList();
    if (!host.equals(primary)
        && failbackPolicy.allowsFailback(host.connector(), primary.connector(), others)) {
      prepareHost(primary.connector());
      replaceHost(host, primary, "the primary responds again");
    }
  }

  /** A host that answers queries during the check, or reports its overload, is busy and stays. */
  private void replaceHostIfDown(Consumer<Connector> check) {
    Host host = getHost();
    long startNanos = System.nanoTime();
    try {
      check.accept(host.connector());
    } catch (BackendUnavailableException failure) {
      if (isBusy(host, startNanos, failure)) {
        throw failure;
      }
      Host replacement =
          findSuccessor(findReplacement(host, failure), other -> !other.equals(host));
      if (replaceHost(host, replacement, String.valueOf(failure.getMessage()))
          && failbackPolicy instanceof StatefulFailbackPolicy policy) {
        policy.recordFailover(replacement.connector(), host.equals(hosts.getFirst()));
      }
    }
  }

  private boolean replaceHost(Host host, Host replacement, String reason) {
    boolean isReplaced = currentHost.compareAndSet(host, replacement);
    if (isReplaced) {
      LOGGER.warn("Backend {} fails over to {}: {}", backendName, replacement.endpoint(), reason);
      sessions.stream()
          .filter(session -> session.host.equals(host))
          .forEach(PinnedSession::abandon);
      runningCalls.entrySet().stream()
          .filter(call -> call.getValue().equals(host))
          .forEach(call -> call.getKey().cancel(true));
    }
    return isReplaced;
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

  private Host getHost() {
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

  /** Returns the first other host to respond, or throws with the reason of {@code failure}. */
  private Host findReplacement(Host failedHost, BackendUnavailableException failure) {
    AtomicReference<@Nullable Endpoint> formerPrimary = new AtomicReference<>();
    List<Callable<Host>> probes =
        hosts.stream()
            .filter(host -> !host.equals(failedHost))
            .<Callable<Host>>map(
                host ->
                    () -> {
                      prepareHost(host.connector());
                      if (failbackPolicy instanceof StatefulFailbackPolicy policy
                          && policy.isFormerPrimary(host.connector())) {
                        formerPrimary.set(host.endpoint());
                        throw new BackendUnavailableException(
                            backendName, host.endpoint() + " is a former primary", null);
                      }
                      return host;
                    })
            .toList();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAny(probes);
    } catch (ExecutionException exception) {
      failure.addSuppressed(exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (formerPrimary.get() instanceof Endpoint endpoint) {
      String reason =
          "%s; %s is a former primary, since another host had a later timeline. If it has the current data, restart the planner";
      throw new BackendUnavailableException(
          backendName, reason.formatted(failure.getReason(), endpoint), failure);
    }
    throw failure;
  }

  /** A connector learns its server's settings in a discovery. */
  private static void prepareHost(Connector connector) {
    connector.checkNewConnection();
    connector.discoverRelations((_, _) -> false);
  }

  private final class PinnedSession implements BackendSession {
    private final Host host;
    private final BackendSession session;
    private volatile boolean isAbandoned;

    PinnedSession(Host host, SessionOptions options) {
      this.host = host;
      session = host.connector().openSession(options);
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
    public List<?> readTableVersions(List<Table> tables) {
      return session.readTableVersions(tables).stream()
          .map(version -> List.of(host.endpoint(), version))
          .toList();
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

    private void runOnHost(Runnable operation) {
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
