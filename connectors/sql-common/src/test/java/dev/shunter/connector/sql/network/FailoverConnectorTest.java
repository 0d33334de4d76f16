package dev.shunter.connector.sql.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.PrimaryTrackingConnector.FailedHost;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;

final class FailoverConnectorTest {
  private static final String FIRST_HOST = "localhost:1";

  private volatile Executable firstHostCheck;
  private volatile boolean isFirstHostDiscoverable;

  /** An inherited default would silently replace the behaviour of the host's connector. */
  @Test
  void forwardsEveryDefaultMethod() {
    for (Class<?> wrapper : FailoverConnector.class.getNestMembers()) {
      assertThat(wrapper.getMethods())
          .filteredOn(Method::isDefault)
          .extracting(Method::getName)
          .as("methods that %s does not forward", wrapper.getSimpleName())
          .isSubsetOf("discoverTables");
    }
  }

  /** REL16. The first host answers a query while its health check waits. */
  @Test
  void keepsAHostThatAnswersQueries() {
    Connector connector = createConnector();
    firstHostCheck =
        () -> {
          Thread.sleep(Duration.ofMillis(1100));
          connector.openSession(null).executeFragment(null, null, _ -> {});
          throw new BackendUnavailableException("shop", "timed out", null);
        };
    // A failed discovery waits for a complete check.
    assertThatThrownBy(() -> connector.discoverRelations((_, _) -> true))
        .isInstanceOf(BackendUnavailableException.class);
    assertThat(getCurrentHost(connector)).isEqualTo(FIRST_HOST);
  }

  /** HIST9. The backend must count as alive before the silent host's check has timed out. */
  @Test
  @Timeout(60)
  void reportsTheResponseOfAnotherHostDuringASlowCheck() {
    Connector connector = createConnector();
    CountDownLatch timeout = new CountDownLatch(1);
    firstHostCheck =
        () -> {
          var _ = timeout.await(20, TimeUnit.SECONDS);
          throw new BackendUnavailableException("shop", "timed out", null);
        };
    connector.checkHealth();
    assertThat(getCurrentHost(connector)).isEqualTo(FIRST_HOST);
    timeout.countDown();
    while (getCurrentHost(connector).equals(FIRST_HOST)) {
      connector.checkHealth();
    }
  }

  /** LIM19. Three planners share a store, and only the first one meets the outage. */
  @Test
  @Timeout(60)
  void followsTheRecordedHostUntilItIsReset() {
    AtomicReference<Object> record = new AtomicReference<>(List.of());
    PrimaryStore store = createStore(record);
    PrimaryTrackingConnector failing = createTrackingConnector(store);
    PrimaryTrackingConnector running = createTrackingConnector(store);
    assertThat(getCurrentHost(failing)).isEqualTo(FIRST_HOST);
    assertThat(getCurrentHost(running)).isEqualTo(FIRST_HOST);

    firstHostCheck =
        () -> {
          throw new BackendUnavailableException("shop", "timed out", null);
        };
    failing.checkNewConnection();
    firstHostCheck = () -> {};
    while (record.get().equals(List.of())) {
      Thread.yield();
    }
    PrimaryTrackingConnector started = createTrackingConnector(store);
    assertThat(getCurrentHost(started)).isEqualTo("localhost:2");
    assertThat(getCurrentHost(running)).isEqualTo("localhost:2");

    isFirstHostDiscoverable = true;
    assertThat(started.resetPrimary()).isEqualTo(FIRST_HOST);
    assertThat(getCurrentHost(running)).isEqualTo(FIRST_HOST);
  }

  /** OPS1363. One planner cannot reach the first host during the reset. */
  @Test
  @Timeout(60)
  void followsTheRecordOnceItReachesTheRecordedHost() throws InterruptedException {
    AtomicReference<Object> record = new AtomicReference<>(List.of());
    PrimaryTrackingConnector failing = createTrackingConnector(createStore(record));
    assertThat(getCurrentHost(failing)).isEqualTo(FIRST_HOST);
    failOver(failing);
    while (record.get().equals(List.of())) {
      Thread.sleep(10);
    }
    AtomicReference<Object> isolatedRecord = new AtomicReference<>(record.get());
    PrimaryTrackingConnector isolated = createTrackingConnector(createStore(isolatedRecord));
    assertThat(getCurrentHost(isolated)).isEqualTo("localhost:2");
    isFirstHostDiscoverable = true;
    AtomicReference<Object> resetRecord = new AtomicReference<>(List.of());
    createTrackingConnector(createStore(resetRecord)).resetPrimary();
    isolatedRecord.set(resetRecord.get());
    isFirstHostDiscoverable = false;
    assertThat(getCurrentHost(isolated)).isEqualTo("localhost:2");

    isFirstHostDiscoverable = true;

    waitForFirstHost(isolated);
  }

