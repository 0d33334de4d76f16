package dev.shunter.segments.replication;

import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.chunk.VisibleRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Produces the next chunks of a segment from its previous ones, which are named by their index. */
public sealed interface ChunkEdit {
  record Keep(int firstIndex, int count) implements ChunkEdit {}

  /** Keeps a chunk, of which now {@code deletedRows} are deleted. They are never modified. */
  record Mask(int index, BitSet deletedRows) implements ChunkEdit {}

  record Add(VisibleRows rows) implements ChunkEdit {}

  /** Returns edits for {@code next}, which add no chunk that has kept its order in the list. */
  static List<ChunkEdit> computeEdits(ChunkList previous, ChunkList next) {
    List<ChunkEdit> edits = new ArrayList<>(4);
    int start = 0;
    for (VisibleRows rows : next) {
      int index = findChunk(previous, start, rows);
      if (index < 0) {
        edits.add(new Add(rows));
        continue;
      }
      start = index + 1;
      if (!Objects.equals(rows.deletedRows(), previous.get(index).deletedRows())) {
        edits.add(new Mask(index, Objects.requireNonNullElseGet(rows.deletedRows(), BitSet::new)));
      } else if (!edits.isEmpty()
          && edits.getLast() instanceof Keep(int firstIndex, int count)
          && firstIndex + count == index) {
        edits.set(edits.size() - 1, new Keep(firstIndex, count + 1));
      } else {
        edits.add(new Keep(index, 1));
      }
    }
    return edits;
  }

  static ChunkList applyEdits(ChunkList previous, List<ChunkEdit> edits) {
    List<VisibleRows> chunks = new ArrayList<>(previous.size() + 1);
    for (ChunkEdit edit : edits) {
      switch (edit) {
        case Keep(int firstIndex, int count) ->
            chunks.addAll(previous.subList(firstIndex, firstIndex + count));
        case Mask(int index, BitSet deletedRows) -> {
          VisibleRows rows = previous.get(index);
          chunks.add(
              new VisibleRows(rows.chunk(), rows.part(), deletedRows, deletedRows.cardinality()));
        }
        case Add(VisibleRows rows) -> chunks.add(rows);
      }
    }
    return ChunkList.copyOf(chunks);
  }

  private static int findChunk(ChunkList chunks, int start, VisibleRows rows) {
    for (int index = start; index < chunks.size(); index++) {
      VisibleRows other = chunks.get(index);
      if (other.chunk().equals(rows.chunk()) && Objects.equals(other.part(), rows.part())) {
        return index;
      }
    }
    return -1;
  }
}
