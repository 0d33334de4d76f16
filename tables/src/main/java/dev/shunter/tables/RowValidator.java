package dev.shunter.tables;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import dev.shunter.executor.batch.Vectors;
import dev.shunter.sql.TableCommand;
import dev.shunter.tables.TableDefinition.ColumnDefinition;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Enforces a table's constraints on the rows that one statement adds. */
final class RowValidator {
  private static final int QUOTED_VALUE_LENGTH = 64;

  private final TableDefinition table;
  private final KeyHashCache keyHashes;
  private final ZoneId timeZone;
  private final LongFunction<String> errorContexts;
  private final List<RowExpressions> checks;
  private long validatedRowCount;

  /** {@code errorContexts} names the origin of a row by its number, or returns the empty text. */
  RowValidator(TableSession session, TableDefinition table, LongFunction<String> errorContexts) {
    this.table = table;
    this.errorContexts = errorContexts;
    keyHashes = session.getTables().space.keyHashes;
    timeZone = session.getEvaluationContext().timeZone();
    checks =
        table.checks().stream()
            .map(check -> RowExpressions.compileCheck(session, table, check.condition()))
            .toList();
  }

  /** Throws if one of the next {@code rows} violates NOT NULL or CHECK. */
  void validateRows(Batch rows) {
    WorkMeter.chargeLoop((long) rows.rowCount() * rows.columns().size());
    String tableName = table.name().name();
    for (int index = 0; index < table.columns().size(); index++) {
      ColumnDefinition column = table.columns().get(index);
      if (column.isNotNull()) {
        rejectFirstRow(
            rows,
            rows.getColumn(index)::isNull,
            SqlState.NOT_NULL_VIOLATION,
            () ->
                "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                    .formatted(column.name(), tableName));
      }
    }
    for (int index = 0; index < checks.size(); index++) {
      Vector violations = checks.get(index).evaluateRows(rows).getColumn(0);
      String checkName = table.checks().get(index).name();
      rejectFirstRow(
          rows,
          row -> Vectors.isTrue(violations, row),
          SqlState.CHECK_VIOLATION,
          () ->
              "new row for relation \"%s\" violates check constraint \"%s\""
                  .formatted(tableName, checkName));
    }
    validatedRowCount += rows.rowCount();
  }

  /**
   * Returns the ascending numbers of the rows of {@code added} that repeat a key which {@code
   * isSkipped} accepts. Throws 23505 for a repeated value of any other key.
   */
  LongList findConflicts(
      List<Segment> existing, List<Segment> added, Predicate<TableCommand.Index> isSkipped) {
    WorkMeter meter = WorkMeter.getCurrent();
    List<UniqueKey> keys = new ArrayList<>();
    for (TableCommand.Index index : table.listKeys()) {
      UniqueKey key = new UniqueKey(table, index, keyHashes);
      if (!added.isEmpty() && key.findCandidates(existing, added)) {
        keys.add(isSkipped.test(index) ? 0 : keys.size(), key);
      }
    }
    LongList skippedRows = new LongArrayList();
    long rowNumber = 0;
    for (Segment segment : keys.isEmpty() ? List.<Segment>of() : added) {
      for (Batch rows : segment.readRows()) {
        Map<UniqueKey, Batch> values = Maps.toMap(keys, key -> key.selectKeys(rows));
        for (int index = 0; index < rows.rowCount(); index++, rowNumber++) {
          int row = index;
          meter.chargeSteps(8L * keys.size());
          var violation =
              Iterables.find(
                  values.entrySet(), key -> key.getKey().isDuplicate(key.getValue(), row), null);
          if (violation == null) {
            values.forEach((key, batch) -> key.addValue(batch, row));
          } else if (isSkipped.test(violation.getKey().index)) {
            meter.chargeBytes(2L * Long.BYTES);
            skippedRows.add(rowNumber);
          } else {
            throw createDuplicateError(violation.getKey(), violation.getValue(), row, rowNumber);
          }
        }
      }
    }
    return skippedRows;
  }

  static String formatRow(Batch rows, int row, List<Type> types, ZoneId timeZone) {
    List<String> texts = new ArrayList<>();
    for (Type type : types) {
      Object value = rows.getColumn(texts.size()).getValue(row);
      String text = value == null ? "null" : TextCodec.format(type, value, timeZone);
      String prefix = Texts.getPrefix(text, QUOTED_VALUE_LENGTH);
      texts.add(prefix.equals(text) ? text : prefix + "...");
    }
    return String.join(", ", texts);
  }

  private SqlException createDuplicateError(UniqueKey key, Batch keys, int row, long rowNumber) {
    return new SqlException(
            SqlState.UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"" + key.index.name() + "\"")
        .withDetail(key.formatKey(keys, row, timeZone) + " already exists.")
        .withContext(errorContexts.apply(rowNumber));
  }

  private void rejectFirstRow(
      Batch rows, IntPredicate isInvalid, SqlState state, Supplier<String> message) {
    for (int row = 0; row < rows.rowCount(); row++) {
      if (isInvalid.test(row)) {
        throw new SqlException(state, message.get())
            .withDetail(
                "Failing row contains (" + formatRow(rows, row, table.listTypes(), timeZone) + ").")
            .withContext(errorContexts.apply(validatedRowCount + row));
      }
    }
  }
}
