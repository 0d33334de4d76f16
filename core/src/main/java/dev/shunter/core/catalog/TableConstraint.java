package dev.shunter.core.catalog;

import java.util.List;

/** A key or a foreign key, as its backend declares it. */
public record TableConstraint(
    String name, List<String> columnNames, boolean isDeferrable, boolean isDeferred, Rule rule) {
  /** What a constraint requires of its columns. */
  public sealed interface Rule {}

  public record PrimaryKey() implements Rule {}

  /**
   * A unique key.
   *
   * @param isIndexOnly whether it is a unique index without a constraint
   */
  public record UniqueKey(boolean areNullsDistinct, boolean isIndexOnly) implements Rule {}

  /**
   * A reference to the key {@code keyName} of the table that clients see as {@code schema.table}.
   * The codes are those of {@code pg_constraint}.
   */
  public record ForeignKey(
      String schema,
      String table,
      String keyName,
      List<String> columnNames,
      String matchCode,
      String updateCode,
      String deleteCode,
      List<String> deleteColumnNames,
      boolean isValidated)
      implements Rule {}
}
