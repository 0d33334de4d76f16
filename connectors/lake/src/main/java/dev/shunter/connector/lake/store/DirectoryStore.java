package dev.shunter.connector.lake.store;

import static java.util.Objects.requireNonNull;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.SnapshotChangedException;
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
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The files under a local directory. A version is a file's inode, modification time and change
 * time.
 */
public final class DirectoryStore implements ObjectStore {
  /** Linux advances file times with the timer tick, which is at most 10 ms. */
  static final Duration TIME_RESOLUTION = Duration.ofMillis(20);

  /** For a file system whose times are whole seconds. */
  private static final Duration COARSE_TIME_RESOLUTION = Duration.ofSeconds(2);

  /** The longest pause between two writes of a writer that {@link OpenWriters} cannot see. */
  private static final Duration WRITER_PAUSE = Duration.ofSeconds(2);

  private static final Duration WRITER_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

  /** Each thread keeps a native buffer of the length of its longest read. */
  private static final int MAXIMUM_READ_LENGTH = 256 << 10;

  private static final int MAXIMUM_REREAD_COUNT = 100;

  private final String backendName;
  private final Path root;
  private final FileSystemCalls calls;
  private final OpenWriters openWriters = new OpenWriters();

  public DirectoryStore(String backendName, Path root) {
    this.backendName = backendName;
    this.root = root;
    calls = new FileSystemCalls(backendName);
  }

  @Override
  public List<StoredObject> listObjects(String prefix, boolean isRecursive) {
    return calls.runCall(
        SILENCE_TIMEOUT,
        ReadScope.createWithoutDeadline(),
        progressListener -> walkDirectory(prefix, isRecursive, progressListener));
  }

  private List<StoredObject> walkDirectory(
      String prefix, boolean isRecursive, Runnable progressListener) {
    List<StoredObject> objects = new ArrayList<>();
    Set<Path> changedDirectories = new HashSet<>();
    try {
      Files.walkFileTree(
          root.resolve(prefix),
          Set.of(FileVisitOption.FOLLOW_LINKS),
          isRecursive ? Integer.MAX_VALUE : 1,
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes)
                throws IOException {
              return visitFile(directory, attributes);
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
                throws IOException {
              progressListener.run();
              if (attributes.isSymbolicLink()) {
                objects.add(describeUnreadable(file, prefix, "the target of the link is missing"));
              } else if (!attributes.isOther()) {
                try {
                  objects.add(describeFile(file, attributes));
                } catch (IOException e) {
                  return visitFileFailed(file, e);
                }
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure)
                throws IOException {
              switch (failure) {
                case NoSuchFileException _ -> {
                  if (!file.equals(root.resolve(prefix))) {
                    changedDirectories.add(requireNonNull(file.getParent()));
                  }
                }
                case AccessDeniedException _ when !file.equals(root) ->
                    objects.add(describeUnreadable(file, prefix, "permission denied"));
                case FileSystemLoopException _ ->
                    objects.add(describeUnreadable(file, prefix, "the link forms a cycle"));
                default -> throw failure;
              }
              return FileVisitResult.CONTINUE;
            }
          });
      for (Path directory : changedDirectories) {
        addSuccessors(directory, objects, progressListener);
      }
    } catch (IOException e) {
      throw new BackendUnavailableException(
          backendName, "cannot list " + root.resolve(prefix) + ": " + e, e);
    }
    requireRoot();
    objects.sort(Comparator.comparing(StoredObject::path));
    return objects;
  }

