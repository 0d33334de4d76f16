package dev.shunter.neo4jplugin;

import dev.shunter.neo4jplugin.ElementChange.Kind;
import dev.shunter.neo4jplugin.ElementChange.Topology;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.neo4j.graphdb.Entity;
import org.neo4j.graphdb.Node;
import org.neo4j.graphdb.NotFoundException;
import org.neo4j.graphdb.Relationship;
import org.neo4j.graphdb.Transaction;

/**
 * The element that had an id in an earlier state, and everything that elements with this id have
 * held since. Neo4j reuses the ids of deleted elements.
 */
@SuppressWarnings("removal")
final class ElementState {
  final long id;
  final Set<String> labels = new HashSet<>();
  final Map<String, @Nullable Object> properties = new HashMap<>();

  /** Null for a node, and for a relationship that did not exist. */
  @Nullable Topology topology;

  final Set<String> allLabels = new HashSet<>();
  final Map<String, Set<Object>> allValues = new HashMap<>();
  final Set<Topology> allTopologies = new HashSet<>();

  private ElementState(long id) {
    this.id = id;
  }

  /** Reads the element, and then undoes its changes after {@code sequence}. */
  static ElementState readState(
      Transaction transaction,
      ChangeLog log,
      boolean isNode,
      long id,
      String[] propertyNames,
      long sequence) {
    ElementState state = new ElementState(id);
    try {
      state.readEntity(
          isNode ? transaction.getNodeById(id) : transaction.getRelationshipById(id),
          propertyNames);
    } catch (NotFoundException exception) {
      // The log has its deletion, or its pending creation.
    }
    for (ElementChange change = log.findLatestChange(isNode, id);
        change != null && change.sequence > sequence;
        change = change.previous) {
      state.undoChange(change);
    }
    return state;
  }

  static @Nullable Topology findTopology(Entity entity) {
    return entity instanceof Relationship relationship
        ? new Topology(
            relationship.getType().name(),
            relationship.getStartNodeId(),
            relationship.getEndNodeId())
        : null;
  }

  private void readEntity(Entity entity, String[] propertyNames) {
    setTopology(findTopology(entity));
    if (entity instanceof Node node) {
      node.getLabels().forEach(label -> setLabel(label.name(), true));
    }
    entity.getProperties(propertyNames).forEach(this::setProperty);
  }

  private void undoChange(ElementChange change) {
    if (change.kind != Kind.UPDATE) {
      labels.clear();
      properties.clear();
      setTopology(change.kind == Kind.DELETION ? change.topology : null);
    }
    change.oldLabels.forEach(this::setLabel);
    change.oldProperties.forEach(this::setProperty);
  }

  private void setTopology(@Nullable Topology newTopology) {
    topology = newTopology;
    if (newTopology != null) {
      allTopologies.add(newTopology);
    }
  }

  private void setLabel(String name, boolean isPresent) {
    if (isPresent) {
      labels.add(name);
      allLabels.add(name);
    } else {
      labels.remove(name);
    }
  }

  private void setProperty(String name, @Nullable Object value) {
    properties.put(name, value);
    if (value != null) {
      allValues.computeIfAbsent(name, key -> new HashSet<>()).add(value);
    }
  }
}
