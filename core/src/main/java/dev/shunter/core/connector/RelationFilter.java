package dev.shunter.core.connector;

/** Selects the relations that a backend's configuration exposes. */
@FunctionalInterface
public interface RelationFilter {
  RelationFilter ALL = (_, _) -> true;

  /** Tests a relation by the {@code schema} and {@code name} that clients see. */
  boolean isIncluded(String schema, String name);

  /**
   * Tests whether {@code exclude} matches a relation. Unlike an omission from {@code include}, that
   * also hides the relation's parts.
   */
  default boolean isExcluded(String schema, String name) {
    return false;
  }

  /** Returns the filter of the relations in {@code included} that are not in {@code excluded}. */
  static RelationFilter createDifference(RelationFilter included, RelationFilter excluded) {
    return new RelationFilter() {
      @Override
      public boolean isIncluded(String schema, String name) {
        return included.isIncluded(schema, name) && !isExcluded(schema, name);
      }

      @Override
      public boolean isExcluded(String schema, String name) {
        return excluded.isIncluded(schema, name);
      }
    };
  }
}
