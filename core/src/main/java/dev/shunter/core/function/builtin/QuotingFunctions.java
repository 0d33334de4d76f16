package dev.shunter.core.function.builtin;

import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static dev.shunter.core.error.SqlState.NULL_VALUE_NOT_ALLOWED;

import dev.shunter.core.conversion.Casts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.number.Integers;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** format, and the functions that quote and parse identifiers and literals. */
final class QuotingFunctions {
  private static final Pattern SPECIFIER =
      Pattern.compile(
          "%(?:%|(?:(\\d+)\\$)?(-*+)(?:(\\d+)|(\\*)(?:(\\d+)\\$)?)?(.?))", Pattern.DOTALL);
  private static final Pattern IDENTIFIER =
      Pattern.compile(
          "\\s*(?:\"((?:[^\"]++|\"\")++)\"|([A-Za-z_\\P{ASCII}][\\w$\\P{ASCII}]*+))\\s*(\\.?)");

  private QuotingFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    FunctionDefinitions total = fallible.withFailureMode(FailureMode.NEVER);
    total.defineTable(
        "pg_get_keywords() word text, catcode char",
        (_, _) ->
            Quoting.RESTRICTED_KEYWORDS.stream()
                .sorted()
                .map(word -> new Object[] {word, "R"})
                .iterator());
    total.define("quote_ident(text) text", Quoting::quoteIdentifier);
    for (String type : List.of("text", "anyelement")) {
      Function<List<Type>, FunctionDefinitions.Body> factory =
          types ->
              (values, context) ->
                  Quoting.quoteLiteral(
                      (String) Casts.cast(values[0], types.getFirst(), Type.TEXT, context));
      total
          .withVolatility(Volatility.STABLE)
          .defineTyped("quote_literal(" + type + ") text", factory);
      total
          .withVolatility(Volatility.STABLE)
          .withNullArguments()
          .defineTyped("quote_nullable(" + type + ") text", factory);
    }
    fallible.define("parse_ident(text) text[]", (String text) -> parseIdentifiers(text, true));
    fallible.define("parse_ident(text, bool) text[]", QuotingFunctions::parseIdentifiers);
    for (String signature : List.of("format(text) text", "format(text, any...) text")) {
      fallible
          .withNullArguments()
          .withVolatility(Volatility.STABLE)
          .defineTyped(
              signature,
              types ->
                  (values, context) ->
                      values[0] instanceof String template
                          ? new Formatter(types, values, context).format(template)
                          : null);
    }
  }

  private static List<String> parseIdentifiers(String text, boolean isStrict) {
    List<String> names = new ArrayList<>();
    Matcher matcher = IDENTIFIER.matcher(text);
    for (int position = 0;
        matcher.region(position, text.length()).lookingAt();
        position = matcher.end()) {
      names.add(
          matcher.group(1) != null
              ? matcher.group(1).replace("\"\"", "\"")
              : Texts.toLowerCase(matcher.group(2)));
      if (matcher.group(3).isEmpty()) {
        if (isStrict && matcher.end() < text.length()) {
          break;
        }
        return names;
      }
    }
    throw new SqlException(
        INVALID_PARAMETER_VALUE, "string is not a valid identifier: \"" + text + "\"");
  }

  private static final class Formatter {
    private final List<Type> types;
    private final @Nullable Object[] values;
    private final EvaluationContext context;
    private int lastIndex;

    Formatter(List<Type> types, @Nullable Object[] values, EvaluationContext context) {
      this.types = types;
      this.values = values;
      this.context = context;
    }

    String format(String template) {
      StringBuilder output = new StringBuilder();
      Matcher specifier = SPECIFIER.matcher(template);
      while (specifier.find()) {
        specifier.appendReplacement(output, "");
        Texts.checkLength(
            output.append(specifier.group(6) == null ? "%" : convert(specifier)).length());
      }
      return specifier.appendTail(output).toString();
    }

    private String convert(Matcher specifier) {
      String conversion = specifier.group(6);
      if (!List.of("s", "I", "L").contains(conversion)) {
        throw new SqlException(
                INVALID_PARAMETER_VALUE,
                "unrecognized format() type specifier \"" + conversion + "\"")
            .withHint("For a single \"%\" use \"%%\".");
      }
      String widthText =
          specifier.group(4) != null ? readArgument(specifier.group(5)) : specifier.group(3);
      long width = widthText == null ? 0 : Integers.parse(widthText, Type.INTEGER);
      String text = readArgument(specifier.group(1));
      if (conversion.equals("L")) {
        text = Quoting.quoteLiteral(text);
      } else if (text == null) {
        if (conversion.equals("I")) {
          throw new SqlException(
              NULL_VALUE_NOT_ALLOWED, "null values cannot be formatted as an SQL identifier");
        }
        text = "";
      } else if (conversion.equals("I")) {
        text = Quoting.quoteIdentifier(text);
      }
      String padding =
          " ".repeat(Texts.checkLength(Math.max(0, Math.abs(width) - Texts.countCharacters(text))));
      return width < 0 || !specifier.group(2).isEmpty() ? text + padding : padding + text;
    }

    private @Nullable String readArgument(@Nullable String position) {
      lastIndex = position == null ? lastIndex + 1 : (int) Integers.parse(position, Type.INTEGER);
      if (lastIndex == 0 || lastIndex >= values.length) {
        throw new SqlException(
            INVALID_PARAMETER_VALUE,
            lastIndex == 0
                ? "format specifies argument 0, but arguments are numbered from 1"
                : "too few arguments for format()");
      }
      Object value = values[lastIndex];
      return value == null ? null : Casts.formatValue(types.get(lastIndex), value, context);
    }
  }
}
