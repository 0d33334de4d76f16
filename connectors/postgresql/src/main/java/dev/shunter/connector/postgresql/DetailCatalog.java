package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.catalog.TableConstraint;
import dev.shunter.core.catalog.TableDetails;
import dev.shunter.core.catalog.TableDetails.ColumnDetails;
import dev.shunter.core.type.Type;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The comments, defaults and constraints of a database's relations. Each query continues a WITH
 * clause that defines {@code relations}, and its rows are grouped by their first column.
 *
 * @param schemaMapping returns the name under which clients see a schema of the backend
 */
record DetailCatalog(
    Map<Long, List<Row>> columnsByRelation,
    Map<Long, List<Row>> keysByRelation,
    Map<Long, List<Row>> foreignKeysByRelation,
    UnaryOperator<String> schemaMapping) {
  private static final Type TEXT_ARRAY = Type.createArray(Type.TEXT);

  /** Takes an array of column numbers and their relation. */
  private static final String COLUMN_NAMES =
      """
      ARRAY(SELECT attname::text FROM unnest(%s) WITH ORDINALITY k(number, position)
            JOIN pg_catalog.pg_attribute ON attrelid = %s AND attnum = k.number ORDER BY k.position)""";

  /**
   * The row without a column name has the relation's comment. With a relation's OID, pg_get_expr
   * would wait for its exclusive locks, so the expression of a generated column, which needs the
   * OID, is not read.
   */
  static final String COLUMN_QUERY =
      """
      SELECT r.oid::int8, a.attname::text, coalesce(c.description, ''),
             coalesce(pg_catalog.pg_get_expr(d.adbin, 0), ''),
             a.attidentity::text, a.atttypmod::int8
      FROM relations r
      JOIN pg_catalog.pg_attribute a ON a.attrelid = r.oid AND a.attnum > 0 AND NOT a.attisdropped
      LEFT JOIN pg_catalog.pg_attrdef d ON d.adrelid = r.oid AND d.adnum = a.attnum AND a.attgenerated = ''
      LEFT JOIN pg_catalog.pg_description c
        ON c.objoid = r.oid AND c.classoid = 'pg_catalog.pg_class'::regclass AND c.objsubid = a.attnum
      WHERE a.atthasdef OR a.attidentity <> '' OR a.atttypmod >= 0 OR c.objoid IS NOT NULL
      UNION ALL
      SELECT r.oid::int8, '', c.description, '', '', -1
      FROM relations r JOIN pg_catalog.pg_description c
        ON c.objoid = r.oid AND c.classoid = 'pg_catalog.pg_class'::regclass AND c.objsubid = 0
      """;

  static final List<Type> COLUMN_TYPES =
      List.of(Type.BIGINT, Type.TEXT, Type.TEXT, Type.TEXT, Type.TEXT, Type.BIGINT);

  /** The keys that are constraints, or that a foreign key refers to. */
  static final String KEY_QUERY =
      """
      SELECT r.oid::int8, x.relname::text, %s, c.condeferrable IS TRUE, c.condeferred IS TRUE,
             i.indisprimary, to_jsonb(i) ->> 'indnullsnotdistinct' IS DISTINCT FROM 'true', c.oid IS NULL
      FROM relations r JOIN pg_catalog.pg_index i ON i.indrelid = r.oid
      JOIN pg_catalog.pg_class x ON x.oid = i.indexrelid
      LEFT JOIN pg_catalog.pg_constraint c
        ON c.conrelid = r.oid AND c.conindid = x.oid AND c.contype IN ('p', 'u')
      WHERE r.is_constrained AND i.indisvalid AND i.indisunique AND NOT i.indisexclusion
        AND (c.oid IS NOT NULL OR x.oid IN (SELECT conindid FROM pg_catalog.pg_constraint WHERE contype = 'f'))
      ORDER BY 1, 2
      """
          .formatted(COLUMN_NAMES.formatted("(i.indkey::int2[])[:i.indnkeyatts - 1]", "r.oid"));

  static final List<Type> KEY_TYPES =
      List.of(
          Type.BIGINT,
          Type.TEXT,
          TEXT_ARRAY,
          Type.BOOLEAN,
          Type.BOOLEAN,
          Type.BOOLEAN,
          Type.BOOLEAN,
          Type.BOOLEAN);

  static final String FOREIGN_KEY_QUERY =
      """
      SELECT r.oid::int8, c.conname::text, %s, c.condeferrable, c.condeferred,
             n.nspname::text, t.relname::text, x.relname::text, %s,
             c.confmatchtype::text, c.confupdtype::text, c.confdeltype::text, %s, c.convalidated
      FROM relations r JOIN pg_catalog.pg_constraint c ON c.conrelid = r.oid AND c.contype = 'f'
      JOIN pg_catalog.pg_class t ON t.oid = c.confrelid AND NOT t.relispartition
      JOIN pg_catalog.pg_namespace n ON n.oid = t.relnamespace AND %s
      JOIN pg_catalog.pg_class x ON x.oid = c.conindid
      WHERE r.is_constrained ORDER BY 1, 2
      """
          .formatted(
              COLUMN_NAMES.formatted("c.conkey", "r.oid"),
              COLUMN_NAMES.formatted("c.confkey", "t.oid"),
              COLUMN_NAMES.formatted(
                  "translate(to_jsonb(c) ->> 'confdelsetcols', '[]', '{}')::int2[]", "r.oid"),
              SchemaMapping.CONDITION);

  static final List<Type> FOREIGN_KEY_TYPES =
      List.of(
          Type.BIGINT,
          Type.TEXT,
          TEXT_ARRAY,
          Type.BOOLEAN,
          Type.BOOLEAN,
          Type.TEXT,
          Type.TEXT,
          Type.TEXT,
          TEXT_ARRAY,
          Type.TEXT,
          Type.TEXT,
          Type.TEXT,
          TEXT_ARRAY,
          Type.BOOLEAN);

  /** Returns the details of a relation that involve only the served {@code columnNames}. */
  TableDetails createDetails(long oid, Collection<String> columnNames) {
    String comment = null;
    Map<String, ColumnDetails> columns = new HashMap<>();
    for (Row row : columnsByRelation.getOrDefault(oid, List.of())) {
      if (row.getString(1).isEmpty()) {
        comment = row.getString(2);
      } else if (columnNames.contains(row.getString(1))) {
        columns.put(
            row.getString(1),
            new ColumnDetails(
                findText(row, 2), findText(row, 3), row.getString(4), (int) row.getLong(5)));
      }
    }
    List<TableConstraint> constraints =
        Stream.concat(
                keysByRelation.getOrDefault(oid, List.of()).stream().map(DetailCatalog::createKey),
                foreignKeysByRelation.getOrDefault(oid, List.of()).stream()
                    .map(this::createForeignKey))
            .filter(constraint -> columnNames.containsAll(constraint.columnNames()))
            .toList();
    return new TableDetails(comment, Map.copyOf(columns), constraints);
  }

  private static TableConstraint createKey(Row row) {
    return createConstraint(
        row,
        row.getBoolean(5)
            ? new TableConstraint.PrimaryKey()
            : new TableConstraint.UniqueKey(row.getBoolean(6), row.getBoolean(7)));
  }

  private TableConstraint createForeignKey(Row row) {
    return createConstraint(
        row,
        new TableConstraint.ForeignKey(
            schemaMapping.apply(row.getString(5)),
            row.getString(6),
            row.getString(7),
            row.getStrings(8),
            row.getString(9),
            row.getString(10),
            row.getString(11),
            row.getStrings(12),
            row.getBoolean(13)));
  }

  private static TableConstraint createConstraint(Row row, TableConstraint.Rule rule) {
    return new TableConstraint(
        row.getString(1), row.getStrings(2), row.getBoolean(3), row.getBoolean(4), rule);
  }

  private static @Nullable String findText(Row row, int column) {
    return row.getString(column).isEmpty() ? null : row.getString(column);
  }
}
