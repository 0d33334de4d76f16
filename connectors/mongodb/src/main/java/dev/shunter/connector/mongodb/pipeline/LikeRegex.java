package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.core.connector.LikeRegexes;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.Call;
import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonRegularExpression;
import org.bson.BsonString;
import org.bson.BsonValue;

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

  /**
   * Selects the texts of {@code field} whose match with {@code regex} is {@code expectedResult}.
   * The query language takes an exceeded limit of matching steps for a mismatch. {@code
   * $regexMatch} fails instead, so it decides every pattern whose steps grow with the text.
   */
  static BsonDocument createQuery(
      FieldComparison field, BsonRegularExpression regex, boolean expectedResult) {
    String prefix = LikeRegexes.findPrefixBeforeSearch(regex.getPattern());
    if (prefix == null) {
      return expectedResult
          ? field.createQuery("$in", new BsonArray(List.of(regex)))
          : field.createQuery("$nin", new BsonArray(List.of(regex, BsonNull.VALUE)));
    }
    BsonString text = new BsonString("$" + field.field().path());
    BsonDocument isText =
        createCall("$eq", new BsonDocument("$type", text), new BsonString("string"));
    BsonDocument isMatch =
        new BsonDocument("$regexMatch", new BsonDocument("input", text).append("regex", regex));
    // A value of another type is selected, so that it raises its error.
    BsonDocument result =
        createCall(
            "$cond",
            isText,
            createCall("$eq", isMatch, BsonBoolean.valueOf(expectedResult)),
            BsonBoolean.TRUE);
    BsonDocument superset =
        expectedResult
            ? createQuery(field, new BsonRegularExpression(prefix, regex.getOptions()), true)
            : field.createQuery("$ne", BsonNull.VALUE);
    return createCall("$and", superset, new BsonDocument("$expr", result));
  }

  private static BsonDocument createCall(String operatorName, BsonValue... operands) {
    return new BsonDocument(operatorName, new BsonArray(List.of(operands)));
  }
}
