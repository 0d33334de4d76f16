package dev.shunter.connector.lake.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import dev.hardwood.metadata.CompressionCodec;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.xerial.snappy.Snappy;

final class HeapDecompressorsTest {
  @TempDir Path directory;

  /** Decompresses, in a process of its own, the file of each codec in a directory. */
  static final class Main {
    private Main() {}

    public static void main(String[] arguments) throws IOException {
      byte[] expected = Files.readAllBytes(Path.of(arguments[0], "page"));
      for (CompressionCodec codec : List.of(CompressionCodec.SNAPPY, CompressionCodec.ZSTD)) {
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(Path.of(arguments[0], codec.name())));
        assertThat(
                Arrays.mismatch(
                    new HeapDecompressors()
                        .getDecompressor(codec)
                        .decompress(input, expected.length),
                    expected))
            .isNegative();
      }
    }
  }

  /** ADM34. The page repeats at a distance of 9 MB, in a Zstandard window of 128 MB. */
  @Test
  void needsNoTemporaryDirectory() throws Exception {
    byte[] page = new byte[10 << 20];
    new Random(1).nextBytes(page);
    System.arraycopy(page, 0, page, 9 << 20, 1 << 20);
    Path pageFile = Files.write(directory.resolve("page"), page);
    Files.write(directory.resolve("SNAPPY"), Snappy.compress(page));
    try (OutputStream output =
        new ZstdOutputStream(Files.newOutputStream(directory.resolve("ZSTD"))).setLong(27)) {
      output.write(page);
    }
    assertThat(Files.size(directory.resolve("ZSTD"))).isLessThan(page.length);
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + pageFile,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
