package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.core.connector.PrimaryTrackingConnector.Primary;
import dev.shunter.core.connector.PrimaryTrackingConnector.PrimaryStore;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.ReplicatedPostgres;
import dev.shunter.sandbox.engine.ReplicatedPostgres.Server;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.systemtest.support.SharedFixtures;
import dev.shunter.testing.KnownBug;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The PostgreSQL connector with a streaming standby. */
final class PostgresStandbyTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String CREATE_STANDBY_SIGNAL =
      "COPY (SELECT WHERE false) TO PROGRAM 'touch standby.signal'";
  private static final String BALANCE = "SELECT amount FROM balances";

  /** Stands for the catalog, which the connectors of one test share as planners would. */
  static final class MemoryStore implements PrimaryStore {
    private List<Primary> primaries = List.of();
    private volatile boolean isWritable = true;
    private int commitCount;

    @Override
    public synchronized List<Primary> getPrimaries() {
      return primaries;
    }

    @Override
    public boolean isWritable() {
      return isWritable;
    }

    @Override
    public synchronized boolean replacePrimaries(List<Primary> expected, List<Primary> updated) {
      assertThat(isWritable).as("the store is writable").isTrue();
      if (!primaries.equals(expected)) {
        return false;
      }
      primaries = updated;
      commitCount++;
      return true;
    }
  }

  private final MemoryStore store = new MemoryStore();
  private ReplicatedPostgres servers;

  @BeforeEach
  void startServers() throws Exception {
    servers = new ReplicatedPostgres(SharedFixtures.createDirectory("replicated"));
    servers.primary.executeStatement(
        """
        CREATE ROLE reader LOGIN IN ROLE pg_read_all_data;
        CREATE TABLE balances AS SELECT 1 AS amount;
        CREATE TABLE events (year int) PARTITION BY LIST (year);
        CREATE TABLE old_events PARTITION OF events FOR VALUES IN (1);
        CREATE TABLE new_events PARTITION OF events FOR VALUES IN (2)
        """);
    waitForStandby("pg_class WHERE relname = 'new_events'");
  }

  @AfterEach
  void stopServers() {
    servers.close();
  }

  /** KA24 and REL16. */
  @Test
  void refusesALaggingStandbyUntilThePrimaryIsBack() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      servers.standby.executeStatement("SELECT pg_wal_replay_pause()");
      servers.primary.executeStatement("UPDATE balances SET amount = 2");
      servers.primary.stop();
      assertThatThrownBy(() -> readBalance(harness))
          .isInstanceOf(BackendUnavailableException.class)
          .hasMessageContainingAll(
              "no host responds as the primary", servers.standby.getPort() + " is a standby");
      servers.primary.start();
      assertThat(readBalance(harness)).isEqualTo("2");
    }
  }

  @Test
  void failsOverWithoutMixingHostsInASession() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby);
        BackendSession session = harness.openSession(true, 1)) {
      BoundFragment scan = harness.prepareQuery(BALANCE);
      assertThat(scan.readRows(session)).containsExactly("1");
      servers.primary.stop();
      promoteServer(servers.standby);
      assertThatThrownBy(() -> scan.readRows(session)).isInstanceOf(SnapshotChangedException.class);
      for (int count = 0; count < 10; count++) {
        harness.getConnector().checkHealth();
        assertThat(harness.readRows(BALANCE)).containsExactly("3");
      }
      assertThat(store.commitCount).as("one commit for each primary").isEqualTo(2);
    }
  }

  /** REL100. The first standby keeps following the former primary. */
  @Test
  void findsTheSuccessorBehindAStandby() throws Exception {
    Server promoted = servers.startStandby(SharedFixtures.createDirectory("promoted"));
    promoted.stop();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby, promoted)) {
      servers.primary.stop();
      assertThatThrownBy(() -> readBalance(harness))
          .isInstanceOf(BackendUnavailableException.class);
      promoted.start();
      promoteServer(promoted);
      waitForBalance(harness, "3");
      promoted.stop();
      assertThatThrownBy(() -> readBalance(harness))
          .isInstanceOf(BackendUnavailableException.class);
    } finally {
      promoted.stop();
    }
  }

  /** REL101. */
  @Test
  void ignoresADivergedFormerPrimaryThatRunsAsAStandby() throws Exception {
    servers.standby.stop();
    servers.primary.executeStatement("UPDATE balances SET amount = 2");
    servers.primary.executeStatement(CREATE_STANDBY_SIGNAL);
    servers.primary.stop();
    servers.standby.start();
    promoteServer(servers.standby);
    servers.primary.start();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      assertThat(harness.readRows(BALANCE)).containsExactly("3");
    }
  }

  /** HIST11 and REL91: an unfenced failover and the test of a promotion leave equal states. */
  @Test
  void refusesTheFirstQueryAfterAPromotionBesideThePrimary() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby);
        ConnectorHarness copying = createHarness(servers.primary, servers.standby)) {
      assertThat(copying.readRowsFromCopies(BALANCE)).containsExactly("1");
      promoteServer(servers.standby);
      assertConflict(() -> readBalance(copying));
      assertConflict(() -> readBalance(harness));
      assertConflict(harness.getConnector()::checkHealth);
    }
  }

  /** HIST11 and REL91. Only the first planner has seen both primaries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAConflictAfterOneServerStopsUntilTheReset(boolean isCopyValid) throws Exception {
    Server valid = isCopyValid ? servers.standby : servers.primary;
    try (ConnectorHarness first = createHarness(servers.primary, servers.standby);
        ConnectorHarness second = createHarness(servers.primary, servers.standby)) {
      promoteServer(servers.standby);
      assertConflict(() -> readBalance(first));
      assertThatThrownBy(() -> resetPrimary(first))
          .hasMessageContaining("must have exactly one running primary");
      (isCopyValid ? servers.primary : servers.standby).stop();
      assertConflict(() -> readBalance(second));
      assertConflict(() -> createHarness(servers.primary, servers.standby));

      // OPS1045
      String stoppedHost =
          "127.0.0.1:" + (isCopyValid ? servers.primary : servers.standby).getPort();
      assertThatThrownBy(
              () -> ((PrimaryTrackingConnector) second.getConnector()).repeatReset(stoppedHost))
          .hasMessageContaining("is not the primary");

      assertThat(resetPrimary(first)).isEqualTo("127.0.0.1:" + valid.getPort());

      assertThat(readBalance(second)).isEqualTo(isCopyValid ? "3" : "1");
    }
  }

  /** REL91. The planner that still lists the copy must not undo the other's commits. */
  @Test
  void endsAConflictWhenOneHostLeavesTheConfiguration() throws Exception {
    try (ConnectorHarness outdated = createHarness(servers.primary, servers.standby)) {
      promoteServer(servers.standby);
      assertConflict(() -> readBalance(outdated));
      try (ConnectorHarness reloaded =
          createHarness(servers.primary.getPort(), List.of(PortAllocator.allocateRange(1)))) {
        assertThat(readBalance(reloaded)).isEqualTo("1");
        assertConflict(() -> readBalance(outdated));
        assertThat(store.commitCount).isEqualTo(2);
      }
    }
  }

  @Test
  void endsAConflictWhenTheFormerPrimaryIsAStandby() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      promoteServer(servers.standby);
      assertConflict(() -> readBalance(harness));
      restartAsStandby(servers.primary);
      waitForBalance(harness, "3");
    }
  }

  /** A failover manager restarts a crashed primary in recovery, before it promotes it again. */
  @Test
  void keepsAConflictWhileAStandbyHasTheLaterTimeline() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      promoteServer(servers.standby);
      assertConflict(() -> readBalance(harness));
      restartAsStandby(servers.standby);
      assertConflict(() -> createHarness(servers.primary, servers.standby));
    }
  }

  /** REL102. */
  @Test
  void refusesAPromotedCopyDuringAndAfterAPauseOfThePrimary() throws Exception {
    String postmasterId = readPostmasterId();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      promoteServer(servers.standby);
      assertConflict(() -> readBalance(harness));
      sendSignal("STOP", postmasterId);
      try {
        assertConflict(harness.getConnector()::checkNewConnection);
      } finally {
        sendSignal("CONT", postmasterId);
      }
      assertConflict(() -> readBalance(harness));
    }
  }

  /** HIST11, REL60 and REL90. The second and the third planner have never reached the successor. */
  @Test
  void refusesAFormerPrimaryWhoseSuccessorIsDown() throws Exception {
    try (ConnectorHarness first = createHarness(servers.primary, servers.standby);
        ConnectorHarness second = createHarness(servers.primary, servers.standby)) {
      servers.primary.stop();
      promoteServer(servers.standby);
      assertThat(readBalance(first)).isEqualTo("3");
      servers.standby.stop();
      servers.primary.start();
      assertConflict(() -> readBalance(second));
      assertConflict(() -> createHarness(servers.primary, servers.standby));
    }
  }

  /** The former primary has the state that it would have if no server had been promoted. */
  @Test
  @KnownBug(id = "HIST11", symptom = "the balance without the successor")
  void refusesAFormerPrimaryWhoseSuccessorNoPlannerHasReached() throws Exception {
    servers.primary.stop();
    promoteServer(servers.standby);
    servers.standby.stop();
    servers.primary.start();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      assertThat(readBalance(harness)).as("the balance without the successor").isNotEqualTo("1");
    } catch (BackendUnavailableException refusal) {
      assertThat(refusal).hasMessageContaining("shop");
    }
  }

  /** Its state equals that of a server with a commit after the last reading of its role. */
  @Test
  @KnownBug(id = "LIM2", symptom = "it has conflicting primaries")
  void resumesAfterAFormerPrimaryHasRunWithoutAWrite() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      servers.primary.stop();
      promoteServer(servers.standby);
      waitForBalance(harness, "3");
      servers.primary.start();
      assertConflict(() -> createHarness(servers.primary, servers.standby));
      servers.primary.stop();
      try (ConnectorHarness restarted = createHarness(servers.primary, servers.standby)) {
        assertThat(readBalance(restarted)).isEqualTo("3");
      }
    }
  }

  /** No health check runs, so only the query's own transaction can notice the new role. */
  @Test
  void readsNoRowFromAPrimaryThatHasRestartedAsAStandby() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      BoundFragment scan = harness.prepareQuery(BALANCE);
      restartAsStandby(servers.primary);
      for (boolean isMultiStatement : List.of(false, true)) {
        try (BackendSession session = harness.openSession(isMultiStatement, 1)) {
          assertThatThrownBy(() -> scan.readRows(session))
              .hasMessageContaining(servers.primary.getPort() + " is a standby");
        }
      }
    }
  }

  @Test
  void refusesAnUnrelatedServer() throws Exception {
    try (PostgresFixture unrelated = new PostgresFixture()) {
      try (ConnectorHarness harness =
          createHarness(servers.primary.getPort(), List.of(unrelated.getPort()))) {
        servers.primary.stop();
        unrelated.executeStatement("CREATE ROLE reader LOGIN");
        waitUntil(
            "the conflict is reported",
            TIMEOUT,
            () ->
                catchThrowable(harness.getConnector()::checkHealth)
                    .getMessage()
                    .contains("conflicting primaries"));
      }
    }
  }

  /** Two poolers give one server two addresses. */
  @Test
  void failsOverBetweenAddressesOfOnePrimary() throws Exception {
    DroppingProxy proxy = new DroppingProxy(servers.primary.getPort());
    try (ConnectorHarness harness =
        createHarness(proxy.getPort(), List.of(servers.primary.getPort()))) {
      try (proxy) {
        assertThat(readBalance(harness)).isEqualTo("1");
      }
      waitForBalance(harness, "1");
      assertThat(store.commitCount).isOne();
    }
  }

  /** REL110. The second planner has never seen both addresses respond. */
  @Test
  void acceptsARestartOfThePrimaryWhileOneOfItsAddressesIsDown() throws Exception {
    DroppingProxy proxy = new DroppingProxy(servers.primary.getPort());
    List<Integer> failoverPorts = List.of(servers.primary.getPort());
    try (proxy;
        ConnectorHarness first = createHarness(proxy.getPort(), failoverPorts)) {
      assertThat(readBalance(first)).isEqualTo("1");
    }
    servers.primary.stop();
    servers.primary.start();
    try (ConnectorHarness second = createHarness(proxy.getPort(), failoverPorts)) {
      assertThat(readBalance(second)).isEqualTo("1");
    }
  }

  /** REL110. A virtual address moves to a promoted copy, and back. */
  @Test
  void keepsAConflictWhileAnAddressMovesBetweenThePrimaries() throws Exception {
    AtomicInteger targetPort = new AtomicInteger(servers.primary.getPort());
    List<Integer> failoverPorts = List.of(servers.primary.getPort(), servers.standby.getPort());
    try (DroppingProxy proxy = new DroppingProxy(0, targetPort::get, "")) {
      createHarness(proxy.getPort(), failoverPorts).close();
      promoteServer(servers.standby);
      for (Server target : List.of(servers.standby, servers.primary)) {
        targetPort.set(target.getPort());
        assertThatThrownBy(() -> createHarness(proxy.getPort(), failoverPorts))
            .hasMessageContaining("conflicting primaries");
      }
      servers.standby.stop();
      assertThatThrownBy(() -> createHarness(proxy.getPort(), failoverPorts))
          .hasMessageContaining("conflicting primaries");
      try (ConnectorHarness reloaded =
          createHarness(proxy.getPort(), failoverPorts.subList(0, 1))) {
        assertThat(readBalance(reloaded)).isEqualTo("1");
      }
    }
  }

  /** HIST70. Each further connection to the silent host would cost another timeout. */
  @Test
  void failsOverFromASilentPrimaryAfterOneTimeout() throws Exception {
    AtomicInteger targetPort = new AtomicInteger(servers.primary.getPort());
    AtomicInteger connectionCount = new AtomicInteger();
    IntSupplier countingTarget =
        () -> {
          connectionCount.incrementAndGet();
          return targetPort.get();
        };
    try (ServerSocket silentServer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        DroppingProxy proxy = new DroppingProxy(0, countingTarget, "");
        ConnectorHarness harness =
            createHarness(proxy.getPort(), List.of(servers.standby.getPort()))) {
      targetPort.set(silentServer.getLocalPort());
      proxy.dropConnections();
      promoteServer(servers.standby);
      connectionCount.set(0);

      harness.getConnector().checkNewConnection();

      assertThat(connectionCount).hasValue(1);
      assertThat(readBalance(harness)).isEqualTo("3");
    }
  }

  /** LIM21. The check's timeout leaves too little of the limit of silence for the failover. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsAResponseDuringASilentCheckOnlyFromAPromotedStandby(boolean isPromoted)
      throws Exception {
    AtomicInteger targetPort = new AtomicInteger(servers.primary.getPort());
    try (ServerSocket silentServer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        DroppingProxy proxy = new DroppingProxy(0, targetPort::get, "");
        ConnectorHarness harness =
            createHarness(proxy.getPort(), List.of(servers.standby.getPort()))) {
      Connector connector = harness.getConnector();
      targetPort.set(silentServer.getLocalPort());
      proxy.dropConnections();
      if (isPromoted) {
        promoteServer(servers.standby);
      }

      CompletableFuture<?> check =
          CompletableFuture.runAsync(connector::checkHealth, Thread::startVirtualThread);
      boolean hasResponse = false;
      while (!check.isDone()) {
        hasResponse |= connector.findLastResponseNanos().isPresent();
        Thread.sleep(10);
      }

      assertThat(hasResponse).as("a response during the check").isEqualTo(isPromoted);
      assertThat(check.isCompletedExceptionally()).isEqualTo(!isPromoted);
      assertThat(connector.findLastResponseNanos()).isEmpty();
    }
  }

  /** During a rolling upgrade, the catalog cannot hold the record. */
  @Test
  void commitsAConflictThatBeganBeforeTheStoreWasWritable() throws Exception {
    store.isWritable = false;
    try (ConnectorHarness witness = createHarness(servers.primary, servers.standby);
        ConnectorHarness other = createHarness(servers.primary, servers.standby)) {
      assertThat(readBalance(witness)).isEqualTo("1");
      promoteServer(servers.standby);
      assertConflict(() -> readBalance(witness));
      servers.standby.stop();
      assertConflict(() -> readBalance(witness));

      store.isWritable = true;
      other.getConnector().checkHealth();

      assertConflict(witness.getConnector()::checkHealth);
      assertConflict(() -> readBalance(other));
    }
  }

  /** The idle planner's last observation is of the former primary. */
  @Test
  void commitsAFailoverThatHappenedBeforeTheStoreWasWritable() throws Exception {
    store.isWritable = false;
    try (ConnectorHarness witness = createHarness(servers.primary, servers.standby);
        ConnectorHarness idle = createHarness(servers.primary, servers.standby)) {
      servers.primary.stop();
      promoteServer(servers.standby);
      assertThat(readBalance(witness)).isEqualTo("3");

      store.isWritable = true;

      assertThat(readBalance(witness)).isEqualTo("3");
      assertThat(readBalance(idle)).isEqualTo("3");
      assertThat(store.getPrimaries()).extracting(Primary::timeline).containsExactly(2L);
    }
  }

  /** OPS971. A starting planner reads the roles before it can commit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsAFailoverThatHappenedWhileNoPlannerRan(boolean hasFormerPrimaryReturned)
      throws Exception {
    try (ConnectorHarness stopped = createHarness(servers.primary, servers.standby)) {
      assertThat(readBalance(stopped)).isEqualTo("1");
    }
    servers.primary.stop();
    promoteServer(servers.standby);
    store.isWritable = false;
    try (ConnectorHarness started = createHarness(servers.primary, servers.standby)) {
      if (hasFormerPrimaryReturned) {
        servers.standby.stop();
        servers.primary.start();
      }

      store.isWritable = true;

      if (hasFormerPrimaryReturned) {
        assertConflict(() -> readBalance(started));
      } else {
        assertThat(readBalance(started)).isEqualTo("3");
        assertThat(store.getPrimaries()).extracting(Primary::timeline).containsExactly(2L);
      }
    }
  }

  /** HIST10. In a smart shutdown, the connection of the health checks keeps working. */
  @Test
  void failsOverFromAPrimaryThatRefusesNewConnections() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby);
        Connection _ = servers.primary.openConnection()) {
      harness.getConnector().closeIdleConnections(0);
      sendSignal("TERM", readPostmasterId());
      waitUntil(
          "the primary refuses connections",
          TIMEOUT,
          () -> catchThrowable(() -> servers.primary.executeStatement("SELECT 1")) != null);
      promoteServer(servers.standby);
      assertThat(readBalance(harness)).isEqualTo("3");
    }
  }

  /** HIST10. The failover must not wait for the 30 s of the query's connection attempt. */
  @Test
  void failsOverFromAPrimaryThatIgnoresNewConnections() throws Exception {
    String postmasterId = readPostmasterId();
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      harness.getConnector().closeIdleConnections(0);
      sendSignal("STOP", postmasterId);
      FutureTask<Throwable> query =
          ConnectorConformance.startTask(() -> catchThrowable(() -> harness.readRows(BALANCE)));
      waitUntil(
          "a health check fails",
          TIMEOUT,
          () -> catchThrowable(harness.getConnector()::checkHealth) != null);
      promoteServer(servers.standby);
      waitUntil(
          "the query restarts",
          Duration.ofSeconds(20),
          () -> catchThrowable(harness.getConnector()::checkHealth) == null && query.isDone());
      assertThat(query.get()).isInstanceOf(SnapshotChangedException.class);
      assertThat(harness.readRows(BALANCE)).containsExactly("3");
    } finally {
      sendSignal("CONT", postmasterId);
    }
  }

  /**
   * OPS1362. A statement with this many keys is cancelled when the check of the process fails. The
   * lock makes the server skip the preparation of the checks that follow it.
   */
  @Test
  void answersAfterACancellationThatARestartHasCaused() throws Exception {
    String keys =
        IntStream.range(0, 20_000).mapToObj(String::valueOf).collect(Collectors.joining(","));
    try (ConnectorHarness harness = createHarness(servers.primary, servers.standby)) {
      BoundFragment lookups = harness.prepareQuery(BALANCE + " WHERE amount IN (" + keys + ")");
      servers.primary.stop();
      servers.primary.start();
      try (Connection writer = servers.primary.openConnection();
          BackendSession session = harness.openSession(true, 2)) {
        Sql.executeStatement(writer, "BEGIN; LOCK balances");
        assertThatThrownBy(() -> lookups.readRows(session))
            .isInstanceOf(SnapshotChangedException.class);
      }

      try (BackendSession session = harness.openSession(true, 2)) {
        assertThat(lookups.readRows(session)).containsExactly("1");
      }
    }
  }

  /** KA27. Without failover_hosts, a standby is the backend. */
  @Test
  void ignoresALockOnAPartitionThatIsNotRead() throws Exception {
    try (ConnectorHarness harness = createHarness(servers.standby);
        Connection writer = servers.primary.openConnection()) {
      Sql.executeStatement(writer, "BEGIN; LOCK old_events");
      servers.primary.executeStatement("SELECT pg_switch_wal()");
      waitForStandby("pg_locks WHERE mode = 'AccessExclusiveLock'");
      assertThat(
              ConnectorConformance.startTask(
                      () -> harness.readRows("SELECT count(*) FROM events WHERE year = 2"))
                  .get(10, SECONDS))
          .containsExactly("0");
    }
  }

  private void assertConflict(ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOf(BackendUnavailableException.class)
        .hasMessageContainingAll(
            "conflicting primaries",
            ":" + servers.primary.getPort(),
            ":" + servers.standby.getPort(),
            "shunter.reset_primary('shop')");
  }

  /** Promotes {@code standby}, and sets its balance to 3. */
  private static void promoteServer(Server standby) throws SQLException {
    standby.executeStatement("SELECT pg_promote()");
    standby.executeStatement("UPDATE balances SET amount = 3");
  }

  private static void restartAsStandby(Server server) throws SQLException {
    server.executeStatement(CREATE_STANDBY_SIGNAL);
    server.stop();
    server.start();
  }

  private static String resetPrimary(ConnectorHarness harness) {
    return ((PrimaryTrackingConnector) harness.getConnector()).resetPrimary();
  }

  /** Repeats the query once after a change of the server, as a planner does. */
  private static String readBalance(ConnectorHarness harness) {
    try {
      return harness.readRows(BALANCE).getFirst();
    } catch (SnapshotChangedException _) {
      return harness.readRows(BALANCE).getFirst();
    }
  }

  private String readPostmasterId() throws SQLException {
    try (Connection connection = servers.primary.openConnection()) {
      return Long.toString(
          Sql.queryLong(
              connection, "SELECT split_part(pg_read_file('postmaster.pid'), chr(10), 1)::int8"));
    }
  }

  private static void sendSignal(String name, String processId) {
    Commands.runCommand(Commands.createCommand("bash", "-c", "kill -" + name + " " + processId));
  }

  /** Runs health checks until one succeeds; the first answer must then be {@code expected}. */
  private static void waitForBalance(ConnectorHarness harness, String expected)
      throws InterruptedException {
    waitUntil(
        "a health check succeeds",
        TIMEOUT,
        () -> catchThrowable(harness.getConnector()::checkHealth) == null);
    assertThat(readBalance(harness)).isEqualTo(expected);
  }

  private void waitForStandby(String source) throws Exception {
    try (Connection connection = servers.standby.openConnection()) {
      waitUntil(
          "the standby has a row in " + source,
          TIMEOUT,
          () -> Sql.queryLong(connection, "SELECT count(*) FROM " + source) > 0);
    }
  }

  private ConnectorHarness createHarness(Server first, Server... others) {
    return createHarness(first.getPort(), Stream.of(others).map(Server::getPort).toList());
  }

  private ConnectorHarness createHarness(int port, List<Integer> failoverPorts) {
    ConnectorHarness harness =
        new ConnectorHarness("shop", createConfiguration(port, failoverPorts));
    if (harness.getConnector() instanceof PrimaryTrackingConnector connector) {
      connector.setPrimaryStore(store);
    }
    try {
      return harness.discoverTables();
    } catch (BackendUnavailableException refusal) {
      harness.close();
      throw refusal;
    }
  }

  static Map<String, Object> createConfiguration(int port, List<Integer> failoverPorts) {
    return Map.of(
        "type", "postgresql",
        "host", "127.0.0.1",
        "port", port,
        "database", "postgres",
        "user", "reader",
        "failover_hosts",
            failoverPorts.stream()
                .map(other -> Map.of("host", "127.0.0.1", "port", other))
                .toList());
  }
}
