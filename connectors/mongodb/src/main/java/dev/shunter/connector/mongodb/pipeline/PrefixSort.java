package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.connector.mongodb.pipeline.Command.Find;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * A top-N whose first key an index provides, but not its tie-breakers. MongoDB would sort every
 * matching document. Instead, a few more than N are read in the order of the first key, and if they
 * include all ties of the last needed row, they are sorted here.
 *
 * @param fields the decoded fields, which include the sort keys
 */
record PrefixSort(Find original, List<Field> fields) {
  private static final int EXTRA_ROW_COUNT = 32;

  /** Keeps the rows in one batch. */
  private static final int MAXIMUM_ROW_COUNT = Batch.TARGET_ROW_COUNT - EXTRA_ROW_COUNT;

  boolean isApplicable() {
    return original.limit() > 0
        && (long) original.skip() + original.limit() <= MAXIMUM_ROW_COUNT
        && getSort().size() > 1;
  }

  Find createCommand() {
    String path = getSort().getFirstKey();
    return new Find(
        original.collection(),
        original.filter(),
        original.projection(),
        new BsonDocument(path, getSort().get(path)),
        0,
        getEnd() + EXTRA_ROW_COUNT);
  }

  /** Returns the original command's rows, or null if further documents may tie with them. */
  @Nullable Batch selectRows(Batch rows) {
    int rowCount = rows.rowCount();
    Comparator<Integer> firstKey = createComparator(rows, getSort().getFirstKey());
    if (rowCount == getEnd() + EXTRA_ROW_COUNT
        && firstKey.compare(getEnd() - 1, rowCount - 1) == 0) {
      return null;
    }
    Comparator<Integer> allKeys =
        getSort().keySet().stream()
            .map(path -> createComparator(rows, path))
            .reduce(Comparator::thenComparing)
            .orElseThrow();
    int[] selected =
        IntStream.range(0, rowCount)
            .boxed()
            .sorted(allKeys)
            .skip(original.skip())
            .limit(original.limit())
            .mapToInt(row -> row)
            .toArray();
    return rows.gather(selected, selected.length);
  }

  /** Orders row numbers as MongoDB's sort does, in which null is the smallest value. */
  private Comparator<Integer> createComparator(Batch rows, String path) {
    int column = fields.stream().map(Field::path).toList().indexOf(path);
    Vector values = rows.getColumn(column);
    Comparator<Integer> ascending =
        Comparator.comparing(
            values::getValue,
            Comparator.nullsFirst(ValueOrdering.getComparator(fields.get(column).type())));
    return getSort().getInt32(path).getValue() < 0 ? ascending.reversed() : ascending;
  }

  private BsonDocument getSort() {
    return Objects.requireNonNull(original.sort());
  }

  private int getEnd() {
    return original.skip() + original.limit();
  }
}
