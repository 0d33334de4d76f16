package dev.shunter.core.function.builtin;

import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static dev.shunter.core.error.SqlState.PROGRAM_LIMIT_EXCEEDED;
import static dev.shunter.core.error.SqlState.SUBSTRING_ERROR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.number.Integers;
import dev.shunter.core.text.LikePattern;
import dev.shunter.core.text.TextJoiner;
import dev.shunter.core.text.Texts;
import dev.shunter.core.text.UnicodeText;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Concatenation, LIKE and the string manipulation functions. */
final class TextFunctions {
  private TextFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    FunctionDefinitions total = fallible.withFailureMode(FailureMode.NEVER);
    FunctionDefinitions overflowing = fallible.withFailureMode(FailureMode.OVERFLOW);
    defineConcatenation(total);
    for (String type : List.of("text", "bpchar", "name")) {
      fallible.define(
          "~~(" + type + ", text) bool",
          (String text, String pattern) -> new LikePattern(pattern, false).matches(text));
      fallible.define(
          "~~*(" + type + ", text) bool",
          (String text, String pattern) -> new LikePattern(pattern, true).matches(text));
    }
    fallible.define("like_escape(text, text) text", LikePattern::convertEscape);
    total.define(
        "starts_with ^@(text, text) bool", (String text, String prefix) -> text.startsWith(prefix));
    total.define("length char_length character_length(text) int4", Texts::countCharacters);
    total.define(
        "length char_length character_length(bpchar) int4",
        (String text) -> Texts.countCharacters(Texts.removePadding(text)));
    total.define("octet_length(text) int4", (String text) -> text.getBytes(UTF_8).length);
    total.define("octet_length(bpchar) int4", (String text) -> text.getBytes(UTF_8).length);
    total.define("bit_length(text) int4", (String text) -> Byte.SIZE * text.getBytes(UTF_8).length);
    total.define("lower(text) text", UnicodeText::toLowerCase);
    total.define("casefold(text) text", UnicodeText::foldCase);
    total.define("upper(text) text", UnicodeText::toUpperCase);
    total.define("initcap(text) text", UnicodeText::capitalizeWords);
    total.define(
        "reverse(text) text", (String text) -> new StringBuilder(text).reverse().toString());
    total.define("ascii(text) int4", (String text) -> text.isEmpty() ? 0 : text.codePointAt(0));
    fallible.define("chr(int4) text", TextFunctions::convertCodePoint);
    total.define(
        "strpos position(text, text) int4",
        (String text, String part) -> {
          int offset = Texts.findText(text, part, 0);
          return offset < 0 ? 0 : text.codePointCount(0, offset) + 1;
        });
    total.define("substring substr(text, int4) text", TextFunctions::getSuffix);
    fallible.define("substring substr(text, int4, int4) text", TextFunctions::getSubstring);
    total.define(
        "left(text, int4) text",
        (String text, Long count) ->
            Texts.getPrefix(text, count < 0 ? Texts.countCharacters(text) + count : count));
    total.define(
        "right(text, int4) text",
        (String text, Long count) ->
            getSuffix(
                text, 1 + (count < 0 ? -count.intValue() : Texts.countCharacters(text) - count)));
    fallible.define(
        "overlay(text, text, int4) text",
        (String text, String part, Long start) ->
            overlay(text, part, start, Texts.countCharacters(part)));
    fallible.define("overlay(text, text, int4, int4) text", TextFunctions::overlay);
    for (String name : List.of("btrim", "ltrim", "rtrim")) {
      total.define(name + "(text) text", (String text) -> trim(text, " ", name.charAt(0)));
      total.define(
          name + "(text, text) text",
          (String text, String characters) -> trim(text, characters, name.charAt(0)));
    }
    for (String name : List.of("lpad", "rpad")) {
      overflowing.define(
          name + "(text, int4) text",
          (String text, Long length) -> pad(text, length, " ", name.equals("lpad")));
      overflowing.define(
          name + "(text, int4, text) text",
          (String text, Long length, String fill) -> pad(text, length, fill, name.equals("lpad")));
    }
    overflowing.define(
        "repeat(text, int4) text",
        (String text, Long count) -> {
          Texts.checkLength(text.length() * Math.max(0, count));
          return text.repeat(Math.max(0, count.intValue()));
        });
    total.define(
        "replace(text, text, text) text",
        (String text, String part, String replacement) ->
            Texts.join(split(text, part), replacement));
    total.define("translate(text, text, text) text", TextFunctions::translate);
    fallible.define("split_part(text, text, int4) text", TextFunctions::getPart);
  }

  private static void defineConcatenation(FunctionDefinitions total) {
    total.define("||(text, text) text", (String left, String right) -> concatenate(left, right));
    FunctionDefinitions stable = total.withVolatility(Volatility.STABLE);
    for (String signature : List.of("||(text, anynonarray) text", "||(anynonarray, text) text")) {
      stable.defineTyped(
          signature,
          types ->
              (values, context) ->
                  concatenate(
                      (String)
                          requireNonNull(Casts.cast(values[0], types.get(0), Type.TEXT, context)),
                      (String)
                          requireNonNull(Casts.cast(values[1], types.get(1), Type.TEXT, context))));
    }
    stable
        .withNullArguments()
        .defineTyped(
            "concat(any...) text",
            types -> (values, context) -> joinArguments(types, values, 0, "", context));
    stable
        .withNullArguments()
        .defineTyped(
            "concat_ws(text, any...) text",
            types ->
                (values, context) ->
                    values[0] instanceof String separator
                        ? joinArguments(types, values, 1, separator, context)
                        : null);
  }

  private static String concatenate(String left, String right) {
    Texts.checkLength((long) left.length() + right.length());
    return left.concat(right);
  }

  private static String joinArguments(
      List<Type> types,
      @Nullable Object[] values,
      int start,
      String separator,
      EvaluationContext context) {
    TextJoiner parts = new TextJoiner(separator, "", "");
    for (int index = start; index < values.length; index++) {
      Object value = values[index];
      if (value != null) {
        parts.add(Casts.formatValue(types.get(index), value, context));
      }
    }
    return parts.toString();
  }

  private static String convertCodePoint(long code) {
    if (code < 0) {
      throw new SqlException(INVALID_PARAMETER_VALUE, "character number must be positive");
    }
    if (code == 0
        || code > Character.MAX_CODE_POINT
        || Character.getType((int) code) == Character.SURROGATE) {
      throw new SqlException(
          PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: " + code);
    }
    return Character.toString((int) code);
  }

  private static String getSuffix(String text, long start) {
    return text.substring(Texts.findOffset(text, start - 1));
  }

  private static String getSubstring(String text, long start, long length) {
    return getSuffix(Texts.getPrefix(text, start + checkSubstringLength(length) - 1), start);
  }

  static long checkSubstringLength(long length) {
    if (length < 0) {
      throw new SqlException(SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return length;
  }

  private static String overlay(String text, String part, long start, long length) {
    return concatenate(
        getSubstring(text, 1, start - 1) + part,
        getSuffix(text, Integers.checkRange(start + length, TypeKind.INTEGER)));
  }

  /** Trims the left, the right or both ends, for {@code side} l, r or b. */
  private static String trim(String text, String characters, char side) {

    int start = 0;
    int end = text.length();
    while (side != 'r' && start < end && characters.indexOf(text.codePointAt(start)) >= 0) {
      WorkMeter.chargeLoop(characters.length());
      start = text.offsetByCodePoints(start, 1);
    }
    while (side != 'l' && start < end && characters.indexOf(text.codePointBefore(end)) >= 0) {
      WorkMeter.chargeLoop(characters.length());
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static String pad(String text, long length, String fill, boolean padsLeft) {
    long missingCount = length - Texts.countCharacters(text);
    if (missingCount <= 0 || fill.isEmpty()) {
      return Texts.getPrefix(text, length);
    }
    String padding =
        Texts.getPrefix(
            fill.repeat(Texts.checkLength(missingCount) / Texts.countCharacters(fill) + 1),
            missingCount);
    return padsLeft ? padding + text : text + padding;
  }

  static String translate(String text, String sources, String targets) {
    WorkMeter meter = WorkMeter.getCurrent();
    int[] targetCharacters = targets.codePoints().toArray();
    StringBuilder result = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            character -> {
              meter.chargeSteps(1 + sources.length() / 16);
              int offset = sources.indexOf(character);
              int index = offset < 0 ? -1 : sources.codePointCount(0, offset);
              if (index < targetCharacters.length) {
                result.appendCodePoint(index < 0 ? character : targetCharacters[index]);
              }
            });
    return result.toString();
  }

  /** Splits at each occurrence of {@code delimiter}; an empty delimiter never occurs. */
  static List<String> split(String text, String delimiter) {

    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end = Texts.findText(text, delimiter, 0);
        end >= 0 && !delimiter.isEmpty();
        end = Texts.findText(text, delimiter, start)) {
      Texts.checkElementCount(parts.size());
      parts.add(text.substring(start, end));
      start = end + delimiter.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static String getPart(String text, String delimiter, long number) {
    if (number == 0) {
      throw new SqlException(INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    List<String> parts = split(text, delimiter);
    return Math.abs(number) > parts.size()
        ? ""
        : parts.get((int) (number > 0 ? number - 1 : parts.size() + number));
  }
}
