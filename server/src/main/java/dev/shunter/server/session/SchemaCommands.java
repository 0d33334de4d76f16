package dev.shunter.server.session;

import dev.shunter.catalog.Relation;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.Statement;
import dev.shunter.sql.TableCommand;
import dev.shunter.tables.DefinitionCommands;
import java.util.ArrayList;
import java.util.List;

/** Runs CREATE SCHEMA and DROP SCHEMA. Both need the grant to create in that schema. */
record SchemaCommands(ClientSession session) {
  void createSchema(TableCommand.CreateSchema command) {
    requireChangeable(command.name());
    if (!session.getCatalog().hasSchema(command.name())) {
      session.getTables().changeSchema(command.name(), true);
    } else if (!command.isExistingAllowed()) {
      throw new SqlException(
          SqlState.DUPLICATE_SCHEMA, "schema \"" + command.name() + "\" already exists");
    }
  }

  void dropSchemas(TableCommand.DropSchema command) {
    List<String> schemas = new ArrayList<>();
    for (String name : command.names()) {
      if (session.getCatalog().hasSchema(name)) {
        requireChangeable(name);
        schemas.add(name);
      } else if (!command.isMissingAllowed()) {
        throw new SqlException(
            SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
      }
    }
    if (schemas.contains("public")) {
      throw SqlException.createUnsupported("dropping the schema public");
    }
    for (Relation relation : session.getCatalog().getRelations()) {
      if (schemas.contains(relation.schema())) {
        if (!command.isCascading()) {
          throw new SqlException(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "cannot drop schema " + relation.schema() + " because other objects depend on it")
              .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
        }
        dropRelation(relation);
      }
    }
    schemas.forEach(name -> session.getTables().changeSchema(name, false));
  }

  /** Throws 42501 unless the user owns {@code relation}. An earlier cascade may have dropped it. */
  void dropRelation(Relation relation) {
    List<Statement.ViewName> names =
        List.of(new Statement.ViewName(relation.schema(), relation.name()));
    if (relation.view() == null) {
      new DefinitionCommands(session)
          .dropTables(new TableCommand.Drop(names, relation.isMaterializedView(), true, true));
    } else {
      new ViewCommands(session, session.views).dropViews(new Statement.DropView(names, true, true));
    }
  }

  private void requireChangeable(String schema) {
    if (schema.startsWith("pg_")) {
      throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + schema + "\"");
    }
    session.requireCreationSchema(schema);
  }
}
