package dev.shunter.bench.faults;

import dev.shunter.bench.load.Answer;
import dev.shunter.bench.load.Endpoint;
import dev.shunter.sandbox.PlannerDescription;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.function.BooleanSupplier;

/** Times each fault, from its injection until the cluster has recovered from it. Thread-safe. */
final class OutageRecorder {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Sandbox sandbox;
  private final LedgerWriter writer;
  private final Queue<Fault> unrepairedFaults = new ConcurrentLinkedQueue<>();
  private final Queue<History.Outage> outages = new ConcurrentLinkedQueue<>();
  private volatile long latestStartNanos;

  /** A fault that has started. Its methods are called once each, in their order. */
  final class ActiveFault {
    private final Fault fault;
    private final long startNanos = System.nanoTime();
    private long injectedNanos;
    private long repairNanos;

    private ActiveFault(Fault fault) {
      this.fault = fault;
    }

    /** Called when the fault is in force. */
    void recordInjection() {
      injectedNanos = System.nanoTime();
    }

    /** Called just before the repair begins. */
    void recordRepair() {
      repairNanos = System.nanoTime();
      unrepairedFaults.remove(fault);
    }

    /** Waits for the recovery, and again if a further fault started meanwhile. */
    void recordRecovery() {
      long previousStartNanos;
      do {
        previousStartNanos = latestStartNanos;
        waitUntilRecovered();
      } while (previousStartNanos != latestStartNanos);
      outages.add(
          new History.Outage(fault, startNanos, injectedNanos, repairNanos, System.nanoTime()));
      listWriterLocks(fault).forEach(Lock::unlock);
    }
  }

  OutageRecorder(Sandbox sandbox, LedgerWriter writer) {
    this.sandbox = sandbox;
    this.writer = writer;
  }

  /** Called before {@code fault} has any effect. */
  ActiveFault startFault(Fault fault) {
    System.out.printf("%tT injecting %s%n", System.currentTimeMillis(), fault);
    listWriterLocks(fault).forEach(Lock::lock);
    unrepairedFaults.add(fault);
    latestStartNanos = System.nanoTime();
    return new ActiveFault(fault);
  }

  List<History.Outage> getOutages() {
    return History.Outage.addIntersections(outages);
  }

  /** Waits until every planner answers for every backend, except those of unrepaired faults. */
  void waitUntilRecovered() {
    Tasks.runConcurrently(
        "wait for recovery",
        sandbox.getCluster().planners(),
        planner -> {
          for (String backend : sandbox.getSpecification().schema().backends().keySet()) {
            waitForRows(
                planner,
                "SELECT count(*) FROM " + backend + ".ledger",
                () -> isUnrepaired(planner.name()) || isUnrepaired(backend));
          }
        });
  }

  void requireUnusedLedgers() throws InterruptedException {
    for (String backend : sandbox.getSpecification().schema().backends().keySet()) {
      String rowCount =
          waitForRows(
                  sandbox.getCluster().planners().getFirst(),
                  "SELECT count(*) FROM " + backend + ".ledger",
                  () -> false)
              .getFirst();
      if (Long.parseLong(rowCount) != Ledger.INITIAL_ENTRY_COUNT) {
        throw new SandboxException(
            "%s.ledger has %s rows instead of %d; each run needs a new sandbox"
                .formatted(backend, rowCount, Ledger.INITIAL_ENTRY_COUNT));
      }
    }
  }

  String readLeader() throws InterruptedException {
    return waitForRows(
            sandbox.getCluster().planners().getFirst(),
            "SELECT name FROM shunter.nodes WHERE is_leader",
            () -> false)
        .getFirst();
  }

  private List<Lock> listWriterLocks(Fault fault) {
    return fault.listBackends().stream()
        .filter(fault.stopped()::contains)
        .map(writer::getLock)
        .toList();
  }

  private boolean isUnrepaired(String process) {
    return unrepairedFaults.stream().anyMatch(fault -> fault.listProcesses().contains(process));
  }

  private static List<String> waitForRows(
      PlannerDescription planner, String text, BooleanSupplier isExempt)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    String problem = "no rows";
    while (System.nanoTime() < deadlineNanos) {
      if (isExempt.getAsBoolean()) {
        return List.of();
      }
      try (Connection connection =
          new Endpoint(planner.jdbcUrl()).openConnection(RESPONSE_TIMEOUT)) {
        List<String> rows = Answer.executeText(connection, text).rows();
        if (!rows.isEmpty()) {
          return rows;
        }
      } catch (SQLException e) {
        problem = e.getSQLState() + " " + e.getMessage();
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new SandboxException(
        "%s has not answered \"%s\" within %d s: %s"
            .formatted(planner.name(), text, RECOVERY_TIMEOUT.toSeconds(), problem));
  }
}
