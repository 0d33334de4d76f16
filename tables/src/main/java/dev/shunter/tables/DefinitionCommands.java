package dev.shunter.tables;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.RelationName;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableCommand.IndexKind;
import dev.shunter.sql.TableWrite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates, alters, empties and drops tables. After an error, the transaction undoes the effects.
 */
public final class DefinitionCommands {
  private final TableSession session;
  private final SessionTables tables;
  private final TableLookup lookup;

  public DefinitionCommands(TableSession session) {
    this.session = session;
    tables = session.getTables();
    lookup = new TableLookup(session);
  }

  public void createTable(TableCommand.Create command) {
    if (startDefinition(command.header()) instanceof TableDefinition empty) {
      new DefinitionBuilder(session, empty)
          .addElements(new CreatedTable(empty), command.elements());
    }
  }

  /** Returns the row count, or nothing if the query did not have to run. */
  public OptionalLong createTableAs(
      TableCommand.CreateAs command,
      Supplier<List<ResultColumn>> description,
      Supplier<StatementResult.Rows> execution) {
    if (!(startDefinition(command.header()) instanceof TableDefinition empty)) {
      return OptionalLong.empty();
    }
    CreatedTable described = defineColumns(empty, command.columnNames(), description.get());
    if (!command.hasData()) {
      tables.putTable(described);
      return OptionalLong.empty();
    }
    StatementResult.Rows result = execution.get();
    try (BatchSource rows = result.rows()) {
      new RowCommands(session)
          .appendRows(
              defineColumns(empty, command.columnNames(), result.columns()),
              sink -> rows.readBatches().forEachRemaining(sink::accept));
      return OptionalLong.of(rows.getRowCount());
    }
  }

  public void addElements(TableCommand.AddElements command) {
    if (lookup.findTable(command.name(), "ALTER TABLE", command.isMissingAllowed())
        instanceof CreatedTable table) {
      extendTable(table, command.elements());
    }
  }

  /** Renames a table or a materialized view. The caller rewrites the views that name it. */
  public void renameTable(Statement.ViewName name, RelationName newName) {
    CreatedTable table = lookup.requireTable(name, "RENAME");
    tables.removeTable(table);
    tables.putTable(table.withName(newName));
  }

  public void changeOwner(Statement.ViewName name, String ownerId) {
    CreatedTable table = lookup.requireTable(name, "ALTER OWNER");
    tables.putTable(table.withDefinition(table.definition().withOwner(ownerId)));
  }

  /** Throws 42P07 if a relation or an index has {@code name}. */
  public void requireFreeName(RelationName name) {
    if (lookup.isNameTaken(name)) {
      throw TableLookup.createDuplicateError(name.name());
    }
  }

  public void changeComments(Statement.ViewName name, UnaryOperator<Map<String, String>> change) {
    CreatedTable table = lookup.requireTable(name, "COMMENT");
    TableDefinition definition = table.definition();
    tables.putTable(
        table.withDefinition(definition.withComments(change.apply(definition.comments()))));
  }

  public void createIndex(TableCommand.CreateIndex command) {
    CreatedTable table = lookup.requireTable(command.tableName(), "CREATE INDEX");
    RelationName name =
        new RelationName(table.definition().name().schema(), command.index().name());
    if (!command.isExistingAllowed() || !lookup.isNameTaken(name)) {
      extendTable(table, List.of(command.index()));
    }
  }

  public void dropIndexes(TableCommand.DropIndex command) {
    for (Statement.ViewName name : command.names()) {
      TableDefinition table =
          (name.schema() instanceof String schema
                  ? Stream.of(schema)
                  : Stream.concat(
                      Stream.of(View.TEMPORARY_SCHEMA), session.getSearchPath().stream()))
              .map(schema -> lookup.findIndexedTable(new RelationName(schema, name.name())))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      if (table != null) {
        dropIndex(table, name.name());
      } else if (name.schema() instanceof String schema
          && session.getCatalog().isReadOnlySchema(schema)) {
        throw TableWrite.createReadOnlyError("DROP INDEX");
      } else if (!command.isMissingAllowed()) {
        throw new SqlException(SqlState.UNDEFINED_OBJECT, "index \"" + name + "\" does not exist");
      }
    }
  }

