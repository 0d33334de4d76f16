package dev.shunter.executor.queue;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request, from its arrival to its release. Its {@link SiteQueue} guards the mutable state. */
public final class Slot {
  final SlotRequest request;
  final long arrivalNanos;
  final CompletableFuture<Boolean> grant;
  final Lane.Group flow;
  boolean isLong;
  boolean isSuspended;
  boolean isFirstRun;
  boolean hasProvedShort;
  int width;
  int statementCount;
  long startNanos;
  int concurrencyAtStart;
  @Nullable Runnable requeueAction;

  Slot(SlotRequest request, long arrivalNanos, CompletableFuture<Boolean> grant, Lane.Group flow) {
    this.request = request;
    this.arrivalNanos = arrivalNanos;
    this.grant = grant;
    this.flow = flow;
    isLong = request.isLong();
  }

  public SlotRequest getRequest() {
    return request;
  }
}
