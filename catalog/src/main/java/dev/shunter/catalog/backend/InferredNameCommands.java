package dev.shunter.catalog.backend;

import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.inference.InferredTable;
import dev.shunter.core.inference.SchemaKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** An administrator's changes of the committed names of inferred columns. */
public record InferredNameCommands(BackendRegistry backends, CatalogStore store) {
  /** Gives the column {@code name} of the table {@code schema.tableName} a dormant or new name. */
  public void renameColumn(String schema, String tableName, String name, String newName) {
    store.requireWritable(CatalogTableStore.SECTION);
    // The table may have been replaced.
    backends.getRefresher().refreshRelations(List.of(new ExposedName(schema, tableName)));
    if (!(backends.getCatalog().findTable(schema, tableName) instanceof Table table
        && InferredSchema.findColumns(table) instanceof InferredColumns columns)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s.%s\" is not a table with inferred columns".formatted(schema, tableName));
    }
    SchemaKey key = columns.key();
    new CatalogTableStore(store, table.backend())
        .updateTables(
            Map.of(key.table(), entry -> entry.renameColumn(key.identity(), name, newName)));
    backends.getRefresher().refreshTables(List.of(table));
  }

  /**
   * Removes the names without a column from the tables of {@code backendName}, and the entries of
   * its dropped tables, or all its entries if it is no longer configured.
   */
  public void removeDormantNames(String backendName) {
    store.requireWritable(CatalogTableStore.SECTION);
    CatalogTableStore tables = new CatalogTableStore(store, backendName);
    if (tables.getTables().isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "backend \"%s\" has no inferred tables".formatted(backendName));
    }
    boolean isConfigured = backends.getCatalog().getBackendNames().contains(backendName);
    Map<String, String> identities = new HashMap<>();
    List<Table> currentTables = backends.getRefresher().readAllTables(backendName);
    for (Table table : currentTables) {
      if (InferredSchema.findColumns(table) instanceof InferredColumns columns) {
        identities.put(columns.key().table(), columns.key().identity());
      }
    }
    Set<String> droppedNames =
        isConfigured
                && backends.getBackend(backendName).getConnector().findInferredSchema()
                    instanceof InferredSchema schema
            ? schema.getCatalog().listDroppedTables()
            : Set.of();
    Map<String, UnaryOperator<InferredTable>> updates = new HashMap<>();
    for (String name : tables.getTables().keySet()) {
      updates.put(
          name,
          entry ->
              isConfigured && !droppedNames.contains(name)
                  ? entry.removeDormantNames(identities.get(name))
                  : InferredTable.EMPTY);
    }
    tables.updateTables(updates);
    backends.getRefresher().refreshTables(currentTables);
  }
}
