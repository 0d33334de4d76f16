package dev.shunter.core.function.builtin;

import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.JsonWriter;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.FailureMode;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.function.Volatility;
import dev.shunter.core.json.JsonEditor;
import dev.shunter.core.json.JsonParser;
import dev.shunter.core.json.JsonValue;
import dev.shunter.core.json.JsonValue.JsonArray;
import dev.shunter.core.json.JsonValue.JsonLiteral;
import dev.shunter.core.json.JsonValue.JsonObject;
import dev.shunter.core.json.JsonValue.JsonString;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.text.TextJoiner;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Access to, and construction of, json and jsonb values. */
final class JsonFunctions {
  private JsonFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    FunctionDefinitions total = fallible.withFailureMode(FailureMode.NEVER);
    for (String type : List.of("json", "jsonb")) {
      defineAccessors(total, type);
      defineExpansions(fallible, type);
      defineConstructors(fallible, type);
    }
    JsonPathFunctions.defineAll(fallible);
    FunctionDefinitions stable = total.withVolatility(Volatility.STABLE);
    for (String signature : List.of("row_to_json(record) json", "array_to_json(anyarray) json")) {
      stable.defineTyped(
          signature,
          types -> (values, context) -> JsonWriter.format(types.getFirst(), values[0], context));
    }
    total.define("@>(jsonb, jsonb) bool", Jsonb::contains);
    total.define(
        "<@(jsonb, jsonb) bool",
        (String contained, String container) -> Jsonb.contains(container, contained));
    total.define(
        "? jsonb_exists(jsonb, text) bool",
        (String json, String key) -> hasKey(JsonParser.parse(json), key));
    total.define(
        "?| jsonb_exists_any(jsonb, text[]) bool",
        (String json, List<?> keys) -> testKeys(json, keys).contains(true));
    total.define(
        "?& jsonb_exists_all(jsonb, text[]) bool",
        (String json, List<?> keys) -> !testKeys(json, keys).contains(false));
    total.define(
        "jsonb_pretty(jsonb) text", (String json) -> JsonEditor.indent(JsonParser.parse(json), ""));
    total.define(
        "||(jsonb, jsonb) jsonb",
        (String left, String right) ->
            Jsonb.normalize(
                JsonEditor.concatenate(JsonParser.parse(left), JsonParser.parse(right))));
    fallible.define(
        "-(jsonb, text) jsonb", (String json, String key) -> removeKeys(json, List.of(key)));
    fallible.define("-(jsonb, text[]) jsonb", JsonFunctions::removeKeys);
    fallible.define(
        "-(jsonb, int4) jsonb",
        (String json, Long index) ->
            parseArray(json).isEmpty()
                ? json
                : replacePath(
                    json,
                    List.of(Long.toString(Math.clamp(index, -999_999_999, 999_999_999))),
                    null,
                    false));
    fallible.define(
        "#-(jsonb, text[]) jsonb",
        (String json, List<?> path) -> replacePath(json, path, null, false));
    fallible.define(
        "jsonb_set(jsonb, text[], jsonb) jsonb",
        (String json, List<?> path, String replacement) ->
            replacePath(json, path, replacement, true));
    fallible.define("jsonb_set(jsonb, text[], jsonb, bool) jsonb", JsonFunctions::replacePath);
  }

  private static void defineAccessors(FunctionDefinitions total, String type) {
    for (boolean asText : List.of(false, true)) {
      String suffix = asText ? ">" : "";
      String result = asText ? "text" : type;
      total.define(
          "->%s(%s, text) %s".formatted(suffix, type, result),
          (String json, String key) ->
              render(
                  JsonParser.parse(json) instanceof JsonObject object
                      ? object.findMember(key)
                      : null,
                  asText));
      total.define(
          "->%s(%s, int4) %s".formatted(suffix, type, result),
          (String json, Long index) -> {
            JsonValue value = JsonParser.parse(json);
            boolean isOwnElement =
                type.equals("jsonb") && isScalar(value) && (index == 0 || index == -1);
            return render(isOwnElement ? value : JsonEditor.findElement(value, index), asText);
          });
      total.define(
          "#>%s(%s, text[]) %s".formatted(suffix, type, result),
          (String json, List<?> path) ->
              render(JsonEditor.findPath(JsonParser.parse(json), path), asText));
      total.defineBody(
          "%s_extract_path%s(%s, text...) %s".formatted(type, asText ? "_text" : "", type, result),
          (values, _) ->
              render(
                  JsonEditor.findPath(
                      JsonParser.parse(getArgument(values, 0)),
                      Arrays.asList(values).subList(1, values.length)),
                  asText));
    }
    total.define(
        "%1$s_typeof(%1$s) text".formatted(type),
        (String json) -> JsonParser.parse(json).getTypeName());
    total.define(
        "%1$s_strip_nulls(%1$s) %1$s".formatted(type),
        (String json) -> finish(type, JsonEditor.stripNulls(JsonParser.parse(json))));
  }

  private static void defineExpansions(FunctionDefinitions fallible, String type) {
    fallible.define(
        "%1$s_array_length(%1$s) int4".formatted(type), (String json) -> parseArray(json).size());
    fallible.defineTable(
        "%1$s_object_keys(%1$s) text".formatted(type),
        (values, _) ->
            parseObject(getArgument(values, 0)).stream().map(Map.Entry::getKey).iterator());
    for (boolean asText : List.of(false, true)) {
      String suffix = asText ? "_text" : "";
      String result = asText ? "text" : type;
      fallible.defineTable(
          "%1$s_array_elements%2$s(%1$s) value %3$s".formatted(type, suffix, result),
          (values, _) ->
              parseArray(getArgument(values, 0)).stream()
                  .map(element -> render(element, asText))
                  .iterator());
      fallible.defineTable(
          "%1$s_each%2$s(%1$s) key text, value %3$s".formatted(type, suffix, result),
          (values, _) ->
              parseObject(getArgument(values, 0)).stream()
                  .map(
                      member ->
                          new @Nullable Object[] {
                            member.getKey(), render(member.getValue(), asText)
                          })
                  .iterator());
    }
  }

  private static void defineConstructors(FunctionDefinitions fallible, String type) {
    FunctionDefinitions stable = fallible.withVolatility(Volatility.STABLE);
    stable.defineTyped(
        "to_%1$s(anyelement) %1$s".formatted(type),
        types ->
            (values, context) ->
                finish(type, JsonWriter.format(types.getFirst(), values[0], context)));
    for (String parameters : List.of("()", "(any...)")) {
      stable
          .withNullArguments()
          .defineTyped(
              type + "_build_array" + parameters + " " + type,
              types ->
                  (values, context) -> {
                    TextJoiner elements = new TextJoiner(", ", "[", "]");
                    for (int index = 0; index < values.length; index++) {
                      elements.add(JsonWriter.format(types.get(index), values[index], context));
                    }
                    return finish(type, elements.toString());
                  });
      stable
          .withNullArguments()
          .defineTyped(
              type + "_build_object" + parameters + " " + type,
              types ->
                  (values, context) -> {
                    if (values.length % 2 != 0) {
                      throw new SqlException(
                          INVALID_PARAMETER_VALUE,
                          "argument list must have even number of elements");
                    }
                    TextJoiner members = new TextJoiner(", ", "{", "}");
                    for (int index = 0; index < values.length; index += 2) {
                      members.add(
                          JsonWriter.formatKey(
                                  types.get(index), values[index], type.equals("jsonb"), context)
                              + " : "
                              + JsonWriter.format(
                                  types.get(index + 1), values[index + 1], context));
                    }
                    return finish(type, members.toString());
                  });
    }
  }

  private static String finish(String type, String json) {
    return type.equals("jsonb") ? Jsonb.normalize(json) : json;
  }

  /** Returns the JSON text, or if {@code asText} a string's content and SQL NULL for JSON null. */
  private static @Nullable String render(@Nullable JsonValue value, boolean asText) {
    if (value == null || (asText && value == JsonLiteral.NULL)) {
      return null;
    }
    return asText && value instanceof JsonString string ? string.value() : value.getText();
  }

  private static boolean isScalar(JsonValue value) {
    return !(value instanceof JsonArray || value instanceof JsonObject);
  }

  private static List<JsonValue> parseArray(String json) {
    JsonValue value = JsonParser.parse(json);
    if (value instanceof JsonArray array) {
      return array.elements();
    }
    throw createTypeError("an array", value);
  }

  private static List<Map.Entry<String, JsonValue>> parseObject(String json) {
    JsonValue value = JsonParser.parse(json);
    if (value instanceof JsonObject object) {
      return object.members();
    }
    throw createTypeError("an object", value);
  }

  private static JsonValue parseContainer(String json) {
    JsonValue value = JsonParser.parse(json);
    if (isScalar(value)) {
      throw createTypeError("an array or an object", value);
    }
    return value;
  }

  private static SqlException createTypeError(String expected, JsonValue value) {
    return new SqlException(
        INVALID_PARAMETER_VALUE,
        "the JSON value must be " + expected + ", but its type is " + value.getTypeName());
  }

  private static boolean hasKey(JsonValue value, String key) {
    return switch (value) {
      case JsonObject object -> object.findMember(key) != null;
      case JsonArray array -> {
        WorkMeter.chargeLoop(array.elements().size());
        yield array.elements().stream()
            .anyMatch(element -> element instanceof JsonString && hasKey(element, key));
      }
      default -> value instanceof JsonString string && string.value().equals(key);
    };
  }

  private static List<Boolean> testKeys(String json, List<?> keys) {
    JsonValue value = JsonParser.parse(json);
    return keys.stream().filter(Objects::nonNull).map(key -> hasKey(value, (String) key)).toList();
  }

  private static String removeKeys(String json, List<?> keys) {
    if (parseContainer(json) instanceof JsonObject object) {
      return Jsonb.normalize(
          JsonEditor.mapMembers(
              object, (key, member) -> containsKey(keys, key) ? null : member.getText()));
    }
    return Jsonb.normalize(
        JsonEditor.formatArray(
            parseArray(json).stream()
                .filter(
                    element ->
                        !(element instanceof JsonString string
                            && containsKey(keys, string.value())))
                .map(JsonValue::getText)));
  }

  private static boolean containsKey(List<?> keys, String key) {
    WorkMeter.chargeLoop(keys.size());
    return keys.contains(key);
  }

  private static String replacePath(
      String json, List<?> path, @Nullable String replacement, boolean addsMissing) {
    JsonValue container = parseContainer(json);
    boolean isUnchanged = !addsMissing && (json.equals("{}") || json.equals("[]"));
    return isUnchanged
        ? json
        : Jsonb.normalize(JsonEditor.replacePath(container, path, replacement, addsMissing));
  }
}
