package dev.shunter.connector.mongodb.pipeline;

import dev.shunter.connector.mongodb.codec.ValueEncoder;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expression.ArrayComparison;
import dev.shunter.core.expression.Expression.Call;
import dev.shunter.core.expression.Expression.ColumnReference;
import dev.shunter.core.json.JsonParser;
import dev.shunter.core.json.JsonValue;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDateTime;
import org.bson.BsonDecimal128;
import org.bson.BsonDocument;
import org.bson.BsonDouble;
import org.bson.BsonObjectId;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.bson.types.Decimal128;
import org.bson.types.ObjectId;
import org.jspecify.annotations.Nullable;

/**
 * Translates containment in a jsonb or array column to a query that an index can answer. The query
 * selects a superset, since it tests each value by itself; the connector applies the condition.
 */
final class Containment {
  private static final int MAXIMUM_CONDITION_COUNT = 16;

  /** A name that a query cannot mistake for a path, an operator or an array position. */
  private static final Pattern PLAIN_NAME = Pattern.compile("[^.$0-9][^.]*");

  private static final Pattern BASE64_OR_UUID =
      Pattern.compile("[A-Za-z0-9+/]*={0,2}|[0-9a-f-]{36}");

  private Containment() {}

  /**
   * Returns null unless {@code conjunct} tests whether a stored column contains or overlaps a
   * constant, or is a disjunction of such tests.
   */
  static @Nullable Template translateSuperset(Expression conjunct, Map<Column, Operand> columns) {
    if (conjunct instanceof Expression.Or(var arms)) {
      List<Template> queries =
          arms.stream()
              .map(arm -> translateSuperset(arm, columns))
              .filter(Objects::nonNull)
              .toList();
      return queries.size() == arms.size() ? Template.combine("$or", queries) : null;
    }
    String name = conjunct instanceof Call call ? call.function().getName() : "";
    List<Expression> operands =
        switch (conjunct) {
          case Call call when name.equals("@>") -> call.arguments();
          case Call call when name.equals("<@") -> call.arguments().reversed();
          case Call call when name.equals("&&") ->
              Constant.isConstant(call.arguments().getFirst())
                  ? call.arguments().reversed()
                  : call.arguments();
          case ArrayComparison(var operator, boolean isAll, var value, var array)
              when operator == ComparisonOperator.EQUAL && !isAll ->
              List.of(array, value);
          default -> List.of();
        };
    if (operands.isEmpty()
        || !Constant.isConstant(operands.getLast())
        || !(operands.getFirst() instanceof ColumnReference(Column column))
        || !(columns.get(column) instanceof Operand container)
        || !container.hasPath()) {
      return null;
    }
    Field field = container.field();
    return new Constant(operands.getLast())
        .createTemplate(
            (value, _) ->
                name.equals("&&") ? renderOverlap(field, value) : renderQuery(field, value),
            placeholder ->
                new BsonDocument(
                    field.path(),
                    new BsonDocument(name.equals("&&") ? "$in" : "$all", placeholder)));
  }

  private static BsonDocument renderOverlap(Field field, @Nullable Object elements) {
    BsonArray values = new BsonArray();
    for (Object element : elements instanceof List<?> list ? list : List.of()) {
      if (encodeElement(field, element) instanceof BsonValue encoded) {
        values.add(encoded);
      } else if (element != null) {
        return new BsonDocument();
      }
    }
    return new BsonDocument(field.path(), new BsonDocument("$in", values));
  }

  /** Returns null if no query finds exactly the elements that equal {@code value}. */
  private static @Nullable BsonValue encodeElement(Field array, @Nullable Object value) {
    Field element = array.withType(array.type().getElementType());
    return value != null && element.isComparable()
        ? ValueEncoder.encodeValue(value, element)
        : null;
  }

  private static BsonDocument renderQuery(Field field, @Nullable Object contained) {
    if (contained == null) {
      return new FieldComparison(field, false, false).selectNothing();
    }
    BsonArray conditions = new BsonArray();
    if (field.type().kind() == TypeKind.JSONB) {
      addJsonConditions(field.path(), JsonParser.parse((String) contained), conditions);
    } else {
      for (Object value : contained instanceof List<?> values ? values : List.of(contained)) {
        if (encodeElement(field, value) instanceof BsonValue encoded) {
          conditions.add(new BsonDocument(field.path(), new BsonDocument("$eq", encoded)));
        }
      }
    }
    return conditions.isEmpty()
        ? new BsonDocument()
        : new BsonDocument(
            "$and", new BsonArray(conditions.stream().limit(MAXIMUM_CONDITION_COUNT).toList()));
  }

  private static void addJsonConditions(String path, JsonValue contained, BsonArray conditions) {
    BsonArray values = new BsonArray();
    BsonDocument membership = new BsonDocument(path, new BsonDocument("$in", values));
    switch (contained) {
      case JsonValue.JsonObject object ->
          object.members().stream()
              .filter(member -> PLAIN_NAME.matcher(member.getKey()).matches())
              .forEach(
                  member ->
                      addJsonConditions(
                          path + "." + member.getKey(), member.getValue(), conditions));
      // A query descends into an array, but not into an array that is an element.
      case JsonValue.JsonArray array ->
          array.elements().stream()
              .filter(element -> !(element instanceof JsonValue.JsonArray))
              .forEach(element -> addJsonConditions(path, element, conditions));
      case JsonValue.JsonNumber number -> {
        Field numeric = Field.createComputed(Type.NUMERIC, true);
        if (Double.isFinite(number.getValue().doubleValue())
            && ValueEncoder.encodeValue(number.getValue().stripTrailingZeros(), numeric)
                instanceof BsonValue exact) {
          values.addAll(List.of(exact, new BsonDouble(number.getValue().doubleValue())));
          conditions.add(membership);
        }
      }
      case JsonValue.JsonString string -> {
        addStringSources(string.value(), values);
        BsonDocument binary =
            new BsonDocument(path, new BsonDocument("$type", new BsonString("binData")));
        boolean mayBeBinary =
            string.value().length() % 4 == 0 && BASE64_OR_UUID.matcher(string.value()).matches();
        conditions.add(
            mayBeBinary
                ? new BsonDocument("$or", new BsonArray(List.of(membership, binary)))
                : membership);
      }
      default -> {
        if (!contained.getText().equals("null")) {
          values.add(BsonBoolean.valueOf(contained.getText().equals("true")));
          conditions.add(membership);
        }
      }
    }
  }

  /**
   * Adds the BSON values, other than binary ones, that may be read as the JSON string {@code text}.
   */
  private static void addStringSources(String text, BsonArray values) {
    values.add(new BsonString(text));
    if (ObjectId.isValid(text)) {
      values.add(new BsonObjectId(new ObjectId(text)));
    } else if (List.of("NaN", "Infinity", "-Infinity").contains(text)) {
      values.add(new BsonDecimal128(Decimal128.parse(text)));
    } else if (text.endsWith("Z")) {
      try {
        values.add(new BsonDateTime(Instant.parse(text).toEpochMilli()));
      } catch (DateTimeParseException | ArithmeticException _) {
        // No date is read as this text.
      }
    }
  }
}
