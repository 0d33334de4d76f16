package dev.shunter.neo4jplugin;

import dev.shunter.neo4jplugin.ElementChange.Kind;
import dev.shunter.neo4jplugin.ElementChange.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.eclipse.collections.impl.set.mutable.primitive.LongHashSet;
import org.neo4j.graphdb.Node;
import org.neo4j.graphdb.NotFoundException;
import org.neo4j.graphdb.Relationship;
import org.neo4j.graphdb.RelationshipType;
import org.neo4j.graphdb.ResourceIterable;
import org.neo4j.graphdb.Transaction;

/** Collects the ids of the elements whose rows may differ from those of an earlier state. */
@SuppressWarnings("removal")
final class ChangedRowFinder {
  private final Transaction transaction;
  private final ChangeLog log;
  private final TablePattern table;
  private final long fromSequence;
  private final LongHashSet rowIds = new LongHashSet();

  /** The nodes all of whose relationships count as changed. */
  private final Set<Long> endpointIds = new HashSet<>();

  ChangedRowFinder(Transaction transaction, ChangeLog log, TablePattern table, long fromSequence) {
    this.transaction = transaction;
    this.log = log;
    this.table = table;
    this.fromSequence = fromSequence;
  }

  void addChangesUpTo(long toSequence) {
    for (ElementChange change : log.listChangesAfter(fromSequence)) {
      if (change.sequence > toSequence) {
        continue;
      }
      if (change.topology == null ? table.isNode() : hasTableType(change.topology)) {
        if (change.affectsRow(true, table.entityNames())) {
          rowIds.add(change.id);
        }
      } else if (change.topology == null && change.affectsRow(false, table.endpointNames())) {
        endpointIds.add(change.id);
      }
    }
  }

  /**
   * Adds the nodes whose degree may have reached {@code denseNodeThreshold}. Neo4j then relinks all
   * their relationships, and a concurrent traversal can miss some that did not change.
   */
  void addRelinkedNodes(int denseNodeThreshold) {
    Map<Long, Integer> degrees = new HashMap<>();
    for (long nodeId : countDegreeChanges().keySet()) {
      visitNode(nodeId, node -> degrees.put(nodeId, node.getDegree()));
    }
    // The counts must include every change that the degrees do.
    countDegreeChanges()
        .forEach(
            (nodeId, changeCount) -> {
              Integer degree = degrees.get(nodeId);
              if (degree != null && Math.abs(degree - denseNodeThreshold) <= changeCount) {
                endpointIds.add(nodeId);
              }
            });
  }

  LongStream streamRowIds(Runnable cancellationCheck) {
    if (!endpointIds.isEmpty()) {
      // A node is relinked only once, so one of the two traversals is complete.
      addCurrentRelationships();
      log.waitForPendingTransactions(cancellationCheck);
      addCurrentRelationships();
      for (ElementChange change : log.listChangesAfter(fromSequence)) {
        Topology topology = change.topology;
        if (topology != null
            && hasTableType(topology)
            && (endpointIds.contains(topology.startId())
                || endpointIds.contains(topology.endId()))) {
          rowIds.add(change.id);
        }
      }
    }
    return LongStream.of(rowIds.toSortedArray());
  }

  private boolean hasTableType(Topology topology) {
    return !table.isNode() && topology.type().equals(table.name());
  }

  private Map<Long, Integer> countDegreeChanges() {
    Map<Long, Integer> counts = new HashMap<>();
    for (ElementChange change : log.listChangesAfter(fromSequence)) {
      if (change.topology != null && change.kind != Kind.UPDATE) {
        for (long nodeId : List.of(change.topology.startId(), change.topology.endId())) {
          counts.merge(nodeId, 1, Integer::sum);
        }
      }
    }
    return counts;
  }

  private void addCurrentRelationships() {
    RelationshipType type = RelationshipType.withName(table.name());
    for (long nodeId : endpointIds) {
      visitNode(
          nodeId,
          node -> {
            try (ResourceIterable<Relationship> relationships = node.getRelationships(type)) {
              relationships.forEach(relationship -> rowIds.add(relationship.getId()));
            }
          });
    }
  }

  private void visitNode(long nodeId, Consumer<Node> visitor) {
    try {
      visitor.accept(transaction.getNodeById(nodeId));
    } catch (NotFoundException exception) {
      // The log has the deletions of all its relationships.
    }
  }
}
