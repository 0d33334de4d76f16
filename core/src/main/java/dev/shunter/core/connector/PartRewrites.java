package dev.shunter.core.connector;

import dev.shunter.core.connector.CopySource.KeyRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * New parts that have the rows of held parts, except for changes within some ranges.
 *
 * @param sourcesByPart for each such part, the replaced parts that its rows come from, the largest
 *     first. It has no other rows
 * @param changedRanges every changed or deleted row lies in one of them. No value of their columns
 *     has changed
 * @param sortColumnIndex an integer or date column that has not changed either, and by which the
 *     backend finds rows quickly; null if there is none
 */
public record PartRewrites(
    Map<Object, List<?>> sourcesByPart,
    List<KeyRange> changedRanges,
    @Nullable Integer sortColumnIndex) {
  public static final PartRewrites NONE = new PartRewrites(Map.of(), List.of(), null);
}
