package dev.shunter.core.catalog;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.List;

/**
 * The collation of a column, or of a field of a composite type.
 *
 * @param isDeterministic whether equality is bytewise
 * @param fields the collation of each field, if the value is a record or an array of records
 */
public record ColumnCollation(String name, boolean isDeterministic, List<ColumnCollation> fields) {
  public static final ColumnCollation DEFAULT = new ColumnCollation("default", true, List.of());

  /** Returns the collation that a column of {@code type} has unless it names one. */
  public static ColumnCollation getDefault(Type type) {
    return type.containsKind(TypeKind.NAME) ? new ColumnCollation("C", true, List.of()) : DEFAULT;
  }
}