  /**
   * Adds the files of {@code directory} that {@code objects} lacks. One of them may have replaced a
   * file that vanished after the directory was read.
   */
  private void addSuccessors(
      Path directory, List<StoredObject> objects, Runnable progressListener) {
    Set<String> paths = objects.stream().map(StoredObject::path).collect(Collectors.toSet());
    boolean hasMissedFile = true;
    for (int round = 0; hasMissedFile && round < MAXIMUM_REREAD_COUNT; round++) {
      hasMissedFile = false;
      for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
        progressListener.run();
        Path file = directory.resolve(name);
        try {
          if (paths.add(formatPath(file, false))
              && Files.readAttributes(file, BasicFileAttributes.class)
                  instanceof BasicFileAttributes attributes
              && attributes.isRegularFile()) {
            objects.add(describeFile(file, attributes));
          }
        } catch (IOException _) {
          paths.remove(formatPath(file, false));
          hasMissedFile = true;
        }
      }
    }
  }

  @Override
  public byte[] readRange(StoredObject object, ByteRange range, ReadScope scope) {
    if (PinnedContents.isPinned(object)) {
      return scope.getPinnedContents().readRange(object, range);
    }
    return calls.runCall(
        SILENCE_TIMEOUT,
        scope,
        progressListener -> readFile(object, range, scope, progressListener));
  }

  /** {@code chmod} and {@code chown} change a version, unless it comes from a table's log. */
  @Override
  public boolean hasVersionedRights(StoredObject object) {
    return !object.isImmutable();
  }

  @Override
  public boolean mayHaveOutdatedFooter(StoredObject object, ReadScope scope) {
    return !object.isImmutable()
        && !PinnedContents.isPinned(object)
        && !isCreatedAfter(
            object, FileVersion.parseVersion(object).modificationTime().minus(WRITER_PAUSE), scope);
  }

  @Override
  public StoredObject pinObject(StoredObject object, ReadScope scope) {
    return scope.getPinnedContents().pinObject(object, this, scope);
  }

  /**
   * Tests whether the last change of {@code object} may be one of several writes over older
   * content. That is not so if it was a rename and the file has no writer, or if the file is new. A
   * later read verifies the version.
   */
  boolean mayBeOverwrittenInPlace(StoredObject object, ReadScope scope) {
    FileVersion version = FileVersion.parseVersion(object);
    return !isCreatedWithin(object, TIME_RESOLUTION, scope)
        && (version.isLastChangeWrite() || hasWriter(object, version, scope));
  }

  private boolean hasWriter(StoredObject object, FileVersion version, ReadScope scope) {
    return !openWriters.isKnownClosed(version)
        && calls.runCall(
            SILENCE_TIMEOUT,
            scope,
            _ -> openWriters.hasWriter(root.resolve(object.path()), version));
  }

  /**
   * Waits until no visible process has the file open for writing. An overwrite of an older file
   * also needs {@link #WRITER_PAUSE} without a change. A file that a writer has just created is
   * exempt from that, since a rename within one timer tick looks like a write.
   */
  @Override
  public void awaitCompleteContent(StoredObject object, ReadScope scope) {
    if (object.isImmutable() || PinnedContents.isPinned(object)) {
      return;
    }
    FileVersion version = FileVersion.parseVersion(object);
    if (version.isNewerThan(WRITER_PAUSE)) {
      if (isCreatedWithin(object, TIME_RESOLUTION, scope)) {
        return;
      }
      if (version.isLastChangeWrite() && !isCreatedWithin(object, WRITER_PAUSE, scope)) {
        waitWhile(() -> version.isNewerThan(WRITER_PAUSE), scope);
      }
    }
    waitWhile(
        () -> {
          boolean hasWriter = hasWriter(object, version, scope);
          if (hasWriter && !version.isNewerThan(WRITER_TIMEOUT)) {
            throw SnapshotChangedException.createNonRetryable(
                backendName,
                "\"%s\" is still open for writing, so it may be half overwritten; close it, or write under a name that starts with _, and then rename the file"
                    .formatted(object.path()));
          }
          return hasWriter;
        },
        scope);
  }

  private static void waitWhile(BooleanSupplier condition, ReadScope scope) {
    while (condition.getAsBoolean()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      scope.throwIfAborted();
    }
  }

  /**
   * Tests whether the file's birth precedes the change time of {@code object} by less than {@code
   * duration}.
   */
  private boolean isCreatedWithin(StoredObject object, Duration duration, ReadScope scope) {
    return isCreatedAfter(
        object, FileVersion.parseVersion(object).changeTime().minus(duration), scope);
  }

  private boolean isCreatedAfter(StoredObject object, Instant time, ReadScope scope) {
    Path file = root.resolve(object.path());
    return calls.runCall(
        SILENCE_TIMEOUT,
        scope,
        _ -> {
          try {
            return Files.readAttributes(file, BasicFileAttributes.class)
                    .creationTime()
                    .toInstant()
                    .isAfter(time)
                && hasBirthTime(requireNonNull(file.getParent()));
          } catch (IOException _) {
            // The read of the file reports the failure.
            return false;
          }
        });
  }

  /** Java reports the modification time instead if the file system records no birth time. */
  private static boolean hasBirthTime(Path directory) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(directory, BasicFileAttributes.class);
    return !attributes.creationTime().equals(attributes.lastModifiedTime());
  }

  private byte[] readFile(
      StoredObject object, ByteRange range, ReadScope scope, Runnable progressListener) {
    scope.throwIfAborted();
    Path file = root.resolve(object.path());
    ByteBuffer buffer = ByteBuffer.allocate(range.length());
    try (FileChannel channel = FileChannel.open(file)) {
      int readCount = 0;
      while (buffer.position() < range.length() && readCount >= 0) {
        buffer.limit(
            buffer.position() + Math.min(MAXIMUM_READ_LENGTH, range.length() - buffer.position()));
        readCount = channel.read(buffer, range.start() + buffer.position());
        progressListener.run();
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
  public boolean hasLinks() {
    return true;
  }

  @Override
  public boolean hasPartialWrites() {
    return true;
  }

  @Override
  public long getLastResponseNanos() {
    return calls.getLastResponseNanos();
  }

  @Override
  public void checkHealth() {
    var _ =
        calls.runCall(
            Connector.HEALTH_TIMEOUT,
            ReadScope.createWithoutDeadline(),
            _ -> {
              requireRoot();
              return true;
            });
  }

  private void requireRoot() {
    if (!Files.isDirectory(root)) {
      throw new BackendUnavailableException(backendName, root + " is not a directory", null);
    }
  }

  @Override
  public void close() {
    calls.close();
  }

  @Override
  public boolean hasStableVersion(StoredObject object) {
    if (object.isImmutable() || PinnedContents.isPinned(object) || object.size() < 0) {
      return true;
    }
    FileVersion version = FileVersion.parseVersion(object);
    return !version.isNewerThan(
        version.changeTime().getNano() == 0 ? COARSE_TIME_RESOLUTION : TIME_RESOLUTION);
  }

  /**
   * Unlike the modification time, the change time cannot be restored by {@code cp -p} or {@code
   * tar}.
   */
  private static Instant readChangeTime(Path file) throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant();
  }

  private StoredObject describeFile(Path file, BasicFileAttributes attributes) throws IOException {
    return new StoredObject(
        formatPath(file, attributes.isDirectory()),
        attributes.isDirectory() ? 0 : attributes.size(),
        new FileVersion(
                String.valueOf(attributes.fileKey()),
                attributes.lastModifiedTime().toInstant(),
                readChangeTime(file))
            .formatVersion(),
        attributes.lastModifiedTime().toMillis());
  }

  /**
   * The listed {@code prefix} itself is a directory if its name says so, whatever is accessible.
   */
  private StoredObject describeUnreadable(Path file, String prefix, String reason) {
    return new StoredObject(
        file.equals(root.resolve(prefix)) ? prefix : formatPath(file, Files.isDirectory(file)),
        -1,
        reason,
        0);
  }

  private String formatPath(Path file, boolean isDirectory) {
    return root.relativize(file) + (isDirectory && !file.equals(root) ? "/" : "");
  }
}
