package dev.shunter.core.function.aggregate;

import dev.shunter.core.function.FunctionDefinitions;
import java.util.List;

/** count, sum, avg, min and max. */
public final class BasicAggregates {
  private static final List<String> ORDERED_TYPES =
      List.of(
          "int2",
          "int4",
          "int8",
          "float4",
          "float8",
          "numeric",
          "text",
          "bpchar",
          "date",
          "time",
          "timestamp",
          "timestamptz",
          "interval",
          "oid",
          "bytea",
          "citext",
          "inet",
          "money",
          "record",
          "anyenum",
          "anyarray");

  private BasicAggregates() {}

  public static void defineAll(FunctionDefinitions definitions) {
    definitions.defineAggregate("count() int8", (_, _) -> new CountAccumulator());
    definitions.defineAggregate("count(any) int8", (_, _) -> new CountAccumulator());
    for (String type : List.of("int2", "int4", "int8", "numeric")) {
      boolean isWide = type.equals("int8") || type.equals("numeric");
      ExactSumAccumulator.Result sum =
          isWide ? ExactSumAccumulator.Result.NUMERIC_SUM : ExactSumAccumulator.Result.BIGINT_SUM;
      definitions.defineAggregate(
          "sum(" + type + ") " + (isWide ? "numeric" : "int8"),
          (_, _) -> new ExactSumAccumulator(sum));
      definitions.defineAggregate(
          "avg(" + type + ") numeric",
          (_, _) -> new ExactSumAccumulator(ExactSumAccumulator.Result.AVERAGE));
    }
    for (String type : List.of("float4", "float8")) {
      definitions.defineAggregate(
          "sum(" + type + ") " + type,
          (_, _) -> new FloatSumAccumulator(type.equals("float4"), false));
      definitions.defineAggregate(
          "avg(" + type + ") float8", (_, _) -> new FloatSumAccumulator(false, true));
    }
    definitions.defineAggregate(
        "sum(money) money",
        (_, _) -> new ExactSumAccumulator(ExactSumAccumulator.Result.BIGINT_SUM));
    for (String type : ORDERED_TYPES) {
      definitions.defineAggregate(
          "min(" + type + ") " + type, (types, _) -> new ExtremumAccumulator(types.getFirst(), -1));
      definitions.defineAggregate(
          "max(" + type + ") " + type, (types, _) -> new ExtremumAccumulator(types.getFirst(), 1));
    }
  }
}
