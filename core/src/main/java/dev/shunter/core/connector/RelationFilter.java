package dev.shunter.core.connector;

/** Selects the relations that a backend's configuration exposes. */
@FunctionalInterface
public interface RelationFilter {
  RelationFilter ALL = (_, _) -> true;

  /** Tests a relation by the {@code schema} and {@code name} that clients see. */
  boolean isIncluded(String schema, String name);
}
