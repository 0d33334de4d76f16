package dev.shunter.connector.lake.parquet;

import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.shunter.core.error.SqlState;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the nodes of one file's schema that store the fields of a table's schema. Immutable. */
final class FieldResolver {
  private final ParquetFile file;

  /** Has an entry only for a group whose children have field ids. */
  private final Map<SchemaNode, Map<Integer, SchemaNode>> childrenByFieldId =
      new IdentityHashMap<>(2);

  /** Takes the {@code elements} from which {@code root} was built, in depth-first order. */
  FieldResolver(ParquetFile file, GroupNode root, List<SchemaElement> elements) {
    this.file = file;
    indexChildren(root, elements.listIterator(1));
  }

  boolean hasFieldIds() {
    return !childrenByFieldId.isEmpty();
  }

  /** Returns the child of {@code parent} that stores {@code field}, or null if there is none. */
  @Nullable SchemaNode findChild(GroupNode parent, FieldSchema field) {
    FieldSchema.Identity identity = field.identity();
    Map<Integer, SchemaNode> children = childrenByFieldId.get(parent);
    if (identity.fieldId() != null && children != null) {
      return children.get(identity.fieldId());
    }
    List<String> names = identity.storedNames();
    if (names == null) {
      throw file.createFailure(
          SqlState.FDW_ERROR, "it has no field ids, and its table has no name mapping", null);
    }
    for (SchemaNode child : parent.children()) {
      if (names.contains(child.name())) {
        return child;
      }
    }
    List<SchemaNode> matches =
        parent.children().stream()
            .filter(
                child ->
                    identity.ignoresCase()
                        && names.stream().anyMatch(child.name()::equalsIgnoreCase))
            .toList();
    if (matches.size() > 1) {
      throw file.createFailure(
          SqlState.FDW_INVALID_DATA_TYPE,
          "the fields \"%s\" and \"%s\" both match \"%s\" of its table"
              .formatted(matches.getFirst().name(), matches.getLast().name(), field.name()),
          null);
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  private void indexChildren(GroupNode parent, Iterator<SchemaElement> elements) {
    for (SchemaNode child : parent.children()) {
      if (elements.next().fieldId() instanceof Integer fieldId && fieldId >= 0) {
        childrenByFieldId.computeIfAbsent(parent, _ -> new HashMap<>()).put(fieldId, child);
      }
      if (child instanceof GroupNode group) {
        indexChildren(group, elements);
      }
    }
  }
}
