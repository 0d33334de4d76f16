package dev.shunter.pgcatalog;

import dev.shunter.core.catalog.TableConstraint;
import dev.shunter.core.catalog.TableConstraint.ForeignKey;
import dev.shunter.core.catalog.TableConstraint.PrimaryKey;
import dev.shunter.core.type.ZeroBasedList;
import dev.shunter.pgcatalog.SystemTable.RowSource;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The tables of pg_catalog that describe keys, their indexes, and foreign keys. */
final class ConstraintTables {
  private static final RelationRows.Index BY_REFERENCED_OID =
      (catalog, oid) ->
          RelationRows.BY_OID.findRelations(catalog, oid).flatMap(catalog::streamReferencingTables);

  private ConstraintTables() {}

  static Map<String, RowSource> getSources() {
    return Map.of(
        "pg_catalog.pg_index",
            new RelationRows(
                    (_, table) ->
                        ListedConstraint.listKeys(table).map(ConstraintTables::describeIndex))
                .withIndex(RelationRows.BY_OID, "indexrelid", "indrelid"),
        "pg_catalog.pg_indexes",
            new RelationRows(
                    (_, table) ->
                        ListedConstraint.listKeys(table).map(ConstraintTables::describeIndexByName))
                .withIndex(RelationRows.BY_NAME, "tablename", "indexname"),
        "pg_catalog.pg_constraint",
            new RelationRows(
                    (session, table) ->
                        ListedConstraint.listConstraints(session, table)
                            .filter(ListedConstraint::isConstraint)
                            .map(ConstraintTables::describeConstraint))
                .withIndex(RelationRows.BY_OID, "oid", "conrelid")
                .withIndex(RelationRows.BY_NAME, "conname")
                .withIndex(BY_REFERENCED_OID.allowZero(), "confrelid"));
  }

  private static Row describeIndex(ListedConstraint key) {
    List<?> zeros = new ZeroBasedList(Collections.nCopies(key.columnNames().size(), 0L));
    return new Row()
        .set("indexrelid", key.getIndexOid())
        .set("indrelid", key.table().oid())
        .set("indnatts", zeros.size())
        .set("indnkeyatts", zeros.size())
        .set("indnullsnotdistinct", key.areNullsEqual())
        .set("indisprimary", key.getRule() instanceof PrimaryKey)
        .set("indimmediate", !key.constraint().definition().isDeferrable())
        .set("indkey", new ZeroBasedList(getNumbers(key.listColumns())))
        .set(
            "indcollation",
            new ZeroBasedList(
                key.listColumns().stream().map(ListedColumn::getCollationOid).toList()))
        .set("indclass", zeros)
        .set("indoption", zeros);
  }

  private static Row describeIndexByName(ListedConstraint key) {
    return RelationTables.describeByName(key.table(), "tablename")
        .set("indexname", key.getName())
        .set("indexdef", key.formatIndexDefinition());
  }

  private static Row describeConstraint(ListedConstraint listed) {
    TableConstraint definition = listed.constraint().definition();
    Row row =
        new Row()
            .set("oid", listed.constraint().oid())
            .set("conname", definition.name())
            .set("connamespace", listed.table().schemaOid())
            .set("condeferrable", definition.isDeferrable())
            .set("condeferred", definition.isDeferred())
            .set("conrelid", listed.table().oid())
            .set("conindid", listed.getIndexOid())
            .set("conkey", getNumbers(listed.listColumns()));
    if (!(definition.rule() instanceof ForeignKey rule)) {
      return row.set("contype", definition.rule() instanceof PrimaryKey ? "p" : "u")
          .set("confupdtype", " ")
          .set("confdeltype", " ")
          .set("confmatchtype", " ");
    }
    ListedConstraint key = Objects.requireNonNull(listed.referencedKey());
    List<Long> deleteColumnNumbers =
        getNumbers(ListedColumn.findColumns(listed.table(), rule.deleteColumnNames()));
    return row.set("contype", "f")
        .set("convalidated", rule.isValidated())
        .set("confrelid", key.table().oid())
        .set("confkey", getNumbers(key.listColumns()))
        .set("confupdtype", rule.updateCode())
        .set("confdeltype", rule.deleteCode())
        .set("confmatchtype", rule.matchCode())
        .set("confdelsetcols", deleteColumnNumbers.isEmpty() ? null : deleteColumnNumbers);
  }

  private static List<Long> getNumbers(List<ListedColumn> columns) {
    return columns.stream().map(column -> (long) column.number()).toList();
  }
}
