package dev.shunter.connector.neo4j.schema;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.SchemaKey;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The handle of a table: its pattern, and how each column is stored.
 *
 * @param inferredColumns null if the columns are declared
 * @param uniqueKey the constraint on which the table's primary key depends
 */
public record GraphTable(
    TableDeclaration declaration,
    List<StoredColumn> columns,
    @Nullable InferredColumns inferredColumns,
    @Nullable UniqueKey uniqueKey)
    implements Table.Indexable, Table.Stored, InferredSchema.Handle {
  /** Stands for the numeric id of an element. No property's name holds this character. */
  private static final String ROW_ID = "\0";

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
      @Nullable SchemaKey schemaKey) {
    public boolean isElementId() {
      return property.equals(ColumnDeclaration.ELEMENT_ID);
    }

    public boolean isRowId() {
      return property.equals(ROW_ID);
    }

    /** Returns the Cypher expression that reads the column from its element. */
    public String formatAccess(String variable) {
      if (isRowId()) {
        return "id(" + variable + ")";
      }
      return isElementId()
          ? "elementId(" + variable + ")"
          : variable + "." + CypherNames.quoteName(property);
    }
  }

  public static TableDeclaration getDeclaration(Table table) {
    return ((GraphTable) Objects.requireNonNull(table.handle())).declaration;
  }

  /** Returns {@code table} with a last column that holds the numeric id of each row's element. */
  public static Table appendRowId(Table table) {
    GraphTable handle = (GraphTable) Objects.requireNonNull(table.handle());
    List<StoredColumn> storedColumns = new ArrayList<>(handle.columns);
    storedColumns.add(new StoredColumn("id()", Source.ENTITY, ROW_ID, null, false, null));
    List<TableColumn> columns = new ArrayList<>(table.columns());
    columns.add(new TableColumn("id()", Type.BIGINT, false));
    return new Table(
        table.backend(),
        table.schema(),
        table.name(),
        columns,
        table.primaryKey(),
        table.accessPaths(),
        new GraphTable(handle.declaration, storedColumns, null, handle.uniqueKey));
  }

  @Override
  public GraphTable withInferredColumns(InferredColumns newColumns) {
    return new GraphTable(declaration, columns, newColumns, uniqueKey);
  }

  @Override
  public boolean isStored() {
    return true;
  }

  @Override
  public @Nullable String formatIndexDdl(Table table, List<Integer> columnIndexes) {
    if (columnIndexes.stream()
        .map(columns::get)
        .anyMatch(column -> column.source() != Source.ENTITY || column.isElementId())) {
      return null;
    }
    String pattern =
        declaration.label() != null
            ? "(e:" + CypherNames.quoteName(declaration.label()) + ")"
            : "()-[e:"
                + CypherNames.quoteName(Objects.requireNonNull(declaration.relationship()))
                + "]-()";
    return "CREATE INDEX FOR %s ON (%s)"
        .formatted(
            pattern,
            columnIndexes.stream()
                .map(index -> columns.get(index).formatAccess("e"))
                .collect(Collectors.joining(", ")));
  }
}
