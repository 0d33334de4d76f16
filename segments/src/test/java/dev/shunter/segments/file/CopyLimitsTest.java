package dev.shunter.segments.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CopyLimitsTest {
  /** All values are in GB; the first is {@code limits.copy_disk}. */
  @ParameterizedTest
  @CsvSource({
    ", 22, 30, 10",
    ", 2, 30, 0",
    ", 1, 30, 0",
    ", 850, 1000, 400",
    ", 40, 1000, 0",
    ", 4000, 4000, 512",
    "15, 22, 30, 15",
    "100, 22, 30, 20",
    "100, 1, 30, 0"
  })
  void leavesRoomForTheLogs(Long configured, long available, long total, long expected) {
    CopyLimits limits =
        new CopyLimits(4L << 30, Path.of(""), configured == null ? null : configured << 30);

    assertThat(limits.computeDiskLimit(available << 30, total << 30)).isEqualTo(expected << 30);
  }
}
