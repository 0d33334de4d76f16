package dev.shunter.engine.report;

import dev.shunter.core.catalog.Table;
import dev.shunter.executor.FragmentStatistics;
import dev.shunter.model.Model;
import dev.shunter.planner.advice.IndexAdvisor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** A row of {@code shunter.advice}: an index, and what it would have saved the recent queries. */
public record AdviceRow(
    String backend,
    String tableName,
    String columnNames,
    long statementCount,
    double measuredMs,
    double estimatedSavingMs,
    String ddl) {
  /** Returns the advice for the queries of {@code log}, the largest saving first. */
  public static List<AdviceRow> listAdvice(QueryLog log, Model model) {
    IndexAdvisor advisor = new IndexAdvisor(model);
    for (QueryLog.Entry entry : log.listEntriesAfter(0)) {
      for (FragmentStatistics fragment : entry.run().fragments()) {
        if (fragment.statementCount() > 0) {
          advisor.addStatement(
              entry.run().plan().getStatement(fragment.fragmentId()),
              (double) fragment.backendNanos());
        }
      }
    }
    List<AdviceRow> rows = new ArrayList<>();
    advisor
        .getSavings()
        .forEach(
            (index, saving) -> {
              Table table = index.table();
              if (table.handle() instanceof Table.Indexable handle
                  && handle.formatIndexDdl(table, index.columnIndexes()) instanceof String ddl) {
                String columnNames =
                    index.columnIndexes().stream()
                        .map(column -> table.columns().get(column).name())
                        .collect(Collectors.joining(", "));
                rows.add(
                    new AdviceRow(
                        table.backend(),
                        table.getQualifiedName(),
                        columnNames,
                        saving.statementCount(),
                        saving.measuredNanos() / 1e6,
                        saving.savedNanos() / 1e6,
                        ddl));
              }
            });
    rows.sort(Comparator.comparingDouble(AdviceRow::estimatedSavingMs).reversed());
    return rows;
  }
}
