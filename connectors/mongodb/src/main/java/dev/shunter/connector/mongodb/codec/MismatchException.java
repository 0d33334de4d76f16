package dev.shunter.connector.mongodb.codec;

import dev.shunter.connector.mongodb.schema.Field;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Types;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/** A document holds a value that does not fit its column, whichever side detected it. */
public final class MismatchException extends SqlException {
  /** Stands for the BSON type if a parent of the field holds neither a subdocument nor null. */
  public static final String INVALID_PARENT = "invalidParent";

  private final transient Field field;
  private final transient @Nullable BsonValue value;

  /** {@code value} is the stored value or one that fits the same types; null if it is unknown. */
  public MismatchException(
      String backend, Field field, String bsonTypeName, @Nullable BsonValue value) {
    super(
        SqlState.FDW_INVALID_DATA_TYPE,
        "column \"%s\" of table \"%s.%s\" %s"
            .formatted(field.name(), backend, field.table(), describeCause(field, bsonTypeName)));
    withHint("Declare the column under the backend's \"tables\"; jsonb takes any value.");
    this.field = field;
    this.value = value;
  }

  /** Returns the value if it is known and belongs to the column of {@code storedField}. */
  public @Nullable BsonValue findValue(Field storedField) {
    return field.table().equals(storedField.table()) && field.name().equals(storedField.name())
        ? value
        : null;
  }

  private static String describeCause(Field field, String bsonTypeName) {
    return bsonTypeName.equals(INVALID_PARENT)
        ? "lies in a field that holds another value than a subdocument"
        : "holds a BSON %s value that does not fit type %s%s"
            .formatted(
                bsonTypeName,
                Types.formatName(field.type()),
                field.isNullable() ? "" : " NOT NULL");
  }
}
