package dev.shunter.pgcatalog;

import dev.shunter.catalog.Relation;
import dev.shunter.core.catalog.View;
import java.util.stream.Stream;

/** The rule of each created view, through which dbt and pg_dump find what it depends on. */
final class ViewRules {
  private static final long PG_CLASS_OID = 1259;
  private static final long PG_REWRITE_OID = 2618;

  private ViewRules() {}

  static Stream<Row> listRules(SessionContext session, Relation relation) {
    return Stream.ofNullable(relation.findQuery())
        .map(
            _ ->
                new Row()
                    .set("oid", getRuleOid(relation))
                    .set("rulename", "_RETURN")
                    .set("ev_class", relation.oid())
                    .set("ev_type", "1")
                    .set("ev_enabled", "O")
                    .set("is_instead", true));
  }

  /** Omits the relations that the user cannot see. */
  static Stream<Row> listDependencies(SessionContext session, Relation relation) {
    if (!(relation.findQuery() instanceof View query)) {
      return Stream.empty();
    }
    return Stream.concat(
        Stream.of(describeDependency(relation, relation, "i")),
        Stream.ofNullable(query.creation())
            .flatMap(creation -> creation.dependencies().stream())
            .flatMap(
                each ->
                    Stream.ofNullable(
                        session.getCatalog().findListedRelation(each.schema(), each.name())))
            .filter(source -> !source.isSystemTable() && RelationTables.isListed(session, source))
            .map(source -> describeDependency(relation, source, "n")));
  }

  private static Row describeDependency(Relation view, Relation source, String typeCode) {
    return new Row()
        .set("classid", PG_REWRITE_OID)
        .set("objid", getRuleOid(view))
        .set("objsubid", 0)
        .set("refclassid", PG_CLASS_OID)
        .set("refobjid", source.oid())
        .set("refobjsubid", 0)
        .set("deptype", typeCode);
  }

  /** A view has no primary key, whose OID this would be. */
  private static long getRuleOid(Relation view) {
    return view.oid() + 2;
  }
}
