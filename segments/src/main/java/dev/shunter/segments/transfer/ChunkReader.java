package dev.shunter.segments.transfer;

import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.DataFile;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.file.FileHeader;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.file.StoredFile;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Decodes the chunks of one message of a {@link ChunkWriter}. Never blocks. Not thread-safe. */
public final class ChunkReader {
  private final FileStorage storage;
  private final Function<FileHeader, DataFile> fileResolver;
  private final List<DataFile> files = new ArrayList<>(0);

  ChunkReader(FileStorage storage, Function<FileHeader, DataFile> fileResolver) {
    this.storage = storage;
    this.fileResolver = fileResolver;
  }

  /** Returns a chunk whose file may still be absent. */
  public Chunk readChunk(DataInput input) throws IOException {
    DataFile file = readFile(input);
    int ordinal = input.readUnsignedShort();
    if (ordinal >= file.getChunkCount()) {
      throw new IOException("the file %s has no chunk %d".formatted(file.getId(), ordinal));
    }
    return file.getChunk(ordinal);
  }

  private DataFile readFile(DataInput input) throws IOException {
    int number = input.readInt();
    if (number >= 0 && number < files.size()) {
      return files.get(number);
    }
    try {
      files.add(
          switch (number) {
            case ChunkWriter.INLINE_FILE ->
                new DataFile(StoredFile.wrapBytes(FileHeader.readBytes(input)), storage);
            case ChunkWriter.PULLED_FILE -> fileResolver.apply(FileHeader.readFrom(input));
            default -> throw new IOException("the message has no file %d".formatted(number));
          });
    } catch (DamagedFileException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
    return files.getLast();
  }
}
