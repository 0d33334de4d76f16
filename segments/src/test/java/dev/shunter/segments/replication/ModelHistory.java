package dev.shunter.segments.replication;

import com.google.common.collect.Maps;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Every state of two tables of {@code (id, status, weight)}, with transactions across both. */
final class ModelHistory {
  static final List<Table> TABLES = List.of(createTable("a"), createTable("b"));
  static final int ID_COUNT = 12;
  static final int STATUS_COUNT = 3;
  static final int PARTITION_WIDTH = 4;

  /** Immutable rows of one partition. {@code serial} never recurs. */
  record Part(long serial, Table table, long partition, List<List<Long>> rows) {}

  /**
   * @param changes those since the previous state; null if the feed has lost them
   * @param isRevoked whether the table's statements fail
   * @param arePartsDenied whether reads of its parts fail, which no barrier shows
   */
  record TableRows(
      List<Part> parts, List<RowChange> changes, boolean isRevoked, boolean arePartsDenied) {
    Stream<List<Long>> streamRows() {
      return parts.stream().flatMap(part -> part.rows.stream());
    }
  }

  private final SplittableRandom random;
  private final List<Map<Table, TableRows>> states = new ArrayList<>();
  private final List<Part> allParts = new ArrayList<>();

  ModelHistory(SplittableRandom random) {
    this.random = random;
    states.add(Maps.toMap(TABLES, _ -> new TableRows(List.of(), List.of(), false, false)));
    for (long id = 0; id < ID_COUNT; id++) {
      writeRows(TABLES, id);
    }
  }

  int getLastIndex() {
    return states.size() - 1;
  }

  Part getPart(long serial) {
    return allParts.get((int) serial);
  }

  TableRows getRows(Table table, int stateIndex) {
    return states.get(stateIndex).get(table);
  }

  /** Inserts, updates, moves or deletes the row {@code id} of {@code tables} in one transaction. */
  void writeRows(List<Table> tables, long id) {
    commitState(tables, (table, old) -> writeRow(table, old, id));
  }

  /** Inserts {@code rowCount} rows with new ids and a status that no other row has. */
  void insertRows(Table table, int rowCount) {
    List<List<Long>> rows =
        LongStream.range(ID_COUNT, ID_COUNT + rowCount)
            .mapToObj(id -> List.of(id, (long) STATUS_COUNT, random.nextLong()))
            .toList();
    commitState(
        List.of(table),
        (_, old) -> {
          List<Part> parts = new ArrayList<>(old.parts);
          addPart(table, parts, rows);
          return new TableRows(
              parts,
              rows.stream().map(row -> new RowChange(null, List.copyOf(row))).toList(),
              old.isRevoked,
              old.arePartsDenied);
        });
  }

  /** As {@link #writeRows}, but the feed never reports it. */
  void writeInFeedGap(Table table, long id) {
    commitState(
        List.of(table),
        (_, old) ->
            new TableRows(writeRow(table, old, id).parts, null, old.isRevoked, old.arePartsDenied));
  }

  void mergeParts(Table table, long partition) {
    commitState(
        List.of(table),
        (_, old) -> {
          List<Part> parts = new ArrayList<>(old.parts);
          parts.removeIf(part -> part.partition == partition);
          addPart(
              table,
              parts,
              old.streamRows()
                  .filter(row -> row.getFirst() / PARTITION_WIDTH == partition)
                  .toList());
          return new TableRows(parts, List.of(), old.isRevoked, old.arePartsDenied);
        });
  }

  void setRights(Table table, boolean isRevoked, boolean arePartsDenied) {
    commitState(
        List.of(table), (_, old) -> new TableRows(old.parts, List.of(), isRevoked, arePartsDenied));
  }

  private void commitState(List<Table> tables, BiFunction<Table, TableRows, TableRows> change) {
    Map<Table, TableRows> state = new HashMap<>();
    for (Table table : TABLES) {
      TableRows old = states.getLast().get(table);
      state.put(
          table,
          tables.contains(table)
              ? change.apply(table, old)
              : new TableRows(old.parts, List.of(), old.isRevoked, old.arePartsDenied));
    }
    states.add(state);
  }

  private TableRows writeRow(Table table, TableRows old, long id) {
    List<Part> parts = new ArrayList<>(old.parts);
    Part oldPart =
        parts.stream()
            .filter(part -> part.rows.stream().anyMatch(row -> row.getFirst() == id))
            .findAny()
            .orElse(null);
    long otherId = random.nextInt(ID_COUNT);
    boolean isMove =
        oldPart != null && old.streamRows().noneMatch(row -> row.getFirst() == otherId);
    List<Long> newRow =
        oldPart != null && random.nextInt(5) == 0
            ? null
            : List.of(isMove ? otherId : id, random.nextLong(STATUS_COUNT), (long) states.size());
    if (oldPart != null) {
      parts.remove(oldPart);
      addPart(table, parts, oldPart.rows.stream().filter(row -> row.getFirst() != id).toList());
    }
    if (newRow != null) {
      addPart(table, parts, List.of(newRow));
    }
    RowChange change =
        new RowChange(
            oldPart == null ? null : List.of(id), newRow == null ? null : List.copyOf(newRow));
    return new TableRows(parts, List.of(change), old.isRevoked, old.arePartsDenied);
  }

  private void addPart(Table table, List<Part> parts, List<List<Long>> rows) {
    if (!rows.isEmpty()) {
      allParts.add(
          new Part(allParts.size(), table, rows.getFirst().getFirst() / PARTITION_WIDTH, rows));
      parts.add(allParts.getLast());
    }
  }

  private static Table createTable(String name) {
    return new Table(
        ModelBackend.NAME,
        "s",
        name,
        Stream.of("id", "status", "weight")
            .map(column -> new TableColumn(column, Type.BIGINT, false))
            .toList(),
        List.of(0),
        List.of(),
        null);
  }
}
