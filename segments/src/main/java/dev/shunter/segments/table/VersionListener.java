package dev.shunter.segments.table;

import org.jspecify.annotations.Nullable;

/** Receives the versions of a table in their order, under the copy's monitor. Must not block. */
public interface VersionListener {
  VersionListener NONE = (_, _, _) -> {};

  /**
   * Receives the next version.
   *
   * @param version null if the copy has no segment any more
   * @param changes those since the previous version, if a feed tracks the table
   */
  void acceptVersion(TableCopy copy, @Nullable TableVersion version, RowImages changes);
}
