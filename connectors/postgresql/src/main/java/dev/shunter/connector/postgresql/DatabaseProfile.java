package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.text.CaseMapping;
import dev.shunter.core.type.Type;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a database's locale and settings differ from the reference's.
 *
 * @param isBytewise whether the default collation orders by bytes
 * @param isReferenceLocale whether the default collation is the builtin C.UTF-8
 * @param isUtf8 whether the encoding is UTF-8, whose byte order is the order of code points
 * @param caseMapping that of the default collation; null for a Turkic or Lithuanian locale
 * @param hasReferenceMoney whether money has the text form and the scale of the locale C
 * @param differingSettings the keys of {@link #REFERENCE_SETTINGS} that have another value
 * @param hasLateSystemSchema whether {@code search_path} may list {@code pg_catalog} after another
 *     schema, whose operators and types then replace the built-in ones
 */
record DatabaseProfile(
    long majorVersion,
    boolean isBytewise,
    boolean isReferenceLocale,
    boolean isUtf8,
    @Nullable CaseMapping caseMapping,
    boolean hasReferenceMoney,
    List<String> differingSettings,
    boolean hasLateSystemSchema) {

  /** The expression of {@link #hasLateSystemSchema}. */
  static final String LATE_SYSTEM_SCHEMA =
      "(pg_catalog.current_setting('search_path') OPERATOR(pg_catalog.~*) ',.*pg_catalog')";

  /** The settings that affect text forms. Views depend on them too, so they are never changed. */
  static final Map<String, String> REFERENCE_SETTINGS =
      Map.of(
          "DateStyle",
          "ISO, MDY",
          "IntervalStyle",
          "postgres",
          "extra_float_digits",
          "1",
          "bytea_output",
          "hex",
          "array_nulls",
          "on");

  /** The profile that needs every compensation. */
  static final DatabaseProfile UNKNOWN =
      new DatabaseProfile(
          0, false, false, false, null, false, List.copyOf(REFERENCE_SETTINGS.keySet()), true);

  static final int REFERENCE_VERSION = 18;
  private static final int FIRST_VERSION_WITH_BUILTIN_LOCALE = 17;

  // to_jsonb reads the columns of pg_database that only newer versions have.
  static final WireStatement QUERY =
      WireStatement.createPrepared(
          """
          SELECT current_setting('server_version_num')::int8 / 10000,
                 provider = 'b' OR provider = 'c' AND datcollate IN ('C', 'POSIX'),
                 provider = 'b' AND locale = 'C.UTF-8',
                 pg_encoding_to_char(encoding) = 'UTF8',
                 CASE WHEN lower('I') <> 'i' OR provider = 'i' AND locale ~ '^lt' THEN ''
                      WHEN provider = 'i' OR locale = 'PG_UNICODE_FAST' THEN 'FULL'
                      WHEN locale IN ('C', 'POSIX') THEN 'ASCII' ELSE 'SIMPLE' END,
                 (-1234.5)::money::text = '-$1,234.50',
                 ARRAY(%s), %s
          FROM pg_catalog.pg_database d,
               coalesce(to_jsonb(d) ->> 'datlocprovider', 'c') provider,
               coalesce(to_jsonb(d) ->> 'datlocale', datctype::text) locale
          WHERE datname = current_database()
          """
              .formatted(
                  formatDifferingSettingsQuery(REFERENCE_SETTINGS.keySet()), LATE_SYSTEM_SCHEMA),
          Type.BIGINT,
          Type.BOOLEAN,
          Type.BOOLEAN,
          Type.BOOLEAN,
          Type.TEXT,
          Type.BOOLEAN,
          Type.createArray(Type.TEXT),
          Type.BOOLEAN);

  /** Converts the row of {@link #QUERY}. */
  static DatabaseProfile createFromRow(Row row) {
    return new DatabaseProfile(
        row.getLong(0),
        row.getBoolean(1),
        row.getBoolean(2),
        row.getBoolean(3),
        row.getString(4).isEmpty() ? null : CaseMapping.valueOf(row.getString(4)),
        row.getBoolean(5),
        row.getStrings(6),
        row.getBoolean(7));
  }

  /** Returns a query for those of {@code settingNames} whose value is not the reference's. */
  static String formatDifferingSettingsQuery(Set<String> settingNames) {
    return settingNames.stream()
        .map(
            name ->
                "SELECT '%s' WHERE pg_catalog.current_setting('%s') <> '%s'"
                    .formatted(name, name, REFERENCE_SETTINGS.get(name)))
        .collect(Collectors.joining(" UNION ALL "));
  }

  /**
   * Tests whether the database has {@code pg_c_utf8}, with no later Unicode than the reference's.
   */
  boolean hasBuiltinCollation() {
    return isUtf8
        && majorVersion >= FIRST_VERSION_WITH_BUILTIN_LOCALE
        && majorVersion <= REFERENCE_VERSION;
  }
}
