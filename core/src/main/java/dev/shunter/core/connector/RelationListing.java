package dev.shunter.core.connector;

import dev.shunter.core.catalog.TableConstraint;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The relations of a backend without their columns.
 *
 * @param objectNames as {@link Discovery#objectNames}
 */
public record RelationListing(List<ListedRelation> relations, Set<String> objectNames) {
  /**
   * One relation.
   *
   * @param version a change makes planners read the definition again; it may miss some changes
   * @param isHidden whether the system catalogs omit it, as a partition or for lack of a grant
   * @param providesType whether its definition is needed to know one of the backend's own types
   */
  public record ListedRelation(
      ExposedName name,
      long version,
      boolean isHidden,
      boolean providesType,
      List<ListedConstraint> constraints) {
    /** Creates a relation whose only possible constraint is a primary key without its own name. */
    public ListedRelation(ExposedName name, long version, boolean hasPrimaryKey) {
      this(
          name,
          version,
          false,
          false,
          hasPrimaryKey
              ? List.of(new ListedConstraint(name.name() + "_pkey", true, null))
              : List.of());
    }
  }

  /**
   * A {@link TableConstraint} without its columns.
   *
   * @param referencedTable null unless it is a foreign key
   */
  public record ListedConstraint(
      String name, boolean isPrimaryKey, @Nullable ExposedName referencedTable) {}
}
