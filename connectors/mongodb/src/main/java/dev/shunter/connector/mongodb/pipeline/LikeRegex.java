package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.core.connector.LikeRegexes;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import java.util.List;
import org.bson.BsonRegularExpression;

/** Translates calls of LIKE and ILIKE to BSON regular expressions. */
final class LikeRegex {
  private LikeRegex() {}

  /** Tests for LIKE or ILIKE with a constant pattern. */
  static boolean isTranslatable(Expression expression) {
    return expression instanceof Call call
        && List.of("~~", "~~*").contains(call.function().getName())
        && Constant.isConstant(call.arguments().get(1));
  }

  static BsonRegularExpression translatePattern(Call call, String pattern, Bindings bindings) {
    String regex = LikeRegexes.translatePattern(pattern, call.function().getName().equals("~~*"));
    if (regex == null) {
      throw bindings.createRejection("a LIKE pattern ends with its escape character");
    }
    return new BsonRegularExpression(regex, "s");
  }
}
