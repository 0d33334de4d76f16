package dev.shunter.server.query.race;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.planner.Decision;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.server.query.execution.Attempt;
import dev.shunter.server.query.race.PlanGuard.Outcome;
import dev.shunter.server.query.race.PlanGuard.Role;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The runs of one query, which share neither snapshots nor results. The first result of any run, or
 * an error of the reference plan, ends the race and cancels the other runs. Thread-safe.
 */
final class PlanRace {
  private final Decision decision;
  private final CancellationToken cancellation;
  private final BiFunction<PhysicalPlan, CancellationToken, Attempt> attempts;
  private final Consumer<Attempt> losers;
  private final long startNanos = System.nanoTime();
  private final List<Run> runs = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private volatile @Nullable Thread supervisor;

  PlanRace(
      Decision decision,
      CancellationToken cancellation,
      BiFunction<PhysicalPlan, CancellationToken, Attempt> attempts,
      Consumer<Attempt> losers) {
    this.decision = decision;
    this.cancellation = cancellation;
    this.attempts = attempts;
    this.losers = losers;
  }

  Decision getDecision() {
    return decision;
  }

  Decision.Guard getGuard() {
    return requireNonNull(decision.guard());
  }

  long getStartNanos() {
    return startNanos;
  }

  boolean isOver() {
    return outcome.isDone();
  }

  /** Returns the outcome, or null while the race is undecided and after it has failed. */
  @Nullable Outcome findOutcome() {
    return isOver() && !outcome.isCompletedExceptionally() ? outcome.resultNow() : null;
  }

  /** Lists the runs that have neither ended nor been cancelled by the supervisor, oldest first. */
  List<Run> listActiveRuns() {
    return runs.stream().filter(run -> !run.hasEnded && !run.isWithdrawn).toList();
  }

  /** Adds a run without starting it. {@code choice} is null for the reference plan. */
  Run createRun(PhysicalPlan plan, Role role, AlternativeFinder.@Nullable Choice choice) {
    Run run = new Run(plan, role, choice);
    runs.add(run);
    if (isOver()) {
      run.withdraw();
    }
    return run;
  }

  /** Runs {@code first} on the calling thread, and returns the outcome of the race. */
  Outcome runFirst(Run first) {
    first.run();
    try {
      return outcome.join();
    } catch (CompletionException failure) {
      Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
      throw failure;
    }
  }

  /** Runs {@code task} on a new thread, which is unparked whenever a run ends. */
  void startSupervisor(Runnable task) {
    Thread thread = Thread.ofVirtual().name("race-supervisor").unstarted(task);
    supervisor = thread;
    thread.start();
  }

  /** One attempt in the race. */
  final class Run implements Runnable {
    final long creationNanos = System.nanoTime();
    final Attempt attempt;
    final AlternativeFinder.@Nullable Choice choice;
    private final CancellationToken token = new CancellationToken();
    private volatile Role role;
    private volatile boolean hasEnded;
    private volatile boolean isWithdrawn;
    private volatile long withdrawalNanos;

    private Run(PhysicalPlan plan, Role role, AlternativeFinder.@Nullable Choice choice) {
      this.role = role;
      this.choice = choice;
      cancellation.addListener(token::cancel);
      attempt = attempts.apply(plan, token);
      if (choice != null) {
        attempt.avoidStalls(choice.stalls());
      }
    }

    boolean isReference() {
      return choice == null;
    }

    Role getRole() {
      return role;
    }

    void setRole(Role newRole) {
      role = newRole;
    }

    /** Cancels the run without failing the query. */
    void withdraw() {
      if (!hasEnded && !isWithdrawn) {
        withdrawalNanos = System.nanoTime();
        isWithdrawn = true;
        token.cancel(new SqlException(SqlState.QUERY_CANCELED, "another plan took over the query"));
      }
    }

    @Override
    public void run() {
      try {
        BatchSource rows = attempt.run();
        if (!outcome.complete(createOutcome(rows))) {
          rows.close();
          losers.accept(attempt);
        }
      } catch (RuntimeException | Error failure) {
        reportFailure(failure);
      } finally {
        hasEnded = true;
        if (isOver()) {
          runs.forEach(Run::withdraw);
        }
        LockSupport.unpark(supervisor);
      }
    }

    private Outcome createOutcome(BatchSource rows) {
      long nowNanos = System.nanoTime();
      long referenceNanos = 0;
      for (Run run : runs) {
        if (run.isReference()) {
          referenceNanos =
              Math.max(
                  referenceNanos,
                  (run.isWithdrawn ? run.withdrawalNanos : nowNanos) - run.creationNanos);
        }
      }
      boolean isMeasured = choice == null || choice.alternative().isMeasured();
      return new Outcome(rows, attempt, role, isMeasured, nowNanos - startNanos, referenceNanos);
    }

    private void reportFailure(Throwable failure) {
      try {
        losers.accept(attempt);
      } finally {
        if (isReference() && !isWithdrawn) {
          outcome.completeExceptionally(failure);
        }
      }
    }
  }
}
