package dev.shunter.sql.lexer;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.sql.lexer.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query split into its shape and its literals.
 *
 * @param text the tokens without comments, with a placeholder for each slot
 * @param highestParameter the highest n of any {@code $n}, or 0
 */
public record Fingerprint(String text, List<LiteralSlot> slots, int highestParameter) {
  /** Computes the fingerprint of {@code tokens}, which end with a token of the kind END. */
  public static Fingerprint compute(List<Token> tokens) {
    StringBuilder text = new StringBuilder(Math.min(tokens.size() * 8, 4096));
    List<LiteralSlot> slots = new ArrayList<>();
    int highestParameter = 0;
    WorkMeter meter = WorkMeter.getCurrent();
    for (int index = 0; index < tokens.size() - 1; index++) {
      meter.chargeSteps(Lexer.TOKEN_STEP_COUNT);
      Token token = tokens.get(index);
      if (index > 0 && needsSpace(tokens.get(index - 1), token)) {
        text.append(' ');
      }
      switch (token.kind()) {
        case NUMBER, STRING -> {
          LiteralClass literalClass = LiteralClass.classifyToken(token);
          slots.add(new LiteralSlot(token.start(), literalClass, List.of(token.text())));
          text.append(literalClass.getPlaceholder());
        }
        case QUOTED_NAME -> text.append('"').append(token.text().replace("\"", "\"\"")).append('"');
        case PARAMETER -> {
          highestParameter = Math.max(highestParameter, Integer.parseInt(token.text()));
          text.append('$').append(token.text());
        }
        default -> {
          text.append(token.text());
          if (token.matches("in") && tokens.get(index + 1).matches("(")) {
            index = collapseList(tokens, index, text, slots, meter);
          }
        }
      }
    }
    return new Fingerprint(text.toString(), slots, highestParameter);
  }

  private static boolean needsSpace(Token previous, Token token) {
    return !(previous.kind() == Kind.PUNCTUATION
            && (previous.matches("(") || previous.matches(".")))
        && !(token.kind() == Kind.PUNCTUATION
            && (token.matches(")") || token.matches(",") || token.matches(".")));
  }

  /**
   * Turns the list after the keyword IN into one slot, if it holds only numbers or only strings,
   * besides NULL. Returns the index of the last token consumed.
   */
  private static int collapseList(
      List<Token> tokens,
      int keywordIndex,
      StringBuilder text,
      List<LiteralSlot> slots,
      WorkMeter meter) {
    List<@Nullable String> texts = new ArrayList<>();
    LiteralClass widest = null;
    int index = keywordIndex + 1;
    do {
      meter.chargeSteps(Lexer.TOKEN_STEP_COUNT);
      Token element = tokens.get(++index);
      boolean isNegated = element.matches("-") && tokens.get(index + 1).kind() == Kind.NUMBER;
      if (isNegated) {
        element = tokens.get(++index);
      }
      if (element.matches("null")) {
        texts.add(null);
        continue;
      }
      if (element.kind() != Kind.NUMBER && element.kind() != Kind.STRING) {
        return keywordIndex;
      }
      LiteralClass current = LiteralClass.classifyToken(element);
      if (widest != null && (widest == LiteralClass.STRING) != (current == LiteralClass.STRING)) {
        return keywordIndex;
      }
      widest = widest == null || current.compareTo(widest) > 0 ? current : widest;
      texts.add(isNegated ? "-" + element.text() : element.text());
    } while (tokens.get(++index).matches(","));
    if (widest == null || !tokens.get(index).matches(")")) {
      return keywordIndex;
    }
    SqlLimit.IN_LIST_SIZE.checkCount(texts.size());
    slots.add(new LiteralSlot(tokens.get(keywordIndex + 1).start(), widest, texts));
    text.append(" (").append(widest.getPlaceholder()).append("_list)");
    return index;
  }
}
