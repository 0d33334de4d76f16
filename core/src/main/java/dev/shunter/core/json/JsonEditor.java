package dev.shunter.core.json;

import static dev.shunter.core.error.SqlState.INVALID_TEXT_REPRESENTATION;
import static dev.shunter.core.error.SqlState.NULL_VALUE_NOT_ALLOWED;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.json.JsonValue.JsonArray;
import dev.shunter.core.json.JsonValue.JsonLiteral;
import dev.shunter.core.json.JsonValue.JsonObject;
import dev.shunter.core.json.JsonValue.JsonString;
import dev.shunter.core.text.TextJoiner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Navigation in, and derived copies of, parsed JSON values. The texts are compact. */
public final class JsonEditor {
  private static final Pattern INDEX = Pattern.compile("\\s*[+-]?\\d{1,9}");

  private JsonEditor() {}

  public static @Nullable JsonValue findElement(JsonValue value, long index) {
    if (value instanceof JsonArray array
        && index >= -array.elements().size()
        && index < array.elements().size()) {
      return array.elements().get(Math.floorMod(index, array.elements().size()));
    }
    return null;
  }

  /** Follows keys and array indexes; returns null if a step is NULL or does not exist. */
  public static @Nullable JsonValue findPath(JsonValue root, List<?> path) {
    JsonValue value = root;
    for (Object step : path) {
      if (value == null || !(step instanceof String name)) {
        return null;
      }
      if (value instanceof JsonObject object) {
        value = object.findMember(name);
      } else {
        value =
            INDEX.matcher(name).matches() ? findElement(value, Long.parseLong(name.strip())) : null;
      }
    }
    return value;
  }

  /**
   * Rebuilds an object from {@code mapper}'s text for each member, omitting those mapped to null.
   */
  public static String mapMembers(
      JsonObject object, FunctionDefinitions.Binary<String, JsonValue> mapper) {
    StringJoiner members = new StringJoiner(",", "{", "}");
    for (Map.Entry<String, JsonValue> member : object.members()) {
      if (mapper.apply(member.getKey(), member.getValue()) instanceof String text) {
        members.add(Jsonb.quote(member.getKey()) + ":" + text);
      }
    }
    return members.toString();
  }

  public static String formatArray(Stream<String> elements) {
    return elements.collect(Collectors.joining(",", "[", "]"));
  }

  /** Removes the object members that are null, at every depth. */
  public static String stripNulls(JsonValue value) {
    return switch (value) {
      case JsonObject object ->
          mapMembers(object, (_, member) -> member == JsonLiteral.NULL ? null : stripNulls(member));
      case JsonArray array -> formatArray(array.elements().stream().map(JsonEditor::stripNulls));
      case JsonString string -> Jsonb.quote(string.value());
      default -> value.getText();
    };
  }

  /** Merges two objects, where later keys win, or else appends the values as arrays. */
  public static String concatenate(JsonValue left, JsonValue right) {
    if (left instanceof JsonObject first && right instanceof JsonObject second) {
      return mapMembers(
          new JsonObject(
              Stream.concat(first.members().stream(), second.members().stream()).toList(),
              first.source()),
          (_, member) -> member.getText());
    }
    return formatArray(
        Stream.of(left, right)
            .flatMap(
                value ->
                    value instanceof JsonArray array ? array.elements().stream() : Stream.of(value))
            .map(JsonValue::getText));
  }

  /**
   * Replaces the value at {@code path} with {@code replacement}, or removes it if that is null.
   *
   * @param addsMissing whether a missing last step is added
   */
  public static String replacePath(
      JsonValue value, List<?> path, @Nullable String replacement, boolean addsMissing) {
    if (path.isEmpty()) {
      return value.getText();
    }
    if (!(path.getFirst() instanceof String step)) {
      throw new SqlException(NULL_VALUE_NOT_ALLOWED, "a path element is null");
    }
    boolean isLast = path.size() == 1;
    FunctionDefinitions.Unary<JsonValue> replace =
        child ->
            isLast
                ? replacement
                : replacePath(child, path.subList(1, path.size()), replacement, addsMissing);
    if (value instanceof JsonObject object) {
      if (isLast && addsMissing) {
        return concatenate(
            object, JsonParser.parse("{" + Jsonb.quote(step) + ":" + replacement + "}"));
      }
      return mapMembers(
          object, (key, member) -> key.equals(step) ? replace.apply(member) : member.getText());
    }
    if (!(value instanceof JsonArray array)) {
      return value.getText();
    }
    if (!INDEX.matcher(step).matches()) {
      throw new SqlException(
          INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"" + step + "\"");
    }
    int index = Integer.parseInt(step.strip());
    List<@Nullable String> elements =
        new ArrayList<>(array.elements().stream().map(JsonValue::getText).toList());
    JsonValue element = findElement(array, index);
    if (element != null) {
      elements.set(Math.floorMod(index, elements.size()), (String) replace.apply(element));
    } else if (isLast && addsMissing) {
      elements.add(index < 0 ? 0 : elements.size(), replacement);
    }
    return formatArray(elements.stream().filter(Objects::nonNull));
  }

  /** Implements {@code jsonb_pretty}; {@code indentation} is that of the value's own line. */
  public static String indent(JsonValue value, String indentation) {
    String inner = indentation + "    ";
    Stream<String> lines;
    if (value instanceof JsonObject object) {
      lines =
          object.members().stream()
              .map(
                  member -> Jsonb.quote(member.getKey()) + ": " + indent(member.getValue(), inner));
    } else if (value instanceof JsonArray array) {
      lines = array.elements().stream().map(element -> indent(element, inner));
    } else {
      return value.getText();
    }
    String brackets = value instanceof JsonObject ? "{}" : "[]";
    TextJoiner output =
        new TextJoiner(",", brackets.substring(0, 1), "\n" + indentation + brackets.charAt(1));
    lines.forEachOrdered(line -> output.add("\n" + inner + line));
    return output.toString();
  }
}
