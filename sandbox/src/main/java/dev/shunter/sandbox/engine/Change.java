package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.data.TableDefinition;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One statement of a writer's transaction. */
public sealed interface Change {
  TableDefinition getTable();

  /** Returns the statement for PostgreSQL and DuckDB. */
  String formatSql();

  record Insert(TableRows rows) implements Change {
    @Override
    public TableDefinition getTable() {
      return rows.table();
    }

    @Override
    public String formatSql() {
      return rows.formatInsert();
    }
  }

  /** Sets the columns that are the keys of {@code values}. */
  record Update(RowFilter filter, Map<String, @Nullable Object> values) implements Change {
    /** Sets {@code columnNames} to their values in {@code sourceRow}. */
    public static Update createFromRow(
        RowFilter filter, List<String> columnNames, @Nullable Object[] sourceRow) {
      Map<String, @Nullable Object> values = new LinkedHashMap<>();
      columnNames.forEach(name -> values.put(name, sourceRow[filter.table().getColumnIndex(name)]));
      return new Update(filter, values);
    }

    @Override
    public TableDefinition getTable() {
      return filter.table();
    }

    @Override
    public String formatSql() {
      return "UPDATE %s SET %s WHERE %s"
          .formatted(getTable().getQuotedName(), formatAssignments(), filter.formatCondition());
    }

    public String formatAssignments() {
      return values.keySet().stream()
          .map(name -> Sql.quoteIdentifier(name) + " = " + formatValue(values.get(name)))
          .collect(Collectors.joining(", "));
    }

    /** ClickHouse would read an unquoted decimal as a float, and truncate that. */
    private static String formatValue(@Nullable Object value) {
      return value instanceof BigDecimal ? Sql.quoteLiteral(value) : TableRows.formatLiteral(value);
    }
  }

  record Delete(RowFilter filter) implements Change {
    @Override
    public TableDefinition getTable() {
      return filter.table();
    }

    @Override
    public String formatSql() {
      return "DELETE FROM " + getTable().getQuotedName() + " WHERE " + filter.formatCondition();
    }
  }
}
