package dev.shunter.core.function.builtin;

import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.core.function.aggregate.BasicAggregates;
import dev.shunter.core.function.aggregate.CollectingAggregates;
import dev.shunter.core.function.aggregate.ReducingAggregates;
import dev.shunter.core.function.aggregate.StatisticalAggregates;

/** The entry point that defines every built-in function, operator and aggregate. */
public final class BuiltInFunctions {
  private static final FunctionRegistry REGISTRY =
      new FunctionRegistry().extend(BuiltInFunctions::defineAll);

  private BuiltInFunctions() {}

  public static FunctionRegistry getRegistry() {
    return REGISTRY;
  }

  public static void defineAll(FunctionDefinitions definitions) {
    ArithmeticOperators.defineAll(definitions);
    TextFunctions.defineAll(definitions);
    DateTimeOperators.defineAll(definitions);
    DateTimeFunctions.defineAll(definitions);
    ArrayFunctions.defineAll(definitions);
    MathFunctions.defineAll(definitions);
    QuotingFunctions.defineAll(definitions);
    BinaryFunctions.defineAll(definitions);
    RegexFunctions.defineAll(definitions);
    TemplateFunctions.defineAll(definitions);
    JsonFunctions.defineAll(definitions);
    SeriesFunctions.defineAll(definitions);
    CitextFunctions.defineAll(definitions);
    NetworkFunctions.defineAll(definitions);
    RangeFunctions.defineAll(definitions);
    MoneyOperators.defineAll(definitions);
    BasicAggregates.defineAll(definitions);
    ReducingAggregates.defineAll(definitions);
    StatisticalAggregates.defineAll(definitions);
    CollectingAggregates.defineAll(definitions);
  }
}
