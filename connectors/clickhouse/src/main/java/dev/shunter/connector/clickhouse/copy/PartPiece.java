package dev.shunter.connector.clickhouse.copy;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;

/**
 * The visible rows in one range of a part's offsets. UPDATE and a lightweight DELETE keep all
 * offsets, so a piece stays equal across a mutation of other rows.
 *
 * @param stored the part that holds the piece; only its position and definition affect equality
 * @param digest the value of {@link PieceDigest}, or the part's name and hash where that is empty
 */
record PartPiece(StoredPart stored, long index, String digest) {
  static final int ROW_COUNT = 1 << 15;
  static final TableColumn OFFSET_COLUMN = new TableColumn("_part_offset", Type.BIGINT, false);

  /** Selects the pieces from {@code firstIndex} up to {@code endIndex}. */
  static String formatOffsetCondition(long firstIndex, long endIndex) {
    return "_part_offset BETWEEN " + firstIndex * ROW_COUNT + " AND " + (endIndex * ROW_COUNT - 1);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartPiece piece
        && digest.equals(piece.digest)
        && index == piece.index
        && stored.hasSamePosition(piece.stored);
  }

  @Override
  public int hashCode() {
    return digest.hashCode() + Long.hashCode(index);
  }
}
