package dev.shunter.connector.neo4j.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The handle of a table: its pattern, and how each column is stored.
 *
 * @param schemaKey identifies the table in the inferred schema; null if its columns are declared
 * @param uniqueKey the constraint on which the table's primary key depends
 */
public record GraphTable(
    TableDeclaration declaration,
    List<StoredColumn> columns,
    @Nullable String schemaKey,
    @Nullable UniqueKey uniqueKey) {
  /**
   * A column's storage.
   *
   * @param index a range index on exactly this property
   * @param isKey whether it is part of a declared primary key, in which NULL is an error
   * @param schemaKey that of its table
   */
  public record StoredColumn(
      String qualifiedName,
      Source source,
      String property,
      @Nullable GraphIndex index,
      boolean isKey,
      @Nullable String schemaKey) {
    public boolean isElementId() {
      return property.equals(ColumnDeclaration.ELEMENT_ID);
    }

    /** Returns the Cypher expression that reads the column from its element. */
    public String formatAccess(String variable) {
      return isElementId()
          ? "elementId(" + variable + ")"
          : variable + "." + CypherNames.quoteName(property);
    }
  }
}
