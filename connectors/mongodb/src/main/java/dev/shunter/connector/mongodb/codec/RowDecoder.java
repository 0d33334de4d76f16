package dev.shunter.connector.mongodb.codec;

import dev.shunter.connector.mongodb.schema.BsonTypes;
import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.connector.mongodb.schema.Field.Encoding;
import dev.shunter.core.conversion.Bytes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import dev.shunter.core.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.bson.BsonNull;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the bytes of documents into vectors. The usual values go straight from the bytes, without
 * an object for a field's name or value. Immutable.
 */
public final class RowDecoder {
  private static final long MAXIMUM_MILLISECONDS =
      Long.MAX_VALUE / ValueConverter.MICROSECONDS_PER_MILLISECOND;

  /** A field name in the tree of all paths. */
  private record PathNode(
      String name, byte[] nameBytes, List<Integer> columns, List<PathNode> children) {
    PathNode(String name) {
      this(name, name.getBytes(StandardCharsets.UTF_8), new ArrayList<>(), new ArrayList<>());
    }

    @Nullable PathNode findChild(byte[] bytes, int start, int end) {
      for (PathNode child : children) {
        if (Arrays.equals(child.nameBytes, 0, child.nameBytes.length, bytes, start, end)) {
          return child;
        }
      }
      return null;
    }

    PathNode addChild(String childName) {
      PathNode child = new PathNode(childName);
      PathNode existing = findChild(child.nameBytes, 0, child.nameBytes.length);
      if (existing == null) {
        children.add(child);
      }
      return existing == null ? child : existing;
    }

    int findFirstColumn() {
      return columns.isEmpty() ? children.getFirst().findFirstColumn() : columns.getFirst();
    }
  }

  private final String backend;
  private final List<Field> fields;
  private final List<Type> types;
  private final PathNode root = new PathNode("");

  public RowDecoder(String backend, List<Field> fields) {
    this.backend = backend;
    this.fields = fields;
    types = fields.stream().map(Field::type).toList();
    for (int column = 0; column < fields.size(); column++) {
      PathNode node = root;
      for (String name : fields.get(column).splitPath()) {
        node = node.addChild(name);
      }
      node.columns.add(column);
    }
  }

  public Writer createWriter(BatchSink sink) {
    return new Writer(new BatchWriter(types, sink));
  }

  /** Decodes the documents of one result. Not thread-safe. */
  public final class Writer {
    private final BatchWriter output;
    private final boolean[] isWritten = new boolean[fields.size()];
    private boolean hasUnreadField;

    private Writer(BatchWriter output) {
      this.output = output;
    }

    /** Returns whether {@code document} has a field that no column reads. */
    public boolean writeDocument(RawBsonDocument document) {
      hasUnreadField = false;
      ByteBuffer buffer = document.getByteBuffer().asNIO().order(ByteOrder.LITTLE_ENDIAN);
      Arrays.fill(isWritten, false);
      writeFields(buffer, buffer.position(), root);
      for (int column = 0; column < isWritten.length; column++) {
        if (!isWritten[column]) {
          writeNull(column, BsonType.END_OF_DOCUMENT);
        }
      }
      output.endRow();
      return hasUnreadField;
    }

    public void finish() {
      output.finish();
    }

    private void writeFields(ByteBuffer buffer, int documentOffset, PathNode parent) {
      byte[] bytes = buffer.array();
      int offset = documentOffset + Integer.BYTES;
      while (bytes[offset] != 0) {
        BsonType type = BsonType.findByValue(bytes[offset]);
        int nameEnd = findTerminator(bytes, offset + 1);
        PathNode node = parent.findChild(bytes, offset + 1, nameEnd);
        offset = nameEnd + 1;
        hasUnreadField |= node == null;
        if (node != null) {
          for (int column : node.columns) {
            // Like MongoDB, this takes the first of several fields with one name.
            if (!isWritten[column] && !writeDirectly(column, type, buffer, offset)) {
              RawBsonDocument document =
                  new RawBsonDocument(bytes, documentOffset, buffer.getInt(documentOffset));
              writeConverted(column, Objects.requireNonNull(document.get(node.name)));
            }
            isWritten[column] = true;
          }
          if (!node.children.isEmpty() && type == BsonType.DOCUMENT) {
            writeFields(buffer, offset, node);
          } else if (!node.children.isEmpty() && type != BsonType.NULL) {
            Field field = fields.get(node.children.getFirst().findFirstColumn());
            throw new MismatchException(backend, field, MismatchException.INVALID_PARENT, null);
          }
        }
        offset += measureValue(type, buffer, offset);
      }
    }

