package dev.shunter.bench.workload.generated;

import dev.shunter.sandbox.data.BackendKind;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * A table of a {@link GeneratedSchema}. Its key is {@code NAME_id}, from 1 to {@code rowCount}.
 *
 * @param references the foreign keys, each to a table that was generated earlier
 */
record GeneratedTable(
    String name,
    BackendKind kind,
    long rowCount,
    int categoryCount,
    boolean hasDateAccessPath,
    List<Reference> references) {
  static final LocalDate FIRST_DATE = LocalDate.of(2020, 1, 1);
  static final int DAY_COUNT = 2000;

  /** How the values of a foreign key are distributed. */
  enum Distribution {
    UNIFORM,
    /** Zipf's law with exponent 1. */
    SKEWED,
    /** Increasing with the table's own key. */
    CLUSTERED
  }

  /** A column with the name of the parent's key. */
  record Reference(GeneratedTable parent, Distribution distribution, boolean isIndexed) {}

  static String getBackend(BackendKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  String getQualifiedName() {
    return getBackend(kind) + "." + name;
  }

  String getKey() {
    return name + "_id";
  }

  boolean refersTo(GeneratedTable table) {
    return references.stream().anyMatch(reference -> reference.parent().equals(table));
  }

  /** Returns DDL for the sandbox. The warehouse and the lake have a sort order, but no indexes. */
  String formatDefinition() {
    List<String> accessColumns =
        new ArrayList<>(hasDateAccessPath ? List.of("created_on") : List.of());
    references.stream()
        .filter(Reference::isIndexed)
        .forEach(reference -> accessColumns.add(reference.parent().getKey()));
    String design = "";
    if (!accessColumns.isEmpty()) {
      design =
          kind == BackendKind.WAREHOUSE || kind == BackendKind.LAKE
              ? "sorted by (%s, %s)".formatted(accessColumns.getFirst(), getKey())
              : "indexes: (" + String.join("), (", accessColumns) + ")";
    }
    return """
        CREATE TABLE %s ( -- %s
          %s bigint PRIMARY KEY,
          %s
          category text NOT NULL,
          segment text NOT NULL,
          state text NOT NULL,
          created_on date NOT NULL,
          score integer,
          amount integer NOT NULL
        );
        """
        .formatted(
            getQualifiedName(),
            design,
            getKey(),
            references.stream()
                .map(reference -> reference.parent().getKey() + " bigint NOT NULL,")
                .collect(Collectors.joining("\n")));
  }

  /**
   * Returns a DuckDB query of the rows, which needs the macro {@code draw_uniform(key, stream)}.
   */
  String formatRowQuery() {
    // The segment mostly equals the category. The few open rows are the latest, and the amount
    // grows with the category.
    return """
        SELECT id AS %2$s, %3$s 'c' || category_number AS category,
          's' || CASE WHEN draw_uniform(id, '%1$s segment') < 0.95 THEN category_number ELSE 1 + id %% %4$d END AS segment,
          CASE WHEN id > 0.99 * %5$d AND draw_uniform(id, '%1$s state') < 0.2 OR id = %5$d THEN 'open' ELSE 'closed' END AS state,
          DATE '%6$s' + ((id - 1) * %7$d // %5$d)::INTEGER AS created_on,
          nullif(floor(101 * draw_uniform(id, '%1$s score')), 100)::INTEGER AS score,
          floor(pow(1000, draw_uniform(id, '%1$s amount')) * category_number)::INTEGER AS amount
        FROM (SELECT id, %8$s AS category_number FROM generate_series(1, %5$d) ids (id))
        """
        .formatted(
            name,
            getKey(),
            references.stream()
                .map(
                    reference ->
                        formatForeignKey(reference) + " AS " + reference.parent().getKey() + ", ")
                .collect(Collectors.joining()),
            categoryCount,
            rowCount,
            FIRST_DATE,
            DAY_COUNT,
            formatCategory());
  }

  /** Most rows take the category that their first parent drew, a correlation across the join. */
  private String formatCategory() {
    if (references.isEmpty()) {
      return formatOwnCategory("id");
    }
    Reference first = references.getFirst();
    return "CASE WHEN draw_uniform(id, '%s parent') < 0.7 THEN %s ELSE %s END"
        .formatted(
            name,
            first.parent().formatOwnCategory(formatForeignKey(first)),
            formatOwnCategory("id"));
  }

  private String formatOwnCategory(String key) {
    return "floor(pow(%d, draw_uniform(%s, '%s category')))::BIGINT"
        .formatted(categoryCount + 1, key, name);
  }

  private String formatForeignKey(Reference reference) {
    long keyCount = reference.parent().rowCount();
    String uniform = "draw_uniform(id, '%s %s')".formatted(name, reference.parent().name());
    return switch (reference.distribution()) {
      case UNIFORM -> "1 + floor(%s * %d)::BIGINT".formatted(uniform, keyCount);
      // Multiplication by a prime spreads the frequent keys over the range.
      case SKEWED ->
          "1 + floor(pow(%2$d + 1, %1$s))::BIGINT * 1000000007 %% %2$d"
              .formatted(uniform, keyCount);
      case CLUSTERED -> "1 + (id - 1) * %d // %d".formatted(keyCount, rowCount);
    };
  }
}
