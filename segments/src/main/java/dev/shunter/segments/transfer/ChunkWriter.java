package dev.shunter.segments.transfer;

import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.DataFile;
import dev.shunter.segments.file.FileHeader;
import dev.shunter.segments.file.FileOutput;
import dev.shunter.segments.file.StoredFile;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Encodes the chunks of one message, for one {@link ChunkReader}. A chunk is the number of its file
 * in the message, and its ordinal. A file's first chunk is preceded by the file's bytes if that is
 * small, and otherwise by its header. Not thread-safe.
 */
public final class ChunkWriter {
  static final int INLINE_FILE = -1;
  static final int PULLED_FILE = -2;

  /** Queries are waiting for the rows of changes, and no offer has preceded their file. */
  private static final int MAXIMUM_INLINE_CHANGE_BYTE_COUNT = 4 << 20;

  private final Map<DataFile, Integer> numbersByFile = new HashMap<>(2);

  public void writeChunk(Chunk chunk, DataOutput output) throws IOException {
    DataFile file = chunk.getFile();
    StoredFile bytes = file.getBytes();
    if (numbersByFile.putIfAbsent(file, numbersByFile.size()) instanceof Integer number) {
      output.writeInt(number);
    } else if (bytes.isOnHeap()
        && bytes.getByteCount()
            < (file.isBulk()
                ? FileOutput.MINIMUM_DISK_BYTE_COUNT
                : MAXIMUM_INLINE_CHANGE_BYTE_COUNT)) {
      output.writeInt(INLINE_FILE);
      FileHeader.writeBytes(bytes.getBuffer().array(), output);
    } else {
      output.writeInt(PULLED_FILE);
      file.createHeader(new BitSet()).writeTo(output);
    }
    output.writeShort(chunk.getOrdinal());
  }
}
