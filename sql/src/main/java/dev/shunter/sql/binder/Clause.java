package dev.shunter.sql.binder;

/**
 * The part of a query that an expression stands in, which decides the calls that it may contain.
 */
enum Clause {
  SELECT_LIST("the select list"),
  HAVING("HAVING"),
  WINDOW_DEFINITION("window definitions"),
  WINDOW_ARGUMENT("window function arguments"),
  AGGREGATE_ARGUMENT("aggregate function arguments"),
  FILTER("FILTER"),
  WINDOW_FILTER("FILTER"),
  WHERE("WHERE"),
  JOIN_CONDITION("JOIN conditions"),
  FROM_FUNCTION("functions in FROM"),
  GROUP_BY("GROUP BY"),
  LIMIT("LIMIT or OFFSET"),
  VALUES("VALUES"),
  UPDATE("UPDATE"),
  EXECUTE("EXECUTE parameters");

  private final String description;

  Clause(String description) {
    this.description = description;
  }

  boolean isAfterGrouping() {
    return allowsAggregates() || this == WINDOW_FILTER;
  }

  boolean allowsAggregates() {
    return this == SELECT_LIST
        || this == HAVING
        || this == WINDOW_DEFINITION
        || this == WINDOW_ARGUMENT;
  }

  boolean allowsGenerators() {
    return this == SELECT_LIST || this == GROUP_BY || this == WINDOW_DEFINITION;
  }

  String getDescription() {
    return description;
  }
}