  /** OPS1481. Only one planner loses its connection to the first host. */
  @Test
  @Timeout(60)
  void recordsNoFailoverWhileAPeerReadsTheHost() throws InterruptedException {
    AtomicReference<Object> record = new AtomicReference<>(List.of());
    PrimaryTrackingConnector peer = createTrackingConnector(createStore(record));
    PrimaryTrackingConnector isolated = createTrackingConnector(createStore(record));
    CompletableFuture<?> repair = new CompletableFuture<>();
    isolated.setPeerCheck(host -> repair.thenApply(_ -> peer.isReadingHost(host)).join());
    assertThat(getCurrentHost(isolated)).isEqualTo(FIRST_HOST);
    failOver(isolated);

    isFirstHostDiscoverable = true;
    repair.complete(null);

    waitForFirstHost(isolated);
    assertThat(record).hasValue(List.of());
    assertThat(getCurrentHost(peer)).isEqualTo(FIRST_HOST);
    firstHostCheck = FailoverConnectorTest::throwTimeout;
    assertThat(peer.isReadingHost(new FailedHost(FIRST_HOST, 0)))
        .as("a failed host is in use")
        .isFalse();
  }

  /** OPS1550. The planner loses the first host and its peers at once. */
  @Test
  @Timeout(60)
  void repeatsThePeerCheckAfterAPartition() throws InterruptedException {
    AtomicReference<Object> record = new AtomicReference<>(List.of());
    PrimaryTrackingConnector peer = createTrackingConnector(createStore(record));
    PrimaryTrackingConnector isolated = failOverWithoutMajority(record);

    isFirstHostDiscoverable = true;
    isolated.setPeerCheck(peer::isReadingHost);

    waitForFirstHost(isolated);
    assertThat(record).hasValue(List.of());
  }

  /** OPS1550. Peers of an earlier release change the record, but never respond to the check. */
  @Test
  @Timeout(60)
  void followsARecordThatIsLaterThanAnUnconfirmedFailover() throws InterruptedException {
    AtomicReference<Object> record = new AtomicReference<>(List.of());
    PrimaryTrackingConnector isolated = failOverWithoutMajority(record);

    isFirstHostDiscoverable = true;
    createTrackingConnector(createStore(record)).resetPrimary();
    Object resetRecord = record.get();

    waitForFirstHost(isolated);
    assertThat(record).hasValue(resetRecord);
  }

  /** LIM19, OPS1550. The peers were down together with the first host, which may now be empty. */
  @Test
  @Timeout(60)
  void recordsAFailoverThatPrecedesTheStartOfThePeers() throws InterruptedException {
    AtomicReference<Object> record = new AtomicReference<>(List.of());
    PrimaryTrackingConnector survivor = failOverWithoutMajority(record);
    Thread.sleep(100);

    PrimaryTrackingConnector started = createTrackingConnector(createStore(record));
    CompletableFuture<FailedHost> request = new CompletableFuture<>();
    survivor.setPeerCheck(
        host -> {
          request.complete(host);
          return false;
        });
    while (getCurrentHost(started).equals(FIRST_HOST)) {
      survivor.checkHealth();
      Thread.sleep(10);
    }

    assertThat(request.join().outageMillis()).isPositive();
    assertThat(started.isReadingHost(new FailedHost("localhost:2", 0))).isTrue();
    assertThat(started.isReadingHost(new FailedHost("localhost:2", 3_600_000))).isFalse();
  }

  /** Returns a planner that has failed over, and whose peers have not responded to two checks. */
  private PrimaryTrackingConnector failOverWithoutMajority(AtomicReference<Object> record)
      throws InterruptedException {
    PrimaryTrackingConnector connector = createTrackingConnector(createStore(record));
    CountDownLatch remainingChecks = new CountDownLatch(2);
    connector.setPeerCheck(
        _ -> {
          remainingChecks.countDown();
          throw new BackendUnavailableException("shop", "no majority has responded", null);
        });
    assertThat(getCurrentHost(connector)).isEqualTo(FIRST_HOST);
    failOver(connector);
    do {
      connector.checkHealth();
      assertThat(record).hasValue(List.of());
    } while (!remainingChecks.await(10, TimeUnit.MILLISECONDS));
    return connector;
  }

  private void failOver(Connector connector) {
    firstHostCheck = FailoverConnectorTest::throwTimeout;
    connector.checkNewConnection();
    firstHostCheck = () -> {};
    assertThat(getCurrentHost(connector)).isEqualTo("localhost:2");
  }

  private static void throwTimeout() {
    throw new BackendUnavailableException("shop", "timed out", null);
  }

  private static void waitForFirstHost(Connector connector) throws InterruptedException {
    while (!getCurrentHost(connector).equals(FIRST_HOST)) {
      connector.checkHealth();
      Thread.sleep(10);
    }
  }

  /** LIM19. The planner fails over before it has loaded the catalog. */
  @Test
  void prefersTheRecordedHostToAFailoverThatPrecedesTheCatalog() {
    AtomicReference<Object> record = new AtomicReference<>();
    AtomicReference<Object> otherRecord = new AtomicReference<>(List.of());
    firstHostCheck = () -> {};
    isFirstHostDiscoverable = true;
    createTrackingConnector(createStore(otherRecord)).resetPrimary();
    isFirstHostDiscoverable = false;
    PrimaryTrackingConnector connector = createTrackingConnector(createStore(record));
    firstHostCheck =
        () -> {
          throw new BackendUnavailableException("shop", "timed out", null);
        };
    connector.checkNewConnection();
    assertThat(getCurrentHost(connector)).isEqualTo("localhost:2");

    firstHostCheck = () -> {};
    isFirstHostDiscoverable = true;
    record.set(otherRecord.get());
    assertThat(getCurrentHost(connector)).isEqualTo(FIRST_HOST);
  }

