package dev.shunter.pgwire;

import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.type.Type;

/**
 * A column of a result.
 *
 * @param collation which a table that is created from the result keeps
 * @param tableOid of the table that has this column at {@code columnNumber}, or 0
 */
public record ResultColumn(
    String name, Type type, ColumnCollation collation, long tableOid, int columnNumber) {
  public ResultColumn(String name, Type type) {
    this(name, type, ColumnCollation.DEFAULT, 0, 0);
  }
}
