package dev.shunter.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A query as written: a body with its WITH, ORDER BY and LIMIT clauses. */
public record Query(
    List<CommonTable> commonTables, Body body, List<SortItem> ordering, RowLimit limit)
    implements Command {
  public Query(Body body) {
    this(List.of(), body, List.of(), RowLimit.NONE);
  }

  public boolean isSortedOrLimited() {
    return !ordering.isEmpty() || !limit.equals(RowLimit.NONE);
  }

  /** One item of a WITH clause; {@code isRecursive} if the clause has that keyword. */
  public record CommonTable(
      String name,
      List<String> columnNames,
      Query query,
      boolean isRecursive,
      boolean isNeverMaterialized,
      @Nullable SearchClause search,
      @Nullable CycleClause cycle,
      int offset) {}

  public record SearchClause(boolean isDepthFirst, List<String> columnNames, String sequenceName) {}

  public record CycleClause(
      List<String> columnNames,
      String markName,
      Term cycleValue,
      Term defaultValue,
      String pathName) {}

  public record RowLimit(@Nullable Term count, @Nullable Term offset, boolean isWithTies) {
    public static final RowLimit NONE = new RowLimit(null, null, false);
  }

  public sealed interface Body {}

  /** SELECT; {@code distinctOn} is null without DISTINCT, and empty for a plain DISTINCT. */
  public record Select(
      @Nullable List<Term> distinctOn,
      List<SelectItem> items,
      List<FromItem> from,
      @Nullable Term where,
      @Nullable GroupBy groupBy,
      @Nullable Term having,
      Map<String, WindowDefinition> windows)
      implements Body {}

  public record SelectItem(Term term, @Nullable String alias) {}

  /** GROUP BY, expanded to its grouping sets; an ordinary clause has one. */
  public record GroupBy(List<List<Term>> sets, boolean isDistinct) {}

  public record ValueRows(List<List<Term>> rows) implements Body {}

  /** Two operands, or more for a chain of the same UNION. */
  public record SetOperation(SetOperator operator, boolean isAll, List<Query> operands, int offset)
      implements Body {}

  public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }
}
