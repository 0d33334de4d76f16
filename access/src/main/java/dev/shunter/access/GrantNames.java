package dev.shunter.access;

import com.google.common.base.CharMatcher;
import dev.shunter.catalog.store.CatalogFeature;
import dev.shunter.cluster.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The stored form of grants. Users choose the names of views and tables, so a name that could be
 * read as another grant is written in double quotes.
 */
public final class GrantNames {
  private static final CharMatcher SCHEMA_DELIMITERS = CharMatcher.anyOf(".:()\"");

  /** An earlier release rejects this grant as malformed. */
  private static final CatalogFeature NATIVE_QUERY_FEATURE =
      new CatalogFeature("grants of native queries", Protocol.SAVED_TABLES);

  private GrantNames() {}

  public static String formatSchema(String schema) {
    return SCHEMA_DELIMITERS.matchesAnyOf(schema) ? quoteName(schema) : schema;
  }

  public static String formatCreation(String schema) {
    return formatSchema(schema) + User.CREATE_GRANT_SUFFIX;
  }

  public static String formatNativeQuery(String backend) {
    return formatSchema(backend) + User.NATIVE_QUERY_GRANT_SUFFIX;
  }

  /** Lists the features that every planner needs before {@code grants} are stored. */
  public static List<CatalogFeature> listFeatures(List<String> grants) {
    List<CatalogFeature> features = new ArrayList<>(Impersonation.listFeatures(grants));
    if (grants.stream().anyMatch(grant -> grant.endsWith(User.NATIVE_QUERY_GRANT_SUFFIX))) {
      features.add(NATIVE_QUERY_FEATURE);
    }
    return features;
  }

  public static String formatRelation(String schema, String name) {
    boolean isAmbiguous = name.startsWith("\"") || (name.endsWith(")") && name.contains("("));
    return formatSchema(schema) + "." + (isAmbiguous ? quoteName(name) : name);
  }

  public static String formatColumn(String schema, String table, String column) {
    return formatColumnPrefix(schema, table) + column + ")";
  }

  /** Returns a test of whether a grant is that of a column of the table. */
  public static Predicate<String> createColumnTest(String schema, String table) {
    String prefix = formatColumnPrefix(schema, table);
    return grant -> grant.endsWith(")") && grant.startsWith(prefix);
  }

  static String formatColumnPrefix(String schema, String table) {
    boolean isAmbiguous = table.startsWith("\"") || table.contains("(");
    return formatSchema(schema) + "." + (isAmbiguous ? quoteName(table) : table) + "(";
  }

  private static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }
}
