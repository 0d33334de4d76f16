package dev.shunter.core.function.builtin;

import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.datetime.Intervals;
import dev.shunter.core.datetime.TimeZones;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.number.NonFiniteNumerics;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.ZeroBasedList;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** generate_series and the set-returning functions over arrays. */
final class SeriesFunctions {
  private SeriesFunctions() {}

  static void defineAll(FunctionDefinitions definitions) {
    for (String type : List.of("int4", "int8", "numeric")) {
      FunctionDefinitions.RowGenerator generator =
          type.equals("numeric")
              ? (values, _) -> generateNumerics(values)
              : (values, _) -> generateIntegers(values);
      definitions.defineTable("generate_series(%1$s, %1$s) %1$s".formatted(type), generator);
      definitions.defineTable("generate_series(%1$s, %1$s, %1$s) %1$s".formatted(type), generator);
    }
    definitions.defineTable(
        "generate_series(timestamp, timestamp, interval) timestamp",
        (values, _) -> generateTimestamps(values, ZoneOffset.UTC));
    definitions.defineTable(
        "generate_series(timestamptz, timestamptz, interval) timestamptz",
        (values, context) -> generateTimestamps(values, context.timeZone()));
    definitions.defineTable(
        "generate_series(timestamptz, timestamptz, interval, text) timestamptz",
        (values, context) ->
            generateTimestamps(
                values,
                TimeZones.resolveName(
                    getArgument(values, 3), context.timeZone(), getArgument(values, 0))));
    definitions.defineTable(
        "unnest(anyarray) anyelement",
        (values, _) -> FunctionDefinitions.<List<?>>getArgument(values, 0).iterator());
    for (String optionalParameter : List.of("", ", bool")) {
      definitions.defineTable(
          "generate_subscripts(anyarray, int4" + optionalParameter + ") int4",
          (values, _) -> {
            List<?> array = Objects.equals(values[1], 1L) ? getArgument(values, 0) : List.of();
            long first = ZeroBasedList.getLowerBound(array);
            long last = ZeroBasedList.getUpperBound(array);
            boolean isReversed = values.length > 2 && Objects.equals(values[2], true);
            return LongStream.rangeClosed(first, last)
                .map(number -> isReversed ? first + last - number : number)
                .iterator();
          });
    }
  }

  private static Iterator<Long> generateIntegers(@Nullable Object[] values) {
    long step = values.length > 2 ? FunctionDefinitions.<Long>getArgument(values, 2) : 1;
    return generate(
        values,
        Long.signum(step),
        value -> {
          long next = value + step;
          boolean overflows = (next > value) != (step > 0);
          return overflows ? Optional.empty() : Optional.of(next);
        });
  }

  private static Iterator<BigDecimal> generateNumerics(@Nullable Object[] values) {
    BigDecimal step = values.length > 2 ? getArgument(values, 2) : BigDecimal.ONE;
    if (!Arrays.stream(values)
        .allMatch(
            value -> value instanceof BigDecimal number && NonFiniteNumerics.isFinite(number))) {
      throw new SqlException(INVALID_PARAMETER_VALUE, "start, stop and step size must be finite");
    }
    return generate(values, step.signum(), value -> Optional.of(value.add(step)));
  }

  private static Iterator<Long> generateTimestamps(@Nullable Object[] values, ZoneId timeZone) {
    Interval step = getArgument(values, 2);
    if (!Intervals.isFinite(step)) {
      throw new SqlException(INVALID_PARAMETER_VALUE, "step size cannot be infinite");
    }
    return generate(
        values,
        Intervals.compare(step, Intervals.ZERO),
        value -> Optional.of(DateTimes.addInterval(value, step, timeZone)));
  }

  /** Steps from the first argument for as long as the second is not passed. */
  private static <T extends Comparable<T>> Iterator<T> generate(
      @Nullable Object[] values, int direction, Function<T, Optional<T>> successor) {
    if (direction == 0) {
      throw new SqlException(INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    T stop = getArgument(values, 1);
    return new Iterator<>() {
      private Optional<T> current = Optional.of(getArgument(values, 0));

      @Override
      public boolean hasNext() {
        return current.isPresent()
            && (direction > 0
                ? current.get().compareTo(stop) <= 0
                : current.get().compareTo(stop) >= 0);
      }

      @Override
      public T next() {
        T value = current.orElseThrow();
        current = successor.apply(value);
        return value;
      }
    };
  }
}
