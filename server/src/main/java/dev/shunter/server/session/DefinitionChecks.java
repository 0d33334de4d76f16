package dev.shunter.server.session;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.QueryTemplate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Selects how much of each table a check of its columns reads, where no scan verifies them. */
final class DefinitionChecks {
  private DefinitionChecks() {}

  /** Returns the tables for a first Describe, which lists no more files than a scan would. */
  static List<Table> listDescribedTables(QueryTemplate template) {
    Set<String> fullyReadNames = new HashSet<>();
    Plans.visitAll(
        template.getPlan(),
        node -> {
          if (node instanceof Scan(var table, var _, var indexes)
              && Set.copyOf(indexes).size() == table.columns().size()) {
            fullyReadNames.add(table.getQualifiedName());
          }
        });
    return template.getTables().stream()
        .map(
            table ->
                fullyReadNames.contains(table.getQualifiedName())
                    ? addTypeVerification(table)
                    : table)
        .toList();
  }

  /** Returns the tables for a query with {@code LIMIT 0}, whose only result is its columns. */
  static List<Table> listUnscannedTables(QueryTemplate template) {
    return template.getTables().stream().map(DefinitionChecks::addTypeVerification).toList();
  }

  private static Table addTypeVerification(Table table) {
    return table.handle() instanceof Table.DerivedTypes handle
        ? table.withHandle(handle.withTypeVerification())
        : table;
  }
}
