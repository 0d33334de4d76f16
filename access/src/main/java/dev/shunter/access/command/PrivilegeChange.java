package dev.shunter.access.command;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import dev.shunter.access.GrantNames;
import dev.shunter.access.User;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.View;
import dev.shunter.core.connector.NativeQuery;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.sql.AccountStatement.ChangePrivileges;
import dev.shunter.sql.AccountStatement.ObjectKind;
import dev.shunter.sql.AccountStatement.Privilege;
import dev.shunter.sql.Statement.ViewName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** What a GRANT or REVOKE of privileges on tables, schemas or the database does to one grantee. */
final class PrivilegeChange {
  private static final Pattern TABLE_WRITE_PRIVILEGE =
      Pattern.compile("insert|update|delete|truncate|references|trigger|maintain");

  private final boolean isGrant;
  private final GrantTargets targets;
  private final Set<String> grants = new LinkedHashSet<>();

  /** A revocation also removes the grants that meet one of these. */
  private final List<Predicate<String>> narrowerTests = new ArrayList<>();

  /** A grantee that keeps one of these would keep the revoked privilege. */
  private final Set<String> widerGrants = new HashSet<>();

  /** A grant outlives its relation, so a revocation may name one that a grantee still has. */
  private final List<ViewName> absentRelations = new ArrayList<>();

  PrivilegeChange(ChangePrivileges statement, GrantTargets targets) {
    isGrant = statement.isGrant();
    this.targets = targets;
    for (ViewName object : statement.objects()) {
      for (Privilege privilege : statement.privileges()) {
        if (statement.kind() != ObjectKind.TABLE && !privilege.columnNames().isEmpty()) {
          throw new SqlException(
              SqlState.INVALID_GRANT_OPERATION, "column privileges are only valid for relations");
        }
        switch (statement.kind()) {
          case TABLE -> addNamedTable(object, privilege);
          case TABLES_IN_SCHEMA -> addTables(object.name(), privilege);
          case SCHEMA -> addSchema(object.name(), privilege);
          case DATABASE -> requireImplicit(privilege, "connect|temp|temporary", "database");
          case FUNCTION -> addFunction(object, privilege);
          case ROLE -> throw createInvalidPrivilegeError(privilege, "role");
        }
      }
    }
  }

  /** Changes {@code heldGrants}, which must be discarded after an error. */
  void applyTo(Set<String> heldGrants, String grantee) {
    if (isGrant) {
      heldGrants.addAll(grants);
      return;
    }
    for (ViewName name : absentRelations) {
      String schema = Objects.requireNonNull(name.schema());
      if (!heldGrants.contains(GrantNames.formatRelation(schema, name.name()))
          && heldGrants.stream().noneMatch(GrantNames.createColumnTest(schema, name.name()))) {
        throw createAbsentRelationError(name);
      }
    }
    grants.forEach(heldGrants::remove);
    narrowerTests.forEach(heldGrants::removeIf);
    for (String wider : Sets.intersection(widerGrants, heldGrants)) {
      throw new SqlException(
              SqlState.INVALID_GRANT_OPERATION,
              "role \"%s\" would keep the privilege through its grant on \"%s\""
                  .formatted(grantee, wider))
          .withHint("Revoke that grant, and grant the parts that the role needs.");
    }
  }

  private void addNamedTable(ViewName name, Privilege privilege) {
    if (targets.findRelation(name) instanceof Relation relation) {
      requireColumns(relation, privilege);
      addTable(relation.schema(), relation.name(), privilege);
    } else if (!isGrant && name.schema() instanceof String schema) {
      absentRelations.add(name);
      addTable(schema, name.name(), privilege);
    } else {
      throw createAbsentRelationError(name);
    }
  }

