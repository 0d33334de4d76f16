package dev.shunter.bench.workload.generated;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Generates queries over a random tree of foreign keys. Other tables that refer to the tree enter
 * as semi joins, anti joins or grouped subqueries, so no result has more rows than the tree's root.
 */
record JoinGraphGenerator(List<GeneratedTable> tables, RandomGenerator random) {
  private static final int MAXIMUM_JOIN_COUNT = 5;

  /** Returns a query over at least two backends, whose result is totally ordered. */
  String generateQuery() {
    // The tables are in order of size, and large ones are preferred.
    GeneratedTable root = tables.get((int) (tables.size() * Math.pow(random.nextDouble(), 0.2)));
    List<GeneratedTable> joined = new ArrayList<>(List.of(root));
    List<String> conditions = new ArrayList<>();
    for (int count = random.nextInt(1, MAXIMUM_JOIN_COUNT + 1); count > 0; count--) {
      GeneratedTable child = drawElement(joined);
      List<GeneratedTable> parents =
          tables.stream()
              .filter(table -> child.refersTo(table) && !joined.contains(table))
              .toList();
      if (!parents.isEmpty()) {
        joined.add(drawElement(parents));
        conditions.add(formatJoin(child, joined.getLast()));
      }
    }
    if (joined.stream().map(GeneratedTable::kind).distinct().count() < 2) {
      return generateQuery();
    }
    Collections.shuffle(joined, random);
    joined.stream().limit(random.nextInt(1, 4)).forEach(table -> conditions.add(drawFilter(table)));
    List<String> relations =
        new ArrayList<>(joined.stream().map(GeneratedTable::getQualifiedName).toList());
    if (random.nextBoolean()) {
      addSubquery(joined, relations, conditions);
    }
    Collections.shuffle(relations, random);
    return drawOutput(
        root,
        drawElement(joined),
        "FROM %s\nWHERE %s"
            .formatted(String.join(", ", relations), String.join("\n  AND ", conditions)));
  }

  private void addSubquery(
      List<GeneratedTable> joined, List<String> relations, List<String> conditions) {
    GeneratedTable parent = drawElement(joined);
    List<GeneratedTable> children =
        tables.stream().filter(table -> table.refersTo(parent) && !joined.contains(table)).toList();
    if (children.isEmpty()) {
      return;
    }
    GeneratedTable child = drawElement(children);
    String source = "FROM %s WHERE %s".formatted(child.getQualifiedName(), drawFilter(child));
    if (random.nextInt(3) == 0) {
      relations.add(
          "(SELECT %1$s %2$s GROUP BY %1$s HAVING count(*) > %3$d) %4$s"
              .formatted(parent.getKey(), source, random.nextInt(1, 4), child.name()));
      conditions.add(formatJoin(child, parent));
    } else {
      conditions.add(
          "%s (SELECT 1 %s AND %s)"
              .formatted(
                  random.nextInt(3) == 0 ? "NOT EXISTS" : "EXISTS",
                  source,
                  formatJoin(child, parent)));
    }
  }

  private String drawOutput(GeneratedTable root, GeneratedTable labelled, String source) {
    return switch (random.nextInt(4)) {
      case 0 ->
          "SELECT %1$s.%2$s, %1$s.amount, %3$s.category %4$s ORDER BY 2 DESC, 1 LIMIT 20"
              .formatted(root.name(), root.getKey(), labelled.name(), source);
      case 1 ->
          "SELECT count(DISTINCT %s.%s) AS key_count, max(%s.amount) AS largest %s"
              .formatted(labelled.name(), labelled.getKey(), root.name(), source);
      default ->
          "SELECT %s.segment, count(*) AS row_count, sum(%s.amount) AS total %s GROUP BY 1 ORDER BY 1"
              .formatted(labelled.name(), root.name(), source);
    };
  }

  /**
   * Draws from plain, correlated, contradictory and opaque filters, on frequent and rare values.
   */
  private String drawFilter(GeneratedTable table) {
    String name = table.name();
    int category = (int) Math.pow(table.categoryCount(), random.nextDouble());
    int dayCount = (int) Math.pow(400, random.nextDouble());
    LocalDate date =
        GeneratedTable.FIRST_DATE.plusDays(random.nextInt(GeneratedTable.DAY_COUNT - dayCount));
    return switch (random.nextInt(10)) {
      case 0 -> "%s.category = 'c%d'".formatted(name, category);
      case 1 -> "%1$s.category = 'c%2$d' AND %1$s.segment = 's%2$d'".formatted(name, category);
      case 2 -> "%1$s.category = 'c1' AND %1$s.segment = 's%2$d'".formatted(name, category + 1);
      case 3 -> "%s.state <> 'closed'".formatted(name);
      case 4 ->
          "%1$s.state = 'open' AND %1$s.created_on >= DATE '%2$s'"
              .formatted(
                  name,
                  GeneratedTable.FIRST_DATE.plusDays(GeneratedTable.DAY_COUNT - 20L - dayCount));
      case 5 -> "%1$s.amount < %1$s.score - %2$d".formatted(name, random.nextInt(98));
      case 6 -> "upper(%s.segment) LIKE '%%%d'".formatted(name, category);
      case 7 -> "%s.score < %d".formatted(name, (int) Math.pow(100, random.nextDouble()));
      default ->
          "%s.created_on BETWEEN DATE '%s' AND DATE '%s'"
              .formatted(name, date, date.plusDays(dayCount));
    };
  }

  private static String formatJoin(GeneratedTable child, GeneratedTable parent) {
    return "%1$s.%3$s = %2$s.%3$s".formatted(child.name(), parent.name(), parent.getKey());
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
