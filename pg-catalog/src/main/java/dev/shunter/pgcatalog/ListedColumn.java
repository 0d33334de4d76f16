package dev.shunter.pgcatalog;

import com.google.common.collect.Lists;
import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.TableDetails.ColumnDetails;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column as the catalogs list it for one user.
 *
 * @param number the position in the relation, from 1
 * @param details none unless the user may read the column, since a default or a comment is data
 */
record ListedColumn(Relation relation, int number, TableColumn column, ColumnDetails details) {
  private static final Map<String, Long> COLLATION_OIDS =
      CatalogDefinitions.indexOids("pg_collation", "collname");

  static List<ListedColumn> listColumns(SessionContext session, Relation relation) {
    List<ListedColumn> columns = new ArrayList<>();
    for (TableColumn column : session.listColumns(relation)) {
      ColumnDetails details = relation.getDetails().getColumn(column.name());
      boolean isShown = details.equals(ColumnDetails.NONE) || isReadable(session, relation, column);
      columns.add(
          new ListedColumn(
              relation, columns.size() + 1, column, isShown ? details : ColumnDetails.NONE));
    }
    return columns;
  }

  /** Returns the columns of {@code table} with {@code names}, in that order and without details. */
  static List<ListedColumn> findColumns(Relation table, List<String> names) {
    List<TableColumn> columns = Objects.requireNonNull(table.table()).columns();
    List<String> allNames = Lists.transform(columns, TableColumn::name);
    return names.stream()
        .map(allNames::indexOf)
        .map(index -> new ListedColumn(table, index + 1, columns.get(index), ColumnDetails.NONE))
        .toList();
  }

  boolean isReadable(SessionContext session) {
    return isReadable(session, relation, column);
  }

  /** Of the relations that are listed for a user, only backends' tables have column grants. */
  private static boolean isReadable(SessionContext session, Relation relation, TableColumn column) {
    return relation.view() != null
        || relation.isSystemTable()
        || session.getUser().canReadColumn(relation.schema(), relation.name(), column.name());
  }

  String getName() {
    return column.name();
  }

  /**
   * Returns the type that results have, where an opaque type is text. Drivers decode values by it.
   */
  Type getType() {
    Type type = column.type();
    if (type.getScalarType().kind() != TypeKind.OPAQUE) {
      return type;
    }
    return type.kind() == TypeKind.ARRAY ? Type.createArray(Type.TEXT) : Type.TEXT;
  }

  int getTypeModifier() {
    return details.typeModifier() >= 0 && !column.type().containsKind(TypeKind.OPAQUE)
        ? details.typeModifier()
        : Types.getTypeModifier(column.type());
  }

  /** Returns the collation of the column's type unless Shunter has the column's own. */
  long getCollationOid() {
    long typeCollationOid = (Long) TypeTables.getProperties(getType()).requireValue("typcollation");
    return typeCollationOid != 0
            && relation.table() instanceof Table table
            && table.handle() instanceof Table.Collated collated
        ? COLLATION_OIDS.getOrDefault(
            collated.collationsByColumn().getOrDefault(getName(), ColumnCollation.DEFAULT).name(),
            typeCollationOid)
        : typeCollationOid;
  }

  /** Returns null for the default collation, or none. */
  @Nullable String findCollationName() {
    long oid = getCollationOid();
    return oid == 0 || oid == TypeTables.DEFAULT_COLLATION_OID
        ? null
        : ObjectNames.findKey(COLLATION_OIDS, oid).orElseThrow();
  }
}
