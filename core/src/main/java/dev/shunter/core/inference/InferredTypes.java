package dev.shunter.core.inference;

import dev.shunter.core.type.Type;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The order in which the type names of an {@link InferredTable} widen. */
public final class InferredTypes {
  /** The type of a field in which only nulls or empty arrays were seen. It widens to any type. */
  public static final String UNKNOWN = "unknown";

  /**
   * The type of a property in which only empty lists were seen. It widens to any array. With the
   * space it differs from an inferred {@code text[]}, yet every release parses it as that type.
   */
  public static final String EMPTY_LIST = "text []";

  /** Ends the type name of a key field in which a null was seen. */
  public static final String NULLABLE_SUFFIX = " null";

  private static final Map<String, String> NARROWER_TYPE_NAMES =
      Map.of(
          "float8", "bigint",
          "float8[]", "bigint[]",
          "double precision", "bigint",
          "double precision[]", "bigint[]",
          "numeric", "bigint",
          "numeric[]", "bigint[]",
          "bytea", "uuid",
          "bytea[]", "uuid[]");

  private static final Map<String, Type> WIDENING_TYPES =
      Map.of(
          UNKNOWN,
          Type.JSONB,
          EMPTY_LIST,
          Type.createArray(Type.TEXT),
          "bigint",
          Type.BIGINT,
          "bigint[]",
          Type.createArray(Type.BIGINT),
          "uuid",
          Type.UUID,
          "uuid[]",
          Type.createArray(Type.UUID));

  private InferredTypes() {}

  /** Returns the type names of the {@code columns} that a row can widen, by column name. */
  public static Map<String, String> listWideningTypes(InferredColumns columns) {
    Map<String, String> typeNames = new LinkedHashMap<>();
    columns
        .columns()
        .forEach(column -> typeNames.put(column.name(), removeNullableSuffix(column.typeName())));
    typeNames.values().retainAll(WIDENING_TYPES.keySet());
    return typeNames;
  }

  /** Returns the type of {@code formerName} if it has widened to {@code currentName}, or null. */
  public static @Nullable Type findFormerType(String formerName, String currentName) {
    return removeNullableSuffix(widenType(formerName, currentName)).equals(formerName)
        ? null
        : WIDENING_TYPES.get(formerName);
  }

  /** Returns the type that widens to {@code typeName}, or null if there is none. */
  public static @Nullable String findNarrowerName(String typeName) {
    return NARROWER_TYPE_NAMES.get(typeName);
  }

  public static String removeNullableSuffix(String typeName) {
    return typeName.replace(NULLABLE_SUFFIX, "");
  }

  /** Returns the types of an entry whose {@code paths} are the tables of a database. */
  static Map<String, String> createTableTypes(Collection<String> paths) {
    Map<String, String> types = new LinkedHashMap<>();
    paths.forEach(path -> types.put(path, "table"));
    return types;
  }

  /** Returns {@code proposedName} if {@code currentName} widens to it, and else the latter. */
  static String widenType(String currentName, String proposedName) {
    String current = removeNullableSuffix(currentName);
    String proposed = removeNullableSuffix(proposedName);
    boolean isWider =
        current.equals(UNKNOWN)
            || (current.equals(EMPTY_LIST) && proposed.endsWith("[]"))
            || current.equals(findNarrowerName(proposed));
    boolean isNullable = !current.equals(currentName) || !proposed.equals(proposedName);
    return (isWider ? proposed : current) + (isNullable ? NULLABLE_SUFFIX : "");
  }
}
