package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.RelationListing;
import dev.shunter.core.connector.RelationListing.ListedConstraint;
import dev.shunter.core.connector.RelationListing.ListedRelation;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Lists the relations of a database, and reads no column. */
final class RelationLister {
  /** The start of each query. */
  private static final String RELATIONS =
      """
      WITH relations AS NOT MATERIALIZED (
        SELECT c.oid, c.xmin, n.nspname, c.relname, c.relnamespace, c.relispartition,
               c.relkind = 'p' OR c.relkind = 'r' AND NOT c.relhassubclass AS is_constrained
        FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace
        WHERE c.relkind IN ('r', 'p', 'v', 'm', 'f') AND %s)
      """
          .formatted(SchemaMapping.CONDITION);

  private static final String RELATION_QUERY =
      """
      SELECT oid::int8, nspname::text, relname::text, xmin::text::int8,
             relispartition OR (has_schema_privilege(relnamespace, 'USAGE')
               AND has_any_column_privilege(oid, 'SELECT')) IS NOT TRUE
      FROM relations ORDER BY relations.nspname, relations.relname
      """;

  private static final String CONSTRAINT_QUERY =
      """
      SELECT r.oid::int8, c.conname::text, c.contype::text, coalesce(t.nspname::text, ''), coalesce(t.relname::text, '')
      FROM relations r JOIN pg_catalog.pg_constraint c ON c.conrelid = r.oid
      LEFT JOIN relations t ON t.oid = c.confrelid AND NOT t.relispartition
      WHERE r.is_constrained AND NOT r.relispartition AND (c.contype IN ('p', 'u') OR t.oid IS NOT NULL)
      ORDER BY c.conname
      """;

  /** A column depends on its type unless that is built in. */
  private static final String TYPE_QUERY =
      """
      SELECT DISTINCT r.oid::int8, d.refobjid::int8
      FROM relations r JOIN pg_catalog.pg_depend d
        ON d.classid = 'pg_catalog.pg_class'::regclass AND d.objid = r.oid
      WHERE d.refclassid = 'pg_catalog.pg_type'::regclass AND NOT r.relispartition
      """;

  /** The functions, operators and types that are not built in, except the row types of tables. */
  private static final String OBJECT_QUERY =
      """
      SELECT proname::text FROM pg_catalog.pg_proc WHERE oid >= 16384
      UNION SELECT oprname::text FROM pg_catalog.pg_operator WHERE oid >= 16384
      UNION SELECT typname::text FROM pg_catalog.pg_type t WHERE oid >= 16384 AND typelem = 0
        AND (typrelid = 0 OR typrelid IN (SELECT oid FROM pg_catalog.pg_class WHERE relkind = 'c'))
      """;

  private final SchemaMapping schemas;

  RelationLister(SchemaMapping schemas) {
    this.schemas = schemas;
  }

  RelationListing listRelations(WireBackend backend, RelationFilter filter) {
    List<List<Row>> results =
        backend.queryAll(
            List.of(
                createQuery(
                    RELATION_QUERY, Type.BIGINT, Type.TEXT, Type.TEXT, Type.BIGINT, Type.BOOLEAN),
                createQuery(
                    CONSTRAINT_QUERY, Type.BIGINT, Type.TEXT, Type.TEXT, Type.TEXT, Type.TEXT),
                createQuery(TYPE_QUERY, Type.BIGINT, Type.BIGINT),
                createQuery(OBJECT_QUERY, Type.TEXT)));
    Map<Long, List<Row>> constraintsByRelation = PostgresCatalog.groupByRelation(results.get(1));
    Map<Long, List<Row>> typesByRelation = PostgresCatalog.groupByRelation(results.get(2));
    Set<List<?>> providedTypes = new HashSet<>();
    List<ListedRelation> relations = new ArrayList<>();
    for (Row row : results.getFirst()) {
      ExposedName name = createName(row, 1);
      if (!filter.isIncluded(name.schema(), name.name())) {
        continue;
      }
      boolean isHidden = row.getBoolean(4);
      boolean providesType = false;
      for (Row type : typesByRelation.getOrDefault(row.getLong(0), List.of())) {
        providesType |= !isHidden && providedTypes.add(List.of(name.schema(), type.getLong(1)));
      }
      List<ListedConstraint> constraints =
          constraintsByRelation.getOrDefault(row.getLong(0), List.of()).stream()
              .map(this::createConstraint)
              .toList();
      relations.add(new ListedRelation(name, row.getLong(3), isHidden, providesType, constraints));
    }
    return new RelationListing(
        relations,
        results.get(3).stream().map(row -> row.getString(0)).collect(Collectors.toSet()));
  }

  private ListedConstraint createConstraint(Row row) {
    String kind = row.getString(2);
    return new ListedConstraint(
        row.getString(1), kind.equals("p"), kind.equals("f") ? createName(row, 3) : null);
  }

  private ExposedName createName(Row row, int schemaIndex) {
    return new ExposedName(
        schemas.formatExposedSchema(row.getString(schemaIndex)), row.getString(schemaIndex + 1));
  }

  private WireStatement createQuery(String text, Type... resultTypes) {
    return new WireStatement(
        RELATIONS + text,
        List.of(Type.TEXT),
        Collections.singletonList(schemas.schema()),
        List.of(resultTypes),
        false);
  }
}
