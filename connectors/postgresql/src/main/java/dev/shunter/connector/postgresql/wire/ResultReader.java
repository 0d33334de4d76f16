package dev.shunter.connector.postgresql.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.sql.TextDictionary;
import dev.shunter.core.conversion.BinaryCodec;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the binary rows of one statement from the receive buffer straight into vectors. */
final class ResultReader {
  /** The bytes of a RowDescription field between its name and its type, and after its type. */
  private static final int FIELD_ORIGIN_LENGTH = 6;

  private static final int FIELD_TRAILER_LENGTH = 8;

  /** A result column has another type than the catalog declares. */
  static final class ResultTypeException extends IOException {
    ResultTypeException(Type expectedType, int actualOid) {
      super("expected a column of type " + expectedType + ", but got type OID " + actualOid);
    }
  }

  private final List<Type> types;
  private final BatchWriter writer;

  /** Null for a column that is not text. */
  private final @Nullable TextDictionary[] dictionaries;

  private boolean hasRows;
  private boolean isDiscarded;

  ResultReader(List<Type> types, BatchSink sink) {
    this.types = types;
    writer = new BatchWriter(types, sink);
    dictionaries = new TextDictionary[types.size()];
    for (int index = 0; index < dictionaries.length; index++) {
      if (Types.isString(types.get(index)) || types.get(index).kind().isSentAsText()) {
        dictionaries[index] =
            new TextDictionary((bytes, offset, length) -> new String(bytes, offset, length, UTF_8));
      }
    }
  }

  /** Makes the reader ignore its rows, of which none has arrived yet. */
  void discardRows() {
    isDiscarded = true;
  }

  boolean isDiscarded() {
    return isDiscarded;
  }

  boolean hasRows() {
    return hasRows;
  }

  /** Binary values carry no type, so a changed column would otherwise be decoded as garbage. */
  void checkDescription(MessageReader reader) throws ResultTypeException {
    ByteBuffer body = reader.getBody();
    body.getShort();
    for (Type type : types) {
      reader.readString();
      int oid = body.position(body.position() + FIELD_ORIGIN_LENGTH).getInt();
      body.position(body.position() + FIELD_TRAILER_LENGTH);
      boolean hasBackendOid =
          type.containsKind(TypeKind.ENUM)
              || type.containsKind(TypeKind.CITEXT)
              || type.containsKind(TypeKind.RECORD);
      if (!hasBackendOid && oid != type.getOid() && !(isText(oid) && isText(type.getOid()))) {
        throw new ResultTypeException(type, oid);
      }
    }
  }

  void readRow(ByteBuffer body) {
    if (isDiscarded) {
      return;
    }
    hasRows = true;
    int offset = body.position() + Short.BYTES;
    for (int index = 0; index < types.size(); index++) {
      int length = body.getInt(offset);
      offset += Integer.BYTES;
      TextDictionary dictionary = dictionaries[index];
      if (length < 0) {
        writer.getColumn(index).appendNull();
      } else if (dictionary != null) {
        writer.getColumn(index).appendValue(dictionary.decodeText(body.array(), offset, length));
        offset += length;
      } else {
        BinaryCodec.read(types.get(index), body.array(), offset, length, writer.getColumn(index));
        offset += length;
      }
    }
    writer.endRow();
  }

  void finishResult() {
    writer.finish();
  }

  private static boolean isText(int oid) {
    return oid == TypeKind.TEXT.getOid()
        || oid == TypeKind.VARCHAR.getOid()
        || oid == TypeKind.NAME.getOid();
  }
}
