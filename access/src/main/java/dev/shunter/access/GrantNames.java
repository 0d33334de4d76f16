package dev.shunter.access;

import com.google.common.base.CharMatcher;

/**
 * The stored form of grants. Users choose the names of views and tables, so a name that could be
 * read as another grant is written in double quotes.
 */
public final class GrantNames {
  private static final CharMatcher SCHEMA_DELIMITERS = CharMatcher.anyOf(".:()\"");

  private GrantNames() {}

  public static String formatSchema(String schema) {
    return SCHEMA_DELIMITERS.matchesAnyOf(schema) ? quoteName(schema) : schema;
  }

  public static String formatCreation(String schema) {
    return formatSchema(schema) + User.CREATE_GRANT_SUFFIX;
  }

  public static String formatRelation(String schema, String name) {
    boolean isAmbiguous = name.startsWith("\"") || (name.endsWith(")") && name.contains("("));
    return formatSchema(schema) + "." + (isAmbiguous ? quoteName(name) : name);
  }

  public static String formatColumn(String schema, String table, String column) {
    return formatColumnPrefix(schema, table) + column + ")";
  }

  /** Tests whether {@code grant} is that of a column of the table. */
  public static boolean isColumnGrant(String grant, String schema, String table) {
    return grant.endsWith(")") && grant.startsWith(formatColumnPrefix(schema, table));
  }

  static String formatColumnPrefix(String schema, String table) {
    boolean isAmbiguous = table.startsWith("\"") || table.contains("(");
    return formatSchema(schema) + "." + (isAmbiguous ? quoteName(table) : table) + "(";
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
