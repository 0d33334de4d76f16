package dev.shunter.connector.clickhouse.copy;

/**
 * The visible rows in one range of a part's offsets. UPDATE and a lightweight DELETE keep all
 * offsets, so a piece stays equal across a mutation of other rows.
 *
 * @param stored the part that holds the piece; only its position and definition affect equality
 * @param digest the count of the rows, and the sum of their hashes
 */
record PartPiece(StoredPart stored, long index, String digest) {
  static final int ROW_COUNT = 1 << 15;

  String formatOffsetCondition() {
    return "_part_offset BETWEEN " + index * ROW_COUNT + " AND " + ((index + 1) * ROW_COUNT - 1);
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
