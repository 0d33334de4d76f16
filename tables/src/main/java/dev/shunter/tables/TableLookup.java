package dev.shunter.tables;

import dev.shunter.access.view.SessionViews;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableWrite;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves the names in commands on tables, and checks their user's rights. */
record TableLookup(TableSession session) {
  private static final String MATERIALIZED_VIEW = "MATERIALIZED VIEW";
  private static final Set<String> KIND_INDEPENDENT_COMMANDS =
      Set.of("CREATE INDEX", "DROP INDEX", "ANALYZE", "RENAME", "ALTER OWNER", "COMMENT");

  CreatedTable requireTable(Statement.ViewName name, String command) {
    return Objects.requireNonNull(findTable(name, command, false));
  }

  /** Returns null if there is no such relation and {@code isMissingAllowed}. */
  @Nullable CreatedTable findTable(
      Statement.ViewName name, String command, boolean isMissingAllowed) {
    Relation relation = session.findRelation(name.schema(), name.name());
    if (relation != null
        && relation.table() instanceof Table table
        && table.handle() instanceof TableHandle handle) {
      return requireWritable(handle.definition(), command);
    }
    if (relation != null && relation.view() != null) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a " + describeKind(command));
    }
    if (relation != null
        || (name.schema() instanceof String schema
            && session.getCatalog().isReadOnlySchema(schema))) {
      throw TableWrite.createReadOnlyError(command);
    }
    if (!isMissingAllowed) {
      throw createUndefinedError(
          command.startsWith("DROP") ? describeKind(command) : "relation", name);
    }
    return null;
  }

  /** Returns the qualified name of the table that {@code header} creates. */
  RelationName qualifyNewName(TableCommand.Header header) {
    String schema = header.name().schema();
    if (header.isTemporary() && schema != null && !schema.equals(View.TEMPORARY_SCHEMA)) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot create temporary relation in non-temporary schema");
    }
    if (header.isTemporary() || View.TEMPORARY_SCHEMA.equals(schema)) {
      return new RelationName(View.TEMPORARY_SCHEMA, header.name().name());
    }
    if (header.commitAction() != TableCommand.CommitAction.PRESERVE_ROWS) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
    }
    RelationName name =
        new RelationName(session.requireCreationSchema(schema), header.name().name());
    if (!SessionViews.isTemporary(name)) {
      session.getTables().saved.requireWorkspace();
      session.getTables().saved.store.requireWritable(StoredTable.SECTION);
      session.getTables().rights.addCreation(name.schema());
    }
    return name;
  }

  /** Returns the current version, or throws unless the user may apply {@code command} to it. */
  CreatedTable requireWritable(TableDefinition table, String command) {
    if (!KIND_INDEPENDENT_COMMANDS.contains(command)
        && command.endsWith(MATERIALIZED_VIEW) != (table.materialization() != null)) {
      throw new SqlException(
          command.startsWith("REFRESH")
              ? SqlState.FEATURE_NOT_SUPPORTED
              : SqlState.WRONG_OBJECT_TYPE,
          "\"" + table.name().name() + "\" is not a " + describeKind(command));
    }
    if (!table.isTemporary() && !command.equals("ANALYZE")) {
      session.requireWritableTransaction(command);
    }
    // This also waits for the changes of accounts, unless the transaction has changed the table.
    CreatedTable current = session.getTables().requireTable(table);
    session.getTables().rights.requireOwnership(table);
    return current;
  }

  private static String describeKind(String command) {
    return command.endsWith(MATERIALIZED_VIEW) ? "materialized view" : "table";
  }

  /** Tests whether a relation or an index has {@code name}. */
  boolean isNameTaken(RelationName name) {
    return session.getCatalog().findRelation(name.schema(), name.name()) != null
        || findIndexedTable(name) != null;
  }

  @Nullable TableDefinition findIndexedTable(RelationName indexName) {
    return session.getTables().listDefinitions().stream()
        .filter(table -> table.name().schema().equals(indexName.schema()))
        .filter(
            table ->
                table.indexes().stream().anyMatch(each -> each.name().equals(indexName.name())))
        .findFirst()
        .orElse(null);
  }

  static SqlException createUndefinedError(String kind, Statement.ViewName name) {
    return new SqlException(SqlState.UNDEFINED_TABLE, kind + " \"" + name + "\" does not exist");
  }

  static SqlException createDuplicateError(String name) {
    return new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
  }
}
