package org.apache.ratis.server.impl;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.TimeDuration;

/**
 * Widens the range of a Ratis server's election timeout by the latency of recent votes and appends,
 * which wait for a peer's disk. Ratis discards a vote that arrives after the timeout, and a leader
 * steps down after its upper bound. The lower bound stays, since it sets the heartbeat interval.
 * Thread-safe.
 */
public final class ElectionTimeout implements DivisionProperties {
  /** Outlasts the longest interval between two elections. */
  private static final Duration RETENTION = Duration.ofSeconds(30);

  private static final Duration MAXIMUM_LATENCY = Duration.ofSeconds(10);

  private final DivisionProperties configured;
  private long latencyNanos;
  private long expiryNanos;

  /** Replaces the timeouts of {@code division}, which Ratis cannot reconfigure. */
  public ElectionTimeout(RaftServer.Division division) {
    var server = (RaftServerImpl) division;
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

  /** Records a request that began at {@code startNanos}, and has just been answered. */
  public synchronized void recordLatency(long startNanos) {
    long nowNanos = System.nanoTime();
    if (nowNanos - startNanos >= getLatencyNanos()) {
      latencyNanos = Math.min(nowNanos - startNanos, MAXIMUM_LATENCY.toNanos());
      expiryNanos = nowNanos + RETENTION.toNanos();
    }
  }

  /** Restores the configured range, so that a failure of the leader is noticed early. */
  public synchronized void clearLatency() {
    latencyNanos = 0;
  }

  private synchronized long getLatencyNanos() {
    return expiryNanos - System.nanoTime() > 0 ? latencyNanos : 0;
  }

  @Override
  public TimeDuration maxRpcTimeout() {
    long extensionMillis = TimeUnit.NANOSECONDS.toMillis(2 * getLatencyNanos());
    return configured.maxRpcTimeout().add(extensionMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public TimeDuration minRpcTimeout() {
    return configured.minRpcTimeout();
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
