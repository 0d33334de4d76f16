package dev.shunter.core.function.aggregate;

import static dev.shunter.core.error.SqlState.NUMERIC_VALUE_OUT_OF_RANGE;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.Bytes;
import dev.shunter.core.conversion.JsonWriter;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.datetime.Intervals;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.number.Floats;
import dev.shunter.core.text.TextJoiner;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.ObjectVector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The aggregates that keep all their inputs: concatenations, arrays, JSON and ordered sets. */
public final class CollectingAggregates {
  private CollectingAggregates() {}

  /** Computes the result of a group that has rows. */
  private interface Finisher {
    /** Takes one list of values per argument. */
    @Nullable Object finish(
        List<List<@Nullable Object>> columns, List<Type> types, EvaluationContext context);
  }

  public static void defineAll(FunctionDefinitions definitions) {
    define(
        definitions,
        "array_agg(anyelement) anyarray",
        0,
        (columns, _, _) -> new ArrayList<>(columns.getFirst()));
    define(
        definitions,
        "string_agg(text, text) text",
        1,
        (columns, _, _) -> Texts.join(interleave(columns, String.class), ""));
    define(
        definitions,
        "string_agg(bytea, bytea) bytea",
        1,
        (columns, _, _) -> Bytes.concatenate(interleave(columns, byte[].class)));
    for (String type : List.of("json", "jsonb")) {
      UnaryOperator<String> normalization =
          type.equals("json") ? UnaryOperator.identity() : Jsonb::normalize;
      define(
          definitions,
          type + "_agg(anyelement) " + type,
          0,
          (columns, types, context) ->
              normalization.apply(formatJsonArray(columns.getFirst(), types.getFirst(), context)));
      define(
          definitions,
          type + "_object_agg(any, any) " + type,
          0,
          (columns, types, context) -> {
            TextJoiner members = new TextJoiner(", ", "{ ", " }");
            for (int row = 0; row < columns.getFirst().size(); row++) {
              members.add(
                  JsonWriter.formatKey(
                          types.get(0), columns.get(0).get(row), type.equals("jsonb"), context)
                      + " : "
                      + JsonWriter.format(types.get(1), columns.get(1).get(row), context));
            }
            return normalization.apply(members.toString());
          });
    }
    define(
        definitions,
        "mode(anyelement) anyelement",
        1,
        (columns, types, _) ->
            findMode(columns.getFirst(), ValueOrdering.getComparator(types.getFirst())));
    definePercentile(definitions, "percentile_disc", "anyelement", "anyarray");
    definePercentile(definitions, "percentile_cont", "float8", "float8[]");
    definePercentile(definitions, "percentile_cont", "interval", "interval[]");
  }

  private static void define(
      FunctionDefinitions definitions,
      String signature,
      int strictArgumentCount,
      Finisher finisher) {
    definitions.defineAggregate(
        signature,
        (types, context) ->
            new BoxedAccumulator(strictArgumentCount, () -> new Rows(types, context, finisher)));
  }

  /** Puts each row's delimiter, if it has one, before its value, except in the first row. */
  private static <T> List<T> interleave(List<List<@Nullable Object>> columns, Class<T> valueClass) {
    List<T> parts = new ArrayList<>();
    for (int row = 0; row < columns.getFirst().size(); row++) {
      Object delimiter = columns.get(1).get(row);
      if (row > 0 && delimiter != null) {
        parts.add(valueClass.cast(delimiter));
      }
      parts.add(valueClass.cast(columns.getFirst().get(row)));
    }
    return parts;
  }

  private static String formatJsonArray(
      List<@Nullable Object> values, Type type, EvaluationContext context) {
    TextJoiner elements = new TextJoiner(", ", "[", "]");
    for (Object value : values) {
      boolean startsLine = !elements.isEmpty() && value instanceof List;
      elements.add((startsLine ? "\n " : "") + JsonWriter.format(type, value, context));
    }
    return elements.toString();
  }

  /** Returns the first of the longest runs of equal values. */
  private static @Nullable Object findMode(
      List<@Nullable Object> sorted, Comparator<Object> comparator) {
    int bestStart = 0;
    int bestLength = 0;
    int start = 0;
    for (int row = 0; row < sorted.size(); row++) {
      if (comparator.compare(sorted.get(start), sorted.get(row)) != 0) {
        start = row;
      }
      if (row - start >= bestLength) {
        bestStart = start;
        bestLength = row - start + 1;
      }
    }
    return sorted.get(bestStart);
  }

  private static void definePercentile(
      FunctionDefinitions definitions, String name, String type, String arrayType) {
    Finisher finisher =
        (columns, _, _) ->
            selectPercentiles(
                columns.get(1).stream().filter(Objects::nonNull).toList(),
                columns.getFirst().getFirst(),
                name.equals("percentile_cont"));
    define(definitions, "%s(float8, %s) %s".formatted(name, type, type), 1, finisher);
    define(definitions, "%s(float8[], %s) %s".formatted(name, type, arrayType), 1, finisher);
  }

  /** {@code fractions} is NULL, a fraction, or an array of those. */
  static @Nullable Object selectPercentiles(
      List<Object> sorted, @Nullable Object fractions, boolean isContinuous) {
    if (fractions instanceof List<?> elements) {
      return sorted.isEmpty()
          ? null
          : elements.stream().map(each -> selectPercentiles(sorted, each, isContinuous)).toList();
    }
    if (!(fractions instanceof Double fraction)) {
      return null;
    }
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value " + Floats.format(fraction, false) + " is not between 0 and 1");
    }
    if (sorted.isEmpty()) {
      return null;
    }
    return isContinuous
        ? interpolate(sorted, fraction)
        : sorted.get(Math.max(0, (int) Math.ceil(fraction * sorted.size()) - 1));
  }

  private static Object interpolate(List<Object> sorted, double fraction) {
    double position = fraction * (sorted.size() - 1);
    double proportion = position - Math.floor(position);
    Object lower = sorted.get((int) position);
    if (proportion == 0) {
      return lower;
    }
    Object upper = sorted.get((int) position + 1);
    if (lower instanceof Interval start) {
      return Intervals.add(
          start,
          Intervals.multiply(Intervals.add((Interval) upper, Intervals.negate(start)), proportion));
    }
    return (Double) lower + proportion * ((Double) upper - (Double) lower);
  }

  private static final class Rows implements BoxedAccumulator.State {
    private final List<List<@Nullable Object>> columns = new ArrayList<>(2);
    private final List<Type> types;
    private final EvaluationContext context;
    private final Finisher finisher;

    Rows(List<Type> types, EvaluationContext context, Finisher finisher) {
      this.types = types;
      this.context = context;
      this.finisher = finisher;
      types.forEach(_ -> columns.add(new ArrayList<>()));
    }

    @Override
    public long addRow(@Nullable Object[] arguments) {
      long byteCount = 0;
      for (int index = 0; index < arguments.length; index++) {
        List<@Nullable Object> column = columns.get(index);
        // Delimiters and fractions repeat in every row; share one instance of them.
        boolean isRepeated =
            !column.isEmpty() && Objects.equals(column.getLast(), arguments[index]);
        column.add(isRepeated ? column.getLast() : arguments[index]);
        long valueByteCount = ObjectVector.estimateValueByteCount(arguments[index]);
        WorkMeter.chargeLoop(valueByteCount / 64);
        byteCount += 6 + (isRepeated ? 0 : valueByteCount);
      }
      return byteCount;
    }

    @Override
    public @Nullable Object computeResult() {
      return columns.getFirst().isEmpty() ? null : finisher.finish(columns, types, context);
    }
  }
}
