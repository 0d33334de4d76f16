package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createCall;
import static dev.shunter.connector.mongodb.pipeline.Template.createDocument;

import dev.shunter.connector.mongodb.schema.CollectionHandle;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.Field.Encoding;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.expression.Expression.Comparison;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.JoinKind;
import dev.shunter.core.plan.PlanNode.Join;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonMaxKey;
import org.jspecify.annotations.Nullable;

/**
 * Translates a join to {@code $lookup}. The inner input must be a filtered collection with an index
 * on a join key, because MongoDB otherwise scans it once per outer document.
 */
final class LookupTranslator {
  private static final String KEY_FIELD = "key";
  private static final String MATCHES_FIELD = "matches";

  /** The equality of an expression of the outer input with an indexed field. */
  private record Key(
      Comparison conjunct, Expression outerValue, Field innerField, String collection) {}

  private LookupTranslator() {}

  /** Returns the joined pipeline, which is one of the two inputs. */
  static Pipeline translateJoin(
      Join join, Pipeline left, Pipeline right, List<Field> checkedFields) {
    UnsupportedException.require(
        List.of(JoinKind.INNER, JoinKind.LEFT, JoinKind.SEMI, JoinKind.ANTI).contains(join.kind()));
    Key key = findKey(join, left, right);
    if (key != null) {
      return addLookup(join, key, left, right, checkedFields);
    }
    key = join.kind() == JoinKind.INNER ? findKey(join, right, left) : null;
    if (key == null) {
      throw new UnsupportedException();
    }
    return addLookup(join, key, right, left, checkedFields);
  }

  private static @Nullable Key findKey(Join join, Pipeline outer, Pipeline inner) {
    CollectionHandle collection = inner.getCollection();
    if (collection == null || inner.getForm() != Pipeline.Form.FILTERED) {
      return null;
    }
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      if (conjunct instanceof Comparison comparison
          && comparison.operator() == ComparisonOperator.EQUAL) {
        List<Expression> sides = List.of(comparison.left(), comparison.right());
        for (List<Expression> order : List.of(sides, sides.reversed())) {
          if (order.getFirst() instanceof ColumnReference(Column column)
              && inner.getColumns().get(column) instanceof Operand operand
              && operand.hasPath()
              && collection.hasIndexStartingWith(operand.field().path())
              && collection.trustedPaths().contains(operand.field().path())
              && outer
                  .getColumns()
                  .keySet()
                  .containsAll(Expressions.collectColumns(order.getLast()))) {
            return new Key(comparison, order.getLast(), operand.field(), collection.name());
          }
        }
      }
    }
    return null;
  }

  private static Pipeline addLookup(
      Join join, Key key, Pipeline outer, Pipeline inner, List<Field> checkedFields) {
    inner.getSourceFilter().addSearchedField(key.innerField.path());
    outer.materializeColumns(List.copyOf(outer.getColumns().keySet()));
    outer.addStage("$addFields", createDocument(KEY_FIELD, translateKey(key, outer)));
    inner.materializeColumns(List.copyOf(inner.getColumns().keySet()));
    List<Expression> residual = new ArrayList<>(Expressions.splitConjuncts(join.condition()));
    // Parsing an ObjectId ignores case, so that equality is tested again as text.
    if (key.innerField.encoding() != Encoding.OBJECT_ID) {
      residual.remove(key.conjunct);
    }
    Map<String, Object> lookup = new LinkedHashMap<>();
    lookup.put("from", key.collection);
    lookup.put("localField", KEY_FIELD);
    lookup.put("foreignField", key.innerField.path());
    if (!residual.isEmpty()) {
      lookup.put("let", createDocument("outer", "$$ROOT"));
      addResidual(Expressions.combineConjuncts(residual), outer, inner);
    }
    boolean hasPairs = join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT;
    if (!hasPairs) {
      inner.addStage("$limit", 1);
    }
    lookup.put("pipeline", inner.finishChecked(checkedFields));
    lookup.put("as", MATCHES_FIELD);
    outer.addStage("$lookup", lookup);
    if (hasPairs) {
      unwindMatches(outer, inner, join.kind() == JoinKind.LEFT);
    } else {
      int matchCount = join.kind() == JoinKind.SEMI ? 1 : 0;
      outer.addStage("$match", createDocument(MATCHES_FIELD, createDocument("$size", matchCount)));
    }
    return outer;
  }

  /** A null key would match null and missing fields, so it becomes a value that no field has. */
  private static Template translateKey(Key key, Pipeline outer) {
    Template value = outer.createTranslator().translateValue(key.outerValue).getValue();
    if (key.innerField.encoding() == Encoding.OBJECT_ID) {
      value =
          createDocument(
              "$convert",
              createDocument("input", value, "to", "objectId", "onError", Template.NULL));
    }
    return createCall("$ifNull", value, createDocument("$literal", new BsonMaxKey()));
  }

  private static void addResidual(Expression residual, Pipeline outer, Pipeline inner) {
    Map<Column, Operand> columns = new LinkedHashMap<>(inner.getColumns());
    outer
        .getColumns()
        .forEach(
            (column, operand) -> {
              Template variable = Template.create("$$outer." + operand.field().path());
              columns.put(column, new Operand(variable, operand.field(), false));
            });
    inner.addStage("$match", new ExpressionTranslator(columns).createQuery(residual));
  }

  private static void unwindMatches(Pipeline outer, Pipeline inner, boolean keepsUnmatched) {
    outer.addStage(
        "$unwind",
        createDocument("path", "$" + MATCHES_FIELD, "preserveNullAndEmptyArrays", keepsUnmatched));
    inner
        .getColumns()
        .forEach(
            (column, operand) -> {
              Field field = operand.field().withPath(MATCHES_FIELD + "." + operand.field().path());
              outer
                  .getColumns()
                  .put(column, Operand.createStored(keepsUnmatched ? field.withNulls() : field));
            });
  }
}
