package dev.shunter.segments.replication;

import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.table.RegionMap;
import dev.shunter.segments.table.RowImages;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.VersionName;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns one {@link TableVersion} into the next.
 *
 * @param base null for the first version of the table in a stream, or after its removal
 * @param editsBySegmentId has each added segment, and each whose rows a change has concerned
 * @param changes those between the two states, if a feed tracks the table
 */
public record VersionDelta(
    Table table,
    @Nullable VersionName base,
    VersionName name,
    StateEdit state,
    List<SegmentHeader> addedSegments,
    Set<Long> droppedSegmentIds,
    Map<Long, List<ChunkEdit>> editsBySegmentId,
    RowImages changes,
    TableVersion.Durations durations)
    implements PublisherMessage {

  @SuppressWarnings("ReferenceEquality")
  public static VersionDelta computeDelta(
      @Nullable TableVersion previous, TableVersion next, RowImages changes) {
    Long2ObjectMap<ChunkList> previousChunks =
        previous == null ? new Long2ObjectOpenHashMap<>(0) : previous.chunksBySegmentId();
    List<SegmentHeader> addedSegments = new ArrayList<>(0);
    Map<Long, List<ChunkEdit>> edits = new HashMap<>(2);
    for (SegmentHeader segment : next.layout().getSegments()) {
      ChunkList earlier = previousChunks.get(segment.id());
      ChunkList chunks = next.chunksBySegmentId().get(segment.id());
      if (earlier == null) {
        addedSegments.add(segment);
      }
      if (earlier != chunks) {
        edits.put(
            segment.id(),
            ChunkEdit.computeEdits(earlier == null ? ChunkList.EMPTY : earlier, chunks));
      }
    }
    return new VersionDelta(
        next.table(),
        previous == null ? null : previous.name(),
        next.name(),
        StateEdit.computeEdit(previous, next),
        addedSegments,
        previous == null || previous.layout() == next.layout()
            ? Set.of()
            : Set.copyOf(
                Sets.difference(previousChunks.keySet(), next.chunksBySegmentId().keySet())),
        edits,
        changes,
        next.durations());
  }

  /**
   * Returns the version that follows {@code previous}.
   *
   * @throws IllegalStateException if that is not the {@link #base}
   */
  public TableVersion applyTo(@Nullable TableVersion previous) {
    VersionName previousName = previous == null ? null : previous.name();
    if (!Objects.equals(base, previousName)) {
      throw new IllegalStateException(
          "a delta of %s has the base %s, but the replica has %s"
              .formatted(table, base, previousName));
    }
    Long2ObjectMap<ChunkList> chunks =
        previous == null
            ? new Long2ObjectOpenHashMap<>()
            : new Long2ObjectOpenHashMap<>(previous.chunksBySegmentId());
    for (long id : droppedSegmentIds) {
      chunks.remove(id);
    }
    editsBySegmentId.forEach(
        (id, edits) ->
            chunks.put(
                (long) id,
                ChunkEdit.applyEdits(chunks.getOrDefault((long) id, ChunkList.EMPTY), edits)));
    Map<Object, Object> labelsByPart =
        state instanceof StateEdit.PartChanges parts
            ? parts.applyTo(previous == null ? Map.of() : previous.labelsByPart())
            : Map.of();
    return new TableVersion(
        table,
        name,
        state instanceof StateEdit.Replacement(TableState replacement)
            ? replacement
            : new TableState.Parts(labelsByPart.keySet()),
        labelsByPart,
        computeLayout(previous),
        chunks,
        durations);
  }

  private RegionMap<SegmentHeader> computeLayout(@Nullable TableVersion previous) {
    if (previous == null) {
      return new RegionMap<>(addedSegments);
    }
    if (addedSegments.isEmpty() && droppedSegmentIds.isEmpty()) {
      return previous.layout();
    }
    return new RegionMap<>(
        Stream.concat(previous.layout().getSegments().stream(), addedSegments.stream())
            .filter(segment -> !droppedSegmentIds.contains(segment.id()))
            .toList());
  }
}
