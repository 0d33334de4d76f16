package org.apache.ratis.server.storage;

import dev.shunter.cluster.storage.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * The file with a Ratis server's term and vote. Ratis's own implementation renames its temporary
 * file over this one even after a failed write, and has no extension point.
 */
public final class TermFile extends RaftStorageMetadataFileImpl {
  private static final String TERM_KEY = "term";
  private static final String VOTE_KEY = "votedFor";

  private final Path file;
  private final Consumer<IOException> failureHandler;
  private RaftStorageMetadata stored;

  private TermFile(Path file, RaftStorageMetadata stored, Consumer<IOException> failureHandler) {
    super(file.toFile());
    this.file = file;
    this.stored = stored;
    this.failureHandler = failureHandler;
  }

  /**
   * Makes {@code storage} write the file atomically, and report failed writes to {@code
   * failureHandler}.
   */
  @SuppressWarnings("unchecked")
  public static void replaceWriter(RaftStorage storage, Consumer<IOException> failureHandler)
      throws IOException {
    Path file = ((RaftStorageImpl) storage).getStorageDir().getMetaFile().toPath();
    var writer = new TermFile(file, storage.getMetadataFile().getMetadata(), failureHandler);
    ((AtomicReference<RaftStorageMetadataFileImpl>)
            readField(readField(storage, "metaFile"), "ref"))
        .set(writer);
  }

  private static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no field " + name, e);
    }
  }

  /** Returns the stored term, or empty if {@code file} is missing or malformed. */
  public static OptionalLong readTerm(Path file) throws IOException {
    if (Files.notExists(file)) {
      return OptionalLong.empty();
    }
    var properties = new Properties();
    try {
      properties.load(new ByteArrayInputStream(Files.readAllBytes(file)));
      return properties.containsKey(VOTE_KEY)
          ? OptionalLong.of(Long.parseLong(properties.getProperty(TERM_KEY)))
          : OptionalLong.empty();
    } catch (IllegalArgumentException _) {
      return OptionalLong.empty();
    }
  }

  public static void writeFile(Path file, RaftStorageMetadata metadata) throws IOException {
    var properties = new Properties();
    properties.setProperty(TERM_KEY, Long.toString(metadata.getTerm()));
    properties.setProperty(VOTE_KEY, metadata.getVotedFor().toString());
    var output = new ByteArrayOutputStream();
    properties.store(output, null);
    DurableFiles.writeFile(file, ByteBuffer.wrap(output.toByteArray()));
  }

  @Override
  public synchronized RaftStorageMetadata getMetadata() {
    return stored;
  }

  @Override
  public synchronized void persist(RaftStorageMetadata metadata) throws IOException {
    if (metadata.equals(stored)) {
      return;
    }
    try {
      writeFile(file, metadata);
    } catch (IOException e) {
      failureHandler.accept(e);
      throw e;
    }
    stored = metadata;
  }
}