  /** PUB856. The operator swaps {@code host} and {@code failover_hosts}, and later undoes that. */
  @Test
  @Timeout(60)
  void discardsTheRecordOfAnotherConfiguredHost() {
    isFirstHostDiscoverable = true;
    firstHostCheck = () -> {};
    AtomicReference<Object> record = new AtomicReference<>(List.of());
    PrimaryStore store = createStore(record);
    assertThat(createTrackingConnector(store).resetPrimary()).isEqualTo(FIRST_HOST);

    PrimaryTrackingConnector swapped = (PrimaryTrackingConnector) createConnector(2, 1);
    swapped.setPrimaryStore(store);
    assertThat(getCurrentHost(swapped)).isEqualTo("localhost:2");
    while (!record.get().equals(List.of())) {
      swapped.checkHealth();
    }
  }

  /** Creates a store that is not writable while {@code record} is null. */
  private static PrimaryStore createStore(AtomicReference<Object> record) {
    return createProxy(
        PrimaryStore.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getPrimaries" -> record.get() == null ? List.of() : record.get();
              case "replacePrimaries" -> record.compareAndSet(arguments[0], arguments[1]);
              default -> record.get() != null;
            });
  }

  private PrimaryTrackingConnector createTrackingConnector(PrimaryStore store) {
    PrimaryTrackingConnector connector = (PrimaryTrackingConnector) createConnector();
    connector.setPrimaryStore(store);
    return connector;
  }

  private Connector createConnector() {
    return createConnector(1, 2);
  }

  private Connector createConnector(int port, int failoverPort) {
    return PreferredHostConnector.createConnector(
        "shop",
        List.of(
            new Endpoint("localhost", port, null), new Endpoint("localhost", failoverPort, null)),
        endpoint -> createProxy(Connector.class, (_, method, _) -> invokeOnHost(endpoint, method)));
  }

  private Object invokeOnHost(Endpoint endpoint, Method method) throws Throwable {
    boolean isFirst = endpoint.toString().equals(FIRST_HOST);
    if (method.getName().equals("openSession")) {
      return createProxy(
          BackendSession.class,
          (_, call, _) -> call.getName().equals("findSnapshotId") ? "snapshot" : null);
    }
    if (isFirst && !isFirstHostDiscoverable && method.getName().equals("discoverRelations")) {
      throw new BackendUnavailableException("shop", "timed out", null);
    }
    if (isFirst && method.getName().startsWith("check")) {
      firstHostCheck.execute();
    }
    return null;
  }

  private static String getCurrentHost(Connector connector) {
    try (BackendSession session = connector.openSession(null)) {
      return session.findSnapshotId().replace(" snapshot", "");
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getName().equals("equals")
                    ? System.identityHashCode(proxy) == System.identityHashCode(arguments[0])
                    : handler.invoke(proxy, method, arguments)));
  }

  /** HIST18. */
  @Test
  @Timeout(20)
  void repeatsASearchAndADiscoveryThatWaitForAReplacedHost() throws Exception {
    CountDownLatch blockedCalls = new CountDownLatch(2);
    Connector connector =
        PreferredHostConnector.createConnector(
            "shop",
            List.of(new Endpoint("localhost", 1, null), new Endpoint("localhost", 2, null)),
            endpoint ->
                createSilentOrLiveHost(endpoint.toString().equals(FIRST_HOST), blockedCalls));
    ColumnSearch search = connector.findInferredSchema().getColumnSearch();
    FutureTask<?> fractions = new FutureTask<>(() -> search.searchFractions(null, null, null));
    FutureTask<?> discovery = new FutureTask<>(() -> connector.discoverRelations((_, _) -> true));
    List.of(fractions, discovery).forEach(Thread::startVirtualThread);
    blockedCalls.await();
    connector.checkNewConnection();
    assertThat(fractions.get()).isEqualTo(true);
    assertThat(discovery.get()).isEqualTo(new Discovery(List.of()));
  }

  private static Connector createSilentOrLiveHost(boolean isSilent, CountDownLatch blockedCalls) {
    InvocationHandler handler =
        (_, method, _) -> {
          if (isSilent && method.getName().startsWith("check")) {
            throw new BackendUnavailableException("shop", "timed out", null);
          }
          if (isSilent) {
            blockedCalls.countDown();
            new Semaphore(0).acquireUninterruptibly();
          }
          return method.getName().equals("searchFractions") ? true : new Discovery(List.of());
        };
    InferredSchema schema = new InferredSchema(createProxy(ColumnSearch.class, handler));
    return createProxy(
        Connector.class,
        (proxy, method, arguments) ->
            method.getName().equals("findInferredSchema")
                ? schema
                : handler.invoke(proxy, method, arguments));
  }
}
