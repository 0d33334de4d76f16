package dev.shunter.cluster.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * An immutable set of records, by their numbers.
 *
 * @param ranges per stream, sorted ranges of sequence numbers that neither overlap nor touch
 */
public record BatchSet(Map<Long, List<Range>> ranges) {
  public static final BatchSet EMPTY = new BatchSet(Map.of());

  /** The sequence numbers from {@code first} to {@code last}, both inclusive. */
  public record Range(long first, long last) {}

  public static BatchSet copyOf(Collection<BatchId> ids) {
    return collectRanges(ids, id -> id, id -> id);
  }

  /** Returns the set of all records in {@code batches}. */
  public static BatchSet collectRecords(Collection<RecordBatch> batches) {
    return collectRanges(
        batches, RecordBatch::id, batch -> batch.id().getRecordNumber(batch.records().size() - 1));
  }

  private static <T> BatchSet collectRanges(
      Collection<T> elements, Function<T, BatchId> getFirst, Function<T, BatchId> getLast) {
    Map<Long, List<Range>> ranges = new HashMap<>();
    for (T element : elements) {
      BatchId first = getFirst.apply(element);
      ranges
          .computeIfAbsent(first.stream(), _ -> new ArrayList<>())
          .add(new Range(first.sequence(), getLast.apply(element).sequence()));
    }
    ranges.replaceAll((_, streamRanges) -> coalesceRanges(streamRanges));
    return new BatchSet(ranges);
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean contains(BatchId id) {
    for (Range range : ranges.getOrDefault(id.stream(), List.of())) {
      if (id.sequence() <= range.last()) {
        return id.sequence() >= range.first();
      }
    }
    return false;
  }

  public boolean containsAll(BatchSet other) {
    return other.subtract(this).isEmpty();
  }

  public BatchSet add(BatchSet other) {
    Map<Long, List<Range>> union = new HashMap<>(ranges);
    other.ranges.forEach(
        (stream, added) -> {
          List<Range> combined = new ArrayList<>(added);
          combined.addAll(ranges.getOrDefault(stream, List.of()));
          union.put(stream, coalesceRanges(combined));
        });
    return new BatchSet(union);
  }

  public BatchSet subtract(BatchSet other) {
    Map<Long, List<Range>> difference = new HashMap<>();
    ranges.forEach(
        (stream, streamRanges) -> {
          List<Range> remaining = new ArrayList<>();
          for (Range range : streamRanges) {
            addRemainder(range, other.ranges.getOrDefault(stream, List.of()), remaining);
          }
          if (!remaining.isEmpty()) {
            difference.put(stream, remaining);
          }
        });
    return new BatchSet(difference);
  }

  private static void addRemainder(Range range, List<Range> removed, List<Range> output) {
    long next = range.first();
    for (Range gap : removed) {
      if (gap.last() >= next && gap.first() <= range.last()) {
        if (gap.first() > next) {
          output.add(new Range(next, gap.first() - 1));
        }
        next = gap.last() + 1;
      }
    }
    if (next <= range.last()) {
      output.add(new Range(next, range.last()));
    }
  }

  private static List<Range> coalesceRanges(List<Range> ranges) {
    ranges.sort(Comparator.comparingLong(Range::first));
    List<Range> result = new ArrayList<>();
    for (Range range : ranges) {
      if (!result.isEmpty() && range.first() <= result.getLast().last() + 1) {
        Range previous = result.removeLast();
        result.add(new Range(previous.first(), Math.max(previous.last(), range.last())));
      } else {
        result.add(range);
      }
    }
    return result;
  }
}
