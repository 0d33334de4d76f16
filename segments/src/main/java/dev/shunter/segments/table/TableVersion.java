package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.Constraint;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Segments that have exactly the rows of their regions in one state of a table. Immutable, so a
 * reference pins its chunks and their files.
 *
 * @param table without column verification
 * @param labelsByPart the value that the chunks of each part of {@code state} have as their {@link
 *     dev.shunter.segments.chunk.VisibleRows#part}; never modified
 * @param layout never empty
 * @param chunksBySegmentId never modified. A segment keeps its list instance until a change
 *     concerns one of its rows, however briefly
 */
public record TableVersion(
    Table table,
    VersionName name,
    TableState state,
    Map<Object, Object> labelsByPart,
    RegionMap<SegmentHeader> layout,
    Long2ObjectMap<ChunkList> chunksBySegmentId,
    Durations durations) {

  /**
   * The publisher's measurements of the table; 0 if it has none.
   *
   * @param statementNanos the duration of a short statement
   * @param barrierNanos the duration of a barrier, if that grows with the table
   */
  public record Durations(long statementNanos, long barrierNanos) {}

  /** Returns null unless the segments have {@code columns} of all rows within the constraints. */
  public @Nullable TableRead readRows(List<Constraint> constraints, BitSet columns) {
    List<SegmentHeader> cover = layout.findCover(constraints, columns);
    if (cover == null) {
      return null;
    }
    List<ChunkList> chunkLists = new ArrayList<>(cover.size());
    for (SegmentHeader segment : cover) {
      chunkLists.add(chunksBySegmentId.get(segment.id()));
    }
    return new TableRead(table, name, state, constraints, cover, chunkLists);
  }

  public boolean hasAllRows(BitSet columns) {
    return layout.findWholeTable() instanceof SegmentHeader whole && whole.hasColumns(columns);
  }
}
