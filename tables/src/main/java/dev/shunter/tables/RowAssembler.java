package dev.shunter.tables;

import dev.shunter.core.conversion.Assignments;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import dev.shunter.executor.batch.Vectors;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableWrite;
import dev.shunter.tables.TableDefinition.ColumnDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds whole rows of a table from the values that a statement gives and from the defaults. */
final class RowAssembler {
  private final TableSession session;
  private final CreatedTable table;
  private final List<Integer> columnIndexes;
  private final List<Integer> defaultIndexes;
  private final boolean overridesIdentity;
  private final Map<ColumnDefinition, RowExpressions> defaults = new HashMap<>();

  /** For the result of the template that has {@code write}. */
  RowAssembler(TableSession session, CreatedTable table, TableWrite write) {
    this(
        session,
        table,
        write.columnIndexes(),
        write.defaultIndexes(),
        write.options().overridesIdentity());
  }

  /** For batches with one vector for each of {@code columnIndexes}. */
  RowAssembler(TableSession session, CreatedTable table, List<Integer> columnIndexes) {
    this(session, table, columnIndexes, List.of(), true);
  }

  private RowAssembler(
      TableSession session,
      CreatedTable table,
      List<Integer> columnIndexes,
      List<Integer> defaultIndexes,
      boolean overridesIdentity) {
    this.overridesIdentity = overridesIdentity;
    this.session = session;
    this.table = table;
    this.columnIndexes = columnIndexes;
    this.defaultIndexes = defaultIndexes;
  }

  /** A column without a value gets that of {@code previousRows}, or its default if it is null. */
  Batch assembleRows(Batch values, @Nullable Batch previousRows) {
    List<Vector> columns = new ArrayList<>();
    for (ColumnDefinition column : table.definition().columns()) {
      int index = columns.size();
      int position = columnIndexes.indexOf(index);
      if (position < 0) {
        columns.add(
            previousRows != null && index < previousRows.columns().size()
                ? previousRows.getColumn(index)
                : fitValues(createDefaults(column, values.rowCount()), column.type()));
        continue;
      }
      Vector given = values.getColumn(position);
      int flagPosition = defaultIndexes.indexOf(index);
      if (flagPosition < 0) {
        requireAssignable(column);
      } else {
        given = mergeDefaults(column, given, values.getColumn(columnIndexes.size() + flagPosition));
      }
      columns.add(fitValues(given, column.type()));
    }
    return new Batch(columns, values.rowCount());
  }

  private Vector mergeDefaults(ColumnDefinition column, Vector given, Vector flags) {
    VectorBuilder merged = new VectorBuilder(column.type(), given.size());
    for (int row = 0; row < given.size(); row++) {
      if (Vectors.isTrue(flags, row)) {
        merged.appendFrom(createDefaults(column, 1), 0);
      } else {
        requireAssignable(column);
        merged.appendFrom(given, row);
      }
    }
    return merged.build();
  }

  private void requireAssignable(ColumnDefinition column) {
    if (column.identity() == TableCommand.Identity.ALWAYS && !overridesIdentity) {
      throw new SqlException(
              SqlState.GENERATED_ALWAYS,
              "cannot assign a non-DEFAULT value to column \"" + column.name() + "\"")
          .withHint("It is GENERATED ALWAYS. Use INSERT with OVERRIDING SYSTEM VALUE.");
    }
  }

  private Vector createDefaults(ColumnDefinition column, int rowCount) {
    if (column.defaultValue() != null) {
      return defaults
          .computeIfAbsent(
              column, _ -> RowExpressions.compileDefault(session, table.definition(), column))
          .evaluateRows(new Batch(List.of(), rowCount))
          .getColumn(0);
    }
    VectorBuilder values = new VectorBuilder(column.type(), rowCount);
    EvaluationContext context = session.getEvaluationContext();
    for (int row = 0; row < rowCount; row++) {
      Long number =
          column.identity() == TableCommand.Identity.NONE
              ? null
              : table.sequences().merge(column.name(), 1L, Long::sum);
      values.appendValue(Casts.cast(number, Type.BIGINT, column.type(), context));
    }
    return values.build();
  }

  private static Vector fitValues(Vector values, Type type) {
    if (!Assignments.hasModifiers(type)) {
      return values;
    }
    VectorBuilder fitted = new VectorBuilder(type, values.size());
    for (int row = 0; row < values.size(); row++) {
      fitted.appendValue(Assignments.fitValue(values.getValue(row), type));
    }
    return fitted.build();
  }
}
