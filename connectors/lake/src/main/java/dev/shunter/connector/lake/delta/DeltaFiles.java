package dev.shunter.connector.lake.delta;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.MetadataFiles;
import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.ReadOnlyFileSystemException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Shows Delta Kernel one table, read-only, with exactly the log files of one listing. */
final class DeltaFiles implements FileIO {
  /** Stands for the table's directory, whose real name Kernel would have to escape. */
  static final String TABLE_LOCATION = "table://store/root";

  private final String prefix;
  private final MetadataFiles files;
  private final NavigableMap<String, StoredObject> logObjects = new TreeMap<>();

  DeltaFiles(String prefix, List<StoredObject> objects, MetadataFiles files) {
    this.prefix = prefix;
    this.files = files;
    objects.forEach(
        object ->
            logObjects.put(
                TABLE_LOCATION + "/" + object.path().substring(prefix.length()), object));
  }

  String resolveStorePath(String location) {
    return files.resolvePath(location, TABLE_LOCATION, prefix);
  }

  ParquetFile openParquet(String location) {
    return files.openParquet(findObject(location), ReadScope.createWithoutDeadline());
  }

  @Override
  public CloseableIterator<FileStatus> listFrom(String location) {
    return Utils.toCloseableIterator(
        logObjects.tailMap(location).keySet().stream().map(this::getFileStatus).iterator());
  }

  @Override
  public FileStatus getFileStatus(String location) {
    StoredObject object = findObject(location);
    return FileStatus.of(location, object.size(), object.modifiedMillis());
  }

  @Override
  public String resolvePath(String location) {
    return location;
  }

  @Override
  public InputFile newInputFile(String location, long size) {
    return new InputFile() {
      @Override
      public long length() {
        return size;
      }

      @Override
      public String path() {
        return location;
      }

      @Override
      public SeekableInputStream newStream() throws IOException {
        // This hint may name a checkpoint that is newer than the listing.
        if (location.endsWith("/_last_checkpoint")) {
          throw new FileNotFoundException(location);
        }
        byte[] content = files.readBytes(findObject(location));
        if (location.endsWith(".json")) {
          content =
              VoidColumns.replaceVoidTypes(new String(content, ISO_8859_1)).getBytes(ISO_8859_1);
        }
        return new ContentStream(ByteBuffer.wrap(content));
      }
    };
  }

  @Override
  public Optional<String> getConf(String key) {
    return Optional.empty();
  }

  @Override
  public boolean mkdirs(String location) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public boolean delete(String location) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void copyFileAtomically(String source, String target, boolean canOverwrite) {
    throw new ReadOnlyFileSystemException();
  }

  private StoredObject findObject(String location) {
    return logObjects.get(location) instanceof StoredObject object
        ? object
        : files.describeFile(resolveStorePath(location));
  }

  private static final class ContentStream extends SeekableInputStream {
    private final ByteBuffer content;

    ContentStream(ByteBuffer content) {
      this.content = content;
    }

    @Override
    public long getPos() {
      return content.position();
    }

    @Override
    public void seek(long position) {
      content.position(Math.toIntExact(position));
    }

    @Override
    public void readFully(byte[] buffer, int offset, int length) {
      content.get(buffer, offset, length);
    }

    @Override
    public int read() {
      return content.hasRemaining() ? Byte.toUnsignedInt(content.get()) : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) {
      int count = Math.min(length, content.remaining());
      readFully(buffer, offset, count);
      return count == 0 && length > 0 ? -1 : count;
    }
  }
}
