package dev.shunter.sql.binder;

import static dev.shunter.sql.lexer.SqlErrors.quote;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema;
import dev.shunter.core.inference.InferredColumns;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.sql.UndefinedColumnException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Handles the names that a table in scope lacks. The {@linkplain InferredColumns#dormantPaths
 * dormant names} of inferred tables stay in scope, so that none resolves to an outer query's
 * column. The scans of a table with {@link Table.ColumnVerification} verify that it has not gained
 * such a name. A created view has fixed columns, and needs neither.
 */
record AbsentNames(BindingContext context, Scope scope) {
  /** Makes the absent names of {@code variable}, or of all of {@code level}, pass through a *. */
  void recordExpansion(Scope level, @Nullable RangeVariable variable) {
    Set<Table> tables = listVisibleTables(level, variable);
    getExpandedTables().addAll(tables);
    context.recordStarTables(tables);
    // The plan of a subquery lacks an outer query's scans, so no positional use would find them.
    if (!level.block().equals(scope.block())) {
      context.verifyStarTables();
    }
  }

  /** Records that the statement refers to the fields of this scope's source by position. */
  void recordPositions() {
    context.recordStarTables(listVisibleTables(scope, null));
    context.recordPositionalUse(scope.source().plan());
  }

  /**
   * Records that the statement's meaning changes if a table of {@code variable}, or without one of
   * {@code level}, gains the column {@code name}.
   */
  void recordLookup(Scope level, @Nullable RangeVariable variable, String name) {
    int fieldCount = (variable == null ? level.source().fields() : variable.fields()).size();
    for (Table table : listVisibleTables(level, variable)) {
      // With fewer fields, a select list without * lies between the table and the name.
      if (table.handle() instanceof Table.ColumnVerification
          && table.columns().size() <= fieldCount
          && table.columns().stream().noneMatch(column -> column.name().equals(name))) {
        context.getVerifiedTables().add(table);
      }
    }
  }

  /** Records that the statement's meaning can change if a table in scope gains any column. */
  void recordNaturalJoin() {
    listVisibleTables(scope, null).stream()
        .filter(table -> table.handle() instanceof Table.ColumnVerification)
        .forEach(context.getVerifiedTables()::add);
  }

  /**
   * Throws 42703, which starts a search for the field, if {@code name} is dormant in {@code
   * variable}, or without one in {@code level}.
   */
  void rejectDormantName(Scope level, @Nullable RangeVariable variable, String name, int offset) {
    for (Table table : listVisibleTables(level, variable)) {
      if (InferredSchema.findColumns(table) instanceof InferredColumns columns
          && columns.dormantPaths().get(name) instanceof String path) {
        String reason =
            path.isEmpty() ? "it was renamed" : "its field %s was not found".formatted(quote(path));
        throw new UndefinedColumnException(
                "column %s of table %s does not exist: %s"
                    .formatted(quote(name), quote(table.toString()), reason),
                name,
                List.of(table))
            .withPosition(offset + 1)
            .withHint("An administrator can give its name to a column with shunter.rename_column.");
      }
    }
  }

  private Set<Table> listVisibleTables(Scope level, @Nullable RangeVariable variable) {
    if (context.findViewCreation() != null
        || context.getTables().stream().noneMatch(AbsentNames::hasUnverifiedNames)) {
      return Set.of();
    }
    Set<Table> tables = new LinkedHashSet<>();
    Set<Table> expandedTables = getExpandedTables();
    for (RangeVariable one : variable == null ? level.source().variables() : List.of(variable)) {
      collectJoinedTables(one.plan(), tables);
      if (!expandedTables.isEmpty()) {
        Plans.visitAll(
            one.plan(),
            node -> {
              if (node instanceof PlanNode.Reference) {
                tables.addAll(expandedTables);
              } else if (node instanceof PlanNode.Scan scan
                  && expandedTables.contains(scan.table())) {
                tables.add(scan.table());
              }
            });
      }
    }
    return tables;
  }

  private static void collectJoinedTables(PlanNode plan, Set<Table> tables) {
    if (plan instanceof PlanNode.Scan scan && hasUnverifiedNames(scan.table())) {
      tables.add(scan.table());
    } else if (plan instanceof PlanNode.Join) {
      Plans.getChildren(plan).forEach(child -> collectJoinedTables(child, tables));
    }
  }

  private static boolean hasUnverifiedNames(Table table) {
    return InferredSchema.isInferred(table) || table.handle() instanceof Table.ColumnVerification;
  }

  private Set<Table> getExpandedTables() {
    return scope.getLevels().getLast().block().getExpandedTables();
  }
}
