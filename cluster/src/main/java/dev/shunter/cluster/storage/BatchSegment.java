package dev.shunter.cluster.storage;

import dev.shunter.cluster.UnreadableDataException;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.RecordBatch;
import dev.shunter.cluster.storage.BatchLog.Gap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The content of one file of the {@link BatchLog}. */
record BatchSegment(List<RecordBatch> batches, List<Gap> gaps) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchSegment.class);
  private static final Codec<StoredBatch> CODEC = new Codec<>(StoredBatch.class);

  /**
   * The fields of a {@link RecordBatch}, which older releases store alone.
   *
   * @param groupOffset where the write of this frame began, so all earlier bytes were on the disk
   */
  private record StoredBatch(
      BatchId id, int statementCount, List<byte[]> records, long groupOffset) {}

  static ByteBuffer createFrame(RecordBatch batch, long groupOffset) {
    return Frames.createFrame(
        CODEC.encode(
            new StoredBatch(batch.id(), batch.statementCount(), batch.records(), groupOffset)));
  }

  /**
   * @param earlierBatches those of earlier files, whose copies in {@code file} are trained out of
   *     order
   */
  static BatchSegment parseSegment(Path file, byte[] bytes, BatchSet earlierBatches)
      throws IOException {
    int dataEnd = TornWrites.findDataEnd(bytes);
    NavigableMap<Integer, StoredBatch> batchesByOffset = new TreeMap<>();
    Map<Integer, Integer> gapEnds = new TreeMap<>();
    for (ByteBuffer input = ByteBuffer.wrap(bytes); input.position() < dataEnd; ) {
      int start = input.position();
      byte[] payload = Frames.readFrame(input);
      if (payload == null) {
        int end = Frames.findNextFrame(bytes, start, dataEnd);
        input.position(end);
        payload = Frames.readFrameIgnoringLength(bytes, start, end);
        if (payload == null) {
          gapEnds.put(start, end);
          continue;
        }
        LOGGER.warn(
            "Reading the intact batch after a wrong length at offset {} of {}", start, file);
      }
      batchesByOffset.put(start, CODEC.decode(payload));
    }

    // The sectors of one write reach the disk in any order, but only the last write can be torn.
    long lastGroupOffset =
        batchesByOffset.isEmpty() ? 0 : batchesByOffset.lastEntry().getValue().groupOffset();
    List<Gap> gaps = new ArrayList<>();
    gapEnds.forEach(
        (start, end) -> {
          if (start >= lastGroupOffset && isTorn(bytes, start, end, end == dataEnd)) {
            LOGGER.warn("Ignoring an unfinished write at offset {} of {}", start, file);
          } else {
            Optional<BatchId> successor =
                batchesByOffset.tailMap(start).values().stream()
                    .map(StoredBatch::id)
                    .filter(id -> !earlierBatches.contains(id))
                    .findFirst();
            gaps.add(new Gap(file, start, successor.orElse(null)));
          }
        });
    return new BatchSegment(
        batchesByOffset.values().stream()
            .map(stored -> new RecordBatch(stored.id(), stored.statementCount(), stored.records()))
            .toList(),
        gaps);
  }

  /** Returns whether an interrupted write explains the bytes from {@code start} to {@code end}. */
  private static boolean isTorn(byte[] bytes, int start, int end, boolean isTail) {
    long declaredEnd = Frames.getDeclaredEnd(bytes, start);
    if (declaredEnd == end) {
      // The length is intact, so its leading zeros are no unwritten end of a sector.
      int lastLengthOffset = start + Integer.BYTES - 1;
      return TornWrites.lacksSector(
          bytes, Math.max(start, TornWrites.getSectorStart(lastLengthOffset)), end);
    }
    return TornWrites.lacksSector(bytes, start, end)
        || (isTail && declaredEnd > end && !hasWholePayload(bytes, start, end));
  }

  /** CBOR delimits itself, so no prefix of a payload decodes. */
  private static boolean hasWholePayload(byte[] bytes, int start, int end) {
    try {
      var _ = CODEC.decode(Frames.copyPayload(bytes, start, end));
      return true;
    } catch (IOException | UnreadableDataException _) {
      return false;
    }
  }
}
