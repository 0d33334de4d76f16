package dev.shunter.segments.table;

import java.util.List;

/**
 * The search keys of the rows that a feed has changed between two positions, before and after each
 * change.
 *
 * @param images each has a key for each table column, and is never modified
 * @param isNet as in {@link TableChanges.Rows}
 */
public record RowImages(List<long[]> images, boolean isNet) {
  public static final RowImages NONE = new RowImages(List.of(), false);

  /** A replica keeps this many keys of a table. */
  public static final int MAXIMUM_KEY_COUNT = 1 << 15;

  /** Stands for NULL or an unknown value, and is taken to satisfy every constraint. */
  public static final long UNKNOWN_KEY = Long.MIN_VALUE;
}
