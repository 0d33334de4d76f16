package org.apache.ratis.server.impl;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Extends a Ratis server's election timeout by the latency of recent votes and appends, which wait
 * for a peer's disk. Ratis discards a vote that arrives after the timeout, and a leader steps down
 * after its upper bound. Thread-safe.
 */
public final class ElectionTimeout implements DivisionProperties {
  /** Outlasts the longest interval between two elections. */
  private static final Duration RETENTION = Duration.ofSeconds(30);

  private static final Duration MAXIMUM_LATENCY = Duration.ofSeconds(10);

  private final RaftServerImpl server;
  private final DivisionProperties configured;
  private final Latency voteLatency = new Latency();
  private final Latency appendLatency = new Latency();

  /** The expected duration of a vote or an append, each of which waits for up to two syncs. */
  private volatile long writeMillis;

  /** Ratis reads the lower bound first, and fails if the upper one is then below it. */
  private static final ThreadLocal<Long> LOWER_EXTENSION_MILLIS = ThreadLocal.withInitial(() -> 0L);

  /**
   * The longest duration of the requests within {@link #RETENTION}. Each counts as at least two
   * syncs, so that a pre-vote, which writes nothing, predicts the vote.
   */
  public final class Latency {
    private long latencyNanos;
    private long expiryNanos;

    /** Records a request that began at {@code startNanos}, and has just been answered. */
    public synchronized void recordRequest(long startNanos) {
      long nowNanos = System.nanoTime();
      long durationNanos =
          Math.max(nowNanos - startNanos, TimeUnit.MILLISECONDS.toNanos(writeMillis));
      if (durationNanos >= latencyNanos || nowNanos - expiryNanos >= 0) {
        latencyNanos = Math.min(durationNanos, MAXIMUM_LATENCY.toNanos());
        expiryNanos = nowNanos + RETENTION.toNanos();
      }
    }

    private synchronized void clearRequests() {
      latencyNanos = 0;
    }

    private synchronized long getMillis() {
      return expiryNanos - System.nanoTime() > 0 ? TimeUnit.NANOSECONDS.toMillis(latencyNanos) : 0;
    }
  }

  /**
   * Replaces the timeouts of {@code division}. Ratis 3.3.0 copies them into final fields, and has
   * no setter or factory for those.
   */
  public ElectionTimeout(RaftServer.Division division) {
    server = (RaftServerImpl) division;
    configured = server.properties();
    // Until then, Ratis reads the timeouts from its configuration.
    server.setFirstElection("the timeouts are replaced");
    try {
      Field field = RaftServerImpl.class.getDeclaredField("divisionProperties");
      field.setAccessible(true);
      field.set(server, this);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no field divisionProperties", e);
    }
  }

  public Latency getVoteLatency() {
    return voteLatency;
  }

  public Latency getAppendLatency() {
    return appendLatency;
  }

  /**
   * Sets the sync latency of the majority's disks. The latency of a vote or an append is known only
   * after its election has failed, or its leader has stepped down.
   */
  public void setSyncLatency(Duration latency) {
    writeMillis = 2 * latency.toMillis();
  }

  /** Restores the configured range, so that a failure of the leader is noticed early. */
  public void clearLatencies() {
    voteLatency.clearRequests();
    appendLatency.clearRequests();
  }

  /** Returns whether a vote outlasts the configured range, which then separates no candidates. */
  public boolean areVotesSlow() {
    return Math.max(voteLatency.getMillis(), writeMillis)
        > configured.maxRpcTimeoutMs() - configured.minRpcTimeoutMs();
  }

  /** A leader keeps the configured bound, which sets its heartbeat interval. */
  @Override
  public TimeDuration minRpcTimeout() {
    long extensionMillis = server.getInfo().isLeader() ? 0 : voteLatency.getMillis();
    LOWER_EXTENSION_MILLIS.set(extensionMillis);
    return configured.minRpcTimeout().add(extensionMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    long appendMillis = Math.max(appendLatency.getMillis(), writeMillis);
    long latencyMillis =
        Math.max(voteLatency.getMillis(), server.getInfo().isLeader() ? appendMillis : 0);
    long extensionMillis = Math.max(2 * latencyMillis, LOWER_EXTENSION_MILLIS.get());
    LOWER_EXTENSION_MILLIS.remove();
    return configured.maxRpcTimeout().add(extensionMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public TimeDuration rpcSleepTime() {
    return configured.rpcSleepTime();
  }

  @Override
  public TimeDuration rpcSlownessTimeout() {
    return configured.rpcSlownessTimeout();
  }
}
