package dev.shunter.bench.load;

import dev.shunter.sandbox.support.SandboxException;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import picocli.CommandLine.Option;

/** The command-line options of open-loop load. */
public final class LoadOptions {
  @Option(names = "--rate", description = "Queries per second.")
  public double rate = 1200;

  @Option(
      names = "--connections",
      paramLabel = "COUNT",
      description = "The number of connections, over all planners.")
  public int connectionCount = 640;

  /** Checks these options, and that each of a command's durations is positive. */
  public void validateOptions(int... durationSeconds) {
    if (!(rate > 0)
        || connectionCount < 1
        || Arrays.stream(durationSeconds).anyMatch(seconds -> seconds < 1)) {
      throw new SandboxException(
          "the rate, the connection count and each duration must be positive");
    }
  }

  /** Returns the rate at each second of a warm-up, which rises during its first half. */
  public DoubleUnaryOperator createWarmUpRate(int seconds) {
    return second -> rate * Math.min(1, 0.1 + 1.8 * second / Math.max(1, seconds));
  }
}
