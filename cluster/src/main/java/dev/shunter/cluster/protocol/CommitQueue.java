package dev.shunter.cluster.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Passes requests from any thread to the protocol's thread, with one wake-up per idle period. */
public final class CommitQueue<M> {
  private static final int MAXIMUM_BATCH_BYTES = 1 << 20;

  private final Queue<CommitRequest<M>> requests = new ArrayDeque<>();
  private boolean isConsumerIdle = true;

  /** Returns true if the caller must have the protocol's thread call {@link Replica#startRound}. */
  public synchronized boolean addRequest(CommitRequest<M> request) {
    requests.add(request);
    boolean wasIdle = isConsumerIdle;
    isConsumerIdle = false;
    return wasIdle;
  }

  public synchronized int getSize() {
    return requests.size();
  }

  /** Removes one batch of requests. An empty result marks the consumer as idle. */
  synchronized List<CommitRequest<M>> takeRequests() {
    List<CommitRequest<M>> batch = new ArrayList<>();
    long byteCount = 0;
    while (!requests.isEmpty() && byteCount < MAXIMUM_BATCH_BYTES) {
      CommitRequest<M> request = requests.remove();
      byte[] record = request.record();
      byteCount += record == null ? 0 : record.length;
      batch.add(request);
    }
    isConsumerIdle = batch.isEmpty();
    return batch;
  }
}
