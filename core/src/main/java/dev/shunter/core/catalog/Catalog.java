package dev.shunter.core.catalog;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeDefinition;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of the relations that queries can name. In a large backend, the first look-up of a
 * table reads its definition; no other look-up does I/O.
 */
public interface Catalog {
  /** Returns a number that differs between any two catalogs whose look-ups may differ. */
  long getVersion();

  /** Returns a number that changes when a connector is replaced, whose fragments plans retain. */
  default long getConnectorGeneration() {
    return 0;
  }

  boolean hasSchema(String schema);

  /**
   * Finds a table by its exact name.
   *
   * @throws dev.shunter.core.error.SqlException HV00N if the schema's backend was never reachable,
   *     or {@link UnservedRelationException} if the relation exists and is not served
   */
  @Nullable Table findTable(String schema, String name);

  @Nullable View findView(String schema, String name);

  /** Returns the row type of a table or view. */
  default TypeDefinition.RelationRow getRowType(String schema, String name) {
    return new TypeDefinition.RelationRow(schema, name);
  }

  /** Tests whether a backend defines a function, operator or type of this name. */
  default boolean hasBackendObject(String name) {
    return false;
  }

  /** Returns the {@link Table#streamBackendTypes} of all tables, one per OID. */
  default List<Type> getBackendTypes() {
    return List.of();
  }

  /** Returns the {@link #getBackendTypes} of the tables in {@code schema}. */
  default List<Type> getBackendTypes(String schema) {
    return List.of();
  }

  /**
   * Finds an enum type. The schema that qualifies {@code name} decides if it has such a type; the
   * qualifier can also be the type's schema in its backend. Otherwise {@code searchPath} decides.
   * Within a schema, and outside the path, the types of {@code preferredTables} come first.
   */
  default @Nullable Type findType(
      String name, List<Table> preferredTables, List<String> searchPath) {
    Predicate<Type> isMatch =
        type -> type.kind() == TypeKind.ENUM && ("." + name).endsWith("." + type);
    List<Type> preferred =
        preferredTables.stream().flatMap(Table::streamBackendTypes).filter(isMatch).toList();
    String qualifier = name.substring(0, Math.max(0, name.lastIndexOf('.')));
    String schema = qualifier.substring(qualifier.indexOf('.') + 1);
    // A qualified name does not depend on the path, so the path only decides among preferred types.
    Predicate<Type> isInPath =
        type -> qualifier.isEmpty() || preferred.isEmpty() || containsOid(preferred, type);
    return Stream.of(
            Stream.of(qualifier, schema).map(this::getBackendTypes),
            searchPath.stream()
                .map(each -> getBackendTypes(each).stream().filter(isInPath).toList()),
            Stream.of(preferred, getBackendTypes()))
        .flatMap(groups -> groups)
        .flatMap(
            types ->
                Stream.concat(
                    preferred.stream().filter(type -> containsOid(types, type)), types.stream()))
        .filter(isMatch)
        .findFirst()
        .orElse(null);
  }

  /** Unlike {@link List#contains}, distinguishes the equal enums of different origins. */
  static boolean containsOid(List<Type> types, Type searched) {
    return types.stream().anyMatch(type -> type.getCatalogOid() == searched.getCatalogOid());
  }
}
