package dev.shunter.core.function.builtin;

import static dev.shunter.core.error.SqlState.ARRAY_SUBSCRIPT_ERROR;
import static dev.shunter.core.error.SqlState.UNDEFINED_FUNCTION;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.conversion.ValueOrdering;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.text.TextJoiner;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.core.type.ZeroBasedList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The functions over one-dimensional arrays and records, and greatest and least. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    FunctionDefinitions total = fallible.withFailureMode(FailureMode.NEVER);
    FunctionDefinitions nullable = total.withNullArguments();
    nullable.defineTyped(
        "greatest(anycompatible...) anycompatible",
        types -> createMaximum(types.getFirst(), false));
    nullable.defineTyped(
        "least(anycompatible...) anycompatible", types -> createMaximum(types.getFirst(), true));
    nullable.defineBody(
        "num_nulls(any...) int4",
        (values, _) -> Arrays.stream(values).filter(Objects::isNull).count());
    nullable.defineBody(
        "num_nonnulls(any...) int4",
        (values, _) -> Arrays.stream(values).filter(Objects::nonNull).count());
    nullable.defineTyped(
        "pg_typeof(any) regtype", types -> (_, _) -> types.getFirst().getCatalogOid());
    total.define("record_field(record, int4) unknown", ArrayFunctions::getElement);
    total.define("array_subscript(anyarray, int4) anyelement", ArrayFunctions::getElement);
    total.define(
        "array_slice(anyarray, int4, int4) anyarray",
        (List<?> array, Long lower, Long upper) -> {
          long first = ZeroBasedList.getLowerBound(array);
          int end = Math.clamp(upper - first + 1, 0, array.size());
          return new ArrayList<>(array.subList(Math.clamp(lower - first, 0, end), end));
        });
    total.define("cardinality(anyarray) int4", (List<?> array) -> array.size());
    Map.<String, ToLongFunction<List<?>>>of(
            "array_length",
            List::size,
            "array_lower",
            ZeroBasedList::getLowerBound,
            "array_upper",
            ZeroBasedList::getUpperBound)
        .forEach(
            (name, property) ->
                total.define(
                    name + "(anyarray, int4) int4",
                    (List<?> array, Long dimension) ->
                        array.isEmpty() || dimension != 1 ? null : property.applyAsLong(array)));
    total.define("array_ndims(anyarray) int4", (List<?> array) -> array.isEmpty() ? null : 1);
    total.define(
        "array_dims(anyarray) text",
        (List<?> array) ->
            array.isEmpty()
                ? null
                : "["
                    + ZeroBasedList.getLowerBound(array)
                    + ":"
                    + ZeroBasedList.getUpperBound(array)
                    + "]");
    total.define(
        "array_reverse(anyarray) anyarray", (List<?> array) -> new ArrayList<>(array.reversed()));
    fallible.define(
        "trim_array(anyarray, int4) anyarray",
        (List<?> array, Long count) -> {
          if (count < 0 || count > array.size()) {
            throw new SqlException(
                ARRAY_SUBSCRIPT_ERROR,
                "number of elements to trim must be between 0 and " + array.size());
          }
          return new ArrayList<>(array.subList(0, array.size() - count.intValue()));
        });
    total.defineTyped(
        "array_sort(anyarray) anyarray",
        types ->
            (values, _) ->
                getArray(values, 0).stream()
                    .sorted(
                        Comparator.nullsLast(
                            ValueOrdering.getComparator(types.getFirst().getElementType())))
                    .toList());
    nullable.defineBody(
        "|| array_cat(anycompatiblearray, anycompatiblearray) anycompatiblearray",
        (values, _) ->
            values[0] == null && values[1] == null
                ? null
                : concatenate(getArray(values, 0), getArray(values, 1)));
    nullable.defineBody(
        "|| array_append(anycompatiblearray, anycompatible) anycompatiblearray",
        (values, _) -> concatenate(getArray(values, 0), Collections.singletonList(values[1])));
    nullable.defineBody(
        "|| array_prepend(anycompatible, anycompatiblearray) anycompatiblearray",
        (values, _) -> concatenate(Collections.singletonList(values[0]), getArray(values, 1)));
    defineSetTest(total, "@>", (left, right) -> !right.contains(null) && left.containsAll(right));
    defineSetTest(total, "<@", (left, right) -> !left.contains(null) && right.containsAll(left));
    defineSetTest(
        total,
        "&&",
        (left, right) -> left.stream().anyMatch(key -> key != null && right.contains(key)));
    defineSearches(nullable);
    defineTextConversions(total);
  }

  private static FunctionDefinitions.Body createMaximum(Type type, boolean isReversed) {
    if (!Types.isOrderable(type)) {
      throw new SqlException(
          UNDEFINED_FUNCTION, "could not identify a comparison function for type " + type);
    }
    Comparator<Object> comparator =
        isReversed
            ? ValueOrdering.getComparator(type).reversed()
            : ValueOrdering.getComparator(type);
    return (values, _) -> {
      Object maximum = null;
      for (Object value : values) {
        if (value != null && (maximum == null || comparator.compare(value, maximum) > 0)) {
          maximum = value;
        }
      }
      return maximum;
    };
  }

  private static @Nullable Object getElement(List<?> elements, long number) {
    long index = number - ZeroBasedList.getLowerBound(elements);
    return index < 0 || index >= elements.size() ? null : elements.get((int) index);
  }

  /** Returns an array argument, treating NULL as empty. */
  private static List<?> getArray(@Nullable Object[] values, int index) {
    return values[index] instanceof List<?> array ? array : List.of();
  }

  private static List<@Nullable Object> concatenate(List<?> left, List<?> right) {
    List<@Nullable Object> result =
        new ArrayList<>(Texts.checkElementCount((long) left.size() + right.size()));
    result.addAll(left);
    result.addAll(right);
    return result;
  }

  private static @Nullable Object normalizeKey(Type arrayType, @Nullable Object element) {
    return element == null ? null : ValueOrdering.normalizeKey(arrayType.getElementType(), element);
  }

  private static void defineSetTest(
      FunctionDefinitions definitions, String symbol, BiPredicate<Set<?>, Set<?>> test) {
    definitions.defineTyped(
        symbol + "(anyarray, anyarray) bool",
        types ->
            (values, _) ->
                test.test(
                    new HashSet<>(
                        (List<?>) ValueOrdering.normalizeKey(types.get(0), getArray(values, 0))),
                    new HashSet<>(
                        (List<?>) ValueOrdering.normalizeKey(types.get(1), getArray(values, 1)))));
  }

  /**
   * Computes a result from an array, the indexes that hold the second argument, and all arguments.
   */
  private interface Search {
    @Nullable Object apply(List<?> array, BitSet matches, @Nullable Object[] values);
  }

  private static void defineSearches(FunctionDefinitions nullable) {
    defineSearch(
        nullable,
        "array_position(anycompatiblearray, anycompatible) int4",
        (array, matches, _) ->
            matches.isEmpty() ? null : matches.nextSetBit(0) + ZeroBasedList.getLowerBound(array));
    defineSearch(
        nullable.withFailureMode(FailureMode.DOMAIN),
        "array_position(anycompatiblearray, anycompatible, int4) int4",
        (array, matches, values) -> {
          if (array.isEmpty() || (values[1] == null && matches.isEmpty())) {
            return null;
          }
          if (!(values[2] instanceof Long start)) {
            throw new SqlException(
                SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
          }
          long lowerBound = ZeroBasedList.getLowerBound(array);
          int index = matches.nextSetBit((int) Math.max(0, start - lowerBound));
          return index < 0 ? null : index + lowerBound;
        });
    defineSearch(
        nullable,
        "array_positions(anycompatiblearray, anycompatible) int4[]",
        (array, matches, _) ->
            matches.stream()
                .mapToObj(index -> index + ZeroBasedList.getLowerBound(array))
                .toList());
    defineSearch(
        nullable,
        "array_remove(anycompatiblearray, anycompatible) anycompatiblearray",
        (array, matches, _) ->
            IntStream.range(0, array.size())
                .filter(index -> !matches.get(index))
                .mapToObj(array::get)
                .toList());
    defineSearch(
        nullable,
        "array_replace(anycompatiblearray, anycompatible, anycompatible) anycompatiblearray",
        (array, matches, values) -> {
          List<@Nullable Object> result = new ArrayList<>(array);
          matches.stream().forEach(index -> result.set(index, values[2]));
          return result;
        });
  }

  private static void defineSearch(FunctionDefinitions nullable, String signature, Search search) {
    nullable.defineTyped(
        signature,
        types ->
            (values, _) -> {
              if (!(values[0] instanceof List<?> array)) {
                return null;
              }
              Object key = normalizeKey(types.getFirst(), values[1]);
              BitSet matches = new BitSet();
              for (int index = 0; index < array.size(); index++) {
                matches.set(
                    index, Objects.equals(key, normalizeKey(types.getFirst(), array.get(index))));
              }
              return search.apply(array, matches, values);
            });
  }

  private static void defineTextConversions(FunctionDefinitions total) {
    FunctionDefinitions nullable = total.withNullArguments();
    for (String optionalParameter : List.of("", ", text")) {
      nullable
          .withVolatility(Volatility.STABLE)
          .defineTyped(
              "array_to_string(anyarray, text" + optionalParameter + ") text",
              types ->
                  (values, context) -> {
                    if (!(values[0] instanceof List<?> array
                        && values[1] instanceof String separator)) {
                      return null;
                    }
                    TextJoiner parts = new TextJoiner(separator, "", "");
                    for (Object element : array) {
                      if (element != null) {
                        parts.add(
                            Casts.formatValue(types.getFirst().getElementType(), element, context));
                      } else if (values.length > 2 && values[2] instanceof String nullText) {
                        parts.add(nullText);
                      }
                    }
                    return parts.toString();
                  });
      nullable.defineBody(
          "string_to_array(text, text" + optionalParameter + ") text[]",
          (values, _) -> values[0] == null ? null : splitText(values));
      nullable.defineTable(
          "string_to_table(text, text" + optionalParameter + ") text",
          (values, _) -> splitText(values).iterator());
    }
  }

  private static List<@Nullable String> splitText(@Nullable Object[] values) {
    List<@Nullable String> parts = new ArrayList<>();
    if (values[0] instanceof String text && !text.isEmpty()) {
      if (values[1] instanceof String delimiter) {
        parts.addAll(TextFunctions.split(text, delimiter));
      } else {
        Texts.checkElementCount(text.length());
        text.codePoints().forEach(character -> parts.add(Character.toString(character)));
      }
    }
    if (values.length > 2 && values[2] instanceof String nullText) {
      parts.replaceAll(part -> nullText.equals(part) ? null : part);
    }
    return parts;
  }
}
