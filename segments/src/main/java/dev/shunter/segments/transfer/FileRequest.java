package dev.shunter.segments.transfer;

import com.google.common.hash.HashCode;
import com.google.common.io.ByteStreams;
import dev.shunter.segments.file.FileHeader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;

/** What one planner asks of another. A file is named only by its SHA-256, never by a path. */
sealed interface FileRequest {
  int BLOCK_BYTE_COUNT = 256 << 10;

  /**
   * Asks for the block at {@code offset}.
   *
   * @param mayWait whether the peer should wait for a file that it is about to get
   */
  record Read(HashCode id, int offset, boolean mayWait) implements FileRequest {
    /** Begins a response with the block. */
    static final byte BLOCK = 0;

    /** The response of a peer that is still pulling the file. */
    static final byte PENDING = 1;
  }

  /** Reports that the peer has sent wrong bytes, so that it checks its own. */
  record Verify(HashCode id) implements FileRequest {}

  /** Announces a file that a version will list. Answered once the peer has it, or will not. */
  record Prefetch(FileHeader header) implements FileRequest {}

  static FileRequest decodeRequest(byte[] bytes) throws IOException {
    DataInput input = new DataInputStream(new ByteArrayInputStream(bytes));
    int tag = input.readByte();
    return switch (tag) {
      case 'R' -> new Read(FileHeader.readId(input), input.readInt(), input.readBoolean());
      case 'V' -> new Verify(FileHeader.readId(input));
      case 'P' -> new Prefetch(FileHeader.readFrom(input));
      default -> throw new IOException("the request tag %d is unknown".formatted(tag));
    };
  }

  default byte[] encodeRequest() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutput output = ByteStreams.newDataOutput(bytes);
    try {
      switch (this) {
        case Read(HashCode id, int offset, boolean mayWait) -> {
          output.writeByte('R');
          output.write(id.asBytes());
          output.writeInt(offset);
          output.writeBoolean(mayWait);
        }
        case Verify(HashCode id) -> {
          output.writeByte('V');
          output.write(id.asBytes());
        }
        case Prefetch(FileHeader header) -> {
          output.writeByte('P');
          header.writeTo(output);
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }
}
