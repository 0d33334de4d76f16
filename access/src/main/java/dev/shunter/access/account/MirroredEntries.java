package dev.shunter.access.account;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.shunter.cluster.storage.DurableFiles;
import dev.shunter.peers.FileThread;
import dev.shunter.peers.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries of this planner's users file that have agreed with their latest command. The return
 * of such an entry to its imported value is an edit, although the file then equals an unedited one.
 * Thread-safe.
 */
final class MirroredEntries implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MirroredEntries.class);
  private static final int WRITE_TIMEOUT_SECONDS = 5;

  private final Path file;
  private final FileThread fileThread = new FileThread("mirrored-entries", WRITE_TIMEOUT_SECONDS);

  /** Has the digest on which the file and the cluster agreed; it is empty after a removal. */
  private volatile EntryDigests mirroredEntries = EntryDigests.EMPTY;

  /** Is accessed only on {@link #fileThread}, after the constructor. */
  private EntryDigests writtenEntries;

  MirroredEntries(Path dataDirectory) {
    file = dataDirectory.resolve("mirrored-entries.json");
    try {
      if (Files.exists(file)) {
        mirroredEntries = Json.decodeValue(Files.readAllBytes(file), EntryDigests.class);
      }
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("Ignoring {}, which is unreadable: {}", file, exception.getMessage());
    }
    writtenEntries = mirroredEntries;
  }

  boolean isEmpty() {
    return mirroredEntries.equals(EntryDigests.EMPTY);
  }

  /** Omits the entries that have another value in {@code committed}. */
  Set<String> listLabels(EntryDigests committed) {
    return Maps.filterEntries(
            mirroredEntries.digestsByLabel(),
            entry -> entry.getValue().equals(getDigest(committed, entry.getKey())))
        .keySet();
  }

  /**
   * Adds the entries in which the file {@code loaded} agrees with a command.
   *
   * @param isCatalogCurrent false if {@code imported} and {@code committed} may be an earlier
   *     state, which ends no entry's record
   */
  void updateEntries(
      EntryDigests loaded,
      EntryDigests imported,
      EntryDigests committed,
      boolean isCatalogCurrent) {
    synchronized (this) {
      Map<String, String> digests = new TreeMap<>(mirroredEntries.digestsByLabel());
      if (isCatalogCurrent) {
        digests.keySet().retainAll(listLabels(committed));
      }
      Sets.difference(loaded.findDifferences(imported), loaded.findDifferences(committed))
          .forEach(label -> digests.put(label, getDigest(committed, label)));
      if (digests.equals(mirroredEntries.digestsByLabel())) {
        return;
      }
      mirroredEntries = new EntryDigests(digests);
    }
    try {
      fileThread.runOperation(this::writeEntries);
    } catch (IOException exception) {
      LOGGER.warn("Cannot write {}: {}", file, exception.getMessage());
    }
  }

  /** Repeats the write if the entries have changed meanwhile, as during a hung write. */
  private void writeEntries() throws IOException {
    for (EntryDigests entries = mirroredEntries;
        !entries.equals(writtenEntries);
        entries = mirroredEntries) {
      DurableFiles.writeFile(file, ByteBuffer.wrap(Json.encodeValue(entries)));
      writtenEntries = entries;
    }
  }

  private static String getDigest(EntryDigests entries, String label) {
    return entries.digestsByLabel().getOrDefault(label, "");
  }

  @Override
  public void close() {
    fileThread.close();
  }
}
