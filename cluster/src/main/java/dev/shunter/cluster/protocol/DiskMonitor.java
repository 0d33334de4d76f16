package dev.shunter.cluster.protocol;

/**
 * Detects a disk that completes no write. It probes the disk, since an idle node writes nothing
 * else. It counts ticks, so that a pause of the process is no stall.
 */
final class DiskMonitor {
  private static final int PROBE_INTERVAL_TICKS = Ticks.convertMillis(500);

  private final Environment environment;
  private boolean isProbing;
  private int probeAgeTicks;
  private int lastLatencyTicks;

  DiskMonitor(Environment environment) {
    this.environment = environment;
  }

  /** Returns whether the probe has been pending for as long as a failed member is silent. */
  boolean isStalled() {
    return isProbing && probeAgeTicks > Peers.FAILURE_TIMEOUT_TICKS;
  }

  /** Returns the duration of the last probe, or of a longer pending one, up to that of a stall. */
  int getLatencyTicks() {
    return Math.min(
        Math.max(lastLatencyTicks, isProbing ? probeAgeTicks : 0), Peers.FAILURE_TIMEOUT_TICKS);
  }

  void handleTick() {
    if (++probeAgeTicks >= PROBE_INTERVAL_TICKS && !isProbing) {
      isProbing = true;
      probeAgeTicks = 0;
      environment.probeDisk(
          () -> {
            isProbing = false;
            lastLatencyTicks = probeAgeTicks;
          });
    }
  }
}
