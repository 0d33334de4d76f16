package dev.shunter.cluster.storage;

import java.nio.ByteBuffer;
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

  /** Returns whether the unreadable frame at {@code start} can result from an interrupted write. */
  static boolean isTorn(byte[] content, int start) {
    long length =
        content.length - start < HEADER_SIZE
            ? 0
            : Integer.toUnsignedLong(ByteBuffer.wrap(content).getInt(start));
    return TornWrites.isIncomplete(content, start, start + HEADER_SIZE + length);
  }

  public static int computeChecksum(byte[] payload) {
    var checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
