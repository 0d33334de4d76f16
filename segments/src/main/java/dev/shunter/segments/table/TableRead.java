package dev.shunter.segments.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.VisibleRows;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that one scan took from a {@link TableVersion}. Immutable.
 *
 * @param constraints the scan uses only rows that satisfy these
 * @param chunkLists the chunks of each of {@code segments}
 */
public record TableRead(
    Table table,
    VersionName versionName,
    TableState state,
    List<Constraint> constraints,
    List<SegmentHeader> segments,
    List<ChunkList> chunkLists) {

  /** Lists the chunks that may have a matching row. */
  public List<VisibleRows> listChunks() {
    List<VisibleRows> chunks = new ArrayList<>();
    for (List<VisibleRows> chunkList : chunkLists) {
      for (VisibleRows rows : chunkList) {
        if (rows.chunk().mayMatch(constraints)) {
          chunks.add(rows);
        }
      }
    }
    return chunks;
  }
}
