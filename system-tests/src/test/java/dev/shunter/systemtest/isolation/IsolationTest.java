package dev.shunter.systemtest.isolation;

import static dev.shunter.systemtest.support.Queries.readValue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.support.Http;
import dev.shunter.systemtest.support.AccountCommands;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * One user sends huge queries to a planner with a small heap, while another must get every answer.
 * The properties {@code shunter.isolation.seed} and {@code shunter.isolation.queries} choose the
 * generated queries.
 */
final class IsolationTest {
  private static final long FIRST_SEED = Long.getLong("shunter.isolation.seed", 1);
  private static final int QUERY_COUNT = Integer.getInteger("shunter.isolation.queries", 48);
  private static final int CORE_COUNT = 2;
  private static final int CONNECTION_COUNT = 4 * CORE_COUNT;
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(2);

  /**
   * The planner's CPU time from a statement's timeout to its response, for all connections, the
   * garbage collector and the compiler. Unlike elapsed time, it does not grow on a busy machine.
   */
  private static final Duration LATE_CPU_TIME_LIMIT = Duration.ofSeconds(10);

  /** Ends the wait for a statement that hangs without using the CPU. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(20);

  /** Data exceptions, insufficient resources, program limits, and the timeout. */
  private static final Pattern EXPECTED_STATE = Pattern.compile("22...|53[12]00|54...|57014");

  private static Sandbox sandbox;
  private static PlannerDescription planner;
  private static ProcessHandle plannerProcess;

  @BeforeAll
  static void startPlanner() throws Exception {
    sandbox =
        Sandbox.up(
            SharedFixtures.createSandboxOptions("isolation")
                .plannerCount(1)
                .backends("sales")
                .plannerJavaOptions("-Xmx512m -XX:ActiveProcessorCount=" + CORE_COUNT)
                .build());
    planner = sandbox.getCluster().planners().getFirst();
    plannerProcess =
        sandbox.getServers().stream()
            .filter(server -> server.getAddress().name().equals(planner.name()))
            .flatMap(server -> ProcessHandle.of(server.getProcess().getPid()).stream())
            .findFirst()
            .orElseThrow();
    AccountCommands.runCommand(sandbox, "secret", "user add analyst");
  }

  @AfterAll
  static void stopPlanner() {
    sandbox.close();
  }

  @Test
  void generatedQueriesEndWithinTheLimits() throws Exception {
    assertIsolated(QUERY_COUNT, index -> HugeQueryGenerator.generateQuery(FIRST_SEED + index));
  }

  @Test
  void computingQueriesLeaveTheCpuToOthers() throws Exception {
    assertIsolated(
        CONNECTION_COUNT,
        _ ->
            "SELECT count(*) FROM generate_series(1, 10000) a JOIN generate_series(1, 1000000) b ON md5((a + b)::text) = 'x'");
  }

  @Test
  void sleepingQueriesLeaveTheCpuToOthers() throws Exception {
    assertIsolated(
        CONNECTION_COUNT,
        _ ->
            "SELECT count(CASE WHEN g > 20000 THEN pg_sleep(300) END) FROM generate_series(1, 1000000) g");
  }

  private static void assertIsolated(int queryCount, IntFunction<String> queries) throws Exception {
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    CompletableFuture<Void> load =
        CompletableFuture.runAsync(
            () ->
                ParallelTasks.runTasks(
                    queryCount,
                    CONNECTION_COUNT,
                    () -> {},
                    index -> runHugeQuery(queries.apply(index), failures)),
            Thread::startVirtualThread);
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0)) {
      connection.setNetworkTimeout(Runnable::run, (int) RESPONSE_TIMEOUT.toMillis());
      do {
        assertThat(readValue(connection, "SELECT order_id FROM sales.orders WHERE order_id = 7"))
            .isEqualTo("7");
        assertThat(
                readValue(connection, "SELECT count(DISTINCT g) FROM generate_series(1, 50000) g"))
            .isEqualTo("50000");
        Http.getText(planner.consoleUrl() + "health");
        Thread.sleep(50);
      } while (!load.isDone());
    } catch (SQLException exception) {
      failures.add("the other user's query failed: " + exception);
    }
    load.join();
    assertThat(failures.stream().limit(2 * CONNECTION_COUNT)).isEmpty();
  }

  private static void runHugeQuery(String query, Queue<String> failures) {
    String url =
        "jdbc:postgresql://127.0.0.1:%d/shunter?socketTimeout=%d"
            .formatted(planner.port(), RESPONSE_TIMEOUT.toSeconds());
    long startNanos = System.nanoTime();
    String state = "00000";
    CompletableFuture<Duration> cpuTimeAtTimeout = new CompletableFuture<>();
    try (Connection connection = DriverManager.getConnection(url, "analyst", "secret");
        Statement statement = connection.createStatement()) {
      statement.execute("SET statement_timeout = " + STATEMENT_TIMEOUT.toMillis());
      statement.setMaxRows(1);
      startNanos = System.nanoTime();
      cpuTimeAtTimeout =
          CompletableFuture.supplyAsync(
              IsolationTest::readCpuTime,
              CompletableFuture.delayedExecutor(
                  STATEMENT_TIMEOUT.toMillis(), MILLISECONDS, Runnable::run));
      statement.execute(query);
    } catch (SQLException exception) {
      state = exception.getSQLState();
      if (!EXPECTED_STATE.matcher(state).matches()) {
        failures.add("%s %s: %.500s%n".formatted(state, exception.getMessage(), query));
      }
    }
    Duration cpuTime = readCpuTime();
    Duration lateCpuTime = cpuTime.minus(cpuTimeAtTimeout.getNow(cpuTime));
    String summary =
        "%s after %d ms, %d ms of CPU time after the timeout: %.500s%n"
            .formatted(
                state, (System.nanoTime() - startNanos) / 1_000_000, lateCpuTime.toMillis(), query);
    System.out.print(summary);
    if (lateCpuTime.compareTo(LATE_CPU_TIME_LIMIT) > 0) {
      failures.add(summary);
    }
  }

  private static Duration readCpuTime() {
    return plannerProcess.info().totalCpuDuration().orElseThrow();
  }
}
