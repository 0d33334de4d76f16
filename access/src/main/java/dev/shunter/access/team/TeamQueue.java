package dev.shunter.access.team;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.shunter.access.QueryLimits;
import dev.shunter.access.team.TeamCoordinator.Demand;
import dev.shunter.access.team.TeamCoordinator.Reply;
import dev.shunter.access.team.TeamCoordinator.Report;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Protocol;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.peers.Json;
import dev.shunter.peers.PeerCalls;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Queues this planner's queries that exceed a role's {@code team_queries}. The reachable member
 * with the first name is the {@link TeamCoordinator}. Thread-safe.
 */
public final class TeamQueue implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TeamQueue.class);
  private static final Duration WAITING_REPORT_INTERVAL = Duration.ofMillis(10);
  private static final Duration RUNNING_REPORT_INTERVAL = Duration.ofMillis(250);

  private record Waiter(long arrivalNanos, CountDownLatch admission) {}

  private static final class Team {
    final Set<Waiter> waiters = new LinkedHashSet<>();
    int limit;
    int runningCount;
  }

  private final ClusterNode<?> cluster;
  private final String nodeName;
  private final TeamCoordinator coordinator = new TeamCoordinator();
  private final PeerCalls calls;
  private final Map<String, Team> teamsByRole = new HashMap<>();
  private final Semaphore changes = new Semaphore(0);
  private final Thread reporter;

  public TeamQueue(ClusterNode<?> cluster, String nodeName) {
    this.cluster = cluster;
    this.nodeName = nodeName;
    calls =
        new PeerCalls(
            cluster,
            nodeName,
            "teams.1",
            (request, response, _) ->
                response.write(
                    Json.encodeValue(
                        coordinator.applyReport(
                            Json.decodeValue(request, Report.class), System.nanoTime()))));
    reporter = Thread.ofPlatform().name("teams").daemon().start(this::runReports);
  }

  /**
   * Runs {@code query} once its team has a free slot.
   *
   * @param queueTimeout the longest wait, or zero for no limit besides the statement's timeout
   */
  public <T> T runQuery(QueryLimits.TeamLimit limit, Duration queueTimeout, Supplier<T> query) {
    Waiter waiter = new Waiter(System.nanoTime(), new CountDownLatch(1));
    Team team = addWaiter(limit, waiter);
    try {
      changes.release();
      WorkMeter meter = WorkMeter.getCurrent();
      meter.runBlocking(() -> awaitAdmission(waiter, limit, queueTimeout, meter));
      return query.get();
    } finally {
      removeQuery(team, waiter);
      changes.release();
    }
  }

  private static void awaitAdmission(
      Waiter waiter, QueryLimits.TeamLimit limit, Duration queueTimeout, WorkMeter meter) {
    while (!Uninterruptibles.awaitUninterruptibly(waiter.admission(), WAITING_REPORT_INTERVAL)) {
      meter.checkLimits();
      if (!queueTimeout.isZero()
          && System.nanoTime() - waiter.arrivalNanos() > queueTimeout.toNanos()) {
        throw new SqlException(
            SqlState.INSUFFICIENT_RESOURCES,
            "role \"%s\" stayed at its limit of %d queries for shunter.queue_timeout"
                .formatted(limit.role(), limit.queryCount()));
      }
    }
  }

  private synchronized Team addWaiter(QueryLimits.TeamLimit limit, Waiter waiter) {
    Team team = teamsByRole.computeIfAbsent(limit.role(), _ -> new Team());
    team.limit = limit.queryCount();
    team.waiters.add(waiter);
    return team;
  }

  private synchronized void removeQuery(Team team, Waiter waiter) {
    if (!team.waiters.remove(waiter)) {
      team.runningCount--;
    }
  }

  private void runReports() {
    try {
      changes.acquire();
      while (true) {
        changes.drainPermits();
        Report report = createReport();
        admitQueries(sendReport(report));
        Collection<Demand> demands = report.demandsByRole().values();
        if (demands.isEmpty()) {
          changes.acquire();
        } else {
          Duration interval =
              demands.stream().allMatch(demand -> demand.waitNanos().isEmpty())
                  ? RUNNING_REPORT_INTERVAL
                  : WAITING_REPORT_INTERVAL;
          boolean _ = changes.tryAcquire(interval.toNanos(), TimeUnit.NANOSECONDS);
        }
      }
    } catch (InterruptedException _) {
      LOGGER.debug("The reports of teams have ended");
    }
  }

  /** No more waiting queries than the limit can start, so the later ones are left out. */
  private synchronized Report createReport() {
    teamsByRole.values().removeIf(team -> team.runningCount == 0 && team.waiters.isEmpty());
    long nowNanos = System.nanoTime();
    Map<String, Demand> demands = new HashMap<>();
    teamsByRole.forEach(
        (role, team) ->
            demands.put(
                role,
                new Demand(
                    team.limit,
                    team.runningCount,
                    team.waiters.stream()
                        .limit(team.limit)
                        .map(waiter -> nowNanos - waiter.arrivalNanos())
                        .toList())));
    return new Report(nodeName, demands);
  }

  private Reply sendReport(Report report) {
    String member =
        cluster.listReachablePeers().stream()
            .reduce(nodeName, BinaryOperator.minBy(Comparator.naturalOrder()));
    // A planner's own users file can set a limit beside members that have no coordinator.
    if (member.equals(nodeName)
        || !cluster.getDefinitionStore().supportsProtocol(Protocol.SAVED_TABLES)) {
      return coordinator.applyReport(report, System.nanoTime());
    }
    try {
      return calls.callPeer(
          member,
          Json.encodeValue(report),
          new CancellationToken(),
          TeamCoordinator.REPORT_LIFETIME,
          response -> Json.decodeValue(response.readAllBytes(), Reply.class));
    } catch (SqlException | UncheckedIOException exception) {
      LOGGER.debug("The report of teams to member {} failed", member, exception);
      return new Reply(Map.of());
    }
  }

  private synchronized void admitQueries(Reply reply) {
    teamsByRole.forEach(
        (role, team) -> {
          int slotCount = reply.slotCountsByRole().getOrDefault(role, 0);
          for (Waiter waiter : team.waiters.stream().limit(slotCount).toList()) {
            team.waiters.remove(waiter);
            team.runningCount++;
            waiter.admission().countDown();
          }
        });
  }

  @Override
  public void close() {
    reporter.interrupt();
  }
}
