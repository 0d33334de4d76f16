package dev.shunter.connector.sql.network;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.error.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the first host whenever that responds, and otherwise any other. It serves engines whose
 * copies cannot be proved current, so the configuration must allow stale reads.
 */
public final class PreferredHostConnector extends FailoverConnector {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreferredHostConnector.class);
  private static final Duration SLOW_CHECK_DURATION = Duration.ofSeconds(1);
  private static final Duration FAILBACK_INTERVAL = Duration.ofSeconds(2);

  private CompletableFuture<?> latestCheck = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> latestFailback = CompletableFuture.completedFuture(null);
  private boolean hasPreviousCheckFailed;

  private PreferredHostConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, Connector> connectorFactory) {
    super(backendName, endpoints, connectorFactory);
  }

  /**
   * Creates a connector that prefers the first of {@code endpoints}; a single one is not wrapped.
   */
  public static Connector createConnector(
      String backendName,
      List<Endpoint> endpoints,
      Function<Endpoint, Connector> connectorFactory) {
    return endpoints.size() == 1
        ? connectorFactory.apply(endpoints.getFirst())
        : new PreferredHostConnector(backendName, endpoints, connectorFactory);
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
      if (latestFailback.isDone() && !getHost().equals(hosts.getFirst())) {
        latestFailback =
            CompletableFuture.runAsync(this::returnToFirstHost, createExecutor(FAILBACK_INTERVAL));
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
    replaceHost(failedHost, findReplacement(failedHost, failure), failure.getReason());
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
  private void returnToFirstHost() {
    prepareHost(hosts.getFirst());
    replaceHost(getHost(), hosts.getFirst(), "it responds again");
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
