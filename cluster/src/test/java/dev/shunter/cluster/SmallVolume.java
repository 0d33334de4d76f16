package dev.shunter.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A tmpfs in the mount namespace of a child process, on which writes fail with a real ENOSPC. */
final class SmallVolume implements AutoCloseable {
  private final Process process;
  private final Path root;

  SmallVolume(Path mountPoint) throws IOException {
    String script = "mount -t tmpfs -o size=128m tmpfs \"$0\" && echo mounted && exec cat";
    process =
        new ProcessBuilder(
                "unshare", "--map-root-user", "--mount", "sh", "-c", script, mountPoint.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(process.inputReader().readLine()).isEqualTo("mounted");
    root = Path.of("/proc/" + process.pid() + "/root" + mountPoint);
  }

  Path getRoot() {
    return root;
  }

  void fillSpace() {
    assertThatThrownBy(
            () -> {
              try (var output =
                  Files.newOutputStream(
                      root.resolve("filler"),
                      StandardOpenOption.CREATE,
                      StandardOpenOption.APPEND)) {
                while (true) {
                  output.write(new byte[1 << 16]);
                }
              }
            })
        .hasMessageContaining("No space left on device");
  }

  /** Frees {@code byteCount} bytes of the space that {@link #fillSpace} has taken. */
  void freeSpace(int byteCount) throws IOException {
    try (var filler = FileChannel.open(root.resolve("filler"), StandardOpenOption.WRITE)) {
      filler.truncate(filler.size() - byteCount);
    }
  }

  void freeSpace() throws IOException {
    Files.delete(root.resolve("filler"));
  }

  @Override
  public void close() {
    process.destroy();
  }
}
