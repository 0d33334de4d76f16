package dev.shunter.cluster.runtime;

import dev.shunter.cluster.Definitions;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.cluster.state.Command.ChangeDefinitions;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Repeats one change until this node's definitions show its outcome. Those can become older,
 * because a restart of the replication begins with the initial state.
 */
final class DefinitionProposal {
  private enum Outcome {
    UNKNOWN,
    APPLIED,
    SUPERSEDED
  }

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);

  private final ChangeDefinitions change;
  private final Supplier<Definitions> reader;
  private Outcome outcome = Outcome.UNKNOWN;

  DefinitionProposal(ChangeDefinitions change, Supplier<Definitions> reader) {
    this.change = change;
    this.reader = reader;
  }

  /**
   * Runs {@code sender} once per {@code interval}. Returns false only if the change can never be
   * applied, since the caller then repeats its edit.
   *
   * @throws NoQuorumException if the outcome is unknown after {@code timeout}
   */
  boolean proposeUntilDecided(Runnable sender, Duration interval, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (!isDecided() && System.nanoTime() - deadlineNanos < 0) {
        sender.run();
        Polling.waitUntil(this::isDecided, interval, POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    if (!isDecided()) {
      throw new NoQuorumException("no majority confirmed the change");
    }
    return outcome == Outcome.APPLIED;
  }

  private boolean isDecided() {
    if (outcome == Outcome.UNKNOWN) {
      Definitions current = reader.get();
      if (current.revisions().contains(change.revision())) {
        outcome = Outcome.APPLIED;
      } else if (current.getRevision() != change.baseRevision()
          && current.revisions().contains(change.baseRevision())) {
        outcome = Outcome.SUPERSEDED;
      }
    }
    return outcome != Outcome.UNKNOWN;
  }
}
