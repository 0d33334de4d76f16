package dev.shunter.systemtest.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.bench.peak.PeakCommand;
import dev.shunter.systemtest.support.SharedFixtures;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/**
 * A short {@code bench peak} on stand-ins, which fails on a failed write or a wrong or stale
 * answer.
 */
class WritersTest {
  @Test
  void answersStayRightAndFreshWhileEveryTableIsWritten() {
    int exitCode =
        new CommandLine(new PeakCommand())
            .execute(
                "--data=" + SharedFixtures.getDataset().directory(),
                "--planners=1",
                // The second run is wrong unless the first has restored the dataset.
                "--target=SHUNTER,PULL,POSTGRES_FDW",
                "--rate=15",
                "--connections=8",
                "--warm-up=4",
                "--duration=5",
                "--profile=0");
    assertThat(exitCode).isZero();
  }
}
