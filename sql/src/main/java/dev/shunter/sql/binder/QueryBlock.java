package dev.shunter.sql.binder;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.Expressions;
import dev.shunter.core.plan.PlanNode.Filter;
import dev.shunter.sql.algebra.PlanExpressions;
import dev.shunter.sql.lexer.SqlLimit;
import dev.shunter.sql.syntax.WindowDefinition;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the binder collects while it binds the expressions of one SELECT. */
final class QueryBlock {
  private final Map<String, WindowDefinition> namedWindows;
  private final Map<Column, Pending> pendingParts = new LinkedHashMap<>();
  private final Set<Column> columnsUsedAfterGrouping = new LinkedHashSet<>();
  private final Set<Table> expandedTables = new LinkedHashSet<>(0);
  private Clause clause = Clause.WHERE;
  private boolean isMatchingLiterals;

  QueryBlock(Map<String, WindowDefinition> namedWindows) {
    this.namedWindows = namedWindows;
  }

  /** In a root scope, returns the inferred tables that a {@code *} below it has expanded. */
  Set<Table> getExpandedTables() {
    return expandedTables;
  }

  Clause getClause() {
    return clause;
  }

  <T> T bindInClause(Clause newClause, Supplier<T> binder) {
    Clause outer = clause;
    clause = newClause;
    T result = binder.get();
    clause = outer;
    return result;
  }

  /**
   * Tests whether calls that differ only in the slots of equal literals must share a column. This
   * makes the template depend on their equality, so it is done only where the meaning needs it.
   */
  boolean isMatchingLiterals() {
    return isMatchingLiterals;
  }

  void startMatchingLiterals() {
    isMatchingLiterals = true;
  }

  @Nullable WindowDefinition findWindow(String name) {
    return namedWindows.get(name);
  }

  void addPending(Column placeholder, Pending pending) {
    pendingParts.put(placeholder, pending);
    SqlLimit.CALLS.checkCount(pendingParts.size());
  }

  @Nullable Pending findPending(Column column) {
    return pendingParts.get(column);
  }

  /**
   * Replaces the placeholders of subqueries and shared values by the columns that these use, and
   * adds them to {@code expandedParts}.
   */
  Set<Column> expandSubqueries(Set<Column> columns, Map<Column, Pending> expandedParts) {
    Set<Column> sources = new LinkedHashSet<>();
    for (Column column : columns) {
      Pending part = pendingParts.get(column);
      Set<Column> inputs =
          switch (part) {
            case Pending.ScalarSubquery(var plan) -> PlanExpressions.collectFreeColumns(plan);
            case Pending.MarkSubquery(var plan, var test) ->
                PlanExpressions.collectFreeColumns(new Filter(plan, test));
            case Pending.SharedValue(var value) -> Expressions.collectColumns(value);
            case null, default -> null;
          };
      if (part == null || inputs == null) {
        sources.add(column);
      } else {
        expandedParts.put(column, part);
        sources.addAll(expandSubqueries(inputs, expandedParts));
      }
    }
    return sources;
  }

  /**
   * Tests whether {@code expression}, or a subquery in it, has a column that this block computes or
   * that is among {@code inputs}, rather than only those of outer queries.
   */
  boolean readsColumns(Expression expression, Source inputs) {
    Set<Column> columns = expandSubqueries(Expressions.collectColumns(expression), new HashMap<>());
    return columns.stream().anyMatch(pendingParts::containsKey)
        || inputs.getAllFields().stream().map(Field::column).anyMatch(columns::contains);
  }

  /** Returns the pending parts of one kind, in the order in which they were bound. */
  <T extends Pending> List<Pending.Entry<T>> getPending(Class<T> kind) {
    return pendingParts.entrySet().stream()
        .filter(entry -> kind.isInstance(entry.getValue()))
        .map(entry -> new Pending.Entry<>(entry.getKey(), kind.cast(entry.getValue())))
        .toList();
  }

  /** Tests whether the block has pending parts, none of which defines an order of its own. */
  boolean hasOnlyOrderPreservingParts() {
    return !pendingParts.isEmpty()
        && pendingParts.values().stream()
            .allMatch(
                part ->
                    part instanceof Pending.ScalarSubquery
                        || part instanceof Pending.SharedValue
                        || part instanceof Pending.SetReturningCall
                        || part instanceof Pending.MarkSubquery
                        || (part instanceof Pending.WindowUse window
                            && window.keys().partitioning().isEmpty()
                            && window.keys().ordering().isEmpty()));
  }

  /** Records a use of a column of this block's FROM clause in the current clause. */
  void recordUse(Column column) {
    if (clause.isAfterGrouping()) {
      columnsUsedAfterGrouping.add(column);
    }
  }

  Set<Column> getColumnsUsedAfterGrouping() {
    return columnsUsedAfterGrouping;
  }
}
