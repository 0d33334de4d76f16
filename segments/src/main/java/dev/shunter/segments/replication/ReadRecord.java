package dev.shunter.segments.replication;

import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.TableRead;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.VersionName;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a scan has read from a version. It keeps no chunk from being collected under memory
 * pressure, however long its query runs. Immutable.
 */
public final class ReadRecord {
  private final Table table;
  private final VersionName versionName;
  private final TableState state;
  private final List<Constraint> constraints;
  private final List<SegmentHeader> segments;

  /** Only parts need their chunks for a comparison. */
  private final @Nullable SoftReference<List<ChunkList>> chunkLists;

  public ReadRecord(TableRead read) {
    table = read.table();
    versionName = read.versionName();
    state = read.state();
    constraints = read.constraints();
    segments = read.segments();
    chunkLists = state instanceof TableState.Parts ? new SoftReference<>(read.chunkLists()) : null;
  }

  public Table getTable() {
    return table;
  }

  public List<Constraint> getConstraints() {
    return constraints;
  }

  VersionName getVersionName() {
    return versionName;
  }

  TableState getState() {
    return state;
  }

  List<SegmentHeader> getSegments() {
    return segments;
  }

  /** Tests whether no chunk that only this read or only {@code other} has, has a matching row. */
  boolean hasSameRowsIn(TableVersion other) {
    List<ChunkList> readLists = chunkLists == null ? null : chunkLists.get();
    if (readLists == null || other.name().incarnation() != versionName.incarnation()) {
      return false;
    }
    for (int index = 0; index < segments.size(); index++) {
      if (!(other.chunksBySegmentId().get(segments.get(index).id()) instanceof ChunkList chunks
          && Sets.symmetricDifference(Set.copyOf(chunks), Set.copyOf(readLists.get(index))).stream()
              .noneMatch(this::mayHaveMatchingRow))) {
        return false;
      }
    }
    return true;
  }

  private boolean mayHaveMatchingRow(VisibleRows rows) {
    try {
      return !rows.findRows(constraints).isEmpty();
    } catch (DamagedFileException _) {
      return true;
    }
  }
}
