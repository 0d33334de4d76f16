package dev.shunter.neo4jplugin;

import dev.shunter.neo4jplugin.ElementChange.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.neo4j.graphdb.Entity;
import org.neo4j.graphdb.Node;
import org.neo4j.graphdb.event.LabelEntry;
import org.neo4j.graphdb.event.PropertyEntry;
import org.neo4j.graphdb.event.TransactionData;
import org.neo4j.values.storable.Values;

/** Collects the changes of a committing transaction, up to a size limit. */
@SuppressWarnings("removal")
final class TransactionChanges {
  private static final int BYTE_COUNT_PER_ELEMENT = 160;
  private static final int BYTE_COUNT_PER_ENTRY = 100;

  private final Map<Long, ElementChange> nodes = new HashMap<>();
  private final Map<Long, ElementChange> relationships = new HashMap<>();
  private final long byteLimit;
  private long byteCount;

  TransactionChanges(long byteLimit) {
    this.byteLimit = byteLimit;
  }

  /** Returns false as soon as the changes exceed the limit. */
  boolean tryCollect(TransactionData data) {
    return tryAddAll(data.createdNodes(), node -> getChange(node, Kind.CREATION))
        && tryAddAll(data.deletedNodes(), node -> getChange(node, Kind.DELETION))
        && tryAddAll(data.createdRelationships(), entity -> getChange(entity, Kind.CREATION))
        && tryAddAll(data.deletedRelationships(), entity -> getChange(entity, Kind.DELETION))
        && tryAddAll(data.assignedLabels(), entry -> addLabel(entry, false))
        && tryAddAll(data.removedLabels(), entry -> addLabel(entry, true))
        && tryAddAll(data.assignedNodeProperties(), this::addProperty)
        && tryAddAll(data.removedNodeProperties(), this::addProperty)
        && tryAddAll(data.assignedRelationshipProperties(), this::addProperty)
        && tryAddAll(data.removedRelationshipProperties(), this::addProperty);
  }

  List<ElementChange> listChanges() {
    List<ElementChange> changes = new ArrayList<>(nodes.values());
    changes.addAll(relationships.values());
    return changes;
  }

  long getByteCount() {
    return byteCount;
  }

  private <T> boolean tryAddAll(Iterable<T> items, Consumer<T> adder) {
    for (T item : items) {
      adder.accept(item);
      if (byteCount > byteLimit) {
        return false;
      }
    }
    return true;
  }

  private void addLabel(LabelEntry entry, boolean wasPresent) {
    ElementChange change = getChange(entry.node(), Kind.UPDATE);
    if (change.kind != Kind.CREATION) {
      change.putOldLabel(entry.label().name(), wasPresent);
      byteCount += BYTE_COUNT_PER_ENTRY;
    }
  }

  private void addProperty(PropertyEntry<? extends Entity> entry) {
    ElementChange change = getChange(entry.entity(), Kind.UPDATE);
    if (change.kind != Kind.CREATION) {
      Object value = entry.previouslyCommittedValue();
      change.putOldProperty(entry.key(), value);
      byteCount += BYTE_COUNT_PER_ENTRY + (value == null ? 0 : estimateByteCount(value));
    }
  }

  /** Neo4j estimates an array of strings from its first element alone. */
  private static long estimateByteCount(Object value) {
    long sum = 0;
    for (Object element : value instanceof Object[] array ? array : new Object[] {value}) {
      sum += Values.of(element).estimatedHeapUsage();
    }
    return sum;
  }

  private ElementChange getChange(Entity entity, Kind kindIfAbsent) {
    return (entity instanceof Node ? nodes : relationships)
        .computeIfAbsent(
            entity.getId(),
            id -> {
              byteCount += BYTE_COUNT_PER_ELEMENT;
              return new ElementChange(id, kindIfAbsent, ElementState.findTopology(entity));
            });
  }
}
