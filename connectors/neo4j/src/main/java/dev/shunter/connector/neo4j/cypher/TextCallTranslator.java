package dev.shunter.connector.neo4j.cypher;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;

import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.connector.LikeRegexes;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;

/** Translates a call whose first argument is text. */
final class TextCallTranslator extends CallArguments {
  private static final int MAXIMUM_CHARACTER_COUNT = 1 << 29;

  /**
   * Latin and Cyrillic text, on which Java's case mapping is PostgreSQL's in every Unicode version,
   * except for the characters at {@code %s}. A Turkish or Lithuanian server maps some differently.
   */
  private static final String SIMPLE_CASE_CONDITION =
      "%%1$s =~ '[\\\\x{0}-\\\\x{17F}\\\\x{400}-\\\\x{45F}&&[^%s]]*'"
          + " AND toLower('I\u00cc') = 'i\u00ec'";

  TextCallTranslator(ExpressionTranslator translator, Expression.Call call) {
    super(translator, call);
  }

  String translateOperation() {
    return switch (getSignature()) {
      case "||/2" -> {
        requireSupport(arguments.getLast().type().kind() == TypeKind.TEXT, name);
        yield "(" + getText(0) + " + " + getText(1) + ")";
      }
      case "length/1", "char_length/1" -> "size(" + getText(0) + ")";
      case "starts_with/2" -> "(" + getText(0) + " STARTS WITH " + getText(1) + ")";
      case "~~/2", "~~*/2" -> formatLike(name.equals("~~*"));
      case "left/2", "right/2" -> name + "(" + getText(0) + ", " + addCount(1, 0) + ")";
      case "substring/2", "substr/2" -> "substring(" + getText(0) + ", " + addCount(1, 1) + ")";
      case "substring/3", "substr/3" ->
          "substring(" + getText(0) + ", " + addCount(1, 1) + ", " + addCount(2, 0) + ")";
      case "btrim/1", "ltrim/1" -> name + "(" + getText(0) + ", ' ')";
      // Neo4j's rtrim can keep the first character of a stored text that is all spaces.
      case "rtrim/1" -> "substring(rtrim('x' + " + getText(0) + ", ' '), 1)";
      case "lower/1" -> formatCaseMapping("toLower", "\u0130");
      case "upper/1" -> formatCaseMapping("toUpper", "\u00df\u0149");
      case "replace/3" ->
          "replace(" + getText(0) + ", " + addSearchedText() + ", " + getText(2) + ")";
      case "strpos/2", "position/2" ->
          Guards.bindValue(
              "split(" + getText(0) + ", " + addSearchedText() + ")",
              "CASE WHEN size(%1$s) <= 1 THEN 0 ELSE size(%1$s[0]) + 1 END");
      case "split_part/3" ->
          Guards.bindValue(
              "split(" + getText(0) + ", " + addSearchedText() + ")",
              "CASE WHEN %1$s IS NOT NULL THEN coalesce(%1$s[" + addCount(2, 1) + "], '') END");
      default -> throw new UnsupportedPushdownException(name);
    };
  }

  /** Adds a constant length or position, reduced by {@code base}. */
  private String addCount(int argumentIndex, int base) {
    requireSupport(Types.isInteger(arguments.get(argumentIndex).type()), name);
    long count = getConstant(argumentIndex, 1L) - base;
    requireSupport(
        count >= 0 && count <= MAXIMUM_CHARACTER_COUNT, "a negative or very large count");
    return context.addParameter(count);
  }

  /** Cypher's regular expressions are Java's, and must match the whole text. */
  private String formatLike(boolean ignoresCase) {
    String regex = LikeRegexes.translatePattern(getConstant(1, "%"), ignoresCase);
    requireSupport(regex != null, "a pattern that ends with the escape character");
    return "(" + getText(0) + " =~ " + context.addParameter("(?s)" + regex + ".*") + ")";
  }

  private String formatCaseMapping(String function, String specialCharacters) {
    return Guards.checkExpression(
        getText(0), SIMPLE_CASE_CONDITION.formatted(specialCharacters), function + "(%1$s)");
  }

  /** Adds the second argument. Cypher would find an empty one between all characters. */
  private String addSearchedText() {
    String searchedText = getConstant(1, " ");
    requireSupport(!searchedText.isEmpty(), "a search for empty text");
    return context.addParameter(searchedText);
  }
}
