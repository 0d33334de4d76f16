package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.WireBackend;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.connector.sql.SqlText;
import dev.shunter.connector.sql.TableBuilder;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.ExposedName;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** One consistent reading of some relations, with the columns and indexes that the role sees. */
final class PostgresCatalog {
  private static final int MINIMUM_SERVER_VERSION = 14;
  private static final long DEFAULT_COLLATION_OID = 100;
  private static final long C_COLLATION_OID = 950;

  /**
   * The start of each query, which takes the served schema and the relations' schemas and names.
   */
  private static final String RELATIONS =
      """
      WITH RECURSIVE relations AS (
        SELECT DISTINCT c.oid, n.nspname, c.relname, c.relkind, c.relrowsecurity, c.relhassubclass, c.relispartition,
               c.relkind = 'p' OR c.relkind = 'r' AND NOT c.relhassubclass AS is_constrained,
               has_schema_privilege(n.oid, 'USAGE') IS TRUE AS has_usage
        FROM ROWS FROM (pg_catalog.unnest($2::name[]), pg_catalog.unnest($3::name[])) w(schema_name, name)
        JOIN pg_catalog.pg_namespace n ON n.nspname = w.schema_name,
        LATERAL (SELECT * FROM pg_catalog.pg_class WHERE relname = w.name AND relnamespace = n.oid OFFSET 0) c
        WHERE c.relkind IN ('r', 'p', 'v', 'm', 'f') AND %s)
      """
          .formatted(SchemaMapping.CONDITION);

  private static final String RELATION_QUERY =
      """
      SELECT oid::int8, nspname::text, relname::text, relkind::text, %s,
             relrowsecurity OR relhassubclass, relispartition, has_usage, relrowsecurity,
             ARRAY(SELECT pg_catalog.unnest(ARRAY[n.nspname::text, a.relname::text])
                   FROM pg_catalog.pg_partition_ancestors(c.oid) JOIN pg_catalog.pg_class a ON a.oid = relid
                   JOIN pg_catalog.pg_namespace n ON n.oid = a.relnamespace
                   WHERE c.relispartition AND relid <> c.oid AND %s),
             has_table_privilege(oid, 'SELECT') IS TRUE
      FROM relations c ORDER BY c.nspname, c.relname
      """
          .formatted(TableDefinition.RELATION_DIGEST, SchemaMapping.CONDITION);

  private static final String COLUMN_QUERY =
      """
      SELECT r.oid::int8, a.attname::text, a.atttypid::int8, a.atttypmod::int8, a.attcollation::int8,
             CASE WHEN NOT k.collisdeterministic THEN k.name ELSE '' END,
             a.attnotnull AND r.is_constrained AND NOT EXISTS (
               SELECT FROM pg_catalog.pg_constraint x
               WHERE x.conrelid = r.oid AND x.contype = 'n' AND NOT x.convalidated),
             coalesce(k.name, 'default'),
             a.attgenerated <> '', a.attgenerated = 'v'
      FROM relations r
      JOIN pg_catalog.pg_attribute a ON a.attrelid = r.oid AND a.attnum > 0
      LEFT JOIN %s k ON k.oid = a.attcollation
      WHERE r.has_usage AND NOT a.attisdropped AND has_column_privilege(r.oid, a.attnum, 'SELECT') IS NOT FALSE
      ORDER BY r.oid, a.attnum
      """
          .formatted(TypeCatalog.COLLATIONS);

  /** An expression in an index has no column name. */
  private static final String INDEX_QUERY =
      """
          SELECT r.oid::int8, i.indisprimary AND r.is_constrained,
                 ARRAY(SELECT coalesce(a.attname::text, '')
                       FROM unnest(i.indkey::int2[]) WITH ORDINALITY k(number, position)
                       LEFT JOIN pg_catalog.pg_attribute a
                         ON a.attrelid = r.oid AND a.attnum = k.number
                       WHERE k.position <= i.indnkeyatts ORDER BY k.position)
          FROM relations r JOIN pg_catalog.pg_index i ON i.indrelid = r.oid
          WHERE i.indisvalid AND i.indpred IS NULL
          ORDER BY i.indisprimary DESC, i.indexrelid
          """;

