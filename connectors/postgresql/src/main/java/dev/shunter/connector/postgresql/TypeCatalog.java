package dev.shunter.connector.postgresql;

import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.text.CaseMapping;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Maps the types of a database's columns to Shunter's. */
final class TypeCatalog {
  /**
   * A FROM item with the {@code oid}, {@code name} and {@code collisdeterministic} of each
   * collation. Unless a collation is built in, its name includes its schema and definition, so that
   * equal names mean equal behaviour in all backends.
   */
  static final String COLLATIONS =
      """
      (SELECT oid, collisdeterministic, CASE WHEN oid < 16384 THEN collname::text
         ELSE format('%s.%I (%s)', collnamespace::regnamespace, collname, concat(collcollate,
           to_jsonb(k) ->> 'colllocale', to_jsonb(k) ->> 'colliculocale', to_jsonb(k) ->> 'collicurules')) END AS name
       FROM pg_catalog.pg_collation k)""";

  /**
   * Continues a recursive WITH clause that defines {@code relations}. OFFSET prevents scans of
   * {@code pg_type}.
   */
  static final String QUERY =
      """
      , types(oid) AS (
        SELECT atttypid FROM relations r JOIN pg_catalog.pg_attribute ON attrelid = r.oid AND attnum > 0
        UNION
        SELECT part FROM types, LATERAL (SELECT * FROM pg_catalog.pg_type WHERE oid = types.oid OFFSET 0) t, LATERAL (
          VALUES (t.typelem), (t.typbasetype) UNION ALL
          SELECT atttypid FROM pg_catalog.pg_attribute WHERE attrelid = t.typrelid AND attnum > 0) p(part))
      SELECT t.oid::int8, t.typname::text,
             CASE WHEN e.oid IS NOT NULL THEN 'array' WHEN i.prosrc = 'textin' AND t.typtype = 'b'
                    AND t.typname = 'citext' THEN 'citext' ELSE t.typtype::text END,
             coalesce(e.oid, nullif(t.typbasetype, 0), t.typrelid)::int8, t.typtypmod::int8, t.typarray::int8,
             CASE t.typtype WHEN 'e' THEN %s WHEN 'c' THEN
               (SELECT %s FROM pg_catalog.pg_class c WHERE c.oid = t.typrelid) ELSE 0 END,
             CASE WHEN has_schema_privilege(t.typnamespace, 'USAGE')
                  THEN t.typnamespace::regnamespace::text ELSE '' END,
             coalesce(f.names, ARRAY(SELECT enumlabel::text FROM pg_catalog.pg_enum
                                     WHERE enumtypid = t.oid ORDER BY enumsortorder)),
             f.oids, f.modifiers, f.nondeterministic_collations, f.collations,
             t.typnamespace::regnamespace::text
      FROM types CROSS JOIN LATERAL (SELECT * FROM pg_catalog.pg_type WHERE oid = types.oid OFFSET 0) t
      JOIN pg_catalog.pg_proc i ON i.oid = t.typinput
      LEFT JOIN LATERAL (SELECT oid FROM pg_catalog.pg_type WHERE oid = t.typelem AND typarray = t.oid OFFSET 0) e ON true,
      LATERAL (
        SELECT array_agg(attname::text ORDER BY attnum), array_agg(atttypid::text ORDER BY attnum),
               array_agg(atttypmod::text ORDER BY attnum),
               array_agg(CASE WHEN NOT collisdeterministic THEN k.name ELSE '' END ORDER BY attnum),
               array_agg(coalesce(k.name, 'default') ORDER BY attnum)
        FROM pg_catalog.pg_attribute
        LEFT JOIN %s k ON k.oid = attcollation
        WHERE attrelid = t.typrelid AND attnum > 0 AND NOT attisdropped)
        f(names, oids, modifiers, nondeterministic_collations, collations)
      """
          .formatted(TableDefinition.ENUM_DIGEST, TableDefinition.RELATION_DIGEST, COLLATIONS);

  private static final Type TEXT_ARRAY = Type.createArray(Type.TEXT);
  static final List<Type> RESULT_TYPES =
      List.of(
          Type.BIGINT,
          Type.TEXT,
          Type.TEXT,
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.BIGINT,
          Type.TEXT,
          TEXT_ARRAY,
          TEXT_ARRAY,
          TEXT_ARRAY,
          TEXT_ARRAY,
          TEXT_ARRAY,
          Type.TEXT);

  private static final long FIRST_USER_OID = 16_384;

  /** What the columns of one table use of the database's own types. */
  static final class Usage {
    final Map<Long, Long> compositeDigests = new TreeMap<>();
    final Map<Long, Long> enumDigests = new TreeMap<>();
    final Map<Type, Integer> typeOids = new HashMap<>();
    @Nullable String citextSchema;
  }

  /** A row of {@link #QUERY}. */
  private record TypeRow(Row row) {
    String getName() {
      return row.getString(1);
    }

    /** Returns {@code array}, {@code citext} or {@code pg_type.typtype}. */
    String getCategory() {
      return row.getString(2);
    }

