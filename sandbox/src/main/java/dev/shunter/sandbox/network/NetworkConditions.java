package dev.shunter.sandbox.network;

import dev.shunter.sandbox.support.SandboxException;

/**
 * The link between the planners and one backend.
 *
 * @param roundTripMillis the added delay, half of it in each direction
 * @param megabitsPerSecond the cap on each direction, shared by all connections; 0 for none
 */
public record NetworkConditions(double roundTripMillis, double megabitsPerSecond) {
  /** A proxy that only forwards, so that it can be paused to partition a backend. */
  public static final NetworkConditions UNRESTRICTED = new NetworkConditions(0, 0);

  public NetworkConditions {
    if (!(roundTripMillis >= 0 && megabitsPerSecond >= 0)) {
      throw new SandboxException(
          "delay and bandwidth must not be negative, but are %s ms and %s Mbit/s"
              .formatted(roundTripMillis, megabitsPerSecond));
    }
  }
}
