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
import dev.shunter.connector.lake.parquet.FieldSchema.Shape;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assembles nested values from repetition and definition levels. A list of primitives becomes an
 * array, and any other list, struct or map becomes jsonb.
 */
final class NestedReader implements ColumnReader {
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The kinds whose stored values can have nanoseconds, which their text omits. */
  private static final Set<TypeKind> TRUNCATED_KINDS =
      EnumSet.of(TypeKind.TIME, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  private final FileColumn column;
  private final Type type;
  private final ValueReader rowReader;
  private final Map<SchemaNode, List<Leaf>> leavesByNode = new IdentityHashMap<>();
  private int nextRow;

  /** Consumes the next value of a node. */
  private interface ValueReader {
    @Nullable Object readValue();
  }

  /** The position in the level and value stream of one leaf column. */
  private static final class Leaf {
    private final PageCursor cursor;
    private final ValueDecoder decoder;

    /** One list for each map key that contains this leaf, which receives the stored values. */
    private final List<List<@Nullable Object>> keyRecorders = new ArrayList<>();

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
      int index = valueIndex++ - cursor.getPageStart();
      Object value = decoder.decodeValue(page, index);
      for (List<@Nullable Object> recorder : keyRecorders) {
        recorder.add(
            switch (page) {
              case Page.LongPage longs -> longs.get(index);
              case Page.ByteArrayPage bytes -> ByteBuffer.wrap(bytes.get(index));
              default -> value;
            });
      }
      return value;
    }
  }

  /** With a {@code schema}, jsonb values have its members and types instead of the file's. */
  NestedReader(
      FileColumn column,
      SchemaNode field,
      @Nullable FieldSchema schema,
      List<PageCursor> cursors,
      List<ValueDecoder> decoders) {
    this.column = column;
    type = column.getType();
    assignLeaves(
        field,
        IntStream.range(0, cursors.size())
            .mapToObj(index -> new Leaf(cursors.get(index), decoders.get(index)))
            .iterator());
    rowReader = createFieldReader(field, schema);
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
    return Type.createArray(decoders.getFirst().type());
  }

  @Override
  public Vector readRows(int[] rows, int rowCount) {
    VectorBuilder output = new VectorBuilder(type, rowCount);
    for (int position = 0; position < rowCount; position++) {
      Object value = null;
      for (; nextRow <= rows[position]; nextRow++) {
        value = rowReader.readValue();
      }
      output.appendValue(
          value == null || type.kind() == TypeKind.ARRAY ? value : formatJsonb(value));
    }
    return output.build();
  }