  /**
   * Each edge that a scan of one of the relations follows, whether it ends in a foreign table, and
   * whether it starts in a partitioned one.
   */
  private static final String SOURCE_QUERY =
      """
      , edges(reader, source) AS (
        SELECT 0::oid, oid FROM relations
        UNION SELECT p.source, s.source
        FROM edges p, LATERAL (SELECT e.source FROM %s WHERE e.reader = p.source OFFSET 0) s)
      SELECT reader::int8, source::int8, EXISTS (SELECT FROM pg_catalog.pg_foreign_table WHERE ftrelid = source),
             EXISTS (SELECT FROM pg_catalog.pg_partitioned_table WHERE partrelid = reader)
      FROM edges WHERE reader <> 0
      """
          .formatted(TableDefinition.SOURCE_EDGES);

  private final SchemaMapping schemas;
  private final String backendName;
  private final DatabaseProfile profile;
  private final TypeCatalog types;
  private final DetailCatalog details;
  private final List<Row> relations;
  private final Map<Long, List<Row>> columnsByRelation;
  private final Map<Long, List<Row>> indexesByRelation;
  private final Map<Long, List<Row>> sourcesByRelation;
  private final Set<Long> foreignTableOids;

  /** Reads the existing ones among {@code names}. */
  PostgresCatalog(WireBackend backend, SchemaMapping schemas, Collection<ExposedName> names) {
    this.schemas = schemas;
    backendName = backend.getName();
    List<@Nullable Object> parameters = createParameters(schemas, names);
    profile = DatabaseProfile.createFromRow(backend.queryRows(DatabaseProfile.QUERY).getFirst());
    if (profile.majorVersion() < MINIMUM_SERVER_VERSION) {
      throw new BackendUnavailableException(
          backendName, "PostgreSQL 14 or later is required, not " + profile.majorVersion(), null);
    }
    List<List<Row>> results =
        backend.queryAll(
            List.of(
                createQuery(parameters, TypeCatalog.QUERY, TypeCatalog.RESULT_TYPES),
                createQuery(
                    parameters,
                    RELATION_QUERY,
                    List.of(
                        Type.BIGINT,
                        Type.TEXT,
                        Type.TEXT,
                        Type.TEXT,
                        Type.BIGINT,
                        Type.BOOLEAN,
                        Type.BOOLEAN,
                        Type.BOOLEAN,
                        Type.BOOLEAN,
                        Type.createArray(Type.TEXT),
                        Type.BOOLEAN)),
                createQuery(
                    parameters,
                    COLUMN_QUERY,
                    List.of(
                        Type.BIGINT,
                        Type.TEXT,
                        Type.BIGINT,
                        Type.BIGINT,
                        Type.BIGINT,
                        Type.TEXT,
                        Type.BOOLEAN,
                        Type.TEXT,
                        Type.BOOLEAN,
                        Type.BOOLEAN)),
                createQuery(
                    parameters,
                    INDEX_QUERY,
                    List.of(Type.BIGINT, Type.BOOLEAN, Type.createArray(Type.TEXT))),
                createQuery(
                    parameters,
                    SOURCE_QUERY,
                    List.of(Type.BIGINT, Type.BIGINT, Type.BOOLEAN, Type.BOOLEAN)),
                createQuery(parameters, DetailCatalog.COLUMN_QUERY, DetailCatalog.COLUMN_TYPES),
                createQuery(parameters, DetailCatalog.KEY_QUERY, DetailCatalog.KEY_TYPES),
                createQuery(
                    parameters, DetailCatalog.FOREIGN_KEY_QUERY, DetailCatalog.FOREIGN_KEY_TYPES)));
    types = new TypeCatalog(results.get(0), profile, backendName);
    relations = results.get(1);
    columnsByRelation = groupByRelation(results.get(2));
    indexesByRelation = groupByRelation(results.get(3));
    sourcesByRelation = groupByRelation(results.get(4));
    foreignTableOids =
        results.get(4).stream()
            .filter(row -> row.getBoolean(2))
            .map(row -> row.getLong(1))
            .collect(Collectors.toSet());
    details =
        new DetailCatalog(
            groupByRelation(results.get(5)),
            groupByRelation(results.get(6)),
            groupByRelation(results.get(7)),
            schemas::formatExposedSchema);
  }

