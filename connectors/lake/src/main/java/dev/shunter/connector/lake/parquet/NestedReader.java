package dev.shunter.connector.lake.parquet;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assembles nested values from repetition and definition levels. A list of primitives becomes an
 * array, and any other list, struct or map becomes jsonb.
 */
final class NestedReader implements ColumnReader {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final SchemaNode field;
  private final Type type;
  private final Map<SchemaNode, List<Leaf>> leavesByNode = new IdentityHashMap<>();
  private int nextRow;

  /** The position in the level and value stream of one leaf column. */
  private static final class Leaf {
    private final PageCursor cursor;
    private final ValueDecoder decoder;
    private int valueIndex;

    Leaf(PageCursor cursor, ValueDecoder decoder) {
      this.cursor = cursor;
      this.decoder = decoder;
    }

    boolean isDefined(SchemaNode node) {
      int[] levels = cursor.seekValue(valueIndex).definitionLevels();
      return levels == null
          || levels[valueIndex - cursor.getPageStart()] >= node.maxDefinitionLevel();
    }

    boolean isRepeating(SchemaNode node) {
      return valueIndex < cursor.getValueCount()
          && cursor.seekValue(valueIndex).repetitionLevels()[valueIndex - cursor.getPageStart()]
              == node.maxRepetitionLevel();
    }

    @Nullable Object takeValue() {
      Page page = cursor.seekValue(valueIndex);
      return decoder.decodeValue(page, valueIndex++ - cursor.getPageStart());
    }
  }

  NestedReader(SchemaNode field, Type type, List<PageCursor> cursors, List<ValueDecoder> decoders) {
    this.field = field;
    this.type = type;
    assignLeaves(
        field,
        IntStream.range(0, cursors.size())
            .mapToObj(index -> new Leaf(cursors.get(index), decoders.get(index)))
            .iterator());
  }

  static Type getType(SchemaNode field, List<ValueDecoder> decoders) {
    SchemaNode element = field;
    if (field instanceof GroupNode group && group.isList()) {
      SchemaNode repeated = group.children().getFirst();
      element =
          isElementWrapper(group, repeated)
              ? ((GroupNode) repeated).children().getFirst()
              : repeated;
    }
    if (!(element instanceof PrimitiveNode) || element.maxRepetitionLevel() != 1) {
      return Type.JSONB;
    }
    Type elementType = decoders.getFirst().type();
    return Type.createArray(elementType.kind() == TypeKind.UNKNOWN ? Type.TEXT : elementType);
  }

  /** Returns the names of all struct members within {@code node}. */
  static Stream<String> streamMemberNames(SchemaNode node) {
    if (!(node instanceof GroupNode group)) {
      return Stream.empty();
    }
    boolean isStruct = !group.isList() && !group.isMap();
    List<SchemaNode> children =
        !isStruct
                && group.children().getFirst() instanceof GroupNode wrapper
                && (group.isMap() || isElementWrapper(group, wrapper))
            ? wrapper.children()
            : group.children();
    return Stream.concat(
        isStruct ? children.stream().map(SchemaNode::name) : Stream.empty(),
        children.stream().flatMap(NestedReader::streamMemberNames));
  }

  @Override
  public Vector readRows(int[] rows, int rowCount) {
    VectorBuilder output = new VectorBuilder(type, rowCount);
    for (int position = 0; position < rowCount; position++) {
      Object value = null;
      for (; nextRow <= rows[position]; nextRow++) {
        value = readField(field);
      }
      output.appendValue(
          value == null || type.kind() == TypeKind.ARRAY ? value : formatJsonb(value));
    }
    return output.build();
  }

  private static Object formatJsonb(Object value) {
    try {
      return TextCodec.parse(Type.JSONB, JSON.writeValueAsString(value), ZoneOffset.UTC);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Leaf> assignLeaves(SchemaNode node, Iterator<Leaf> unassignedLeaves) {
    List<Leaf> leaves = new ArrayList<>();
    if (node instanceof GroupNode group) {
      group.children().forEach(child -> leaves.addAll(assignLeaves(child, unassignedLeaves)));
    } else {
      leaves.add(unassignedLeaves.next());
    }
    leavesByNode.put(node, leaves);
    return leaves;
  }

  private @Nullable Object readField(SchemaNode node) {
    if (node.repetitionType() == RepetitionType.REPEATED) {
      List<@Nullable Object> elements = new ArrayList<>();
      readRepetitions(node, () -> elements.add(readInstance(node)));
      return elements;
    }
    return skipIfUndefined(node) ? null : readInstance(node);
  }

  private void readRepetitions(SchemaNode node, Runnable instanceReader) {
    if (!skipIfUndefined(node)) {
      do {
        instanceReader.run();
      } while (getLeaves(node).getFirst().isRepeating(node));
    }
  }

  /** Reads one occurrence of a node that is known to be present. */
  private @Nullable Object readInstance(SchemaNode node) {
    if (!(node instanceof GroupNode group)) {
      Leaf leaf = getLeaves(node).getFirst();
      Object value = leaf.takeValue();
      return value == null || type.kind() == TypeKind.ARRAY
          ? value
          : convertToJson(leaf.decoder.type(), value);
    }
    SchemaNode firstChild = group.children().getFirst();
    if (group.isList()) {
      boolean isWrapped = isElementWrapper(group, firstChild);
      List<@Nullable Object> elements = new ArrayList<>();
      readRepetitions(
          firstChild,
          () ->
              elements.add(
                  isWrapped
                      ? readField(((GroupNode) firstChild).children().getFirst())
                      : readInstance(firstChild)));
      return elements;
    }
    Map<String, @Nullable Object> members = new LinkedHashMap<>();
    if (group.isMap() && firstChild instanceof GroupNode entry) {
      readRepetitions(
          entry,
          () ->
              members.put(
                  String.valueOf(readField(entry.children().getFirst())),
                  entry.children().size() > 1 ? readField(entry.children().get(1)) : null));
    } else {
      group.children().forEach(child -> members.put(child.name(), readField(child)));
    }
    return members;
  }

  private boolean skipIfUndefined(SchemaNode node) {
    List<Leaf> leaves = getLeaves(node);
    if (leaves.getFirst().isDefined(node)) {
      return false;
    }
    leaves.forEach(leaf -> leaf.valueIndex++);
    return true;
  }

  private List<Leaf> getLeaves(SchemaNode node) {
    return requireNonNull(leavesByNode.get(node));
  }

  /** Distinguishes the standard three-level list from the older two-level forms. */
  private static boolean isElementWrapper(GroupNode list, SchemaNode repeated) {
    return repeated instanceof GroupNode group
        && group.children().size() == 1
        && group.children().getFirst().repetitionType() != RepetitionType.REPEATED
        && !group.name().equals("array")
        && !group.name().equals(list.name() + "_tuple");
  }

  /** Converts a primitive as {@code to_jsonb} does. */
  private static Object convertToJson(Type valueType, Object value) {
    String text = TextCodec.format(valueType, value, ZoneOffset.UTC);
    return switch (valueType.kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT -> value;
      case NUMERIC, JSON -> new RawValue(text);
      case REAL, DOUBLE -> Double.isFinite((Double) value) ? new RawValue(text) : text;
      case TIMESTAMP -> text.replaceFirst(" ", "T");
      case TIMESTAMPTZ -> text.replaceFirst(" ", "T").replace("+00", "+00:00");
      default -> text;
    };
  }
}
