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

  /** Stands for NULL or an unknown value, and is taken to satisfy every constraint. */
  public static final long UNKNOWN_KEY = Long.MIN_VALUE;
}
