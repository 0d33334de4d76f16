package dev.shunter.core.function.builtin;

import dev.shunter.core.conversion.Range;
import dev.shunter.core.conversion.RangeCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The constructors, operators and functions of ranges. */
final class RangeFunctions {
  private RangeFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    Stream.of(TypeKind.values())
        .filter(TypeKind::isRange)
        .forEach(kind -> defineConstructors(fallible.withNullArguments(), Type.of(kind)));
    FunctionDefinitions total = fallible.withFailureMode(FailureMode.NEVER);
    defineUnary(total, "isempty(anyrange) bool", Range::isEmpty);
    defineBoundFunctions(total, "lower", Range::lower);
    defineBoundFunctions(total, "upper", Range::upper);
    definePredicate(total, "@>", Range::containsRange);
    definePredicate(total, "<@", (left, right) -> right.containsRange(left));
    definePredicate(total, "&&", Range::overlaps);
    definePredicate(total, "<<", Range::isBefore);
    definePredicate(total, ">>", (left, right) -> right.isBefore(left));
    definePredicate(total, "&<", Range::endsNoLaterThan);
    definePredicate(total, "&>", Range::startsNoEarlierThan);
    definePredicate(total, "-|-", Range::isAdjacent);
    defineMembership(total, "@>(anyrange, anyelement) bool", 0);
    defineMembership(total, "<@(anyelement, anyrange) bool", 1);
    defineOperator(total, "*", Range::computeIntersection);
    defineOperator(total, "range_merge", Range::mergeWith);
    defineOperator(fallible, "+", Range::computeUnion);
    defineOperator(fallible, "-", Range::computeDifference);
  }

  private static void defineConstructors(FunctionDefinitions definitions, Type type) {
    String prefix = "%1$s(%2$s, %2$s".formatted(type, type.getBoundType().kind().getCatalogName());
    definitions.defineBody(
        prefix + ") " + type, (values, _) -> createRange(type, values[0], values[1], "[)"));
    definitions.defineBody(
        prefix + ", text) " + type,
        (values, _) -> createRange(type, values[0], values[1], (String) values[2]));
  }

  private static String createRange(
      Type type, @Nullable Object lower, @Nullable Object upper, @Nullable String flags) {
    if (flags == null) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION, "range constructor flags argument must not be null");
    }
    if (!List.of("[]", "[)", "(]", "()").contains(flags)) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "invalid range bound flags")
          .withHint("Valid values are \"[]\", \"[)\", \"(]\", and \"()\".");
    }
    return RangeCodec.formatValue(
        Range.create(
            type,
            new Range.Bound(lower, flags.startsWith("["), true),
            new Range.Bound(upper, flags.endsWith("]"), false)));
  }

  private static void defineBoundFunctions(
      FunctionDefinitions total, String name, Function<Range, Range.@Nullable Bound> accessor) {
    defineUnary(
        total,
        name + "(anyrange) anyelement",
        range -> accessor.apply(range) instanceof Range.Bound bound ? bound.value() : null);
    defineUnary(
        total,
        name + "_inc(anyrange) bool",
        range -> accessor.apply(range) instanceof Range.Bound bound && bound.isInclusive());
    defineUnary(
        total,
        name + "_inf(anyrange) bool",
        range -> accessor.apply(range) instanceof Range.Bound bound && bound.value() == null);
  }

  private static void defineUnary(
      FunctionDefinitions definitions, String signature, Function<Range, @Nullable Object> body) {
    definitions.defineTyped(
        signature, types -> (values, _) -> body.apply(getRange(types, values, 0)));
  }

  private static void defineMembership(
      FunctionDefinitions definitions, String signature, int rangeIndex) {
    definitions.defineTyped(
        signature,
        types ->
            (values, _) ->
                getRange(types, values, rangeIndex)
                    .containsValue(Objects.requireNonNull(values[1 - rangeIndex])));
  }

  private static void definePredicate(
      FunctionDefinitions definitions, String name, BiPredicate<Range, Range> body) {
    definitions.defineTyped(
        name + "(anyrange, anyrange) bool",
        types -> (values, _) -> body.test(getRange(types, values, 0), getRange(types, values, 1)));
  }

  private static void defineOperator(
      FunctionDefinitions definitions, String name, BinaryOperator<Range> body) {
    definitions.defineTyped(
        name + "(anyrange, anyrange) anyrange",
        types ->
            (values, _) ->
                RangeCodec.formatValue(
                    body.apply(getRange(types, values, 0), getRange(types, values, 1))));
  }

  private static Range getRange(List<Type> types, @Nullable Object[] values, int index) {
    return RangeCodec.parseValue(types.get(index), Objects.requireNonNull(values[index]));
  }
}
