package dev.shunter.sql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause as written. */
public sealed interface FromItem {
  /** A table, a view or a common table; {@code isOnly} omits the children of a table. */
  record NamedRelation(@Nullable String schema, String name, boolean isOnly, int offset)
      implements FromItem {}

  record DerivedTable(Query query, boolean isLateral) implements FromItem {}

  /** One function call, or those of ROWS FROM. */
  record FunctionTable(List<Term> calls, boolean hasOrdinality) implements FromItem {}

  record Aliased(FromItem item, String alias, List<String> columnNames, int offset)
      implements FromItem {}

  /** A call of a function that returns records, with the definitions of their columns. */
  record RecordTable(Term call, List<String> columnNames, List<TypeName> columnTypes)
      implements FromItem {}

  /** A table, with its alias, of which each row is read with a probability. */
  record SampledTable(FromItem table, Term percentage) implements FromItem {}

  /** A join; a cross join is an inner join with neither a condition nor columns. */
  record JoinedTable(
      JoinType type,
      FromItem left,
      FromItem right,
      @Nullable Term condition,
      boolean isNatural,
      List<String> usingColumns,
      @Nullable String usingAlias,
      int offset)
      implements FromItem {}

  enum JoinType {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }
}
