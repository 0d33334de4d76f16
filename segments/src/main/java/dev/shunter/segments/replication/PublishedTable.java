package dev.shunter.segments.replication;

import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.TaskScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Moves a table's copy through the states that barriers have read, one update at a time, and
 * answers each round with the version of its state. Guarded by the publisher's monitor.
 */
final class PublishedTable {
  /** An update that takes longer lets queries decide whether they wait for it. */
  static final long PENDING_DELAY_NANOS = Duration.ofMillis(25).toNanos();

  private static final Logger LOGGER = LoggerFactory.getLogger(PublishedTable.class);
  private static final long SHORTEST_RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long LONGEST_RETRY_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** A new load is the last remedy. Feeds retain changes for about this long. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  /** A scope of a round that has no final answer yet. */
  private static final class Target {
    final OpenRound round;
    final CopySource.Scope scope;
    final TableState state;
    @Nullable Future<?> pendingTimer;
    boolean isPending;

    Target(OpenRound round, CopySource.Scope scope, TableState state) {
      this.round = round;
      this.scope = scope;
      this.state = state;
    }
  }

  private final Object monitor;
  private final TaskScheduler scheduler;
  private final TableCopy copy;
  private final List<Target> targets = new ArrayList<>();
  private TableVersion version;

  /** The earliest position since which a feed has reported no change of a held row. */
  private TableState unchangedSince;

  private long lastRequestNanos;
  private long lastStartOrder;
  private boolean isUpdating;
  private long retryDelayNanos;
  private long retryNanos;
  private long firstFailureNanos;

  PublishedTable(Object monitor, TaskScheduler scheduler, TableCopy copy, TableVersion version) {
    this.monitor = monitor;
    this.scheduler = scheduler;
    this.copy = copy;
    this.version = version;
    unchangedSince = version.state();
    lastRequestNanos = scheduler.getNanos();
  }

  TableVersion getVersion() {
    return version;
  }

  long getLastRequestNanos() {
    return lastRequestNanos;
  }

  /** Must follow the sending of {@code delta}, which leads to {@code newVersion}. */
  void setVersion(TableVersion newVersion, VersionDelta delta) {
    version = newVersion;
    if (!delta.editsBySegmentId().isEmpty() || delta.changes().isNet()) {
      unchangedSince = newVersion.state();
    }
    answerTargets(this::findAnswer);
  }

  /** Ends the open rounds of a table that has no segment any more. */
  void closeTable() {
    answerTargets(_ -> Answer.Absent.UNAVAILABLE);
    copy.setPending(false);
  }

  /** Adds an answer to {@code round} if there is one already, and otherwise sends it later. */
  void addTarget(OpenRound round, CopySource.Scope scope, TableState state) {
    lastRequestNanos = scheduler.getNanos();
    Target target = new Target(round, scope, state);
    if (findAnswer(target) instanceof Answer answer) {
      round.addAnswer(scope, answer);
      return;
    }
    if (retryDelayNanos > 0 && lastRequestNanos - retryNanos < 0) {
      round.addAnswer(scope, Answer.Absent.UNAVAILABLE);
      return;
    }
    if (!targets.isEmpty() && targets.getFirst().isPending) {
      markPending(target);
    } else {
      target.pendingTimer =
          scheduler.scheduleAction(() -> reportPending(target), PENDING_DELAY_NANOS);
    }
    targets.add(target);
    if (!isUpdating) {
      isUpdating = true;
      scheduler.startTask(this::runUpdates);
    }
  }

  private @Nullable Answer findAnswer(Target target) {
    boolean isJoint = target.round.isJoint(target.scope);
    if (target.state.isShownBy(version.state())) {
      return new Answer.Current(version.name(), isJoint);
    }
    if (target.state instanceof TableState.Position position
        && version.state() instanceof TableState.Position reached
        && reached.compareTo(position) > 0) {
      // A later position was also read after the request, but other tables may not reach it.
      return new Answer.Current(
          version.name(), isJoint && position.compareTo((TableState.Position) unchangedSince) >= 0);
    }
    return null;
  }

  private void reportPending(Target target) {
    synchronized (monitor) {
      if (targets.contains(target)) {
        markPending(target);
        target.round.sendAnswers();
      }
    }
  }

  private void markPending(Target target) {
    target.isPending = true;
    copy.setPending(true);
    target.round.addAnswer(
        target.scope,
        new Answer.Pending(
            version.name(),
            target.round.isJoint(target.scope),
            copy.listPendingRanges(version.state(), target.state)));
  }

  private void runUpdates() {
    while (takeTarget() instanceof Target target) {
      long startNanos = scheduler.getNanos();
      boolean hasFailed = false;
      try {
        copy.advanceTo(target.state);
      } catch (RuntimeException | Error failure) {
        LOGGER
            .atLevel(failure instanceof SqlException ? Level.DEBUG : Level.WARN)
            .setCause(failure)
            .log("Could not update the copy of {}", copy.getTable());
        hasFailed = true;
      }
      if (!finishUpdate(target, startNanos, hasFailed)) {
        copy.resetCopy(DropCause.STALLED_UPDATE);
      }
    }
  }

  /**
   * Returns the oldest target, since a query of several tables needs all at one round. A table that
   * is behind skips to the newest.
   */
  private @Nullable Target takeTarget() {
    synchronized (monitor) {
      Target newest = targets.isEmpty() ? null : targets.getLast();
      answerTargets(
          target ->
              (target.isPending && !target.equals(newest))
                      || (target.state instanceof TableState.Parts
                          && target.round.getStartOrder() < lastStartOrder)
                  ? Answer.Absent.SKIPPED
                  : null);
      isUpdating = !targets.isEmpty();
      if (!isUpdating) {
        copy.setPending(false);
        return null;
      }
      lastStartOrder = targets.getFirst().round.getStartOrder();
      return targets.getFirst();
    }
  }

  /** Returns false if the updates have stalled. */
  private boolean finishUpdate(Target target, long startNanos, boolean hasFailed) {
    synchronized (monitor) {
      boolean isFeedLate = target.state instanceof TableState.Position && targets.contains(target);
      answerTargets(
          other ->
              hasFailed
                  ? Answer.Absent.UNAVAILABLE
                  : other.equals(target) ? Answer.Absent.SKIPPED : null);
      if (!hasFailed && !isFeedLate) {
        retryDelayNanos = 0;
        return true;
      }
      firstFailureNanos = retryDelayNanos == 0 ? startNanos : firstFailureNanos;
      retryDelayNanos =
          Math.clamp(2 * retryDelayNanos, SHORTEST_RETRY_DELAY_NANOS, LONGEST_RETRY_DELAY_NANOS);
      retryNanos = scheduler.getNanos() + (hasFailed ? retryDelayNanos : 0);
      return scheduler.getNanos() - firstFailureNanos < STALL_TIMEOUT_NANOS;
    }
  }

  /** Sends and removes the targets for which {@code answerer} has an answer. */
  private void answerTargets(Function<Target, @Nullable Answer> answerer) {
    targets.removeIf(
        target -> {
          if (!(answerer.apply(target) instanceof Answer answer)) {
            return false;
          }
          if (target.pendingTimer != null) {
            target.pendingTimer.cancel(false);
          }
          target.round.addAnswer(target.scope, answer);
          target.round.sendAnswers();
          return true;
        });
  }
}
