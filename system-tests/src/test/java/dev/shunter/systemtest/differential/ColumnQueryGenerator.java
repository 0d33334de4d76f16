package dev.shunter.systemtest.differential;

import dev.shunter.sandbox.data.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/**
 * Generates queries that compare one column of any type with its own values. These are the
 * conditions that an engine answers from its indexes, sort keys and partitions.
 */
final class ColumnQueryGenerator {
  /** The arguments of a form are the table, the column and two of its values. */
  private static final List<String> GENERAL_FORMS =
      List.of(
          "SELECT count(*) FROM %1$s WHERE %2$s = %3$s",
          "SELECT count(*) FROM %1$s WHERE %2$s <> %3$s",
          "SELECT count(*) FROM %1$s WHERE %2$s < %3$s",
          "SELECT count(*) FROM %1$s WHERE %2$s >= %3$s",
          "SELECT count(*) FROM %1$s WHERE %2$s NOT IN (%3$s, %4$s)",
          "SELECT count(*) FROM %1$s WHERE %2$s IS NULL",
          "SELECT * FROM %1$s WHERE %2$s = %3$s",
          "SELECT * FROM %1$s WHERE %2$s IN (%3$s, %4$s)",
          "SELECT %2$s FROM %1$s WHERE %2$s > %3$s",
          "SELECT %2$s FROM %1$s WHERE %2$s <= %3$s OR %2$s IS NULL",
          "SELECT %2$s FROM %1$s WHERE %2$s BETWEEN SYMMETRIC %3$s AND %4$s",
          "SELECT %2$s FROM %1$s WHERE %2$s IS DISTINCT FROM %3$s",
          "SELECT %2$s::text FROM %1$s WHERE %2$s IS NOT NULL",
          "SELECT min(%2$s) = %3$s, max(%2$s) = %3$s, min(%2$s) < %4$s, max(%2$s) > %4$s FROM %1$s",
          "SELECT count(*), count(%2$s), count(DISTINCT %2$s) FROM %1$s",
          "SELECT count(*) FROM %1$s GROUP BY %2$s",
          "SELECT v < %3$s, v = %4$s FROM (SELECT %2$s v FROM %1$s ORDER BY 1 LIMIT 3) s",
          "SELECT v < %3$s, v = %4$s FROM (SELECT %2$s v FROM %1$s ORDER BY 1 DESC LIMIT 3) s",
          "SELECT count(*), count(b.%2$s) FROM %1$s a LEFT JOIN %1$s b ON a.%2$s = b.%2$s",
          "SELECT count(*) FROM %1$s WHERE %2$s NOT IN (SELECT %2$s FROM %1$s WHERE %2$s IS DISTINCT FROM %3$s)",
          "SELECT %2$s FROM %1$s JOIN (VALUES (%3$s), (%4$s)) k(v) ON %2$s = k.v");

  private static final List<String> EXACT_NUMBER_FORMS =
      List.of(
          "SELECT sum(%2$s), avg(%2$s) FROM %1$s",
          "SELECT var_samp(%2$s), stddev_pop(%2$s) FROM %1$s",
          "SELECT var_pop(%2$s), stddev(%2$s) FILTER (WHERE %2$s <> %4$s) FROM %1$s GROUP BY %2$s > %3$s",
          "SELECT %2$s FROM %1$s WHERE %2$s > 1.000000000000000001",
          "SELECT %2$s FROM %1$s WHERE %2$s < %3$s + 0.5",
          "SELECT %2$s FROM %1$s WHERE %2$s BETWEEN -1e30 AND 1e30",
          "SELECT %2$s FROM %1$s WHERE %2$s IN (-1, 0.5, 1, 256, 4294967297, %3$s)",
          "SELECT floor(%2$s / 10), count(*) FROM %1$s GROUP BY 1");

  private static final List<String> TEMPORAL_FORMS =
      List.of(
          "SELECT %2$s FROM %1$s WHERE %2$s::date = %3$s::date",
          "SELECT %2$s FROM %1$s WHERE %2$s >= %3$s::date",
          "SELECT %2$s FROM %1$s WHERE %2$s < %3$s::timestamptz + interval '0.0005 s'",
          "SELECT %2$s::date, count(*) FROM %1$s GROUP BY 1",
          "SELECT date_trunc('day', %2$s), count(*) FROM %1$s GROUP BY 1",
          "SELECT date_trunc('hour', %2$s), date_trunc('month', %2$s), count(*) FROM %1$s GROUP BY 1, 2",
          "SELECT (%2$s AT TIME ZONE 'Europe/Berlin')::date, count(*) FROM %1$s GROUP BY 1",
          "SELECT date_bin('15 minutes', %2$s, %3$s), count(*) FROM %1$s GROUP BY 1",
          "SELECT floor(extract(epoch FROM %2$s) / 86400), count(*) FROM %1$s GROUP BY 1",
          "SELECT extract(year FROM %2$s), extract(dow FROM %2$s), count(*) FROM %1$s GROUP BY 1, 2");

  private static final List<String> TEXT_FORMS =
      List.of(
          "SELECT lower(%2$s), upper(%2$s), %2$s ILIKE upper(%3$s) || '_' FROM %1$s",
          "SELECT %2$s FROM %1$s WHERE %2$s LIKE 'a%%' OR %2$s NOT LIKE '%%b'",
          "SELECT %2$s FROM %1$s WHERE %2$s NOT LIKE 'a%%'",
          "SELECT %2$s FROM %1$s WHERE %2$s ~ '^a|y$|[^ -~]'",
          "SELECT split_part(%2$s, ' ', 2), count(*) FROM %1$s GROUP BY 1");

  private ColumnQueryGenerator() {}

  static String generateQuery(EngineTable table, int columnIndex, Random random) {
    EngineTable.Column column = table.columns().get(columnIndex);
    List<String> forms = new ArrayList<>(GENERAL_FORMS);
    if (column.findTerm() instanceof Term term) {
      if (term.kind().isInteger() || term.kind() == ValueKind.NUMERIC) {
        forms.addAll(EXACT_NUMBER_FORMS);
      } else if (term.kind() == ValueKind.DATE || term.kind() == ValueKind.TIMESTAMP) {
        forms.addAll(TEMPORAL_FORMS);
      } else if (term.kind() == ValueKind.TEXT) {
        forms.addAll(TEXT_FORMS);
      }
    }
    return GeneratedSchemaSuite.drawElement(random, forms)
        .formatted(
            table.getQualifiedName(),
            column.name(),
            drawLiteral(table, columnIndex, random),
            drawLiteral(table, columnIndex, random));
  }

  private static String drawLiteral(EngineTable table, int columnIndex, Random random) {
    List<String> values =
        table.rows().stream().map(row -> row.get(columnIndex)).filter(Objects::nonNull).toList();
    return "CAST(%s AS %s)"
        .formatted(
            values.isEmpty()
                ? "NULL"
                : Sql.quoteLiteral(GeneratedSchemaSuite.drawElement(random, values)),
            table.columns().get(columnIndex).type());
  }
}
