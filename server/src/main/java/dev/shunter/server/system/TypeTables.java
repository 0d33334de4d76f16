package dev.shunter.server.system;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.pgwire.CatalogVectors;
import dev.shunter.server.catalog.CatalogSnapshot;
import dev.shunter.server.system.SystemTable.RowSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * pg_type, and in pg_proc the types' input and output functions, by whose names drivers recognize
 * array types.
 */
final class TypeTables {
  static final long DEFAULT_COLLATION_OID = 100;

  private static final List<Type> TYPES =
      Stream.concat(
              Stream.of(CatalogVectors.INT2_VECTOR, CatalogVectors.OID_VECTOR),
              Arrays.stream(TypeKind.values())
                  .filter(kind -> kind.isCompleteType() && !kind.isSentAsText())
                  .map(Type::of)
                  .flatMap(
                      type ->
                          type.kind().getArrayOid() == 0
                              ? Stream.of(type)
                              : Stream.of(type, Type.createArray(type))))
          .toList();
  private static final Map<String, String> FUNCTION_SUFFIXES =
      Map.of("typinput", "in", "typoutput", "out", "typreceive", "recv", "typsend", "send");
  private static final Map<String, Long> FUNCTION_OIDS =
      TYPES.stream()
          .flatMap(type -> FUNCTION_SUFFIXES.values().stream().map(s -> getFunctionName(type, s)))
          .distinct()
          .collect(
              Collectors.toUnmodifiableMap(
                  Function.identity(), name -> CatalogSnapshot.hashToOid("function " + name)));

  private TypeTables() {}

  static Map<String, RowSource> getSources() {
    return Map.of(
        "pg_catalog.pg_type",
        session ->
            Stream.concat(TYPES.stream(), listBackendTypes(session.getCatalog()))
                .map(type -> describeType(session.getCatalog(), type)),
        "pg_catalog.pg_enum",
        TypeTables::listEnumLabels,
        "pg_catalog.pg_proc",
        _ ->
            FUNCTION_OIDS.entrySet().stream()
                .map(
                    entry ->
                        new Row().set("oid", entry.getValue()).set("proname", entry.getKey())));
  }

  static Map<String, Long> getFunctionOids() {
    return FUNCTION_OIDS;
  }

  /** Looks up a built-in type or a backend's own, and applies an {@code atttypmod}. */
  static @Nullable Type findType(CatalogSnapshot catalog, long oid, int typeModifier) {
    Type builtIn = Types.findByOid((int) oid, typeModifier);
    return builtIn != null
        ? builtIn
        : catalog.getBackendTypes().stream()
            .flatMap(type -> Stream.of(type, Type.createArray(type)))
            .filter(
                type ->
                    type.getCatalogOid() == oid
                        || (type.containsKind(TypeKind.ENUM) && type.getLabelsOid() == oid))
            .filter(type -> catalog.getTypeOid(type) == oid)
            .findFirst()
            .orElse(null);
  }

  /**
   * Returns the schema of the tables that use an enum, or its array type, if another type has the
   * same name. All other types are in pg_catalog.
   */
  static @Nullable String findOwnSchema(CatalogSnapshot catalog, Type type) {
    Type scalar = type.kind() == TypeKind.ARRAY ? type.getElementType() : type;
    boolean isAmbiguous =
        scalar.kind() == TypeKind.ENUM
            && (Types.findByName(scalar.toString()) != null
                || catalog.getBackendTypes().stream()
                    .anyMatch(
                        other ->
                            other.kind() == TypeKind.ENUM
                                && other.toString().equals(scalar.toString())
                                && !other.equals(scalar)));
    return isAmbiguous
        ? catalog.getSchemaOids().keySet().stream()
            .filter(schema -> catalog.getBackendTypes(schema).contains(scalar))
            .min(String::compareTo)
            .orElse(null)
        : null;
  }

  /** Returns the schema and a dot, or an empty string if the bare name refers to {@code type}. */
  static String formatQualifier(CatalogSnapshot catalog, List<String> searchPath, Type type) {
    if (!(findOwnSchema(catalog, type) instanceof String schema)) {
      return "";
    }
    Type scalar = type.kind() == TypeKind.ARRAY ? type.getElementType() : type;
    boolean isVisible =
        searchPath.contains(schema)
            && Types.findByName(scalar.toString()) == null
            && scalar.equals(catalog.findType(scalar.toString(), List.of(), searchPath));
    return isVisible ? "" : Quoting.quoteIdentifier(schema) + ".";
  }