    /** Returns false if the value needs a conversion. */
    private boolean writeDirectly(int column, BsonType type, ByteBuffer buffer, int offset) {
      VectorBuilder builder = output.getColumn(column);
      Field field = fields.get(column);
      TypeKind kind = field.type().kind();
      if (field.isRowId()) {
        return false;
      } else if (type == BsonType.NULL) {
        writeNull(column, type);
      } else if (type == BsonType.INT32 && (kind == TypeKind.INTEGER || kind == TypeKind.BIGINT)) {
        builder.appendLong(buffer.getInt(offset));
      } else if (type == BsonType.INT64 && kind == TypeKind.BIGINT) {
        builder.appendLong(buffer.getLong(offset));
      } else if (type == BsonType.DOUBLE && kind == TypeKind.DOUBLE) {
        builder.appendDouble(buffer.getDouble(offset));
      } else if (type == BsonType.BOOLEAN && kind == TypeKind.BOOLEAN) {
        builder.appendLong(buffer.get(offset));
      } else if (type == BsonType.STRING
          && kind == TypeKind.TEXT
          && field.encoding() == Encoding.NATIVE) {
        int length = buffer.getInt(offset) - 1;
        try {
          builder.appendValue(Bytes.decodeUtf8(buffer.array(), offset + Integer.BYTES, length));
        } catch (SqlException _) {
          throw createMismatch(column, type);
        }
      } else if (type == BsonType.DATE_TIME
          && (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ)
          && buffer.getLong(offset) < MAXIMUM_MILLISECONDS
          && buffer.getLong(offset) > -MAXIMUM_MILLISECONDS) {
        builder.appendLong(buffer.getLong(offset) * ValueConverter.MICROSECONDS_PER_MILLISECOND);
      } else {
        return false;
      }
      return true;
    }

    private void writeConverted(int column, BsonValue value) {
      if (fields.get(column).isRowId()) {
        int partIndex = fields.get(column).encoding() == Encoding.ROW_ID_LOW ? 0 : 1;
        output.getColumn(column).appendValue(RowIds.computeRowId(value).get(partIndex));
        return;
      }
      if (fields.get(column).isTypedBy(value)) {
        throw createMismatch(column, value);
      }
      try {
        output
            .getColumn(column)
            .appendValue(ValueConverter.convertValue(value, fields.get(column)));
      } catch (ArithmeticException _) {
        throw createMismatch(column, value);
      }
    }

    private void writeNull(int column, BsonType type) {
      if (!fields.get(column).isNullable()) {
        throw createMismatch(column, type);
      }
      output.getColumn(column).appendNull();
    }
  }

  private MismatchException createMismatch(int column, BsonValue value) {
    return new MismatchException(
        backend, fields.get(column), BsonTypes.getName(value.getBsonType()), value);
  }

  private MismatchException createMismatch(int column, BsonType type) {
    return new MismatchException(
        backend,
        fields.get(column),
        BsonTypes.getName(type),
        type == BsonType.NULL ? BsonNull.VALUE : null);
  }

  private static int measureValue(BsonType type, ByteBuffer buffer, int offset) {
    return switch (type) {
      case END_OF_DOCUMENT, NULL, UNDEFINED, MIN_KEY, MAX_KEY -> 0;
      case BOOLEAN -> 1;
      case INT32 -> Integer.BYTES;
      case INT64, DOUBLE, DATE_TIME, TIMESTAMP -> Long.BYTES;
      case OBJECT_ID -> 12;
      case DECIMAL128 -> 16;
      case DOCUMENT, ARRAY, JAVASCRIPT_WITH_SCOPE -> buffer.getInt(offset);
      case STRING, SYMBOL, JAVASCRIPT -> Integer.BYTES + buffer.getInt(offset);
      case BINARY -> Integer.BYTES + 1 + buffer.getInt(offset);
      case DB_POINTER -> Integer.BYTES + buffer.getInt(offset) + 12;
      case REGULAR_EXPRESSION ->
          findTerminator(buffer.array(), findTerminator(buffer.array(), offset) + 1) + 1 - offset;
    };
  }

  private static int findTerminator(byte[] bytes, int start) {
    int offset = start;
    while (bytes[offset] != 0) {
      offset++;
    }
    return offset;
  }
}
