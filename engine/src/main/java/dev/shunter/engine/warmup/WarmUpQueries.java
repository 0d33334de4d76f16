package dev.shunter.engine.warmup;

import static dev.shunter.core.text.Quoting.quoteIdentifier;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.TypeKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates random queries from table definitions. Each table appears as a derived table with the
 * columns {@code id}, {@code amount}, {@code label} and {@code day}, so any text fits any tables.
 */
final class WarmUpQueries {
  static final int ROW_LIMIT = 50;

  private static final Set<TypeKind> INTEGERS = EnumSet.of(TypeKind.INTEGER, TypeKind.BIGINT);
  private static final Set<TypeKind> NUMBERS = EnumSet.of(TypeKind.INTEGER, TypeKind.NUMERIC);
  private static final Set<TypeKind> TEXTS = EnumSet.of(TypeKind.TEXT, TypeKind.VARCHAR);
  private static final Set<TypeKind> TIMES =
      EnumSet.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private static final List<Integer> KEY_COUNTS = List.of(1, 10);

  private static final List<String> SUMMARY_FORMATS =
      List.of(
          "SELECT label, count(*), sum(id), max(day) FROM %s a WHERE amount > 0 GROUP BY 1",
          "SELECT count(*), min(amount) FROM %s a WHERE day >= DATE '2000-01-01'",
          "SELECT id, label FROM %s a WHERE label <> '' ORDER BY amount DESC, id LIMIT 5");

  private static final List<String> JOIN_FORMATS =
      List.of(
          """
          SELECT a.*, coalesce(b.label, 'none'), c.amount
          FROM %s a LEFT JOIN %s b ON b.id = a.id LEFT JOIN %s c ON c.id = a.id
          ORDER BY a.day DESC, a.id LIMIT 20\
          """,
          """
          SELECT b.label, count(*), sum(a.amount), round(avg(c.amount), 2), max(a.day)
          FROM %s a JOIN %s b ON b.id = a.id JOIN %s c ON c.id = b.id
          WHERE a.day >= DATE '2000-01-01' AND a.amount BETWEEN 0 AND 1000000
          GROUP BY b.label HAVING count(*) > 0 ORDER BY 2 DESC, 1\
          """,
          """
          SELECT date_trunc('month', a.day), count(DISTINCT a.id),
            sum(CASE WHEN a.label IN ('a', 'b') THEN 0 ELSE a.amount END),
            count(*) FILTER (WHERE b.id IS NULL)
          FROM %s a LEFT JOIN %s b ON b.id = a.id GROUP BY 1 ORDER BY 1\
          """,
          """
          WITH r AS (SELECT a.*, rank() OVER (PARTITION BY label ORDER BY amount) AS n FROM %s a)
          SELECT * FROM r WHERE n <= 3 AND EXISTS (SELECT 1 FROM %s b WHERE b.id = r.id)\
          """);

  private WarmUpQueries() {}

  /** Returns the leading column of the first access path, which {@code table} must have. */
  private static TableColumn getKeyColumn(Table table) {
    return table.columns().get(table.accessPaths().getFirst().getFirst());
  }

  /** Selects the text of some keys, for {@link #createLookup}. */
  static String createKeySample(Table table) {
    return "SELECT k::text FROM (SELECT %s AS k FROM %s LIMIT %d) t"
        .formatted(quoteIdentifier(getKeyColumn(table).name()), quoteName(table), ROW_LIMIT);
  }

  /** Selects one or several of {@code keyLiterals}. */
  static String createLookup(Table table, List<String> keyLiterals) {
    String keys =
        Stream.generate(() -> chooseElement(keyLiterals))
            .limit(chooseElement(KEY_COUNTS))
            .collect(Collectors.joining(", "));
    return "SELECT * FROM %s WHERE %s IN (%s) LIMIT %d"
        .formatted(quoteName(table), quoteIdentifier(getKeyColumn(table).name()), keys, ROW_LIMIT);
  }

  /** Reduces {@code input}, which comes from {@link #createInput}, with operators of a backend. */
  static String createSummary(String input) {
    return chooseElement(SUMMARY_FORMATS).formatted(input);
  }

  static String createScan(Table table) {
    return "SELECT * FROM " + quoteName(table);
  }

  /** Returns a derived table over {@code query}, which selects all columns of {@code table}. */
  static String createInput(Table table, String query) {
    StringJoiner columns = new StringJoiner(", ");
    columns.add(chooseColumn(table, INTEGERS, "1") + " AS id");
    columns.add(chooseColumn(table, NUMBERS, "1.5") + " AS amount");
    columns.add(chooseColumn(table, TEXTS, "'a'") + " AS label");
    columns.add(chooseColumn(table, TIMES, "DATE '2000-01-01'") + " AS day");
    return "(SELECT %s FROM (%s) t)".formatted(columns, query);
  }

  /** Joins the first two or three of {@code inputs}, which come from {@link #createInput}. */
  static String createJoin(List<String> inputs) {
    return chooseElement(JOIN_FORMATS).formatted(inputs.toArray());
  }

  static <T> T chooseElement(List<T> elements) {
    return elements.get(ThreadLocalRandom.current().nextInt(elements.size()));
  }

  private static String chooseColumn(Table table, Set<TypeKind> kinds, String defaultLiteral) {
    List<TableColumn> columns =
        table.columns().stream().filter(column -> kinds.contains(column.type().kind())).toList();
    return columns.isEmpty() ? defaultLiteral : quoteIdentifier(chooseElement(columns).name());
  }

  private static String quoteName(Table table) {
    return quoteIdentifier(table.schema()) + "." + quoteIdentifier(table.name());
  }
}