  public void dropTables(TableCommand.Drop command) {
    Map<RelationName, CreatedTable> dropped = new HashMap<>();
    for (Statement.ViewName name : command.names()) {
      if (lookup.findTable(name, command.formatTag(), command.isMissingAllowed())
          instanceof CreatedTable table) {
        dropped.put(table.definition().name(), table);
      }
    }
    dropped.values().forEach(tables::removeTable);
    session.dropDependentViews(dropped.keySet(), command.isCascading());
  }

  /** Drops a table or a materialized view. The caller drops the views that name it. */
  public void removeTable(Statement.ViewName name, boolean isMaterializedView) {
    tables.removeTable(
        lookup.requireTable(name, isMaterializedView ? "DROP MATERIALIZED VIEW" : "DROP TABLE"));
  }

  public void truncateTables(TableCommand.Truncate command) {
    for (Statement.ViewName name : command.names()) {
      CreatedTable table = lookup.requireTable(name, "TRUNCATE TABLE");
      tables.putTable(
          (command.restartsIdentity() ? table.withNewSequences() : table).withSegments(List.of()));
    }
  }

  /** The planner always knows a created table's size, so this only resolves the names. */
  public void analyzeTables(TableCommand.Analyze command) {
    command.names().forEach(name -> lookup.requireTable(name, "ANALYZE"));
  }

  /** Returns a definition without columns, or null if the table exists and may do so. */
  @Nullable TableDefinition startDefinition(TableCommand.Header header) {
    RelationName name = lookup.qualifyNewName(header);
    if (!lookup.isNameTaken(name)) {
      return new TableDefinition(
          UUID.randomUUID().toString(),
          name,
          session.getUser().accountId(),
          List.of(),
          List.of(),
          List.of(),
          header.commitAction(),
          null,
          Map.of());
    }
    if (!header.isExistingAllowed()) {
      throw TableLookup.createDuplicateError(name.name());
    }
    return null;
  }

  CreatedTable defineColumns(
      TableDefinition empty, List<String> givenNames, List<ResultColumn> columns) {
    if (givenNames.size() > columns.size()) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    DefinitionBuilder builder = new DefinitionBuilder(session, empty);
    for (int index = 0; index < columns.size(); index++) {
      ResultColumn column = columns.get(index);
      String name = index < givenNames.size() ? givenNames.get(index) : column.name();
      builder.addColumn(TableDefinition.ColumnDefinition.createFromResult(name, column, false));
    }
    return new CreatedTable(builder.buildDefinition());
  }

  /** Fills the new columns of the existing rows, and validates those rows. */
  private void extendTable(CreatedTable table, List<TableCommand.Element> elements) {
    CreatedTable extended =
        new DefinitionBuilder(session, table.definition()).addElements(table, elements);
    Iterable<Batch> batches =
        Iterables.concat(Lists.transform(table.segments(), Segment::readRows));
    if (extended.definition().columns().size() > table.definition().columns().size()) {
      RowAssembler assembler = new RowAssembler(session, extended, List.of());
      new RowCommands(session)
          .appendRows(
              extended.withSegments(List.of()),
              sink -> batches.forEach(rows -> sink.accept(assembler.assembleRows(rows, rows))));
    } else if (!elements.stream()
        .allMatch(
            each ->
                each instanceof TableCommand.Index index
                    && index.kind() == IndexKind.PLAIN_INDEX)) {
      RowValidator validator = new RowValidator(session, extended.definition(), _ -> "");
      batches.forEach(validator::validateRows);
      validator.findConflicts(List.of(), table.segments(), _ -> false);
    }
  }

  private void dropIndex(TableDefinition table, String name) {
    if (table.indexes().stream()
        .filter(index -> index.name().equals(name))
        .map(TableCommand.Index::kind)
        .anyMatch(kind -> kind == IndexKind.PRIMARY_KEY || kind == IndexKind.UNIQUE_CONSTRAINT)) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop index %s because a constraint on table %s requires it"
              .formatted(name, table.name().name()));
    }
    tables.putTable(
        lookup.requireWritable(table, "DROP INDEX").withDefinition(table.withoutIndex(name)));
  }
}
