package dev.shunter.core.conversion;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.function.TableFunction;
import dev.shunter.core.json.JsonParser;
import dev.shunter.core.json.JsonValue;
import dev.shunter.core.json.JsonValue.JsonArray;
import dev.shunter.core.json.JsonValue.JsonLiteral;
import dev.shunter.core.json.JsonValue.JsonObject;
import dev.shunter.core.json.JsonValue.JsonString;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code json[b]_to_record} or {@code json[b]_to_recordset}, with one call's column definitions.
 */
public record JsonRecordFunction(String name, List<String> columnNames, List<Type> columnTypes)
    implements TableFunction {
  public static boolean hasName(String name) {
    return name.matches("jsonb?_to_record(set)?");
  }

  public Type getArgumentType() {
    return Type.of(name.startsWith("jsonb") ? TypeKind.JSONB : TypeKind.JSON);
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Iterator<@Nullable Object[]> generateRows(
      @Nullable Object[] arguments, EvaluationContext context) {
    boolean isSet = name.endsWith("set");
    if (!(arguments[0] instanceof String text)) {
      return Collections.<@Nullable Object[]>nCopies(
              isSet ? 0 : 1, new @Nullable Object[columnNames.size()])
          .iterator();
    }
    JsonValue value = JsonParser.parse(text);
    if (isSet && !(value instanceof JsonArray)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "cannot call " + name + " on a non-array");
    }
    List<JsonValue> objects = isSet ? ((JsonArray) value).elements() : List.of(value);
    return objects.stream()
        .<@Nullable Object[]>map(object -> convertObject(object, context))
        .iterator();
  }

  private @Nullable Object[] convertObject(JsonValue value, EvaluationContext context) {
    if (!(value instanceof JsonObject object)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          name + " needs an object for each row, not a JSON " + value.getTypeName());
    }
    @Nullable Object[] row = new Object[columnNames.size()];
    for (int index = 0; index < row.length; index++) {
      row[index] =
          convertValue(object.findMember(columnNames.get(index)), columnTypes.get(index), context);
    }
    return row;
  }

  /** A scalar is read by the input function of {@code type}, and a JSON null is NULL. */
  public static @Nullable Object convertValue(
      @Nullable JsonValue value, Type type, EvaluationContext context) {
    if (value == null || value == JsonLiteral.NULL) {
      return null;
    }
    if (type.kind() == TypeKind.ARRAY && value instanceof JsonArray array) {
      if (!array.elements().isEmpty() && array.elements().getFirst() instanceof JsonArray) {
        throw SqlException.createUnsupported("an array with several dimensions");
      }
      List<@Nullable Object> elements = new ArrayList<>();
      array
          .elements()
          .forEach(element -> elements.add(convertValue(element, type.getElementType(), context)));
      return elements;
    }
    boolean isJson = type.kind() == TypeKind.JSON || type.kind() == TypeKind.JSONB;
    String text =
        (!isJson && value instanceof JsonString string) ? string.value() : value.getText();
    if (Types.isString(type)
        && type.precision() != Type.UNCONSTRAINED
        && text.stripTrailing().codePoints().count() > type.precision()) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
    }
    return Casts.cast(text, Type.TEXT, type, context);
  }
}
