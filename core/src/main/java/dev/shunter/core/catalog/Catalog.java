package dev.shunter.core.catalog;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of the relations that queries can name. Lookups do no I/O. */
public interface Catalog {
  /** Returns a number that changes whenever a relation changes; cached templates depend on it. */
  long getVersion();

  boolean hasSchema(String schema);

  /**
   * Finds a table by its exact name.
   *
   * @throws dev.shunter.core.error.SqlException HV00N if the schema's backend was never reachable,
   *     or 42P01 with the reason if the relation exists and is not served
   */
  @Nullable Table findTable(String schema, String name);

  @Nullable View findView(String schema, String name);

  /** Tests whether a backend defines a function, operator or type of this name. */
  default boolean hasBackendObject(String name) {
    return false;
  }

  /** Returns the distinct {@link Table#streamBackendTypes} of all tables. */
  default List<Type> getBackendTypes() {
    return List.of();
  }

  /**
   * Finds an enum type by its name, whose schema is ignored. Those of {@code preferredTables} come
   * first.
   */
  default @Nullable Type findType(String name, List<Table> preferredTables) {
    return Stream.concat(
            preferredTables.stream().flatMap(Table::streamBackendTypes), getBackendTypes().stream())
        .filter(type -> type.kind() == TypeKind.ENUM && ("." + name).endsWith("." + type))
        .findFirst()
        .orElse(null);
  }
}
