package dev.shunter.core.connector;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.conversion.JsonRecordFunction;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.json.JsonParser;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Converts the JSON texts of a native query's values to the declared types of its columns. */
public final class NativeRowWriter {
  private final NativeFragment fragment;
  private final EvaluationContext context;
  private final BatchWriter writer;

  public NativeRowWriter(NativeFragment fragment, EvaluationContext context, BatchSink sink) {
    this.fragment = fragment;
    this.context = context;
    List<TableColumn> columns = fragment.query().columns();
    writer =
        new BatchWriter(
            fragment.columnIndexes().stream().map(index -> columns.get(index).type()).toList(),
            sink);
  }

  /** {@code reader} returns the JSON text of the declared column with the given index. */
  public void appendRow(IntFunction<@Nullable String> reader) {
    for (int index = 0; index < fragment.columnIndexes().size(); index++) {
      int columnIndex = fragment.columnIndexes().get(index);
      TableColumn column = fragment.query().columns().get(columnIndex);
      writer.getColumn(index).appendValue(convertValue(reader.apply(columnIndex), column));
    }
    writer.endRow();
  }

  /** {@code batch} has a text vector for each declared column. */
  public void appendRows(Batch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      int rowIndex = row;
      appendRow(index -> (String) batch.getColumn(index).getValue(rowIndex));
    }
  }

  public void finish() {
    writer.finish();
  }

  private @Nullable Object convertValue(@Nullable String json, TableColumn column) {
    try {
      return json == null
          ? null
          : JsonRecordFunction.convertValue(JsonParser.parse(json), column.type(), context);
    } catch (SqlException error) {
      throw new SqlException(
          error.getState(),
          "column \"%s\" of the native query: %s".formatted(column.name(), error.getMessage()),
          error);
    }
  }
}
