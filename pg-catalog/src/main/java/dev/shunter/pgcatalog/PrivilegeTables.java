package dev.shunter.pgcatalog;

import dev.shunter.access.GrantNames;
import dev.shunter.access.User;
import dev.shunter.catalog.Relation;
import dev.shunter.pgcatalog.SystemTable.RowSource;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The grants in information_schema and in the access control lists of pg_catalog. A grant on a
 * schema counts for each of its relations. An administrator sees all grantees, and any other user
 * itself and its roles.
 */
final class PrivilegeTables {
  private PrivilegeTables() {}

  static Map<String, RowSource> getSources() {
    RowSource tables =
        new RelationRows(PrivilegeTables::listTablePrivileges)
            .withPlaceholders()
            .withIndex(RelationRows.BY_NAME, "table_name");
    RowSource columns =
        new RelationRows(PrivilegeTables::listColumnPrivileges)
            .withIndex(RelationRows.BY_NAME, "table_name");
    return Map.of(
        "information_schema.table_privileges", tables,
        "information_schema.role_table_grants", tables,
        "information_schema.column_privileges", columns,
        "information_schema.role_column_grants", columns);
  }

  /** Returns {@code relacl}, which is null while only the owner has a privilege. */
  static @Nullable List<String> listRelationAcl(SessionContext session, Relation relation) {
    Set<String> grantees = listRelationGrantees(session, relation);
    String owner = getOwnerName(relation);
    return grantees.isEmpty()
        ? null
        : Stream.concat(Stream.of(owner), grantees.stream())
            .distinct()
            .map(grantee -> new AclItem(grantee, "r", owner).format())
            .toList();
  }

  /** Returns {@code attacl}: the grants on this column alone, or null if there are none. */
  static @Nullable List<String> listColumnAcl(SessionContext session, ListedColumn column) {
    List<String> items =
        listColumnGrantees(session, column).stream()
            .map(grantee -> new AclItem(grantee, "r", getOwnerName(column.relation())).format())
            .toList();
    return items.isEmpty() ? null : items;
  }

  /** Returns {@code nspacl}: the grants on the whole schema, or null if there are none. */
  static @Nullable List<String> listSchemaAcl(SessionContext session, String schema) {
    Set<String> creators = listGrantees(session, GrantNames.formatCreation(schema));
    Set<String> grantees =
        listGrantees(session, GrantNames.formatSchema(schema), GrantNames.formatCreation(schema));
    String owner = ServerTables.OWNER_NAME;
    return grantees.isEmpty()
        ? null
        : Stream.concat(
                Stream.of(new AclItem(owner, "UC", owner)),
                grantees.stream()
                    .map(name -> new AclItem(name, creators.contains(name) ? "UC" : "U", owner)))
            .map(AclItem::format)
            .toList();
  }

  private static Stream<Row> listTablePrivileges(SessionContext session, Relation relation) {
    return listReaders(session, relation).stream()
        .map(grantee -> describePrivilege(session, relation, grantee));
  }

  private static Stream<Row> listColumnPrivileges(SessionContext session, Relation relation) {
    Set<String> readers = listReaders(session, relation);
    List<Row> rows = new ArrayList<>();
    for (ListedColumn column : ListedColumn.listColumns(session, relation)) {
      Set<String> grantees = new LinkedHashSet<>(readers);
      grantees.addAll(listColumnGrantees(session, column));
      for (String grantee : grantees) {
        rows.add(
            describePrivilege(session, relation, grantee).set("column_name", column.getName()));
      }
    }
    return rows.stream();
  }

  /** Includes the current user, since tools look for its name and not for those of its roles. */
  private static Set<String> listReaders(SessionContext session, Relation relation) {
    User user = session.getUser();
    Set<String> readers = listRelationGrantees(session, relation);
    if (user.canReadRelation(relation.schema(), relation.name())) {
      readers.add(user.name());
    }
    if (relation.findOwner() instanceof String owner && isVisible(user, owner)) {
      readers.add(owner);
    }
    return readers;
  }

  private static Set<String> listRelationGrantees(SessionContext session, Relation relation) {
    return listGrantees(
        session,
        GrantNames.formatSchema(relation.schema()),
        GrantNames.formatRelation(relation.schema(), relation.name()));
  }

  private static Set<String> listColumnGrantees(SessionContext session, ListedColumn column) {
    Relation table = column.relation();
    return table.view() != null
        ? Set.of()
        : listGrantees(
            session, GrantNames.formatColumn(table.schema(), table.name(), column.getName()));
  }

  private static Set<String> listGrantees(SessionContext session, String... grants) {
    Set<String> grantees = new TreeSet<>();
    for (String grant : grants) {
      for (String grantee : session.readUsers().listGrantees(grant)) {
        if (isVisible(session.getUser(), grantee)) {
          grantees.add(grantee);
        }
      }
    }
    return grantees;
  }

  private static boolean isVisible(User user, String grantee) {
    return user.isAdministrator() || user.name().equals(grantee) || user.roles().contains(grantee);
  }

  private static Row describePrivilege(SessionContext session, Relation relation, String grantee) {
    return InformationSchemaTables.describeRelation(session, relation)
        .set("grantee", grantee)
        .set("grantor", getOwnerName(relation));
  }

  private static String getOwnerName(Relation relation) {
    return Objects.requireNonNullElse(relation.findOwner(), ServerTables.OWNER_NAME);
  }
}