    /** Returns the OID of an array's element, a domain's base or a composite type's relation. */
    long getRelatedOid() {
      return row.getLong(3);
    }

    int getDomainModifier() {
      return (int) row.getLong(4);
    }

    int getArrayOid() {
      return (int) row.getLong(5);
    }

    long getDigest() {
      return row.getLong(6);
    }

    /** Returns the quoted schema, or an empty string if the role may not use it. */
    String getSchema() {
      return row.getString(7);
    }

    String getNamespace() {
      return row.getString(13);
    }

    /** Returns the labels of an enum or the field names of a composite type. */
    List<String> getMemberNames() {
      return row.getStrings(8);
    }
  }

  private final Map<Long, TypeRow> rowsByOid = new HashMap<>();
  private final Map<Long, Type> enumsByOid = new HashMap<>();
  private final DatabaseProfile profile;
  private final String backendName;

  TypeCatalog(List<Row> rows, DatabaseProfile profile, String backendName) {
    this.backendName = backendName;
    rows.forEach(row -> rowsByOid.put(row.getLong(0), new TypeRow(row)));
    this.profile = profile;
  }

  /**
   * Returns the type of a column, and records what it depends on in {@code usage}.
   *
   * @param collation the name of a nondeterministic collation, or an empty string
   */
  Type resolveType(long oid, int modifier, String collation, Usage usage) {
    TypeRow row = getRow(oid);
    Type opaque =
        Type.createOpaque(row.getName() + (collation.isEmpty() ? "" : " COLLATE " + collation));
    return switch (row.getCategory()) {
      case "d" ->
          resolveType(
              row.getRelatedOid(), Math.max(modifier, row.getDomainModifier()), collation, usage);
      case "array" -> {
        Type element = resolveType(row.getRelatedOid(), modifier, collation, usage);
        yield element.kind() == TypeKind.ARRAY
                || (element.kind() == TypeKind.RECORD && element.containsKind(TypeKind.OPAQUE))
            ? Type.createOpaque(getRow(row.getRelatedOid()).getName() + "[]")
            : Type.createArray(element);
      }
      case "e" -> {
        usage.enumDigests.put(oid, row.getDigest());
        yield recordOids(
            enumsByOid.computeIfAbsent(
                oid,
                _ ->
                    Type.createEnum(
                        row.getName(),
                        row.getMemberNames(),
                        List.of(backendName, row.getNamespace(), row.getName()))),
            oid,
            usage);
      }
      case "c" -> resolveComposite(row, usage);
      case "citext" -> {
        CaseMapping mapping = profile.caseMapping();
        usage.citextSchema = row.getSchema().isEmpty() ? null : row.getSchema();
        yield mapping == null || !collation.isEmpty()
            ? opaque
            : recordOids(Type.createCitext(mapping), oid, usage);
      }
      default -> {
        Type type = oid < FIRST_USER_OID ? Types.findByOid((int) oid, modifier) : null;
        yield type == null
                || !collation.isEmpty()
                || row.getCategory().equals("p")
                || Casts.isObjectAlias(type)
                || (type.kind() == TypeKind.MONEY && !profile.hasReferenceMoney())
            ? opaque
            : type;
      }
    };
  }

  /** Returns the collations of the fields of a composite type, or of an array or domain of one. */
  List<ColumnCollation> listFieldCollations(long oid) {
    TypeRow type = getRow(oid);
    return switch (type.getCategory()) {
      case "d", "array" -> listFieldCollations(type.getRelatedOid());
      case "c" ->
          IntStream.range(0, type.getMemberNames().size())
              .mapToObj(
                  index ->
                      new ColumnCollation(
                          type.row().getStrings(12).get(index),
                          type.row().getStrings(11).get(index).isEmpty(),
                          listFieldCollations(Long.parseLong(type.row().getStrings(9).get(index)))))
              .toList();
      default -> List.of();
    };
  }

  /** Tests for a domain, or an array of one. */
  boolean isDomain(long oid) {
    TypeRow row = getRow(oid);
    return row.getCategory().equals("d")
        || (row.getCategory().equals("array") && isDomain(row.getRelatedOid()));
  }

  private Type resolveComposite(TypeRow type, Usage usage) {
    usage.compositeDigests.put(type.getRelatedOid(), type.getDigest());
    List<String> fieldNames = type.getMemberNames();
    List<Type> fieldTypes = new ArrayList<>();
    for (int index = 0; index < fieldNames.size(); index++) {
      fieldTypes.add(
          resolveType(
              Long.parseLong(type.row().getStrings(9).get(index)),
              Integer.parseInt(type.row().getStrings(10).get(index)),
              type.row().getStrings(11).get(index),
              usage));
    }
    return Type.createRecord(List.copyOf(fieldTypes), fieldNames);
  }

  private Type recordOids(Type type, long oid, Usage usage) {
    usage.typeOids.put(type, (int) oid);
    usage.typeOids.put(Type.createArray(type), getRow(oid).getArrayOid());
    return type;
  }

  private TypeRow getRow(long oid) {
    return Objects.requireNonNull(rowsByOid.get(oid));
  }
}
