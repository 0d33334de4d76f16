package dev.shunter.connector.neo4j;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TrivialLatencyTest {
  @ParameterizedTest
  @CsvSource({"50 50 50, 0", "9000 1 1, 0", "1 40 30, 29"})
  void countsNeitherDistanceNorOneOutlierAsDelay(String samples, long expectedNanos) {
    TrivialLatency latency = new TrivialLatency();
    for (String sample : samples.split(" ", -1)) {
      latency.addSample(Long.parseLong(sample));
    }

    assertThat(latency.getDelayNanos()).isEqualTo(expectedNanos);
  }
}
