package dev.shunter.connector.lake;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PlanNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Follows the first column of a table by barriers and loads, as the store of copies does. */
final class TableMirror {
  private final CopySource source;
  private final PlanNode.Scan scan;
  private final Map<Object, List<Object>> valuesByPart = new HashMap<>();

  TableMirror(Connector connector, String tableName) {
    source = connector.findCopySource();
    scan = LakeFixture.createScan(connector, tableName);
  }

  /** Returns null if the barrier omits the table. */
  TableState.Parts readState(Object partitions) {
    CopySource.Scope scope = new CopySource.Scope(scan.table(), partitions);
    return (TableState.Parts) source.readBarrier(Set.of(scope), createDeadline()).get(scope);
  }

  /** Moves to the current state, and returns the number of parts that it has loaded. */
  int refreshParts() {
    Set<?> parts = readState(null).parts();
    Set<?> decodedParts = encodeAndDecode(valuesByPart.keySet());
    valuesByPart.keySet().retainAll(parts);
    Set<?> addedParts = Set.copyOf(Sets.difference(parts, valuesByPart.keySet()));
    assertThat(Set.copyOf(Sets.difference(parts, decodedParts)))
        .as("the parts that a planner with decoded ones would load")
        .isEqualTo(addedParts);
    addedParts.forEach(part -> valuesByPart.put(part, new ArrayList<>()));
    source.loadParts(
        scan,
        addedParts,
        createDeadline(),
        (part, batch) -> {
          for (int row = 0; row < batch.rowCount(); row++) {
            valuesByPart.get(part).add(batch.getColumn(0).getValue(row));
          }
        });
    return addedParts.size();
  }

  private Set<?> encodeAndDecode(Set<?> parts) {
    return parts.stream()
        .map(source::encodePart)
        .map(source::decodePart)
        .collect(Collectors.toSet());
  }

  List<Object> listValues() {
    return valuesByPart.values().stream().flatMap(List::stream).sorted().toList();
  }

  static long createDeadline() {
    return LakeFixture.createOptions(false).deadlineNanos();
  }
}
