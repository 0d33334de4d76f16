package dev.shunter.scheduler.queue;

import java.util.concurrent.CompletableFuture;

/** One request, from its arrival to its release. Its {@link SiteQueue} guards the mutable state. */
public final class Slot {
  enum State {
    WAITING,
    GRANTED,
    RELEASED
  }

  final SlotRequest request;
  final long arrivalNanos;
  final CompletableFuture<Boolean> grant;
  final UserQueue user;
  final Flow flow;
  State state = State.WAITING;

  /** The queries that wait for the slot; more than 1 for a shared statement. */
  int queryCount = 1;

  /** The time of the arrival, or of the grant to the preceding waiter of the user and flow. */
  long headNanos;

  int connectionCount;
  int statementCount;

  /** The size with which the slot was granted. */
  long initialSizeNanos;

  /** The time of the grant, or of the start of the latest statement. */
  long startNanos;

  /** The duration of the longest statement that has completed in the slot; 0 if none has. */
  long longestDurationNanos;

  Slot(
      SlotRequest request,
      long arrivalNanos,
      CompletableFuture<Boolean> grant,
      UserQueue user,
      Flow flow) {
    this.request = request;
    this.arrivalNanos = arrivalNanos;
    headNanos = arrivalNanos;
    this.grant = grant;
    this.user = user;
    this.flow = flow;
  }

  public SlotRequest getRequest() {
    return request;
  }

  long getSizeNanos(long nowNanos) {
    return state == State.WAITING
        ? flow.predictSizeNanos(request.estimateNanos(), nowNanos)
        : Math.max(initialSizeNanos, nowNanos - startNanos);
  }

  /** Tests whether a granted slot causes work; a held one is idle between its statements. */
  boolean isRunning() {
    return !request.isHeld() || statementCount > 0;
  }

  boolean isOverdue(long sizeNanos) {
    return sizeNanos > StartRule.SIZE_RATIO * request.estimateNanos();
  }

  boolean mayUseReserve(long sizeNanos) {
    return !request.isHeld() && isShort(sizeNanos);
  }

  /** Tests whether a statement of this slot is likely to end soon. */
  boolean isShort(long sizeNanos) {
    return sizeNanos < SlotRequest.LONG_NANOS && (request.isUpkeep() || !isOverdue(sizeNanos));
  }
}
