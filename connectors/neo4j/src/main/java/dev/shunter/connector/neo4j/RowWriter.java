package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.cypher.CypherStatement.Output;
import dev.shunter.connector.neo4j.cypher.MismatchException;
import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.connector.neo4j.schema.UnknownProperties;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes the rows of a fragment's concurrent statements into batches. Thread-safe. */
final class RowWriter {
  private final Neo4jBackend backend;
  private final List<Output> outputs;
  private final List<UnknownProperties> unknownProperties;
  private final BatchWriter writer;
  private @Nullable RuntimeException failure;

  RowWriter(Neo4jBackend backend, List<Output> outputs, BatchSink sink) {
    this.backend = backend;
    this.outputs = outputs;
    unknownProperties =
        outputs.stream()
            .flatMap(output -> Stream.ofNullable(output.completeTable()))
            .map(UnknownProperties::new)
            .toList();
    writer = new BatchWriter(outputs.stream().map(Output::type).toList(), sink);
  }

  /** After one failure, every call throws it, which aborts the other statements. */
  synchronized void writeRow(List<?> row) {
    if (failure != null) {
      throw failure;
    }
    try {
      for (int index = 0; index < outputs.size(); index++) {
        writer.getColumn(index).appendValue(decodeValue(outputs.get(index), row.get(index)));
      }
      for (int index = 0; index < unknownProperties.size(); index++) {
        unknownProperties.get(index).addProperties((List<?>) row.get(outputs.size() + index));
      }
      writer.endRow();
    } catch (RuntimeException exception) {
      failure = exception;
      throw exception;
    }
  }

  synchronized boolean hasFailed() {
    return failure != null;
  }

  synchronized void finish() {
    unknownProperties.forEach(properties -> properties.proposeColumns(backend.getSampler()));
    writer.finish();
  }

  /** After a mismatch the server discovers the tables, and retries if a column has widened. */
  private @Nullable Object decodeValue(Output output, @Nullable Object value) {
    try {
      return output.decodeValue(value, backend.getName());
    } catch (MismatchException mismatch) {
      StoredColumn column = output.storedColumn();
      if (value != null && column != null && column.schemaKey() != null) {
        backend
            .getSampler()
            .addValues(column.schemaKey(), Map.of(column.property(), List.of(value)));
      }
      throw mismatch;
    }
  }
}
