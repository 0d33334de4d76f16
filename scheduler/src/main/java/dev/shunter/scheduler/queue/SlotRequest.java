package dev.shunter.scheduler.queue;

import java.time.Duration;

/**
 * What a slot is needed for.
 *
 * @param user users divide a site by their shares
 * @param flowKey equal for executions of one statement that are expected to take a similar time
 * @param estimateNanos the predicted duration
 * @param isHeld whether the owner may wait for other sites while it has the slot
 */
public record SlotRequest(String user, long flowKey, long estimateNanos, boolean isHeld) {
  /** A statement of at least this size is long. */
  public static final long LONG_NANOS = Duration.ofSeconds(1).toNanos();

  /** No account has this name. */
  static final String UPKEEP_USER = "\0upkeep";

  /** Below this size, durations differ by noise. */
  static final long MINIMUM_SIZE_NANOS = Duration.ofMillis(1).toNanos();

  private static final long MAXIMUM_ESTIMATE_NANOS = Duration.ofDays(1).toNanos();

  public SlotRequest {
    estimateNanos = Math.clamp(estimateNanos, MINIMUM_SIZE_NANOS, MAXIMUM_ESTIMATE_NANOS);
  }

  /** Creates the request of work that keeps copies current, which {@link UpkeepRule} favors. */
  public static SlotRequest createUpkeep(long flowKey) {
    return new SlotRequest(UPKEEP_USER, flowKey, 0, false);
  }

  boolean isUpkeep() {
    return user.equals(UPKEEP_USER);
  }

  public SlotRequest toHeld() {
    return new SlotRequest(user, flowKey, estimateNanos, true);
  }
}
