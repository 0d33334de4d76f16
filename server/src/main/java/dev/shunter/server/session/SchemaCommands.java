package dev.shunter.server.session;

import dev.shunter.catalog.Relation;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.TableCommand;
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
    List<Relation> relations = new ArrayList<>();
    for (Relation relation : session.getCatalog().getRelations()) {
      if (schemas.contains(relation.schema())) {
        if (!command.isCascading()) {
          throw new SqlException(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "cannot drop schema " + relation.schema() + " because other objects depend on it")
              .withHint("Use DROP ... CASCADE to drop the dependent objects too.");
        }
        relations.add(relation);
      }
    }
    new ViewCommands(session, session.views).dropRelations(relations, true);
    schemas.forEach(name -> session.getTables().changeSchema(name, false));
  }

  private void requireChangeable(String schema) {
    if (schema.startsWith("pg_")) {
      throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + schema + "\"");
    }
    session.requireCreationSchema(schema);
  }
}
