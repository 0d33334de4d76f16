package dev.shunter.pgcatalog;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Identifiers;
import dev.shunter.core.text.Quoting;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between the names of catalog objects and their OIDs, under one search path. */
record ObjectNames(CatalogSnapshot catalog, List<String> searchPath) {
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("(?U)(?:[\\w$]++|(?:\"[^\"]*+\")++)(?:\\.(?:[\\w$]++|(?:\"[^\"]*+\")++))?");

  static ObjectNames createFor(SessionContext session) {
    return new ObjectNames(session.getCatalog(), session.getSearchPath());
  }

  /** Returns the existing schemas of the search path, with the implicit ones if asked. */
  List<String> listSchemas(boolean isImplicitIncluded) {
    return Stream.concat(
            isImplicitIncluded ? listImplicitSchemas() : Stream.empty(), searchPath.stream())
        .filter(catalog.getSchemaOids()::containsKey)
        .distinct()
        .toList();
  }

  /** Tests whether the unqualified name of {@code relation} refers to it. */
  boolean isVisible(Relation relation) {
    Relation first = findUnqualified(relation.name());
    return first != null && first.oid() == relation.oid();
  }

  long resolveName(TypeKind kind, String name) {
    Long oid = findOid(kind, name);
    if (oid != null) {
      return oid;
    }
    String detail = " \"" + name + "\" does not exist";
    throw switch (kind) {
      case REGCLASS -> new SqlException(SqlState.UNDEFINED_TABLE, "relation" + detail);
      case REGNAMESPACE -> new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema" + detail);
      case REGPROC -> new SqlException(SqlState.UNDEFINED_FUNCTION, "function" + detail);
      default -> new SqlException(SqlState.UNDEFINED_OBJECT, "type" + detail);
    };
  }

  @Nullable Long findOid(TypeKind kind, String name) {
    String builtInName = name.strip().toLowerCase(Locale.ROOT).replaceFirst("^pg_catalog\\.", "");
    return switch (kind) {
      case REGCLASS -> findClassOid(name);
      case REGNAMESPACE ->
          catalog.getSchemaOids().get(String.join(".", Identifiers.parseList(name, '.')));
      case REGPROC -> TypeTables.getFunctionOids().get(builtInName);
      // A relation's row type has the relation's OID.
      default -> findTypeOid(builtInName) instanceof Long oid ? oid : findRowTypeOid(name);
    };
  }

  String formatName(TypeKind kind, long oid) {
    return findName(kind, oid).orElse(oid == 0 ? "-" : Long.toString(oid));
  }

  Optional<String> findName(TypeKind kind, long oid) {
    return switch (kind) {
      case REGCLASS ->
          Optional.ofNullable(catalog.findListedOwner(oid))
              .map(relation -> formatRelationName(relation, oid));
      case REGNAMESPACE -> findKey(catalog.getSchemaOids(), oid).map(Quoting::quoteIdentifier);
      case REGPROC -> findKey(TypeTables.getFunctionOids(), oid);
      default ->
          Optional.ofNullable(TypeTables.findType(catalog, oid))
              .map(type -> TypeTables.formatQualifier(catalog, searchPath, type) + type)
              .or(
                  () ->
                      findKey(TypeTables.getBuiltInOids(), oid)
                          .map(each -> each.replaceFirst("^_(.*)", "$1[]")))
              .or(
                  () ->
                      Optional.ofNullable(catalog.findListedOwner(oid))
                          .map(
                              relation ->
                                  oid == relation.getRowArrayOid()
                                      ? formatRelationName(relation, relation.oid()) + "[]"
                                      : formatRelationName(relation, oid)));
    };
  }

  static Optional<String> findKey(Map<String, Long> oids, long oid) {
    return oids.entrySet().stream()
        .filter(entry -> entry.getValue() == oid)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private String formatRelationName(Relation relation, long oid) {
    String name =
        Quoting.quoteIdentifier(
            relation
                .findKeyByIndex(oid)
                .map(key -> key.definition().name())
                .orElse(relation.name()));
    return isVisible(relation) ? name : Quoting.quoteIdentifier(relation.schema()) + "." + name;
  }

  /** Returns the OID of a table, view or index. */
  private @Nullable Long findClassOid(String name) {
    List<String> parts = Identifiers.parseList(name, '.');
    List<String> schemas =
        switch (parts.size()) {
          case 1 -> Stream.concat(listImplicitSchemas(), searchPath.stream()).toList();
          case 2, 3 -> List.of(parts.get(parts.size() - 2));
          default -> throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax");
        };
    for (String schema : schemas) {
      if (catalog.findListedRelation(schema, parts.getLast()) instanceof Relation relation) {
        return relation.oid();
      }
      if (catalog.findIndexOid(schema, parts.getLast()) instanceof Long oid) {
        return oid;
      }
      catalog.requireDiscovered(schema);
    }
    return null;
  }

  private Stream<String> listImplicitSchemas() {
    return Stream.of(View.TEMPORARY_SCHEMA, "pg_catalog")
        .filter(schema -> !searchPath.contains(schema));
  }

  @Nullable Relation findUnqualified(String name) {
    return listSchemas(true).stream()
        .map(schema -> catalog.findListedRelation(schema, name))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable Long findRowTypeOid(String name) {
    String relationName = name.replaceFirst("\\[]$", "");
    Long oid = QUALIFIED_NAME.matcher(relationName).matches() ? findClassOid(relationName) : null;
    if (oid == null
        || !(catalog.findListedOwner(oid) instanceof Relation relation)
        || relation.oid() != oid) {
      return null;
    }
    return name.equals(relationName) ? relation.oid() : relation.getRowArrayOid();
  }

  private @Nullable Long findTypeOid(String name) {
    String baseName = name.replaceAll("\\([0-9, ]*\\)|\\[]|\"", "");
    Type type =
        Types.findByName(baseName) instanceof Type builtIn
            ? builtIn
            : catalog.findType(baseName, List.of(), searchPath);
    if (type == null) {
      return TypeTables.getBuiltInOids().get((name.endsWith("[]") ? "_" : "") + baseName);
    }
    return (long) (name.endsWith("[]") ? Type.createArray(type) : type).getCatalogOid();
  }
}