  private static String formatJsonb(Object value) {
    try {
      return (String) TextCodec.parse(Type.JSONB, JSON.writeValueAsString(value), ZoneOffset.UTC);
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

  private ValueReader createFieldReader(SchemaNode node, @Nullable FieldSchema schema) {
    if (node.repetitionType() == RepetitionType.REPEATED) {
      return createListReader(
          node, createInstanceReader(node, getChildSchema(schema, Shape.LIST, 0)));
    }
    ValueReader instanceReader = createInstanceReader(node, schema);
    return () -> skipIfUndefined(node) ? null : instanceReader.readValue();
  }

  /** Returns a reader of one occurrence of a node that is known to be present. */
  private ValueReader createInstanceReader(SchemaNode node, @Nullable FieldSchema schema) {
    if (!(node instanceof GroupNode group)) {
      return createLeafReader(getLeaves(node).getFirst(), schema);
    }
    SchemaNode firstChild = group.children().getFirst();
    if (group.isList()) {
      FieldSchema element = getChildSchema(schema, Shape.LIST, 0);
      return createListReader(
          firstChild,
          isElementWrapper(group, firstChild)
              ? createFieldReader(((GroupNode) firstChild).children().getFirst(), element)
              : createInstanceReader(firstChild, element));
    }
    return group.isMap() && firstChild instanceof GroupNode entry
        ? createMapReader(entry, schema)
        : createStructReader(group, schema);
  }

  private ValueReader createLeafReader(Leaf leaf, @Nullable FieldSchema schema) {
    Type storedType = leaf.decoder.type();
    if (type.kind() == TypeKind.ARRAY || storedType.kind() == TypeKind.UNKNOWN) {
      return leaf::takeValue;
    }
    requireShape(schema, Shape.PRIMITIVE);
    ValuePromotion promotion =
        ValuePromotion.createPromotion(storedType, schema == null ? storedType : schema.type());
    return () ->
        convertToJson(
            promotion.type(), promotion.function().apply(requireNonNull(leaf.takeValue())));
  }

  private ValueReader createListReader(SchemaNode repeated, ValueReader elementReader) {
    return () -> {
      List<@Nullable Object> elements = new ArrayList<>();
      readRepetitions(repeated, () -> elements.add(elementReader.readValue()));
      return elements;
    };
  }

  /** The last value of a repeated key counts, as the format specifies. */
  private ValueReader createMapReader(GroupNode entry, @Nullable FieldSchema schema) {
    SchemaNode keyNode = entry.children().getFirst();
    ValueReader keyReader = createFieldReader(keyNode, getChildSchema(schema, Shape.MAP, 0));
    ValueReader valueReader =
        entry.children().size() > 1
            ? createFieldReader(entry.children().get(1), getChildSchema(schema, Shape.MAP, 1))
            : () -> null;
    boolean canKeysCollide =
        keyNode instanceof GroupNode
            || TRUNCATED_KINDS.contains(getLeaves(keyNode).getFirst().decoder.type().kind());
    List<@Nullable Object> storedKey = new ArrayList<>();
    if (canKeysCollide) {
      getLeaves(keyNode).forEach(leaf -> leaf.keyRecorders.add(storedKey));
    }
    return () -> {
      Map<String, @Nullable Object> members = new LinkedHashMap<>();
      Map<String, List<@Nullable Object>> storedKeysByText = new HashMap<>();
      readRepetitions(
          entry,
          () -> {
            storedKey.clear();
            String key = formatKey(keyReader.readValue());
            if (canKeysCollide
                && !storedKeysByText
                    .computeIfAbsent(key, _ -> new ArrayList<>(storedKey))
                    .equals(storedKey)) {
              throw column.createTypeFailure("two keys of a map have the text " + key, null);
            }
            members.put(key, valueReader.readValue());
          });
      return members;
    };
  }

  private ValueReader createStructReader(GroupNode struct, @Nullable FieldSchema schema) {
    requireShape(schema, Shape.STRUCT);
    Map<SchemaNode, FieldSchema> membersByNode = new IdentityHashMap<>();
    Map<String, @Nullable Object> absentMembers = new LinkedHashMap<>();
    for (FieldSchema member : schema == null ? List.<FieldSchema>of() : schema.children()) {
      if (column.getFile().getResolver().findChild(struct, member) instanceof SchemaNode child) {
        membersByNode.put(child, member);
      } else {
        absentMembers.put(
            member.name(),
            member.defaultValue() instanceof Object value
                ? convertToJson(member.type(), value)
                : null);
      }
    }
    List<Consumer<Map<String, @Nullable Object>>> memberReaders = new ArrayList<>();
    for (SchemaNode child : struct.children()) {
      FieldSchema member = membersByNode.get(child);
      ValueReader reader = createFieldReader(child, member);
      String name = member == null ? child.name() : member.name();
      // A dropped member is consumed too, because its levels position the enclosing nodes.
      memberReaders.add(
          schema != null && member == null
              ? _ -> reader.readValue()
              : members -> members.put(name, reader.readValue()));
    }
    return () -> {
      Map<String, @Nullable Object> members = new LinkedHashMap<>(absentMembers);
      memberReaders.forEach(reader -> reader.accept(members));
      return members;
    };
  }

  private @Nullable FieldSchema getChildSchema(
      @Nullable FieldSchema schema, Shape storedShape, int childIndex) {
    requireShape(schema, storedShape);
    return schema == null ? null : schema.children().get(childIndex);
  }

  private void requireShape(@Nullable FieldSchema schema, Shape storedShape) {
    if (schema != null && schema.shape() != storedShape) {
      throw column.createTypeFailure(
          "\"%s\" is a %s in the table and a %s in the file"
              .formatted(schema.name(), schema.shape(), storedShape),
          null);
    }
  }

  private static String formatKey(@Nullable Object key) {
    return switch (key) {
      case RawValue raw -> raw.rawValue().toString();
      case Map<?, ?> members -> formatJsonb(members);
      case List<?> elements -> formatJsonb(elements);
      case null, default -> String.valueOf(key);
    };
  }

  private void readRepetitions(SchemaNode node, Runnable instanceReader) {
    if (!skipIfUndefined(node)) {
      do {
        instanceReader.run();
      } while (getLeaves(node).getFirst().isRepeating(node));
    }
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
