package dev.shunter.core.function.builtin;

import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.ScalarFunction;
import dev.shunter.core.text.UnicodeText;
import dev.shunter.core.type.Type;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The overloads of the citext extension. Each rewrites its arguments, and calls a function on text
 * that ignores case.
 */
final class CitextFunctions {
  private CitextFunctions() {}

  static void defineAll(FunctionDefinitions definitions) {
    for (String patternType : List.of("citext", "text")) {
      for (String symbol : List.of("~~", "~", "!~")) {
        defineRewrite(
            definitions,
            symbol + " " + symbol + "*(citext, " + patternType + ") bool",
            symbol + "*",
            2,
            values -> values);
      }
    }
    for (String flagsType : List.of("", ", text")) {
      String parameters = "(citext, citext" + flagsType + ")";
      for (String name : List.of("regexp_match", "regexp_split_to_array")) {
        defineRewrite(
            definitions, name + parameters + " text[]", name, 3, values -> addCaseFlag(values, 2));
      }
      defineRewrite(
          definitions,
          "regexp_replace(citext, citext, text" + flagsType + ") text",
          "regexp_replace",
          4,
          values -> addCaseFlag(values, 3));
      defineTable(definitions, "regexp_matches", parameters + " text[]");
      defineTable(definitions, "regexp_split_to_table", parameters + " text");
    }
    defineRewrite(
        definitions,
        "strpos(citext, citext) int4",
        "strpos",
        2,
        values ->
            new Object[] {
              UnicodeText.toLowerCase(getArgument(values, 0)),
              UnicodeText.toLowerCase(getArgument(values, 1))
            });
    defineRewrite(
        definitions,
        "replace(citext, citext, citext) text",
        "regexp_replace",
        4,
        values ->
            new @Nullable Object[] {
              values[0], quotePattern(getArgument(values, 1)), values[2], "gi"
            });
    definitions.defineTyped(
        "split_part(citext, citext, int4) text",
        _ -> {
          ScalarFunction split = resolveTextFunction("regexp_split_to_array", 3);
          return (values, context) -> {
            long number = getArgument(values, 2);
            @Nullable Object[] arguments = {values[0], quotePattern(getArgument(values, 1)), "i"};
            return split.apply(arguments, context) instanceof List<?> parts
                    && number >= 1
                    && number <= parts.size()
                ? parts.get((int) number - 1)
                : null;
          };
        });
    definitions.define(
        "translate(citext, citext, text) text",
        (String text, String sources, String targets) ->
            TextFunctions.translate(
                TextFunctions.translate(text, UnicodeText.toLowerCase(sources), targets),
                UnicodeText.toUpperCase(sources),
                targets));
  }

  private static void defineRewrite(
      FunctionDefinitions definitions,
      String signature,
      String targetName,
      int targetArity,
      UnaryOperator<@Nullable Object[]> rewrite) {
    definitions.defineTyped(
        signature,
        _ -> {
          ScalarFunction target = resolveTextFunction(targetName, targetArity);
          return (values, context) -> target.apply(rewrite.apply(values), context);
        });
  }

  private static void defineTable(
      FunctionDefinitions definitions, String name, String declaration) {
    definitions.defineTable(
        name + declaration,
        (values, context) ->
            BuiltInFunctions.getRegistry()
                .resolveTableFunction(name, Collections.nCopies(3, Type.TEXT))
                .function()
                .generateRows(addCaseFlag(values, 2), context));
  }

  private static ScalarFunction resolveTextFunction(String name, int arity) {
    return BuiltInFunctions.getRegistry()
        .resolveScalar(name, Collections.nCopies(arity, Type.TEXT))
        .function();
  }

  /**
   * Appends {@code i} to the optional flags at {@code flagsIndex}, unless they contain {@code c}.
   */
  private static @Nullable Object[] addCaseFlag(@Nullable Object[] values, int flagsIndex) {
    @Nullable Object[] arguments = Arrays.copyOf(values, flagsIndex + 1);
    String flags = Objects.toString(arguments[flagsIndex], "");
    arguments[flagsIndex] = flags.contains("c") ? flags : flags + "i";
    return arguments;
  }

  private static String quotePattern(String text) {
    return text.replaceAll("\\W", "\\\\$0");
  }
}
