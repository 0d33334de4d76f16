package dev.shunter.segments.replication;

import dev.shunter.core.connector.CopySource;
import java.lang.ref.SoftReference;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One run's request for a read index. Its futures never fail, and their dependent actions must not
 * block. Thread-safe.
 */
public final class ReadTicket {
  private final Set<CopySource.Scope> scopes;
  private final CompletableFuture<Boolean> firstAnswer = new CompletableFuture<>();
  private final CompletableFuture<Boolean> finalAnswer = new CompletableFuture<>();

  /** Soft, since a run may wait for another backend while the table is replaced many times. */
  private volatile SoftReference<PinnedRound> round = new SoftReference<>(null);

  /** The first request that was created after the ticket. Guarded by the replica, as the next. */
  final long firstRequestId;

  /** The latest request that has the ticket's scopes. */
  long lastRequestId;

  final long startNanos;

  ReadTicket(Set<CopySource.Scope> scopes, long requestId, long startNanos) {
    this.startNanos = startNanos;
    this.scopes = scopes;
    firstRequestId = requestId;
    lastRequestId = requestId;
  }

  public Set<CopySource.Scope> getScopes() {
    return scopes;
  }

  /** Completes when there is a round, which may have pending ranges. */
  public CompletableFuture<?> getFirstAnswer() {
    return firstAnswer;
  }

  /** Completes when there is a round without pending ranges. */
  public CompletableFuture<?> getFinalAnswer() {
    return finalAnswer;
  }

  /** Returns the latest round; without pins before the first, and after a lack of memory. */
  public PinnedRound getRound() {
    return Objects.requireNonNullElse(round.get(), PinnedRound.EMPTY);
  }

  void setRound(PinnedRound newRound) {
    round = new SoftReference<>(newRound);
  }

  void completeAnswer(boolean isFinal) {
    // Whoever the first answer wakes then sees that it is final.
    if (isFinal) {
      finalAnswer.complete(true);
    }
    firstAnswer.complete(true);
  }
}