  /** Returns the existing ones among {@code names}. */
  static Set<ExposedName> searchRelations(
      WireBackend backend, SchemaMapping schemas, Set<ExposedName> names) {
    WireStatement query =
        createQuery(
            createParameters(schemas, names),
            "SELECT nspname::text, relname::text FROM relations",
            List.of(Type.TEXT, Type.TEXT));
    return backend.queryRows(query).stream()
        .map(
            row -> new ExposedName(schemas.formatExposedSchema(row.getString(0)), row.getString(1)))
        .filter(names::contains)
        .collect(Collectors.toSet());
  }

  DatabaseProfile getProfile() {
    return profile;
  }

  /**
   * Omits the partitions of the tables that {@code filter} excludes, since no listing shows them.
   */
  Discovery createDiscovery(RelationFilter filter) {
    List<Table> tables = new ArrayList<>();
    List<UnservedRelation> unserved = new ArrayList<>();
    for (Row relation : relations) {
      String backendSchema = relation.getString(1);
      String exposedSchema = schemas.formatExposedSchema(backendSchema);
      if (relation.getStrings(9).stream()
          .gather(Gatherers.windowFixed(2))
          .anyMatch(
              ancestor ->
                  filter.isExcluded(
                      schemas.formatExposedSchema(ancestor.getFirst()), ancestor.getLast()))) {
        continue;
      }
      List<Row> columns = columnsByRelation.get(relation.getLong(0));
      if (columns != null) {
        tables.add(createTable(relation, exposedSchema, columns));
      } else {
        String reason =
            relation.getBoolean(7)
                ? "it has no column that the backend's user may read; grant SELECT on it"
                : "the backend's user may not use the schema "
                    + backendSchema
                    + "; grant USAGE on it";
        unserved.add(new UnservedRelation(exposedSchema, relation.getString(2), reason));
      }
    }
    return new Discovery(tables, unserved);
  }

  private Table createTable(Row relation, String exposedSchema, List<Row> columns) {
    long oid = relation.getLong(0);
    String name = relation.getString(2);
    String kind = relation.getString(3);
    String sqlName =
        SqlText.quoteIdentifier(relation.getString(1)) + "." + SqlText.quoteIdentifier(name);
    TableBuilder table = new TableBuilder(backendName, exposedSchema, name, sqlName, kind);
    TypeCatalog.Usage usage = new TypeCatalog.Usage();
    columns.forEach(column -> addColumn(table, column, usage));
    for (Row index : indexesByRelation.getOrDefault(oid, List.of())) {
      table.addAccessPath(index.getStrings(2), index.getBoolean(1));
    }
    boolean isSelfContained = PostgresTable.HEAP_KINDS.contains(kind) && !relation.getBoolean(5);
    Set<Long> sourceOids = new TreeSet<>();
    if (!isSelfContained) {
      collectSources(oid, sourceOids);
    }
    boolean isStored =
        (PostgresTable.HEAP_KINDS.contains(kind) || kind.equals("p"))
            && !relation.getBoolean(8)
            && Collections.disjoint(foreignTableOids, sourceOids);
    boolean isWide = sourceOids.size() > TableDefinition.MAXIMUM_NAMED_SOURCE_COUNT;
    boolean fillsLockTable = sourceOids.size() > TableDefinition.MAXIMUM_LOCKED_SOURCE_COUNT;
    if (isWide) {
      sourceOids.add(oid);
      sourceOids.removeIf(source -> !hasManyPartitions(source));
    }
    TableDefinition definition =
        new TableDefinition(
            sqlName,
            relation.getLong(4),
            usage.compositeDigests,
            usage.enumDigests,
            isSelfContained,
            sourceOids,
            isWide,
            fillsLockTable,
            isStored,
            relation.getBoolean(10));
    Map<String, ColumnCollation> collationsByColumn = new HashMap<>();
    for (Row column : columns) {
      ColumnCollation collation =
          new ColumnCollation(
              column.getString(7),
              column.getString(5).isEmpty(),
              types.listFieldCollations(column.getLong(2)));
      if (!collation.equals(ColumnCollation.DEFAULT)) {
        collationsByColumn.put(column.getString(1), collation);
      }
    }
    return table.buildTable(
        sqlTable ->
            new PostgresTable(
                sqlTable,
                definition,
                usage.typeOids,
                usage.citextSchema,
                relation.getBoolean(6),
                listColumnNames(columns, 8),
                collationsByColumn,
                details.createDetails(
                    oid,
                    columns.stream()
                        .map(column -> column.getString(1))
                        .collect(Collectors.toSet())),
                new PostgresReadGuarantees(profile.isUtf8(), listColumnNames(columns, 9))));
  }

