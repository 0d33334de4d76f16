package dev.shunter.pgcatalog;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.pgcatalog.SystemTable.RowSource;
import dev.shunter.pgwire.CatalogVectors;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** pg_type and pg_enum: the built-in types, those of backends, and the row types of relations. */
final class TypeTables {
  static final long DEFAULT_COLLATION_OID = 100;

  private static final Map<Object, Row> BUILT_IN_TYPES =
      CatalogDefinitions.indexConstantRows("pg_type", "oid");
  private static final Map<String, Long> BUILT_IN_OIDS =
      CatalogDefinitions.indexOids("pg_type", "typname");
  private static final Map<String, Long> FUNCTION_OIDS =
      CatalogDefinitions.indexOids("pg_proc", "proname");

  private static final Row ENUM_PROPERTIES =
      copyProperties(Type.INTEGER)
          .set("typtype", "e")
          .set("typcategory", "E")
          .set("typinput", FUNCTION_OIDS.get("enum_in"))
          .set("typoutput", FUNCTION_OIDS.get("enum_out"))
          .set("typreceive", FUNCTION_OIDS.get("enum_recv"))
          .set("typsend", FUNCTION_OIDS.get("enum_send"));
  private static final Row ENUM_ARRAY_PROPERTIES = copyProperties(Type.createArray(Type.INTEGER));
  private static final Row TEXT_PROPERTIES = copyProperties(Type.TEXT).set("typispreferred", false);
  private static final Row TEXT_ARRAY_PROPERTIES = copyProperties(Type.createArray(Type.TEXT));
  private static final Row ROW_PROPERTIES =
      copyProperties(Type.of(TypeKind.RECORD)).set("typtype", "c").set("typcategory", "C");
  private static final Row ROW_ARRAY_PROPERTIES = copyProperties(Type.createArray(Type.BIGINT));

  private TypeTables() {}

  static Map<String, RowSource> getSources() {
    return Map.of(
        "pg_catalog.pg_type",
        new RelationRows((_, relation) -> describeRowTypes(relation))
            .withPlaceholders()
            .withOtherRows(TypeTables::listScalarTypes)
            .withIndex(RelationRows.BY_OID, "oid")
            .withIndex(RelationRows.BY_OID.allowZero(), "typrelid", "typelem", "typarray")
            .withIndex(TypeTables::findRowTypeOwners, "typname"),
        "pg_catalog.pg_enum",
        new EnumLabelRows());
  }

  static Map<String, Long> getFunctionOids() {
    return FUNCTION_OIDS;
  }

  /** Includes the types that only the catalogs' own rows refer to, such as {@code cstring}. */
  static Map<String, Long> getBuiltInOids() {
    return BUILT_IN_OIDS;
  }

  /** Looks up a built-in type or a backend's own. */
  static @Nullable Type findType(CatalogSnapshot catalog, long oid) {
    Type builtIn = Types.findByOid((int) oid);
    return builtIn != null
        ? builtIn
        : listBackendTypes(catalog)
            .filter(type -> type.getCatalogOid() == oid)
            .findFirst()
            .orElse(null);
  }

  /**
   * Returns the schema of the tables that use an enum, or its array type, if another type has the
   * same name. All other types of backends are in pg_catalog.
   */
  static @Nullable String findOwnSchema(CatalogSnapshot catalog, Type type) {
    Type scalar = type.getScalarType();
    boolean isAmbiguous =
        scalar.kind() == TypeKind.ENUM
            && (Types.findByName(scalar.toString()) != null
                || catalog.getBackendTypes().stream()
                    .anyMatch(
                        other ->
                            other.kind() == TypeKind.ENUM
                                && other.toString().equals(scalar.toString())
                                && other.getCatalogOid() != scalar.getCatalogOid()));
    return isAmbiguous
        ? catalog.getSchemaOids().keySet().stream()
            .filter(schema -> Catalog.containsOid(catalog.getBackendTypes(schema), scalar))
            .min(String::compareTo)
            .orElse(null)
        : null;
  }

