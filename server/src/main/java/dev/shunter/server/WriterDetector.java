package dev.shunter.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the files that a process has modified and not yet closed, with Linux's inotify. {@link
 * java.nio.file.WatchService} does not report a close. Thread-safe.
 */
final class WriterDetector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterDetector.class);
  private static final int IN_NONBLOCK = 0x800;
  private static final int IN_CLOEXEC = 0x80000;
  private static final int IN_MODIFY = 0x2;
  private static final int IN_CLOSE_WRITE = 0x8;
  private static final int IN_CLOSE_NOWRITE = 0x10;
  private static final int IN_OPEN = 0x20;
  private static final int IN_MOVED_TO = 0x80;
  private static final int IN_DELETE = 0x200;
  private static final int IN_Q_OVERFLOW = 0x4000;
  private static final int IN_EXCL_UNLINK = 0x4000000;
  private static final int COMPLETION_EVENTS = IN_CLOSE_WRITE | IN_MOVED_TO | IN_DELETE;
  private static final int WATCH_MASK =
      IN_MODIFY | IN_OPEN | IN_CLOSE_NOWRITE | COMPLETION_EVENTS | IN_EXCL_UNLINK;
  private static final int EVENT_HEADER_BYTE_COUNT = 16;
  private static final int BUFFER_BYTE_COUNT = 16 << 10;

  /** The functions of the C library, which are linked at their first use. */
  private static final class Inotify {
    static final MethodHandle INIT =
        linkFunction("inotify_init1", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    static final MethodHandle ADD_WATCH =
        linkFunction(
            "inotify_add_watch", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle READ =
        linkFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
    static final MethodHandle CLOSE =
        linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
  }

  /** A file of a watched directory, or with an empty {@code name} a watched file. */
  private record EventSource(long watchId, String name) {}

  private static final class FileState {
    int openCount;
    boolean isBeingWritten;
  }

  private final Map<EventSource, FileState> states = new HashMap<>();

  /** The hash of each file's latest content that had no writer. */
  private final Map<Path, HashCode> completeHashes = new HashMap<>();

  private int descriptor = -1;

  synchronized void startWatching() {
    if (System.getProperty("os.name").equals("Linux")) {
      descriptor = (int) callFunction(Inotify.INIT, IN_NONBLOCK | IN_CLOEXEC);
      if (descriptor < 0) {
        LOGGER.warn("Cannot detect half-written files; raise fs.inotify.max_user_instances");
      }
    }
  }

  /** Returns one of {@code files} that is being written, and watches all of them from now on. */
  synchronized @Nullable Path findOpenFile(Iterable<Path> files) {
    if (descriptor < 0) {
      return null;
    }
    Map<Path, HashCode> hashes = hashFiles(files);
    readEvents();
    Map<EventSource, FileState> previousStates = Map.copyOf(states);
    states.clear();
    Path openFile = null;
    for (Path file : files) {
      boolean isBeingWritten = false;
      for (EventSource source : addWatches(file)) {
        FileState state = previousStates.getOrDefault(source, new FileState());
        states.put(source, state);
        isBeingWritten |= state.isBeingWritten;
      }
      // A change of the file's time while a reader has it open gives the same events as a write.
      if (!isBeingWritten) {
        completeHashes.compute(file, (_, _) -> hashes.get(file));
      } else if (!(hashFile(file) instanceof HashCode hash
          && hash.equals(completeHashes.get(file)))) {
        openFile = file;
      }
    }
    return openFile;
  }

  private static Map<Path, HashCode> hashFiles(Iterable<Path> files) {
    Map<Path, HashCode> hashes = new HashMap<>();
    files.forEach(file -> hashes.compute(file, (_, _) -> hashFile(file)));
    return hashes;
  }

  private static @Nullable HashCode hashFile(Path file) {
    try {
      return Files.isRegularFile(file) ? MoreFiles.asByteSource(file).hash(Hashing.sha256()) : null;
    } catch (IOException _) {
      return null;
    }
  }

  /** Only the directory reports a new file, and only the file a write through another mount. */
  private List<EventSource> addWatches(Path file) {
    Path target = file.toAbsolutePath();
    try (Arena arena = Arena.ofConfined()) {
      try {
        target = Files.isSymbolicLink(file) ? file.toRealPath() : target;
      } catch (IOException exception) {
        LOGGER.debug("The link {} has no target", file, exception);
      }
      return List.of(
          new EventSource(addWatch(arena, target), ""),
          new EventSource(
              addWatch(arena, target.resolveSibling(".")), String.valueOf(target.getFileName())));
    }
  }

  private long addWatch(Arena arena, Path path) {
    return callFunction(
        Inotify.ADD_WATCH, descriptor, arena.allocateFrom(path.toString()), WATCH_MASK);
  }

  private void readEvents() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(BUFFER_BYTE_COUNT, Integer.BYTES);
      long byteCount;
      while ((byteCount = callFunction(Inotify.READ, descriptor, buffer, buffer.byteSize())) > 0) {
        for (long offset = 0; offset < byteCount; ) {
          MemorySegment event = buffer.asSlice(offset);
          int nameByteCount = event.getAtIndex(JAVA_INT, 3);
          String name = nameByteCount == 0 ? "" : event.getString(EVENT_HEADER_BYTE_COUNT);
          applyEvent(
              new EventSource(event.getAtIndex(JAVA_INT, 0), name), event.getAtIndex(JAVA_INT, 1));
          offset += EVENT_HEADER_BYTE_COUNT + nameByteCount;
        }
      }
    }
  }

  /** A modification by path, such as one of the file's time, is not followed by a close. */
  private void applyEvent(EventSource source, int mask) {
    if ((mask & IN_Q_OVERFLOW) != 0) {
      states.replaceAll((_, _) -> new FileState());
    } else if ((mask & COMPLETION_EVENTS) != 0) {
      states.replace(source, new FileState());
    } else if (states.get(source) instanceof FileState state) {
      if ((mask & IN_OPEN) != 0) {
        state.openCount++;
      } else if ((mask & IN_CLOSE_NOWRITE) != 0) {
        state.openCount = Math.max(0, state.openCount - 1);
        state.isBeingWritten &= state.openCount > 0;
      } else if ((mask & IN_MODIFY) != 0) {
        state.isBeingWritten |= state.openCount > 0;
      }
    }
  }

  private static long callFunction(MethodHandle function, Object... arguments) {
    try {
      return ((Number) function.invokeWithArguments(arguments)).longValue();
    } catch (Throwable failure) {
      throw new IllegalStateException("a call of " + function + " failed", failure);
    }
  }

  @Override
  public synchronized void close() {
    if (descriptor >= 0) {
      callFunction(Inotify.CLOSE, descriptor);
      descriptor = -1;
    }
  }
}
