package dev.shunter.sandbox.engine;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Lets an engine's cache grow with the data above scale 1.
 *
 * @param limitMegabytes the size beyond which the cache does not grow
 */
public record CacheSizing(double scale, long limitMegabytes) {
  public static final CacheSizing SCALE_ONE = new CacheSizing(1, 0);

  /** The rest of the memory is left to the engines' other needs and to the page cache. */
  private static final double MEMORY_SHARE = 0.4;

  /** Shares this machine's memory among {@code serverCount} servers. */
  public static CacheSizing createForMachine(double scale, long serverCount) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new CacheSizing(
        scale, (long) (MEMORY_SHARE * (memoryBytes >> 20) / Math.max(1, serverCount)));
  }

  long computeMegabytes(long megabytesAtScaleOne) {
    return Math.max(
        megabytesAtScaleOne, Math.min((long) (scale * megabytesAtScaleOne), limitMegabytes));
  }
}
