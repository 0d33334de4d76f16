package dev.shunter.connector.postgresql;

import org.jspecify.annotations.Nullable;

/**
 * Translates between the schemas of a database and those that clients see.
 *
 * @param schema the only served schema, or null for all
 */
record SchemaMapping(String backendName, @Nullable String schema) {
  /** Whether the {@code pg_namespace} row {@code n} is served, with {@link #schema} as $1. */
  static final String CONDITION =
      "coalesce(n.nspname = $1, n.nspname !~ '^(pg_|information_schema$)')";

  String formatExposedSchema(String backendSchema) {
    return schema != null || backendSchema.equals("public")
        ? backendName
        : backendName + "_" + backendSchema;
  }

  /** Returns null if no served schema can have the name {@code exposedSchema}. */
  @Nullable String findBackendSchema(String exposedSchema) {
    if (exposedSchema.equals(backendName)) {
      return schema == null ? "public" : schema;
    }
    return schema == null
            && exposedSchema.startsWith(backendName + "_")
            && !exposedSchema.equals(backendName + "_public")
        ? exposedSchema.substring(backendName.length() + 1)
        : null;
  }
}
