package dev.shunter.core.function.builtin;

import static dev.shunter.core.function.FunctionDefinitions.getArgument;

import dev.shunter.core.function.FunctionDefinitions;
import dev.shunter.core.json.path.JsonPathCall;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The functions and operators of the SQL/JSON path language. Their path is a text. */
final class JsonPathFunctions {
  private JsonPathFunctions() {}

  static void defineAll(FunctionDefinitions fallible) {
    fallible.define(
        "@?(jsonb, text) bool",
        (String json, String path) -> new JsonPathCall(json, path, "{}", true).hasItem());
    fallible.define(
        "@@(jsonb, text) bool",
        (String json, String path) -> new JsonPathCall(json, path, "{}", true).matchDocument());
    for (String options : List.of("", ", jsonb", ", jsonb, bool")) {
      String parameters = "(jsonb, text" + options + ") ";
      fallible.defineBody(
          "jsonb_path_exists" + parameters + "bool", (values, _) -> createCall(values).hasItem());
      fallible.defineBody(
          "jsonb_path_match" + parameters + "bool",
          (values, _) -> createCall(values).matchDocument());
      fallible.defineTable(
          "jsonb_path_query" + parameters + "jsonb",
          (values, _) -> createCall(values).listItems().iterator());
      fallible.defineBody(
          "jsonb_path_query_array" + parameters + "jsonb",
          (values, _) -> "[" + String.join(", ", createCall(values).listItems()) + "]");
      fallible.defineBody(
          "jsonb_path_query_first" + parameters + "jsonb",
          (values, _) -> createCall(values).listItems().stream().findFirst().orElse(null));
    }
  }

  private static JsonPathCall createCall(@Nullable Object[] values) {
    return new JsonPathCall(
        getArgument(values, 0),
        getArgument(values, 1),
        values.length > 2 ? getArgument(values, 2) : "{}",
        values.length > 3 && Boolean.TRUE.equals(values[3]));
  }
}
