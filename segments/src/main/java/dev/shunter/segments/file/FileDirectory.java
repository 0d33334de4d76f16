package dev.shunter.segments.file;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.ref.Cleaner;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory of the mapped files, each of which is named by its SHA-256. It is created for the
 * first file. Thread-safe.
 */
final class FileDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileDirectory.class);
  private static final Cleaner CLEANER = Cleaner.create();

  /** Makes backup programs skip the directory; see https://bford.info/cachedir/. */
  private static final String CACHE_TAG = "Signature: 8a477f597d28d172789f06886806bc55\n";

  private static final String CACHE_TAG_NAME = "CACHEDIR.TAG";

  /** The SHA-256 of the content, which for a record follows that of its key. */
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{64}\\.)?[0-9a-f]{64}");

  /** Linux allows a process 65,530 mappings by default, and the JVM fails without some of them. */
  private static final int MAXIMUM_MAPPING_COUNT = 30_000;

  private final Path path;
  private final Path partialPath;
  private final Executor deleter;

  /** The bytes of all files that are mapped, inherited or being written. */
  private final AtomicLong occupiedByteCount = new AtomicLong();

  /** The bytes of the deleted files among them, which the file system has not yet freed. */
  private final AtomicLong deletedByteCount = new AtomicLong();

  private final AtomicInteger mappingCount = new AtomicInteger();

  /** Equal files share a name, which is deleted with the last of them. */
  private final SetMultimap<String, DiskEntry> entriesByName = HashMultimap.create();

  /** The files of an earlier process, whose content is unverified. */
  private final SequencedMap<String, Long> inheritedByteCountsByName = new LinkedHashMap<>();

  private volatile long inheritedByteCount;
  private @Nullable WatchService watcher;
  private boolean hasSavedRecord;
  private boolean isClosed;

  FileDirectory(Path path, Executor deleter) {
    this.path = path;
    this.deleter = deleter;
    partialPath = path.resolve("partial");
  }

  Path getPath() {
    return path;
  }

  long getOccupiedByteCount() {
    return occupiedByteCount.get();
  }

  long getDeletedByteCount() {
    return deletedByteCount.get();
  }

  long getInheritedByteCount() {
    return inheritedByteCount;
  }

  boolean canMapFile() {
    return mappingCount.get() < MAXIMUM_MAPPING_COUNT;
  }

  /**
   * Reserves {@code byteCount} unless the files would then exceed {@code byteLimit}. Inherited
   * files are deleted for that.
   */
  boolean reserveBytes(long byteCount, long byteLimit) {
    while (inheritedByteCount > 0
        && byteLimit > 0
        && occupiedByteCount.get() + byteCount > byteLimit) {
      deleteInheritedFile();
    }
    if (occupiedByteCount.addAndGet(byteCount) > byteLimit || !canMapFile()) {
      releaseBytes(byteCount);
      return false;
    }
    return true;
  }

  void releaseBytes(long byteCount) {
    occupiedByteCount.addAndGet(-byteCount);
  }

  /** Creates an empty file that only its owner can read. */
  synchronized Path createPartialFile() throws IOException {
    prepareDirectory();
    return Files.createTempFile(partialPath, null, null);
  }

  /** Names and maps a complete partial file, which takes over {@code byteCount} reserved bytes. */
  StoredFile addFile(Path partialFile, HashCode id, long byteCount) throws IOException {
    Arena arena = Arena.ofAuto();
    ByteBuffer bytes;
    try (FileChannel channel = FileChannel.open(partialFile)) {
      bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, arena).asByteBuffer();
    }
    PageAdvice.RANDOM.adviseRange(bytes, 0, bytes.capacity());
    DiskEntry entry = new DiskEntry(this, id, byteCount);
    synchronized (this) {
      Files.move(partialFile, path.resolve(id.toString()), StandardCopyOption.ATOMIC_MOVE);
      entriesByName.put(id.toString(), entry);
    }
    mappingCount.incrementAndGet();
    CLEANER.register(arena.scope(), () -> releaseMapping(entry));
    return new StoredFile(bytes, entry);
  }

  /** Registers the complete files of an earlier process, and deletes all else. */
  synchronized void inheritFiles() {
    if (!Files.isDirectory(path)) {
      return;
    }
    try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
      for (Path child : children) {
        String name = child.getFileName().toString();
        if (FILE_NAME.matcher(name).matches()
            && Files.isRegularFile(child, LinkOption.NOFOLLOW_LINKS)
            && Files.size(child) > 0) {
          inheritedByteCountsByName.put(name, Files.size(child));
          inheritedByteCount += Files.size(child);
        } else if (!name.equals(CACHE_TAG_NAME)) {
          MoreFiles.deleteRecursively(child, RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
    } catch (IOException | DirectoryIteratorException failure) {
      LOGGER.warn("Could not list the copies in {}: {}", path, failure.toString());
    }
    occupiedByteCount.addAndGet(inheritedByteCount);
  }

  /** Maps an inherited file, or deletes it and returns null if its SHA-256 is not {@code id}. */
  @Nullable StoredFile claimFile(HashCode id) {
    StoredFile file;
    synchronized (this) {
      String name = id.toString();
      long byteCount = inheritedByteCountsByName.getOrDefault(name, 0L);
      // A new file may have taken the name.
      if (byteCount == 0 || byteCount > Integer.MAX_VALUE || entriesByName.containsKey(name)) {
        return null;
      }
      try {
        prepareDirectory();
        file = addFile(path.resolve(name), id, byteCount);
      } catch (IOException failure) {
        LOGGER.warn("Could not open {} in {}: {}", name, path, failure.toString());
        return null;
      }
      inheritedByteCountsByName.remove(name);
      inheritedByteCount -= byteCount;
    }
    try {
      file.verifyId();
      return file;
    } catch (DamagedFileException _) {
      file.deleteFile();
      return null;
    }
  }

  synchronized boolean hasRecords() {
    return hasSavedRecord
        || inheritedByteCountsByName.keySet().stream().anyMatch(name -> name.contains("."));
  }

  synchronized void saveRecord(String key, byte[] content) throws IOException {
    Files.move(
        Files.write(createPartialFile(), content),
        path.resolve(computeRecordPrefix(key) + Hashing.sha256().hashBytes(content)),
        StandardCopyOption.ATOMIC_MOVE);
    hasSavedRecord = true;
  }

  synchronized List<byte[]> takeRecords(String key) {
    String prefix = computeRecordPrefix(key);
    List<byte[]> records = new ArrayList<>();
    for (String name : List.copyOf(inheritedByteCountsByName.keySet())) {
      if (name.startsWith(prefix)) {
        try {
          byte[] content = Files.readAllBytes(path.resolve(name));
          if (name.equals(prefix + Hashing.sha256().hashBytes(content))) {
            records.add(content);
          }
        } catch (IOException failure) {
          LOGGER.warn("Could not read {} in {}: {}", name, path, failure.toString());
        }
        deleteInheritedFile(name);
      }
    }
    return records;
  }

  synchronized void deleteInheritedFiles() {
    while (inheritedByteCount > 0) {
      deleteInheritedFile();
    }
  }

  /** Does no I/O on the calling thread, which may hold a table's lock. */
  void deleteFile(DiskEntry entry) {
    deleter.execute(() -> unlinkFile(entry));
  }

  /** Deletes the directory's content, of this process or an earlier one. */
  synchronized void deleteContent() {
    deleteInheritedFiles();
    try {
      if (Files.exists(path)) {
        MoreFiles.deleteDirectoryContents(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException failure) {
      LOGGER.warn("Could not delete the copies in {}: {}", path, failure.toString());
    }
  }

  synchronized void close(boolean keepsFiles) {
    isClosed = true;
    try {
      stopWatcher();
    } catch (IOException failure) {
      LOGGER.warn("Could not stop watching {}: {}", path, failure.toString());
    }
    if (!keepsFiles) {
      deleteContent();
    }
  }

  private void prepareDirectory() throws IOException {
    if (isClosed) {
      throw new IOException(path + " is closed");
    }
    if (watcher == null || !Files.isDirectory(partialPath)) {
      createDirectory();
    }
  }

  private synchronized void deleteInheritedFile() {
    if (inheritedByteCountsByName.firstEntry() instanceof Map.Entry<String, Long> file) {
      deleteInheritedFile(file.getKey());
    }
  }

  private synchronized void deleteInheritedFile(String name) {
    long byteCount = Objects.requireNonNull(inheritedByteCountsByName.remove(name));
    inheritedByteCount -= byteCount;
    releaseBytes(byteCount);
    deleteUnusedName(name);
  }

  private static String computeRecordPrefix(String key) {
    return Hashing.sha256().hashUnencodedChars(key) + ".";
  }

  private void createDirectory() throws IOException {
    stopWatcher();
    Files.createDirectories(partialPath);
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    Files.move(
        Files.writeString(Files.createTempFile(partialPath, null, null), CACHE_TAG),
        path.resolve(CACHE_TAG_NAME),
        StandardCopyOption.ATOMIC_MOVE);
    WatchService service = path.getFileSystem().newWatchService();
    try {
      path.register(service, StandardWatchEventKinds.ENTRY_MODIFY);
    } catch (IOException failure) {
      service.close();
      throw failure;
    }
    watcher = service;
    Thread.ofPlatform().name("copy-watcher").daemon().start(() -> watchFiles(service));
  }

  private void stopWatcher() throws IOException {
    if (watcher != null) {
      watcher.close();
      watcher = null;
    }
  }

  /** A mapping shows what another process writes, also after its checksum has been verified. */
  private void watchFiles(WatchService service) {
    try {
      while (true) {
        WatchKey key = service.take();
        key.pollEvents().forEach(this::markModifiedFiles);
        key.reset();
      }
    } catch (ClosedWatchServiceException | InterruptedException _) {
      // The directory is closed.
    }
  }

  private synchronized void markModifiedFiles(WatchEvent<?> event) {
    (event.context() instanceof Path name
            ? entriesByName.get(name.toString())
            : entriesByName.values())
        .forEach(entry -> entry.markDamaged("another process has modified it"));
  }

  private synchronized void unlinkFile(DiskEntry entry) {
    String name = entry.getId().toString();
    if (!entriesByName.remove(name, entry)) {
      return;
    }
    deletedByteCount.addAndGet(entry.getByteCount());
    deleteUnusedName(name);
  }

  /** After {@link #close}, the name may belong to the next process. */
  private void deleteUnusedName(String name) {
    try {
      if (!isClosed && !entriesByName.containsKey(name)) {
        Files.deleteIfExists(path.resolve(name));
      }
    } catch (IOException failure) {
      LOGGER.warn("Could not delete {} in {}: {}", name, path, failure.toString());
    }
  }

  private void releaseMapping(DiskEntry entry) {
    unlinkFile(entry);
    deletedByteCount.addAndGet(-entry.getByteCount());
    releaseBytes(entry.getByteCount());
    mappingCount.decrementAndGet();
  }
}