  static int getTypeOid(CatalogSnapshot catalog, Type type) {
    return CatalogVectors.isVector(type) ? CatalogVectors.getOid(type) : catalog.getTypeOid(type);
  }

  static long getCollationOid(Type type) {
    return Types.isString(type.kind() == TypeKind.ARRAY ? type.getElementType() : type)
        ? DEFAULT_COLLATION_OID
        : 0;
  }

  static String getCatalogName(Type type) {
    if (CatalogVectors.isVector(type)) {
      return getCatalogName(type.getElementType()) + "vector";
    }
    return type.kind() == TypeKind.ARRAY
        ? "_" + getCatalogName(type.getElementType())
        : type.kind().isSentAsText() ? type.toString() : type.kind().getCatalogName();
  }

  private static Stream<Type> listBackendTypes(CatalogSnapshot catalog) {
    return catalog.getBackendTypes().stream()
        .collect(
            Collectors.toMap(catalog::getTypeOid, type -> type, (first, _) -> first, TreeMap::new))
        .values()
        .stream()
        .flatMap(type -> Stream.of(type, Type.createArray(type)));
  }

  /** Labels are data, so a user sees only those of the relations that are listed for that user. */
  private static Stream<Row> listEnumLabels(SessionContext session) {
    return RelationTables.listRelations(session)
        .flatMap(relation -> session.listColumns(relation).stream())
        .map(TableColumn::type)
        .map(type -> type.kind() == TypeKind.ARRAY ? type.getElementType() : type)
        .filter(type -> type.kind() == TypeKind.ENUM)
        .distinct()
        .flatMap(
            type ->
                IntStream.range(0, type.getLabels().size())
                    .mapToObj(
                        index ->
                            new Row()
                                .set(
                                    "oid",
                                    CatalogSnapshot.hashToOid(
                                        "label "
                                            + session.getCatalog().getTypeOid(type)
                                            + " "
                                            + index))
                                .set("enumtypid", session.getCatalog().getTypeOid(type))
                                .set("enumsortorder", index + 1.0)
                                .set("enumlabel", type.getLabels().get(index))));
  }

  private static Row describeType(CatalogSnapshot catalog, Type type) {
    boolean isArray = type.kind() == TypeKind.ARRAY;
    int length = Types.getLength(type);
    String category = getCategory(type.kind());
    Row row =
        new Row()
            .set("oid", getTypeOid(catalog, type))
            .set("typname", getCatalogName(type))
            .set("typlen", length)
            .set("typbyval", length > 0 && length <= Long.BYTES)
            .set(
                "typtype",
                category.equals("P") || category.equals("X")
                    ? "p"
                    : type.kind() == TypeKind.ENUM ? "e" : "b")
            .set("typcategory", category)
            .set(
                "typelem",
                !isArray
                    ? 0
                    : type.getElementType().kind() == TypeKind.ENUM
                        ? catalog.getTypeOid(type.getElementType())
                        : type.getElementType().getOid())
            .set(
                "typarray",
                isArray
                    ? 0
                    : type.kind().isSentAsText()
                        ? catalog.getTypeOid(Type.createArray(type))
                        : type.kind().getArrayOid())
            .set("typcollation", getCollationOid(type));
    if (findOwnSchema(catalog, type) instanceof String schema) {
      row.set("typnamespace", catalog.getSchemaOids().get(schema));
    }
    FUNCTION_SUFFIXES.forEach(
        (column, suffix) -> row.set(column, FUNCTION_OIDS.get(getFunctionName(type, suffix))));
    return row;
  }

  private static String getFunctionName(Type type, String suffix) {
    return (type.kind() == TypeKind.ARRAY && !CatalogVectors.isVector(type)
            ? "array_"
            : type.kind().isSentAsText() ? "text" : getCatalogName(type))
        + suffix;
  }

  private static String getCategory(TypeKind kind) {
    return switch (kind) {
      case ARRAY -> "A";
      case BOOLEAN -> "B";
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
      case INTERVAL -> "T";
      case TEXT, VARCHAR, BPCHAR, NAME, CITEXT -> "S";
      case CHAR -> "Z";
      case ENUM -> "E";
      case INET, CIDR -> "I";
      case RECORD -> "P";
      case UNKNOWN -> "X";
      default -> kind.getStorage() == TypeKind.Storage.OBJECT ? "U" : "N";
    };
  }
}