  private void requireColumns(Relation relation, Privilege privilege) {
    for (String column : privilege.columnNames()) {
      if (!(relation.table() instanceof Table table)) {
        throw SqlException.createUnsupported("a privilege on a column of a view");
      }
      if (isGrant && table.columns().stream().noneMatch(each -> each.name().equals(column))) {
        throw new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" of relation \"%s\" does not exist".formatted(column, relation.name()));
      }
    }
  }

  private void addTable(String schema, String name, Privilege privilege) {
    if (!isSelect(privilege)) {
      return;
    }
    requireGrantable(schema);
    String table = GrantNames.formatRelation(schema, name);
    widerGrants.add(schema);
    if (privilege.columnNames().isEmpty()) {
      grants.add(table);
      narrowerTests.add(GrantNames.createColumnTest(schema, name));
      return;
    }
    widerGrants.add(table);
    privilege
        .columnNames()
        .forEach(column -> grants.add(GrantNames.formatColumn(schema, name, column)));
  }

  /** As in PostgreSQL, a grant covers only the present tables. */
  private void addTables(String schema, Privilege privilege) {
    requireSchema(schema);
    if (isGrant) {
      targets
          .listRelations(schema)
          .forEach(relation -> addTable(schema, relation.name(), privilege));
    } else if (isSelect(privilege)) {
      addWholeSchema(schema);
    }
  }

  private void addSchema(String schema, Privilege privilege) {
    // A schema without relations does not exist yet, and its first view needs this grant.
    if (privilege.name().equals("create")) {
      requireGrantable(schema);
    } else {
      requireSchema(schema);
    }
    switch (privilege.name()) {
      case "select" -> addWholeSchema(schema);
      case "create" -> grants.add(schema + User.CREATE_GRANT_SUFFIX);
      case "all" -> {
        grants.add(schema + User.CREATE_GRANT_SUFFIX);
        if (!isGrant) {
          addWholeSchema(schema);
        }
      }
      default -> requireImplicit(privilege, "usage", "schema");
    }
  }

  private void addFunction(ViewName function, Privilege privilege) {
    if (!privilege.name().matches("execute|all")) {
      throw createInvalidPrivilegeError(privilege, "function");
    }
    if (!(function.schema() instanceof String backend
        && function.name().equals(NativeQuery.FUNCTION_NAME))) {
      throw SqlException.createUnsupported(
          "a privilege on a function other than BACKEND.native_query");
    }
    requireSchema(backend);
    grants.add(GrantNames.formatNativeQuery(backend));
  }

  private void addWholeSchema(String schema) {
    grants.add(schema);
    String prefix = schema + ".";
    narrowerTests.add(held -> held.startsWith(prefix));
  }

  /** Accepts the grant of a privilege that every user has, and refuses its revocation. */
  private void requireImplicit(Privilege privilege, String pattern, String objectKind) {
    if (!privilege.name().matches(pattern + "|all")) {
      throw createInvalidPrivilegeError(privilege, objectKind);
    }
    if (!isGrant) {
      throw SqlException.createUnsupported(
              "REVOKE %s ON %s".formatted(privilege.name(), objectKind).toUpperCase(Locale.ROOT))
          .withHint("Every user has this privilege. Revoke SELECT instead.");
    }
  }

  /** Returns false for the revocation of a privilege that nobody has. */
  private boolean isSelect(Privilege privilege) {
    if (privilege.name().matches("select|all")) {
      return true;
    }
    if (!TABLE_WRITE_PRIVILEGE.matcher(privilege.name()).matches()) {
      throw createInvalidPrivilegeError(privilege, "relation");
    }
    if (isGrant) {
      throw SqlException.createUnsupported(
          "the privilege " + privilege.name().toUpperCase(Locale.ROOT));
    }
    return false;
  }

  private void requireSchema(String schema) {
    requireGrantable(schema);
    if (isGrant && !targets.hasSchema(schema)) {
      throw new SqlException(
          SqlState.INVALID_SCHEMA_NAME, "schema \"" + schema + "\" does not exist");
    }
  }

  /** The stored form of a grant separates its parts with these characters. */
  private static void requireGrantable(String schema) {
    if (schema.equals(View.TEMPORARY_SCHEMA) || CharMatcher.anyOf(".():=\"").matchesAnyOf(schema)) {
      throw SqlException.createUnsupported("a privilege in the schema \"" + schema + "\"");
    }
  }

  private static SqlException createAbsentRelationError(ViewName name) {
    return new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }

  private static SqlException createInvalidPrivilegeError(Privilege privilege, String objectKind) {
    return new SqlException(
        SqlState.INVALID_GRANT_OPERATION,
        "invalid privilege type %s for %s"
            .formatted(privilege.name().toUpperCase(Locale.ROOT), objectKind));
  }
}
