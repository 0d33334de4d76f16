package dev.shunter.server.table;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import net.bytebuddy.agent.ByteBuddyAgent;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.agent.builder.ResettableClassFileTransformer;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.matcher.ElementMatchers;

/**
 * Records what this process syncs below one directory, also inside libraries, and so knows the
 * files that a power loss leaves. A file keeps the content of its last sync, unless it was opened
 * for synchronous writes.
 */
final class VolatileDisk implements AutoCloseable {
  /**
   * The JDK's classes cannot name this class, so they find its listener in the system properties.
   */
  private static final String LISTENER_PROPERTY = "shunter.test.sync-listener";

  private final Path root;
  private final Map<Object, byte[]> syncedContents = new HashMap<>();
  private final Set<Object> synchronousFiles = new HashSet<>();
  private final Set<Path> syncedEntries = new HashSet<>();
  private final ResettableClassFileTransformer transformer;

  /** The file system gives the inode of a deleted file to a new one, unless it is still open. */
  private final Map<Object, InputStream> openFiles = new HashMap<>();

  VolatileDisk(Path root) {
    this.root = root;
    System.getProperties().put(LISTENER_PROPERTY, (BiConsumer<String, Boolean>) this::recordSync);
    transformer =
        new AgentBuilder.Default()
            .disableClassFormatChanges()
            .with(AgentBuilder.RedefinitionStrategy.RETRANSFORMATION)
            .ignore(ElementMatchers.none())
            .type(named("sun.nio.ch.FileChannelImpl"))
            .transform(
                (builder, _, _, _, _) ->
                    builder.visit(
                        Advice.to(SyncAdvice.class).on(named("force").or(named("write")))))
            .installOn(ByteBuddyAgent.install());
  }

  /** Byte Buddy copies its method into {@code FileChannelImpl}. */
  static final class SyncAdvice {
    private SyncAdvice() {}

    @Advice.OnMethodExit
    @SuppressWarnings("unchecked")
    static void reportSync(
        @Advice.Origin("#m") String methodName,
        @Advice.FieldValue("path") String path,
        @Advice.FieldValue("sync") boolean isSynchronous) {
      if (path != null && (isSynchronous || methodName.equals("force"))) {
        ((BiConsumer<String, Boolean>) System.getProperties().get(LISTENER_PROPERTY))
            .accept(path, isSynchronous);
      }
    }
  }

  /**
   * Writes to {@code target} what a power loss at this moment leaves of {@code source}.
   *
   * @param dropsUnsyncedEntries whether a name needs a sync of its directory, as in POSIX.
   *     Otherwise all names survive, as after a commit of a file system's journal
   */
  synchronized void copySurvivingFiles(Path source, Path target, boolean dropsUnsyncedEntries)
      throws IOException {
    Files.createDirectories(target);
    for (Path entry : MoreFiles.listFiles(source)) {
      Path copy = target.resolve(entry.getFileName());
      try {
        if (dropsUnsyncedEntries && !syncedEntries.contains(entry)) {
          continue;
        }
        if (Files.isDirectory(entry)) {
          copySurvivingFiles(entry, copy, dropsUnsyncedEntries);
        } else if (synchronousFiles.contains(identifyFile(entry))) {
          Files.copy(entry, copy);
        } else {
          Files.write(copy, syncedContents.getOrDefault(identifyFile(entry), new byte[0]));
        }
      } catch (NoSuchFileException _) {
        // A running planner has deleted the file since the listing.
      }
    }
  }

  @Override
  public void close() throws IOException {
    transformer.reset(
        ByteBuddyAgent.getInstrumentation(), AgentBuilder.RedefinitionStrategy.RETRANSFORMATION);
    synchronized (this) {
      for (InputStream file : openFiles.values()) {
        file.close();
      }
    }
  }

  private synchronized void recordSync(String name, boolean isSynchronous) {
    Path path = Path.of(name).toAbsolutePath().normalize();
    try {
      if (!path.startsWith(root)) {
        return;
      }
      if (Files.isDirectory(path)) {
        syncedEntries.addAll(MoreFiles.listFiles(path));
        return;
      }
      Object inode = identifyFile(path);
      if (!openFiles.containsKey(inode)) {
        openFiles.put(inode, Files.newInputStream(path));
      }
      if (isSynchronous) {
        synchronousFiles.add(inode);
      } else {
        syncedContents.put(inode, Files.readAllBytes(path));
      }
    } catch (NoSuchFileException _) {
      // The file was deleted while it was open.
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The identity stays after a rename. */
  private static Object identifyFile(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }
}
