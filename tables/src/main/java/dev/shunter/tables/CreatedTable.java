package dev.shunter.tables;

import dev.shunter.sql.RelationName;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table.
 *
 * @param sequences the last number of each identity column. Versions share it, because a rollback
 *     does not return numbers.
 * @param origin the committed version of a saved table that this one is derived from
 * @param changedAt when its rows were committed, or null if the transaction has written them
 */
record CreatedTable(
    TableDefinition definition,
    List<Segment> segments,
    Map<String, Long> sequences,
    @Nullable StoredTable origin,
    @Nullable Instant changedAt) {
  CreatedTable(TableDefinition definition) {
    this(definition, List.of(), new HashMap<>(), null, null);
  }

  CreatedTable withSegments(List<Segment> newSegments) {
    return new CreatedTable(definition, List.copyOf(newSegments), sequences, origin, null);
  }

  CreatedTable withDefinition(TableDefinition newDefinition) {
    return new CreatedTable(newDefinition, segments, sequences, origin, changedAt);
  }

  /** Returns this table under a name that no committed version has. */
  CreatedTable withName(RelationName name) {
    return new CreatedTable(definition.withName(name), segments, sequences, null, changedAt);
  }

  CreatedTable withNewSequences() {
    return new CreatedTable(definition, segments, new HashMap<>(), origin, changedAt);
  }

  /** Returns the rows that are in no file. */
  List<LocalSegment> listLocalSegments() {
    return segments.stream()
        .filter(LocalSegment.class::isInstance)
        .map(LocalSegment.class::cast)
        .toList();
  }

  TableHandle createHandle() {
    return TableHandle.create(definition, Segment.countRows(segments));
  }
}
