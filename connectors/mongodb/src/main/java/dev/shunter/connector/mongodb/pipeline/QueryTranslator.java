package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.Field.Encoding;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.And;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.Cast;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expression.IsNull;
import dev.shunter.core.expression.Expression.Not;
import dev.shunter.core.expression.Expression.Or;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;
import org.bson.BsonRegularExpression;
import org.jspecify.annotations.Nullable;

/**
 * Translates predicates to MongoDB's query language, which can use indexes. That language has two
 * truth values, so a query selects the documents for which a predicate has one expected result.
 */
record QueryTranslator(Map<Column, Operand> columns) {
  /** Returns null if the predicate needs an aggregation expression. */
  @Nullable Template translatePredicate(Expression predicate, boolean expectedResult) {
    if (Constant.isConstant(predicate)) {
      return new Constant(predicate)
          .createTemplate(
              (value, _) ->
                  value instanceof Boolean result && result == expectedResult
                      ? new BsonDocument()
                      : new BsonDocument("$expr", BsonBoolean.FALSE),
              placeholder -> new BsonDocument("$expr", placeholder));
    }
    return switch (predicate) {
      case Not not -> translatePredicate(not.operand(), !expectedResult);
      case And and -> translateAll(expectedResult ? "$and" : "$or", and.operands(), expectedResult);
      case Or or -> translateAll(expectedResult ? "$or" : "$and", or.operands(), expectedResult);
      case IsNull(Expression operand) when findField(operand) instanceof FieldComparison field ->
          Template.create(field.createQuery(expectedResult ? "$eq" : "$ne", BsonNull.VALUE));
      case ColumnReference _ when findField(predicate) instanceof FieldComparison field ->
          Template.create(field.createQuery("$eq", BsonBoolean.valueOf(expectedResult)));
      case Comparison(var operator, var left, var right) -> {
        ComparisonOperator selecting = expectedResult ? operator : operator.negate();
        yield Constant.isConstant(left)
            ? translateComparison(selecting.swapOperands(), right, left)
            : translateComparison(selecting, left, right);
      }
      case ArrayComparison comparison
          when isMembership(comparison) && Constant.isConstant(comparison.array()) ->
          translateMembership(
              comparison.value(),
              new Constant(comparison.array()),
              expectedResult != comparison.isAll());
      case Call call when LikeRegex.isTranslatable(call) -> translateLike(call, expectedResult);
      default -> null;
    };
  }

  /** Selects the documents for which {@code value = ANY (array)} is {@code expectedResult}. */
  @Nullable Template translateMembership(Expression value, Constant array, boolean expectedResult) {
    FieldComparison field = findField(value);
    if (field == null) {
      return null;
    }
    return array.createTemplate(
        (values, bindings) -> field.renderMembership((List<?>) values, expectedResult, bindings),
        placeholder -> field.createQuery(expectedResult ? "$in" : "$nin", placeholder));
  }

  /** Tests for {@code = ANY} and its negation, {@code <> ALL}. */
  static boolean isMembership(ArrayComparison comparison) {
    return comparison.operator()
        == (comparison.isAll() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL);
  }

  private @Nullable Template translateAll(
      String operatorName, List<Expression> operands, boolean expectedResult) {
    List<Template> queries = new ArrayList<>();
    for (Expression operand : operands) {
      Template query = translatePredicate(operand, expectedResult);
      if (query == null) {
        return null;
      }
      queries.add(query);
    }
    return Template.combine(operatorName, queries);
  }

  private @Nullable Template translateComparison(
      ComparisonOperator operator, Expression left, Expression right) {
    FieldComparison field = findField(left);
    String operatorName = FieldComparison.getOperatorName(operator);
    boolean isRange = !operatorName.equals("$eq") && !operatorName.equals("$ne");
    if (field == null
        || !Constant.isConstant(right)
        || (isRange && field.field().encoding() == Encoding.OBJECT_ID)) {
      return null;
    }
    return new Constant(right)
        .createTemplate(
            (value, bindings) -> field.renderComparison(operator, value, bindings),
            placeholder -> field.createQuery(operatorName, placeholder));
  }

  private @Nullable Template translateLike(Call call, boolean expectedResult) {
    FieldComparison field = findField(call.arguments().getFirst());
    if (field == null || field.field().encoding() != Encoding.NATIVE) {
      return null;
    }
    return new Constant(call.arguments().get(1))
        .createTemplate(
            (pattern, bindings) -> {
              if (pattern == null) {
                return field.selectNothing();
              }
              BsonRegularExpression regex =
                  LikeRegex.translatePattern(call, (String) pattern, bindings);
              return LikeRegex.createQuery(field, regex, expectedResult);
            },
            placeholder -> field.createQuery(expectedResult ? "$regex" : "$not", placeholder));
  }

  /** Finds the field whose stored values order as those of {@code expression}. */
  private @Nullable FieldComparison findField(Expression expression) {
    if (expression instanceof Cast(Expression operand, Type type)) {
      FieldComparison inner = findField(operand);
      if (inner == null) {
        return null;
      }
      Field field = inner.field();
      if (field.type().kind() == TypeKind.TIMESTAMP && type.equals(Type.TIMESTAMPTZ)) {
        return new FieldComparison(field.withType(type), true, false);
      }
      return FunctionTranslator.isWidening(field.type(), type)
          ? new FieldComparison(field.withType(type), inner.isLocalTime(), inner.isInteger())
          : null;
    }
    Operand operand =
        expression instanceof ColumnReference reference ? columns.get(reference.column()) : null;
    return operand != null
            && operand.hasPath()
            && (operand.field().isComparable() || operand.getType().equals(Type.UUID))
        ? new FieldComparison(operand.field(), false, Types.isInteger(operand.getType()))
        : null;
  }
}
