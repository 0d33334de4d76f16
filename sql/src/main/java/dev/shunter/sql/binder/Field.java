package dev.shunter.sql.binder;

import dev.shunter.core.expression.Column;
import java.util.List;

/**
 * A column under the name by which a query sees it.
 *
 * @param qualifier the name of its relation, for messages; empty if it has none
 * @param typeSources the two columns that a USING clause merges into this field, or none
 */
record Field(String qualifier, String name, Column column, List<Column> typeSources) {
  Field(String qualifier, String name, Column column) {
    this(qualifier, name, column, List.of());
  }

  String getQualifiedName() {
    return qualifier.isEmpty() ? name : qualifier + "." + name;
  }
}
