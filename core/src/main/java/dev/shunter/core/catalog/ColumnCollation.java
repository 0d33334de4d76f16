package dev.shunter.core.catalog;

import java.util.List;

/**
 * The collation of a column, or of a field of a composite type.
 *
 * @param isDeterministic whether equality is bytewise
 * @param fields the collation of each field, if the value is a record or an array of records
 */
public record ColumnCollation(String name, boolean isDeterministic, List<ColumnCollation> fields) {
  public static final ColumnCollation DEFAULT = new ColumnCollation("default", true, List.of());
}
