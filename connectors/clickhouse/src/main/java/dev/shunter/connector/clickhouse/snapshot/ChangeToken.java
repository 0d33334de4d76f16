package dev.shunter.connector.clickhouse.snapshot;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a {@link Source}.
 *
 * @param revision the identity of a table with parts; for another source, its whole state
 * @param parts the active parts that have rows, sorted by partition and first block
 */
public record ChangeToken(String revision, List<Part> parts) {
  private static final Comparator<Part> BLOCK_ORDER =
      Comparator.comparing(Part::partition).thenComparingLong(Part::firstBlock);

  /** Of a table that {@code system.parts} omits, although it may have rows. Proves nothing. */
  public static final ChangeToken UNLISTED = new ChangeToken("/unlisted", List.of());

  public ChangeToken {
    parts = parts.stream().sorted(BLOCK_ORDER).toList();
  }

  /** Tests whether the source has the rows that it had; merges may have regrouped them. */
  public boolean hasSameRows(ChangeToken earlier) {
    return equals(earlier) || equals(findEarlierRows(earlier));
  }

  /**
   * Returns the current parts that hold exactly the rows of {@code earlier}, or null if one of
   * those rows was modified, removed or merged with a later one.
   */
  @Nullable ChangeToken findEarlierRows(ChangeToken earlier) {
    if (!coversParts(earlier, false)) {
      return null;
    }
    List<Part> earlierParts = new ArrayList<>();
    for (Part part : parts) {
      if (!earlier.listPartsInside(part).isEmpty()) {
        if (earlier.findMergeInputs(part) == null) {
          return null;
        }
        earlierParts.add(part);
      }
    }
    return new ChangeToken(revision, earlierParts);
  }

  /**
   * Tests whether no part of {@code earlier} was dropped or patched. It may have been merged or
   * mutated.
   *
   * @param mergesKeepRows whether a merge result with fewer rows shows that an input was dropped
   */
  boolean coversParts(ChangeToken earlier, boolean mergesKeepRows) {
    int coveredCount = 0;
    for (Part part : parts) {
      List<Part> inputs = earlier.listPartsInside(part);
      coveredCount += inputs.size();
      boolean hasLaterBlock = inputs.isEmpty() || inputs.getLast().lastBlock() != part.lastBlock();
      if (part.isPatch() ? hasLaterBlock : hasOtherRowCount(part, inputs, mergesKeepRows)) {
        return false;
      }
    }
    return revision.equals(earlier.revision) && coveredCount == earlier.parts.size();
  }

  /** Tests whether a mutation has rewritten a part of {@code earlier}. */
  boolean hasMutatedParts(ChangeToken earlier) {
    return parts.stream().anyMatch(part -> isMutated(part, earlier.listPartsInside(part)));
  }

  /**
   * Returns the parts that together have exactly the rows of {@code laterPart}, or null if none do.
   */
  private @Nullable List<Part> findMergeInputs(Part laterPart) {
    List<Part> inputs = listPartsInside(laterPart);
    boolean hasSameRows =
        !inputs.isEmpty()
            && inputs.getFirst().firstBlock() == laterPart.firstBlock()
            && inputs.getLast().lastBlock() == laterPart.lastBlock()
            && Part.countRows(inputs) == laterPart.rowCount()
            && !isMutated(laterPart, inputs);
    return hasSameRows ? inputs : null;
  }

  private List<Part> listPartsInside(Part container) {
    int index = Collections.binarySearch(parts, container, BLOCK_ORDER);
    int start = index < 0 ? ~index : index;
    int end = start;
    while (end < parts.size()
        && parts.get(end).partition().equals(container.partition())
        && parts.get(end).lastBlock() <= container.lastBlock()) {
      end++;
    }
    return parts.subList(start, end);
  }

  /** The count of a part that was listed through its table changes with a row policy. */
  private static boolean hasOtherRowCount(Part part, List<Part> inputs, boolean mergesKeepRows) {
    boolean isSamePart = !inputs.isEmpty() && inputs.getFirst().name().equals(part.name());
    return isSamePart
        ? !inputs.getFirst().equals(part)
        : mergesKeepRows && part.rowCount() < Part.countRows(inputs) && !isMutated(part, inputs);
  }

  /** A mutation takes a block number, and applies to the parts with lower ones. */
  private static boolean isMutated(Part part, List<Part> inputs) {
    return inputs.stream().anyMatch(input -> input.getDataVersion() < part.mutation());
  }
}
