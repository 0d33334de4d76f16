package dev.shunter.segments.sharing;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.replication.VersionDelta;
import dev.shunter.segments.table.RowImages;
import dev.shunter.segments.table.TableVersion;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the versions of tables with parts across a restart of all planners. Parts never recur
 * with other rows, so a barrier proves a version of any age. A feed's positions would need the
 * changes that no planner has followed.
 */
public final class SavedVersions {
  private static final Logger LOGGER = LoggerFactory.getLogger(SavedVersions.class);

  private final FileStorage storage;
  private final int protocol;
  private final Set<String> restoredGroups = new HashSet<>();
  private final AtomicInteger restorationCount = new AtomicInteger();

  /** {@code protocol} identifies the encoding of messages, since a version is saved as one. */
  public SavedVersions(FileStorage storage, int protocol) {
    this.storage = storage;
    this.protocol = protocol;
  }

  /** Blocks on the disk. To be called when the planner stops. */
  public void saveVersions(SharedBackend backend) {
    StreamContext context = backend.getContext();
    List<TableVersion> versions = backend.getReplica().listVersions();
    if (!versions.isEmpty()) {
      // Those of the previous process are older.
      var _ = storage.takeRecords(formatKey(context));
    }
    for (TableVersion version : versions) {
      if (version.state() instanceof TableState.Parts && storage.getFreeDiskByteCount() > 0) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        try {
          context
              .createWriter(context.network().getLocalName(), output)
              .writeMessage(VersionDelta.computeDelta(null, version, RowImages.NONE));
          storage.saveRecord(formatKey(context), output.toByteArray());
        } catch (IOException | SqlException failure) {
          LOGGER.warn("Could not save the copy of {}: {}", version.table(), failure.toString());
        }
      }
    }
  }

  /** Starts to adopt the saved versions the first time that {@code backend} could use them. */
  public synchronized void restoreVersions(SharedBackend backend) {
    StreamContext context = backend.getContext();
    if (!restoredGroups.contains(context.group())
        && backend.findEmptyPublisher() instanceof SharedPublisher publisher) {
      restoredGroups.add(context.group());
      restorationCount.incrementAndGet();
      var _ =
          CompletableFuture.supplyAsync(
                  () -> readVersions(context), context.getScheduler()::startTask)
              .thenCompose(publisher::adoptVersions)
              .whenComplete((_, _) -> restorationCount.decrementAndGet());
    }
  }

  public boolean isRestoring() {
    return restorationCount.get() > 0;
  }

  private List<TableVersion> readVersions(StreamContext context) {
    List<TableVersion> versions = new ArrayList<>();
    for (byte[] record : storage.takeRecords(formatKey(context))) {
      try {
        DataInputStream input = new DataInputStream(new ByteArrayInputStream(record));
        VersionDelta delta =
            (VersionDelta)
                context
                    .createReader(context.network().getLocalName(), input)
                    .readPublisherMessage();
        versions.add(delta.applyTo(null));
      } catch (IOException | RuntimeException failure) {
        LOGGER.info("Dropped a copy that an earlier process has saved: {}", failure.toString());
      }
    }
    return versions;
  }

  private String formatKey(StreamContext context) {
    return protocol + "/" + context.group();
  }
}
