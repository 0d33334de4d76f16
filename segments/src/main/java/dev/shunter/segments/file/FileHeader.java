package dev.shunter.segments.file;

import com.google.common.hash.HashCode;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;

/**
 * What a replica knows of a file without its bytes. No component is ever modified.
 *
 * @param id the SHA-256 of the bytes
 * @param instanceId distinguishes files with the same {@code id}
 * @param footer wraps a whole array with the end of the file, which has the chunks' bounds
 * @param indexedColumns those that a replica should index
 */
public record FileHeader(
    HashCode id, long instanceId, int byteCount, ByteBuffer footer, BitSet indexedColumns) {
  private static final int ID_BYTE_COUNT = 32;

  public static FileHeader readFrom(DataInput input) throws IOException {
    return new FileHeader(
        readId(input),
        input.readLong(),
        readByteCount(input),
        ByteBuffer.wrap(readBytes(input)),
        BitSet.valueOf(readBytes(input)));
  }

  public void writeTo(DataOutput output) throws IOException {
    output.write(id.asBytes());
    output.writeLong(instanceId);
    output.writeInt(byteCount);
    writeBytes(footer.array(), output);
    writeBytes(indexedColumns.toByteArray(), output);
  }

  public static HashCode readId(DataInput input) throws IOException {
    byte[] id = new byte[ID_BYTE_COUNT];
    input.readFully(id);
    return HashCode.fromBytes(id);
  }

  public static void writeBytes(byte[] bytes, DataOutput output) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  public static byte[] readBytes(DataInput input) throws IOException {
    byte[] bytes = new byte[readByteCount(input)];
    input.readFully(bytes);
    return bytes;
  }

  private static int readByteCount(DataInput input) throws IOException {
    int byteCount = input.readInt();
    if (byteCount < 0) {
      throw new IOException("byteCount %d is negative".formatted(byteCount));
    }
    return byteCount;
  }
}
