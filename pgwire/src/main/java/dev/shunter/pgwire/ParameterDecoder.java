package dev.shunter.pgwire;

import dev.shunter.core.conversion.BinaryCodec;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the parameter types of Parse and the parameter values of Bind. */
final class ParameterDecoder {
  private static final int NULL_LENGTH = -1;
  private static final int ELEMENT_OID_OFFSET = 8;

  private ParameterDecoder() {}

  static Type getDeclaredType(int oid) {
    // The statement's context determines an enum type, which only the catalog knows.
    Type type =
        oid == 0 || (Type.isBackendTypeOid(oid) && Types.findByOid(oid) == null)
            ? Type.UNKNOWN
            : Types.findByOid(oid);
    if (type == null) {
      throw SqlException.createUnsupported(
          "a parameter of the type with OID " + Integer.toUnsignedString(oid));
    }
    return type;
  }

  /** An enum may have gained labels since the statement's analysis, so its values stay text. */
  private static Type getDecodedType(Type type) {
    if (type.kind() == TypeKind.ARRAY && type.getElementType().kind() == TypeKind.ENUM) {
      return Type.createArray(Type.TEXT);
    }
    return type.kind() == TypeKind.ENUM ? Type.TEXT : type;
  }

  private static void replaceElementOid(byte[] array, Type oldType, Type newType) {
    ByteBuffer header = ByteBuffer.wrap(array);
    if (array.length >= ELEMENT_OID_OFFSET + Integer.BYTES
        && header.getInt(ELEMENT_OID_OFFSET) == oldType.getOid()) {
      header.putInt(ELEMENT_OID_OFFSET, newType.getOid());
    }
  }

  static List<@Nullable Object> readParameters(
      Message message, List<Type> types, EvaluationContext context) {
    FormatCodes formats = FormatCodes.read(message);
    int valueCount = message.readUnsignedInt16();
    if (valueCount != types.size()) {
      throw Message.createViolation(
          "bind message supplies %s parameters, but the prepared statement requires %s"
              .formatted(valueCount, types.size()));
    }
    formats.requireValueCount(valueCount, "parameter");
    List<@Nullable Object> values = new ArrayList<>(valueCount);
    for (Type declaredType : types) {
      Type type = getDecodedType(declaredType);
      int byteCount = message.readInt32();
      if (byteCount == NULL_LENGTH) {
        values.add(null);
      } else if (formats.isBinary(values.size())
          && !message.getEncoding().isConvertedInBinary(type)) {
        byte[] bytes = message.readBytes(byteCount);
        if (type.kind() == TypeKind.ARRAY) {
          replaceElementOid(bytes, declaredType.getElementType(), type.getElementType());
        }
        values.add(BinaryCodec.decode(type, bytes));
      } else {
        values.add(Casts.cast(message.readText(byteCount), Type.UNKNOWN, type, context));
      }
    }
    return values;
  }
}
