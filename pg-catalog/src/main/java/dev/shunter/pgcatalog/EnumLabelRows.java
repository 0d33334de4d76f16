package dev.shunter.pgcatalog;

import dev.shunter.catalog.CatalogSnapshot;
import dev.shunter.catalog.Relation;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** pg_enum. Labels are data, so a user sees only those of the columns that the user may read. */
final class EnumLabelRows implements SystemTable.IndexedSource {
  @Override
  public Set<String> getIndexedColumns() {
    return Set.of("enumtypid");
  }

  @Override
  public Stream<Row> listRows(SessionContext session) {
    return findRows(
        session,
        "enumtypid",
        session.getCatalog().getBackendTypes().stream()
            .map(type -> (long) type.getCatalogOid())
            .toList());
  }

  @Override
  public Stream<Row> findRows(SessionContext session, String columnName, Collection<?> typeOids) {
    CatalogSnapshot catalog = session.getCatalog();
    List<Type> types = new ArrayList<>();
    Set<Long> ungrantedOids = new HashSet<>();
    for (Object key : typeOids) {
      long oid = (Long) key;
      List<Relation> tables = catalog.getTablesWithEnum(oid);
      if (!tables.isEmpty()) {
        streamReadableEnums(session, tables.stream())
            .filter(type -> type.getOid() == oid)
            .findFirst()
            .ifPresentOrElse(types::add, () -> ungrantedOids.add(oid));
      }
    }
    if (!ungrantedOids.isEmpty()) {
      streamReadableEnums(
              session, catalog.getRelations().stream().filter(each -> each.view() != null))
          .filter(type -> ungrantedOids.remove((long) type.getOid()))
          .forEach(types::add);
    }
    return types.stream()
        .flatMap(
            type ->
                IntStream.range(0, type.getLabels().size())
                    .mapToObj(index -> describeLabel(type, index)));
  }

  private static Stream<Type> streamReadableEnums(
      SessionContext session, Stream<Relation> relations) {
    return relations
        .filter(relation -> RelationTables.isListed(session, relation))
        .flatMap(relation -> ListedColumn.listColumns(session, relation).stream())
        .filter(column -> column.isReadable(session))
        .map(column -> column.getType().getScalarType())
        .filter(type -> type.kind() == TypeKind.ENUM);
  }

  private static Row describeLabel(Type type, int index) {
    return new Row()
        .set("oid", CatalogSnapshot.hashToOid("label " + type.getOid() + " " + index))
        .set("enumtypid", type.getOid())
        .set("enumsortorder", index + 1.0)
        .set("enumlabel", type.getLabels().get(index));
  }
}
