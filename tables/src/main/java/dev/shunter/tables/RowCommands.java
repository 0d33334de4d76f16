package dev.shunter.tables;

import com.google.common.collect.Iterables;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.memory.BatchBuffer;
import dev.shunter.pgwire.ClientConnection;
import dev.shunter.pgwire.CopyReader;
import dev.shunter.pgwire.CopyRequest;
import dev.shunter.pgwire.ResultColumn;
import dev.shunter.pgwire.StatementResult;
import dev.shunter.sql.TableCommand;
import dev.shunter.sql.TableCommand.Index;
import dev.shunter.sql.TableWrite;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs INSERT, UPDATE, DELETE and COPY FROM. A statement changes its table once, at its end. */
public final class RowCommands {
  private static final LongFunction<String> NO_CONTEXT = _ -> "";

  private final TableSession session;
  private final SessionTables tables;

  public RowCommands(TableSession session) {
    this.session = session;
    tables = session.getTables();
  }

  /** Returns the columns of RETURNING, or null without that clause. */
  public @Nullable List<ResultColumn> describeResult(TableWrite write) {
    return compileReturning(write) instanceof RowExpressions returning
        ? returning.listColumns()
        : null;
  }

  /** Throws what {@link #writeRows} would throw whatever the rows are. */
  public void requireValidWrite(TableWrite write) {
    TableDefinition table = getTable(write).definition();
    if (write.options().conflictColumnNames() instanceof List<String> names && !names.isEmpty()) {
      TableWrite.findColumnIndexes(write.table(), List.copyOf(Set.copyOf(names)));
      if (table.listKeys().stream().noneMatch(key -> isSkipped(write, key))) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "there is no unique or exclusion constraint matching the ON CONFLICT specification");
      }
    }
  }

  /** Applies {@code values}, the result of the template that has {@code write}. */
  public StatementResult writeRows(TableWrite write, BatchSource values, LongConsumer rowCounter) {
    CreatedTable table = getTable(write);
    RowExpressions returning = compileReturning(write);
    RowAssembler assembler = new RowAssembler(session, table, write);
    List<Segment> written;
    if (write.kind() == TableWrite.Kind.INSERT) {
      written =
          appendRows(
              table,
              NO_CONTEXT,
              key -> isSkipped(write, key),
              sink ->
                  values
                      .readBatches()
                      .forEachRemaining(batch -> sink.accept(assembler.assembleRows(batch, null))));
    } else {
      SegmentWriter remaining = tables.createWriter();
      remaining.addRemainingRows(table.segments(), RowLookup.iterateRowNumbers(values));
      CreatedTable reduced = table.withSegments(remaining.finishSegments());
      if (values.getRowCount() > 0) {
        tables.putTable(reduced);
      }
      if (write.kind() == TableWrite.Kind.DELETE) {
        long rowCount = Segment.countRows(table.segments()) - Segment.countRows(reduced.segments());
        rowCounter.accept(rowCount);
        return createResult(
            "DELETE " + rowCount,
            returning,
            sink -> RowLookup.joinRows(table.segments(), values, (_, rows) -> sink.accept(rows)));
      }
      written =
          appendRows(
              reduced,
              NO_CONTEXT,
              _ -> false,
              sink ->
                  RowLookup.joinRows(
                      table.segments(),
                      values,
                      (batch, rows) -> sink.accept(assembler.assembleRows(batch, rows))));
    }
    long rowCount = Segment.countRows(written);
    rowCounter.accept(rowCount);
    return createResult(
        (write.kind() == TableWrite.Kind.INSERT ? "INSERT 0 " : "UPDATE ") + rowCount,
        returning,
        sink -> written.forEach(segment -> segment.readRows().forEach(sink::accept)));
  }

  /**
   * Runs COPY FROM STDIN, and returns its row count.
   *
   * @param requests creates the request from the table's name and the copied columns
   */
  public long copyRows(
      TableCommand.CopyIn command,
      BiFunction<String, List<ResultColumn>, CopyRequest> requests,
      ClientConnection connection) {
    CreatedTable table = new TableLookup(session).requireTable(command.name(), "COPY FROM");
    Table described = table.createHandle().describeTable();
    List<Integer> columnIndexes = TableWrite.findColumnIndexes(described, command.columnNames());
    List<ResultColumn> columns =
        columnIndexes.stream()
            .map(described.columns()::get)
            .map(column -> new ResultColumn(column.name(), column.type()))
            .toList();
    CopyReader reader =
        new CopyReader(requests.apply(described.name(), columns), session.getEvaluationContext());
    RowAssembler assembler = new RowAssembler(session, table, columnIndexes);
    return Segment.countRows(
        appendRows(
            table,
            reader::formatContext,
            _ -> false,
            sink ->
                connection.receiveCopy(
                    reader, batch -> sink.accept(assembler.assembleRows(batch, null)))));
  }

  /** Stores {@code table} with the whole rows of {@code source} added, and returns those rows. */
  List<Segment> appendRows(CreatedTable table, Consumer<BatchSink> source) {
    tables.putTable(table);
    return appendRows(table, NO_CONTEXT, _ -> false, source);
  }

  private List<Segment> appendRows(
      CreatedTable table,
      LongFunction<String> errorContexts,
      Predicate<Index> isSkipped,
      Consumer<BatchSink> source) {
    RowValidator validator = new RowValidator(session, table.definition(), errorContexts);
    SegmentWriter candidateWriter = tables.createWriter();
    source.accept(
        rows -> {
          validator.validateRows(rows);
          candidateWriter.addBatch(rows);
        });
    List<Segment> candidates = candidateWriter.finishSegments();
    SegmentWriter addedWriter = tables.createWriter();
    addedWriter.addRemainingRows(
        candidates, validator.findConflicts(table.segments(), candidates, isSkipped).iterator());
    List<Segment> added = addedWriter.finishSegments();
    if (added.isEmpty()) {
      return added;
    }
    SegmentWriter allWriter = tables.createWriter();
    Iterables.concat(table.segments(), added).forEach(allWriter::addSegment);
    tables.putExtendedTable(
        table.withSegments(allWriter.finishSegments()),
        table.definition().listKeys().stream().anyMatch(isSkipped));
    return added;
  }

  private StatementResult createResult(
      String tag, @Nullable RowExpressions returning, Consumer<BatchSink> writtenRows) {
    if (returning == null) {
      return new StatementResult.Command(tag);
    }
    BatchBuffer result =
        session.getServices().executor().createResources(session.getUserName()).createBuffer();
    try {
      writtenRows.accept(rows -> result.addBatch(returning.evaluateRows(rows)));
      return new StatementResult.Rows(tag, returning.listColumns(), result);
    } catch (RuntimeException | Error failure) {
      result.close();
      throw failure;
    }
  }

  private CreatedTable getTable(TableWrite write) {
    return new TableLookup(session).requireWritable(getDefinition(write), write.kind().name());
  }

  private static TableDefinition getDefinition(TableWrite write) {
    return ((TableHandle) Objects.requireNonNull(write.table().handle())).definition();
  }

  private @Nullable RowExpressions compileReturning(TableWrite write) {
    return write.options().returningText() == null
        ? null
        : RowExpressions.compileReturning(session, getDefinition(write), write.options());
  }

  private static boolean isSkipped(TableWrite write, Index key) {
    List<String> names = write.options().conflictColumnNames();
    return names != null
        && (names.isEmpty() || Set.copyOf(names).equals(Set.copyOf(key.columnNames())));
  }
}
