package dev.shunter.core.connector;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * The relations that a connector found in its backend.
 *
 * @param objectNames the names of the functions, operators and types that the backend's users and
 *     extensions define
 * @param warnings what {@code check-config} tells the operator about the backend
 */
public record Discovery(
    List<Table> tables,
    List<UnservedRelation> unservedRelations,
    Set<String> objectNames,
    List<String> warnings) {
  public Discovery(List<Table> tables, List<UnservedRelation> unservedRelations) {
    this(tables, unservedRelations, Set.of(), List.of());
  }

  /** Creates a discovery in which every relation is served. */
  public Discovery(List<Table> tables) {
    this(tables, List.of());
  }

  /** Returns the relations that {@code filter} includes, ordered by schema and name. */
  public Discovery selectRelations(RelationFilter filter) {
    return new Discovery(
        tables.stream()
            .filter(table -> filter.isIncluded(table.schema(), table.name()))
            .sorted(Comparator.comparing(Table::schema).thenComparing(Table::name))
            .toList(),
        unservedRelations.stream()
            .filter(relation -> filter.isIncluded(relation.schema(), relation.name()))
            .sorted(
                Comparator.comparing(UnservedRelation::schema)
                    .thenComparing(UnservedRelation::name))
            .toList(),
        objectNames,
        warnings);
  }
}
