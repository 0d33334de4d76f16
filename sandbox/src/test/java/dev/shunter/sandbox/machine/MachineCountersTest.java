package dev.shunter.sandbox.machine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.support.LocalFiles;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MachineCountersTest {
  @Test
  void readsEachCounterFromItsField(@TempDir Path directory) {
    LocalFiles.writeText(
        directory.resolve("stat"), "cpu  1 2 4 8 16 32 64 128 0 0\ncpu0 9 9 9 9 9 9 9 9 9 9\n");
    LocalFiles.writeText(
        directory.resolve("net/dev"),
        """
         face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets
           lo: 5 1 0 0 0 0 0 0 5 1 0 0 0 0 0 0
         eth0:700 1 0 0 0 0 0 0 900 1 0 0 0 0 0 0
        """);
    LocalFiles.writeText(directory.resolve("vmstat"), "pgpgin 2\npgpgout 3\n");
    LocalFiles.writeText(
        directory.resolve("meminfo"), "AnonPages:   10 kB\nShmemHugePages: 7 kB\nShmem: 1 kB\n");

    assertThat(MachineCounters.parseCounters(directory, "eth0", 5))
        .isEqualTo(new MachineCounters(5, 30, 1000, 1280, 160, 80, 900, 700, 2048, 3072, 11_264));
  }
}
