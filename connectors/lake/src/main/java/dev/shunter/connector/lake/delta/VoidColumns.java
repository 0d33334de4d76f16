package dev.shunter.connector.lake.delta;

import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Gives Delta's {@code void} columns and members the type {@code string}, since Kernel rejects a
 * schema that has one. No data file stores them, so they read as NULL.
 */
final class VoidColumns {
  private static final String SCHEMA_KEY = "\"schemaString\"";

  /** The schema is JSON within a JSON string, so its quotes are escaped. */
  private static final Pattern VOID_TYPE =
      Pattern.compile("(\\\\\"(?:type|elementType|valueType)\\\\\" *: *\\\\\")void(?=\\\\\")");

  private VoidColumns() {}

  /** Rewrites the {@code metaData} among {@code actions}, which are lines of JSON. */
  static String replaceVoidTypes(String actions) {
    return actions.contains(SCHEMA_KEY)
        ? actions
            .lines()
            .map(
                line ->
                    line.contains(SCHEMA_KEY)
                        ? VOID_TYPE.matcher(line).replaceAll("$1string")
                        : line)
            .collect(Collectors.joining("\n"))
        : actions;
  }
}
