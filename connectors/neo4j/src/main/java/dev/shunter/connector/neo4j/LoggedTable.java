package dev.shunter.connector.neo4j;

import dev.shunter.connector.neo4j.bolt.BoltConnection.Request;
import dev.shunter.connector.neo4j.schema.GraphTable.StoredColumn;
import dev.shunter.connector.neo4j.schema.Source;
import dev.shunter.connector.neo4j.schema.TableDeclaration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some columns of a table, in the form that the plugin's procedures take. */
final class LoggedTable {
  /**
   * A row that may have changed. Its lists omit the column of the row id.
   *
   * @param values null if the row did not exist at the requested position
   * @param valueLists for an old row, all non-null values that each column has had since
   */
  record ChangedRow(long id, @Nullable List<?> values, @Nullable List<?> valueLists) {}

  /** A call of a procedure, whose rows are valid only if it ends {@link #isComplete}. */
  static final class Call {
    private final Request request;
    private boolean isComplete;

    private Call(String text, Map<String, ?> parameters, Consumer<ChangedRow> consumer) {
      request =
          new Request(
              text,
              parameters,
              null,
              (record, _) -> {
                if (record.getFirst() instanceof Long id) {
                  consumer.accept(
                      new ChangedRow(id, (List<?>) record.get(1), (List<?>) record.get(2)));
                } else {
                  isComplete = true;
                }
              });
    }

    Request getRequest() {
      return request;
    }

    boolean isComplete() {
      return isComplete;
    }
  }

  private final TableDeclaration declaration;
  private final List<StoredColumn> columns;

  LoggedTable(TableDeclaration declaration, List<StoredColumn> columns) {
    this.declaration = declaration;
    this.columns = columns.stream().filter(column -> !column.isRowId()).toList();
  }

  /** Reads the rows that may have changed since {@code position}, as they were at it. */
  Call createOldRowsCall(LogPosition position, Consumer<ChangedRow> consumer) {
    return new Call(
        "CALL shunter.readOldRows($table, $sequence, $signature)",
        createParameters(position),
        consumer);
  }

  /** Reads the rows that may differ between two positions, as they were at {@code to}. */
  Call createNewRowsCall(LogPosition from, LogPosition to, Consumer<ChangedRow> consumer) {
    Map<String, @Nullable Object> parameters = createParameters(from);
    parameters.put("laterSequence", to.sequence());
    return new Call(
        "CALL shunter.readNewRows($table, $sequence, $signature, $laterSequence)",
        parameters,
        consumer);
  }

  /** Returns a mutable map, which also has the parameters of {@link RowIdentity#CHECKED}. */
  Map<String, @Nullable Object> createParameters(LogPosition position) {
    Map<String, @Nullable Object> table = new HashMap<>();
    table.put("isNode", declaration.isNode(Source.ENTITY));
    table.put("name", declaration.getName(Source.ENTITY));
    table.put("excludedLabel", declaration.excludedLabel());
    table.put("startLabel", declaration.startLabel());
    table.put("endLabel", declaration.endLabel());
    table.put("entityNames", listNames(true, declaration.label(), declaration.excludedLabel()));
    table.put("endpointNames", listNames(false, declaration.startLabel(), declaration.endLabel()));
    table.put(
        "columns",
        columns.stream()
            .map(
                column ->
                    Arrays.asList(
                        column.source().name(), column.isElementId() ? null : column.property()))
            .toList());
    return new HashMap<>(
        Map.of("table", table, "sequence", position.sequence(), "signature", position.signature()));
  }

  /** Returns the labels and properties that a row depends on, of its element or its endpoints. */
  private List<String> listNames(
      boolean isEntity, @Nullable String firstLabel, @Nullable String secondLabel) {
    return Stream.concat(
            Stream.concat(Stream.ofNullable(firstLabel), Stream.ofNullable(secondLabel)),
            columns.stream()
                .filter(column -> (column.source() == Source.ENTITY) == isEntity)
                .filter(column -> !column.isElementId())
                .map(StoredColumn::property))
        .toList();
  }
}