  /** Returns the schema and a dot, or an empty string if the bare name refers to {@code type}. */
  static String formatQualifier(CatalogSnapshot catalog, List<String> searchPath, Type type) {
    if (!(findOwnSchema(catalog, type) instanceof String schema)) {
      return "";
    }
    Type scalar = type.getScalarType();
    boolean isVisible =
        searchPath.contains(schema)
            && Types.findByName(scalar.toString()) == null
            && catalog.findType(scalar.toString(), List.of(), searchPath) instanceof Type first
            && first.getCatalogOid() == scalar.getCatalogOid();
    return isVisible ? "" : Quoting.quoteIdentifier(schema) + ".";
  }

  static String getCatalogName(Type type) {
    if (CatalogVectors.isVector(type)) {
      return getCatalogName(type.getElementType()) + "vector";
    }
    return type.kind() == TypeKind.ARRAY
        ? "_" + getCatalogName(type.getElementType())
        : type.kind().isSentAsText() ? type.toString() : type.kind().getCatalogName();
  }

  /**
   * Returns a shared row of pg_type whose functions, category, storage and collation are those of
   * {@code type}.
   */
  static Row getProperties(Type type) {
    boolean isArray = type.kind() == TypeKind.ARRAY;
    return switch (type.getScalarType().kind()) {
      case ENUM -> isArray ? ENUM_ARRAY_PROPERTIES : ENUM_PROPERTIES;
      case CITEXT, OPAQUE -> isArray ? TEXT_ARRAY_PROPERTIES : TEXT_PROPERTIES;
      case RECORD -> isArray ? ROW_ARRAY_PROPERTIES : ROW_PROPERTIES;
      default -> getBuiltInRow(type);
    };
  }

  private static Row getBuiltInRow(Type type) {
    return Objects.requireNonNull(BUILT_IN_TYPES.get((long) CatalogVectors.getOid(type)));
  }

  private static Row copyProperties(Type builtIn) {
    return new Row().setAll(getBuiltInRow(builtIn));
  }

  private static Stream<Type> listBackendTypes(CatalogSnapshot catalog) {
    return catalog.getBackendTypes().stream()
        .flatMap(type -> Stream.of(type, Type.createArray(type)));
  }

  private static Stream<Relation> findRowTypeOwners(CatalogSnapshot catalog, Object typeName) {
    String name = (String) typeName;
    return Stream.of(name, name.startsWith("_") ? name.substring(1) : name)
        .flatMap(catalog::streamListedOwners);
  }

  /** Lists the built-in types and those of backends, with their array types. */
  private static Stream<Row> listScalarTypes(SessionContext session) {
    CatalogSnapshot catalog = session.getCatalog();
    return Stream.concat(
        CatalogDefinitions.getConstantRows("pg_catalog.pg_type").stream(),
        listBackendTypes(catalog).map(type -> describeBackendType(catalog, type)));
  }

  private static Row describeBackendType(CatalogSnapshot catalog, Type type) {
    boolean isArray = type.kind() == TypeKind.ARRAY;
    return Row.createLazy(
        (column, defaultValue) ->
            switch (column) {
              case "oid" -> type.getCatalogOid();
              case "typname" -> getCatalogName(type);
              case "typnamespace" ->
                  catalog
                      .getSchemaOids()
                      .get(Objects.requireNonNullElse(findOwnSchema(catalog, type), "pg_catalog"));
              case "typelem" -> isArray ? type.getElementType().getCatalogOid() : 0;
              case "typarray" -> isArray ? 0 : Type.createArray(type).getCatalogOid();
              default -> getProperties(type).getValue(column, defaultValue);
            });
  }

  private static Stream<Row> describeRowTypes(Relation relation) {
    return relation.isSystemTable()
        ? Stream.empty()
        : Stream.of(describeRowType(relation, false), describeRowType(relation, true));
  }

  private static Row describeRowType(Relation relation, boolean isArray) {
    return Row.createLazy(
        (column, defaultValue) ->
            switch (column) {
              case "oid" -> isArray ? relation.getRowArrayOid() : relation.oid();
              case "typname" -> isArray ? "_" + relation.name() : relation.name();
              case "typnamespace" -> relation.schemaOid();
              case "typowner" -> RelationTables.getOwnerOid(relation);
              case "typrelid" -> isArray ? 0 : relation.oid();
              case "typelem" -> isArray ? relation.oid() : 0;
              case "typarray" -> isArray ? 0 : relation.getRowArrayOid();
              default ->
                  (isArray ? ROW_ARRAY_PROPERTIES : ROW_PROPERTIES).getValue(column, defaultValue);
            });
  }
}