  /** Lists the rows of {@link #COLUMN_QUERY} whose output at {@code flagIndex} is true. */
  private static List<String> listColumnNames(List<Row> columns, int flagIndex) {
    return columns.stream()
        .filter(column -> column.getBoolean(flagIndex))
        .map(column -> column.getString(1))
        .toList();
  }

  private void addColumn(TableBuilder table, Row column, TypeCatalog.Usage usage) {
    long typeOid = column.getLong(2);
    Type type = types.resolveType(typeOid, (int) column.getLong(3), column.getString(5), usage);
    long collation = column.getLong(4);
    boolean isBytewise =
        !PostgresValues.isCollatable(type)
            || collation == C_COLLATION_OID
            || (collation == DEFAULT_COLLATION_OID && profile.isBytewise());
    String storageType = isBytewise ? PostgresValues.NATIVE : "collation " + collation;
    boolean isConverted =
        types.isDomain(typeOid)
            || type.containsKind(TypeKind.OPAQUE)
            || type.containsKind(TypeKind.RECORD);
    table.addColumn(
        column.getString(1),
        type,
        !column.getBoolean(6),
        (isConverted ? PostgresValues.CONVERSION_PREFIX : "") + storageType);
  }

  private boolean hasManyPartitions(long oid) {
    List<Row> edges = sourcesByRelation.getOrDefault(oid, List.of());
    return edges.size() > TableDefinition.MAXIMUM_NAMED_SOURCE_COUNT
        && edges.getFirst().getBoolean(3);
  }

  private void collectSources(long oid, Set<Long> sourceOids) {
    for (Row edge : sourcesByRelation.getOrDefault(oid, List.of())) {
      if (sourceOids.add(edge.getLong(1))) {
        collectSources(edge.getLong(1), sourceOids);
      }
    }
  }

  static Map<Long, List<Row>> groupByRelation(List<Row> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row.getLong(0)));
  }

  private static List<@Nullable Object> createParameters(
      SchemaMapping schemas, Collection<ExposedName> names) {
    List<String> schemaNames = new ArrayList<>();
    List<String> relationNames = new ArrayList<>();
    for (ExposedName name : names) {
      if (schemas.findBackendSchema(name.schema()) instanceof String schema) {
        schemaNames.add(schema);
        relationNames.add(name.name());
      }
    }
    return Arrays.asList(schemas.schema(), schemaNames, relationNames);
  }

  private static WireStatement createQuery(
      List<@Nullable Object> parameters, String text, List<Type> resultTypes) {
    Type textArray = Type.createArray(Type.TEXT);
    return new WireStatement(
        RELATIONS + text, List.of(Type.TEXT, textArray, textArray), parameters, resultTypes, false);
  }
}
