package dev.shunter.connector.mongodb.pipeline;

import static dev.shunter.connector.mongodb.pipeline.Template.createCall;
import static dev.shunter.connector.mongodb.pipeline.Template.createDocument;
import static dev.shunter.connector.mongodb.pipeline.UnsupportedException.require;

import dev.shunter.connector.mongodb.codec.ValueEncoder;
import dev.shunter.connector.mongodb.pipeline.Pipeline.Form;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.plan.SortKey;
import dev.shunter.core.type.TypeKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonNull;

/** Translates sorts and limits. */
final class OrderTranslator {
  /** MongoDB sorts by at most 32 fields, and a key takes up to three. */
  private static final int MAXIMUM_KEY_COUNT = 10;

  private final Map<String, Integer> directions = new LinkedHashMap<>();
  private final Map<String, Template> helperFields = new LinkedHashMap<>();

  private OrderTranslator() {}

  /** Sorts by stored fields where their order is SQL's, so that an index can provide it. */
  static void addSort(Pipeline pipeline, List<SortKey> keys) {
    require(!keys.isEmpty() && keys.size() <= MAXIMUM_KEY_COUNT);
    OrderTranslator translator = new OrderTranslator();
    for (SortKey key : keys) {
      translator.addKey(key, pipeline.createTranslator().getColumn(key.column()));
    }
    if (!translator.helperFields.isEmpty()) {
      pipeline.addHelperFields(translator.helperFields);
    }
    pipeline.setFirstSortKey(translator.directions.keySet().iterator().next());
    pipeline.addStages(Form.SORTED, List.of(createDocument("$sort", translator.directions)));
  }

  static void addLimit(Pipeline pipeline, Limit limit) {
    require(limit.tieKeys().isEmpty());
    pipeline.addStages(
        Form.LIMITED,
        List.of(
            createCountStage("$skip", limit.offset()), createCountStage("$limit", limit.count())));
  }

  private void addKey(SortKey key, Operand operand) {
    require(operand.field().isComparable());
    int direction = key.isDescending() ? -1 : 1;
    // MongoDB treats null as the smallest value, and NaN as the smallest number.
    if (operand.field().isNullable() && key.isNullsFirst() == key.isDescending()) {
      addHelper(createCall("$not", operand.testPresence()), direction);
    }
    if (operand.getType().kind() == TypeKind.DOUBLE
        || operand.getType().kind() == TypeKind.NUMERIC) {
      addHelper(NumberFunctions.testNaN(operand.raw()), direction);
    }
    if (operand.hasPath()) {
      directions.putIfAbsent(operand.field().path(), direction);
    } else {
      addHelper(operand.raw(), direction);
    }
  }

  private void addHelper(Template value, int direction) {
    String name = "__shunter_sort" + helperFields.size();
    helperFields.put(name, value);
    directions.put(name, direction);
  }

  private static Template createCountStage(String name, Expression count) {
    if (count instanceof Expression.Literal literal && literal.value() == null) {
      return Template.NULL;
    }
    return new Constant(count)
        .createTemplate(
            (value, bindings) -> {
              if (!(value instanceof Long rowCount)) {
                return BsonNull.VALUE;
              }
              if (rowCount < 0) {
                throw bindings.createRejection("a row count is negative");
              }
              return rowCount == 0 && name.equals("$limit")
                  ? new BsonDocument("$match", new BsonDocument("$expr", BsonBoolean.FALSE))
                  : new BsonDocument(name, ValueEncoder.encodeInteger(rowCount));
            },
            placeholder -> new BsonDocument(name, placeholder));
  }
}
