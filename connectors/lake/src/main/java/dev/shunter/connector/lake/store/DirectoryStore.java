package dev.shunter.connector.lake.store;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The files under a local directory. A version is a file's inode and modification time. */
public final class DirectoryStore implements ObjectStore {
  private final String backendName;
  private final Path root;

  public DirectoryStore(String backendName, Path root) {
    this.backendName = backendName;
    this.root = root;
  }

  @Override
  public List<StoredObject> listObjects(String prefix, boolean isRecursive) {
    List<StoredObject> objects = new ArrayList<>();
    try {
      Files.walkFileTree(
          root.resolve(prefix),
          Set.of(FileVisitOption.FOLLOW_LINKS),
          isRecursive ? Integer.MAX_VALUE : 1,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(
                Path directory, BasicFileAttributes attributes) {
              return visitFile(directory, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              if (attributes.isSymbolicLink()) {
                objects.add(describeUnreadable(file, prefix, "the target of the link is missing"));
              } else if (!attributes.isOther()) {
                objects.add(describeFile(file, attributes));
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure)
                throws IOException {
              switch (failure) {
                case NoSuchFileException _ -> {}
                case AccessDeniedException _ when !file.equals(root) ->
                    objects.add(describeUnreadable(file, prefix, "permission denied"));
                case FileSystemLoopException _ ->
                    objects.add(describeUnreadable(file, prefix, "the link forms a cycle"));
                default -> throw failure;
              }
              return FileVisitResult.CONTINUE;
            }
          });
    } catch (IOException e) {
      throw new BackendUnavailableException(
          backendName, "cannot list " + root.resolve(prefix) + ": " + e, e);
    }
    checkHealth();
    objects.sort(Comparator.comparing(StoredObject::path));
    return objects;
  }

  @Override
  public byte[] readRange(StoredObject object, ByteRange range, ReadScope scope) {
    scope.throwIfAborted();
    Path file = root.resolve(object.path());
    ByteBuffer buffer = ByteBuffer.allocate(range.length());
    try (FileChannel channel = FileChannel.open(file)) {
      int readCount = 0;
      while (buffer.hasRemaining() && readCount >= 0) {
        readCount = channel.read(buffer, range.start() + buffer.position());
      }
      // The check follows the read, so that it also detects a write during the read.
      if (buffer.hasRemaining()
          || (!object.isImmutable()
              && !describeFile(file, Files.readAttributes(file, BasicFileAttributes.class))
                  .equals(object))) {
        throw object.createMissingError(backendName);
      }
      return buffer.array();
    } catch (NoSuchFileException _) {
      throw object.createMissingError(backendName);
    } catch (AccessDeniedException e) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "cannot read \"%s\" of backend \"%s\": permission denied"
              .formatted(object.path(), backendName),
          e);
    } catch (IOException e) {
      scope.throwIfAborted();
      throw new BackendUnavailableException(backendName, "cannot read " + file + ": " + e, e);
    }
  }

  @Override
  public boolean hasDirectoryVersions() {
    return true;
  }

  @Override
  public boolean hasPartialWrites() {
    return true;
  }

  @Override
  public void checkHealth() {
    if (!Files.isDirectory(root)) {
      throw new BackendUnavailableException(backendName, root + " is not a directory", null);
    }
  }

  @Override
  public void close() {}

  private StoredObject describeFile(Path file, BasicFileAttributes attributes) {
    return new StoredObject(
        formatPath(file, attributes.isDirectory()),
        attributes.isDirectory() ? 0 : attributes.size(),
        attributes.fileKey() + "@" + attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS),
        attributes.lastModifiedTime().toMillis());
  }

  /** The listed {@code prefix} itself is a directory if its name says so, whatever is accessible. */
  private StoredObject describeUnreadable(Path file, String prefix, String reason) {
    return new StoredObject(file.equals(root.resolve(prefix)) ? prefix : formatPath(file, Files.isDirectory(file)), -1, reason, 0);
  }

  private String formatPath(Path file, boolean isDirectory) {
    return root.relativize(file) + (isDirectory && !file.equals(root) ? "/" : "");
  }
}
