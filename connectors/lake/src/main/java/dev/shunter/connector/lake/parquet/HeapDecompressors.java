package dev.shunter.connector.lake.parquet;

import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.brotli.dec.BrotliInputStream;

/**
 * Decompresses from array to array. Hardwood's decompressors keep direct buffers per thread, which
 * would allocate native memory for every query on virtual threads. No codec needs a native library,
 * which would have to be unpacked into the temporary directory.
 */
final class HeapDecompressors extends DecompressorFactory {
  private static final int ZSTD_FLAGS_INDEX = 4;
  private static final int ZSTD_WINDOW_INDEX = 5;
  private static final int ZSTD_SINGLE_SEGMENT_FLAG = 0x20;

  /** The descriptor of an 8 MB window, the largest that the decompressor accepts. */
  private static final byte ZSTD_MAXIMUM_WINDOW = 13 << 3;

  /** Fills {@code output} and returns the number of bytes written. */
  private interface ArrayCodec {
    long decompress(byte[] input, int offset, int length, byte[] output) throws IOException;
  }

  private record ArrayDecompressor(CompressionCodec codec, ArrayCodec function)
      implements Decompressor {
    @Override
    public byte[] decompress(ByteBuffer input, int outputLength) throws IOException {
      byte[] output = new byte[outputLength];
      if (outputLength > 0) {
        long writtenLength =
            function.decompress(
                input.array(), input.arrayOffset() + input.position(), input.remaining(), output);
        if (writtenLength != outputLength) {
          throw new IOException(
              "a " + codec + " page does not have its declared size of " + outputLength + " bytes");
        }
      }
      return output;
    }

    @Override
    public String getName() {
      return codec.name();
    }
  }

  HeapDecompressors() {
    super(null);
  }

  @Override
  public Decompressor getDecompressor(CompressionCodec codec) {
    return switch (codec) {
      case SNAPPY ->
          new ArrayDecompressor(
              codec,
              (input, offset, length, output) ->
                  new SnappyDecompressor()
                      .decompress(input, offset, length, output, 0, output.length));
      case ZSTD -> new ArrayDecompressor(codec, HeapDecompressors::decompressZstd);
      case GZIP ->
          new ArrayDecompressor(
              codec,
              (input, offset, length, output) ->
                  readStream(
                      new GZIPInputStream(new ByteArrayInputStream(input, offset, length), 8192),
                      output));
      case BROTLI ->
          new ArrayDecompressor(
              codec,
              (input, offset, length, output) ->
                  readStream(
                      new BrotliInputStream(new ByteArrayInputStream(input, offset, length)),
                      output));
      case UNCOMPRESSED, LZ4, LZ4_RAW, LZO -> super.getDecompressor(codec);
    };
  }

  /**
   * Streaming writers declare a larger window at high levels. It is unused, since {@code output}
   * holds the whole page.
   */
  private static int decompressZstd(byte[] input, int offset, int length, byte[] output) {
    if (length > ZSTD_WINDOW_INDEX
        && (input[offset + ZSTD_FLAGS_INDEX] & ZSTD_SINGLE_SEGMENT_FLAG) == 0
        && Byte.toUnsignedInt(input[offset + ZSTD_WINDOW_INDEX]) > ZSTD_MAXIMUM_WINDOW) {
      byte[] frame = Arrays.copyOfRange(input, offset, offset + length);
      frame[ZSTD_WINDOW_INDEX] = ZSTD_MAXIMUM_WINDOW;
      return decompressZstd(frame, 0, length, output);
    }
    return new ZstdDecompressor().decompress(input, offset, length, output, 0, output.length);
  }

  private static int readStream(InputStream stream, byte[] output) throws IOException {
    try (stream) {
      return stream.readNBytes(output, 0, output.length);
    }
  }
}
