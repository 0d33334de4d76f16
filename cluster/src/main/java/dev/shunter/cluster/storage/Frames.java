package dev.shunter.cluster.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The unit of stored files: a payload length, the payload's CRC-32C and the payload. */
public final class Frames {
  private static final int HEADER_SIZE = 2 * Integer.BYTES;

  private Frames() {}

  public static ByteBuffer createFrame(byte[] payload) {
    return ByteBuffer.allocate(HEADER_SIZE + payload.length)
        .putInt(payload.length)
        .putInt(computeChecksum(payload))
        .put(payload)
        .flip();
  }

  /** Consumes the next frame. Returns null, and consumes nothing, if it is absent or damaged. */
  public static byte @Nullable [] readFrame(ByteBuffer input) {
    int start = input.position();
    int length = input.remaining() < HEADER_SIZE ? 0 : input.getInt(start);
    if (length <= 0 || length > input.remaining() - HEADER_SIZE) {
      return null;
    }
    var checksum = new CRC32C();
    checksum.update(input.slice(start + HEADER_SIZE, length));
    if ((int) checksum.getValue() != input.getInt(start + Integer.BYTES)) {
      return null;
    }
    byte[] payload = new byte[length];
    input.position(start + HEADER_SIZE).get(payload);
    return payload;
  }

  /** Returns the offset of the first intact frame after {@code start}, or else {@code end}. */
  static int findNextFrame(byte[] content, int start, int end) {
    ByteBuffer input = ByteBuffer.wrap(content);
    int offset = start + 1;
    while (offset < end && readFrame(input.position(offset)) == null) {
      offset++;
    }
    return offset;
  }

  /** Returns the payload of a frame that ends at {@code end}, or null if it fails its checksum. */
  static byte @Nullable [] readFrameIgnoringLength(byte[] content, int start, int end) {
    byte[] payload = copyPayload(content, start, end);
    return payload.length > 0
            && computeChecksum(payload) == ByteBuffer.wrap(content).getInt(start + Integer.BYTES)
        ? payload
        : null;
  }

  static byte[] copyPayload(byte[] content, int start, int end) {
    return Arrays.copyOfRange(content, Math.min(start + HEADER_SIZE, end), end);
  }

  /** Returns the end of the frame at {@code start} according to its length. */
  static long getDeclaredEnd(byte[] content, int start) {
    long length =
        content.length - start < HEADER_SIZE
            ? 0
            : Integer.toUnsignedLong(ByteBuffer.wrap(content).getInt(start));
    return start + HEADER_SIZE + length;
  }

  public static int computeChecksum(byte[] payload) {
    var checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
