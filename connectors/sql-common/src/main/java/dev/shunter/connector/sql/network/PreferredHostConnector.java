package dev.shunter.connector.sql.network;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the host that the cluster has recorded, or else the first. It keeps a host until that
 * fails, another planner records a change, or a {@link FailbackPolicy} allows a return. It serves
 * engines whose copies cannot be proved current, so the configuration must allow stale reads.
 *
 * <p>A planner that alone cannot reach the cluster's host reads another one without recording it,
 * and returns when it can.
 */
public final class PreferredHostConnector extends FailoverConnector
    implements PrimaryTrackingConnector {
  /** Decides whether a planner can leave a responding host without losing any of its writes. */
  public interface FailbackPolicy {
    boolean allowsFailback(Connector current, Connector first, List<Connector> others);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PreferredHostConnector.class);
  private static final Duration SLOW_CHECK_DURATION = Duration.ofSeconds(1);
  private static final Duration FAILBACK_INTERVAL = Duration.ofSeconds(2);

  private final @Nullable FailbackPolicy failbackPolicy;
  private CompletableFuture<?> latestCheck = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> latestFailback = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> latestCommit = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> latestReturn = CompletableFuture.completedFuture(null);
  private final long creationNanos = System.nanoTime();
  private boolean hasPreviousCheckFailed;
  private final HostRecord hostRecord;

  private PreferredHostConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, Connector> connectorFactory,
      @Nullable FailbackPolicy failbackPolicy) {
    super(backendName, endpoints, connectorFactory);
    this.failbackPolicy = failbackPolicy;
    hostRecord = new HostRecord(endpoints.getFirst());
  }

  /** Creates a connector that never leaves a responding host. */
  public static Connector createConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, Connector> connectorFactory) {
    return createConnector(backendName, endpoints, connectorFactory, null);
  }

  /**
   * Creates a connector that prefers the first of {@code endpoints}; a single one is not wrapped.
   */
  public static Connector createConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, Connector> connectorFactory,
      @Nullable FailbackPolicy failbackPolicy) {
    return endpoints.size() == 1
        ? connectorFactory.apply(endpoints.getFirst())
        : new PreferredHostConnector(backendName, endpoints, connectorFactory, failbackPolicy);
  }

  /**
   * Throws {@code IllegalArgumentException} if {@code failoverHosts} lack {@code allowStaleReads}.
   */
  public static void validateKeys(
      List<HostAddress> failoverHosts, @Nullable Boolean allowStaleReads) {
    if (!failoverHosts.isEmpty() && !Boolean.TRUE.equals(allowStaleReads)) {
      throw new IllegalArgumentException(
          """
          failover_hosts requires allow_stale_reads: true, because this engine cannot prove that \
          a server has the latest writes. Set that key, or remove failover_hosts\
          """);
    }
  }

  @Override
  public void setPrimaryStore(PrimaryStore store) {
    hostRecord.setStore(store);
  }

  @Override
  public void setPeerCheck(Predicate<FailedHost> isHostInUse) {
    hostRecord.setPeerCheck(isHostInUse);
  }

  @Override
  public boolean isReadingHost(FailedHost failedHost) {
    Host host = getHost();
    long uptimeMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - creationNanos);
    if (!host.endpoint().toString().equals(failedHost.address())
        || uptimeMillis < failedHost.outageMillis()) {
      return false;
    }
    try {
      host.connector().checkNewConnection();
      return host.equals(getHost());
    } catch (SqlException _) {
      return false;
    }
  }

  /** Returns all planners to the first host. */
  @Override
  public String resetPrimary() {
    Host first = hosts.getFirst();
    prepareHost(first);
    followRecord();
    moveToHost(getHost(), first, "an administrator has reset it");
    hostRecord.commitAddress();
    return first.endpoint().toString();
  }

  @Override
  <T> T callCurrentHost(Function<Connector, T> action) {
    followRecord();
    return super.callCurrentHost(action);
  }

  @Override
  public BackendSession openSession(SessionOptions options) {
    followRecord();
    return super.openSession(options);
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
                () -> {
                  followRecord();
                  replaceHostIfDown(Connector::checkHealth);
                },
                Thread::startVirtualThread);
      }
      if (failbackPolicy instanceof FailbackPolicy policy
          && latestFailback.isDone()
          && !getHost().equals(hosts.getFirst())) {
        latestFailback =
            CompletableFuture.runAsync(
                () -> returnToFirstHost(policy), createExecutor(FAILBACK_INTERVAL));
      }
      if (latestReturn.isDone() && hostRecord.findUnreachedAddress() != null) {
        latestReturn =
            CompletableFuture.runAsync(
                this::returnToClusterHost, createExecutor(FAILBACK_INTERVAL));
      }
      if (latestCommit.isDone() && hostRecord.hasUncommittedChange()) {
        latestCommit =
            CompletableFuture.runAsync(hostRecord::commitAddress, Thread::startVirtualThread);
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
  protected void replaceFailedHost(Host failedHost, BackendUnavailableException failure) {
    Host replacement = findReplacement(failedHost, failure);
    synchronized (this) {
      if (failedHost.equals(getHost())) {
        replaceHost(failedHost, replacement, failure.getReason());
        recordHostUnlessInUse();
      }
    }
  }

  /** Records the current host in the background, unless a peer still reads the cluster's host. */
  private synchronized void recordHostUnlessInUse() {
    hostRecord.proposeFailover(getHost().endpoint().toString());
    latestCommit =
        CompletableFuture.runAsync(hostRecord::commitAddress, Thread::startVirtualThread);
  }

  /** Throws {@link SqlException} while this planner cannot reach that host. */
  private void returnToClusterHost() {
    Host current = getHost();
    if (hostRecord.findUnreachedAddress() instanceof String address) {
      Host target = findHost(address).orElse(current);
      prepareHost(target);
      followRecord();
      hostRecord.applyUnreachedAddress(
          address, () -> replaceHost(current, target, "the other planners read it"));
    }
  }

  private Optional<Host> findHost(String address) {
    return hosts.stream().filter(host -> host.endpoint().toString().equals(address)).findFirst();
  }

  /** As {@link #replaceHost}, and records the result in the background. */
  private synchronized void moveToHost(Host host, Host replacement, String reason) {
    replaceHost(host, replacement, reason);
    hostRecord.proposeAddress(getHost().endpoint().toString());
    latestCommit =
        CompletableFuture.runAsync(hostRecord::commitAddress, Thread::startVirtualThread);
  }

  /** Does I/O only after another planner has changed the record. */
  private void followRecord() {
    hostRecord.applyNewAddress(
        (address, isFirst) -> {
          Host current = getHost();
          Host recorded = findHost(address).orElse(current);
          if (recorded.equals(current)) {
            return;
          }
          try {
            prepareHost(recorded);
            replaceHost(current, recorded, "the cluster has recorded it");
          } catch (SqlException failure) {
            LOGGER.warn(
                "Backend {} cannot read its recorded host {}", backendName, address, failure);
            // Otherwise two planners that reach different hosts would change the record in turn.
            if (isFirst) {
              recordHostUnlessInUse();
            } else {
              hostRecord.setUnreachedAddress(address);
            }
          }
        });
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

  /** Throws {@link SqlException} while the first host is down. */
  private void returnToFirstHost(FailbackPolicy policy) {
    Host current = getHost();
    Host first = hosts.getFirst();
    prepareHost(first);
    List<Connector> others =
        hosts.stream().skip(1).filter(host -> !host.equals(current)).map(Host::connector).toList();
    if (policy.allowsFailback(current.connector(), first.connector(), others)) {
      moveToHost(current, first, "it responds again, and has caught up");
    }
  }

  /** Returns the first other host to respond, or throws {@code failure}. */
  private Host findReplacement(Host failedHost, BackendUnavailableException failure) {
    List<Callable<Host>> probes =
        hosts.stream()
            .filter(host -> !host.equals(failedHost))
            .<Callable<Host>>map(
                host ->
                    () -> {
                      prepareHost(host);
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
    throw failure;
  }
}
