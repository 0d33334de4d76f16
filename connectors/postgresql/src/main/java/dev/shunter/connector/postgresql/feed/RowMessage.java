package dev.shunter.connector.postgresql.feed;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.RowChange.Marker;
import dev.shunter.core.conversion.BinaryCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.VectorBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An Insert, Update or Delete message of pgoutput.
 *
 * @param columnNames the published columns, in the order of each tuple
 * @param tuples the message after its relation
 */
record RowMessage(boolean isInsert, List<String> columnNames, ByteBuffer tuples) {
  /** Returns null if the message lacks a value of the primary key of {@code table}. */
  @Nullable RowChange decodeChange(Table table) {
    List<@Nullable Object> oldRow = null;
    List<@Nullable Object> newRow = null;
    for (ByteBuffer input = tuples.duplicate(); input.hasRemaining(); ) {
      if (input.get() == 'N') {
        newRow = decodeTuple(table, input);
      } else {
        oldRow = decodeTuple(table, input);
      }
    }
    // Without an old tuple, the key has not changed.
    List<@Nullable Object> keyRow = oldRow != null ? oldRow : Objects.requireNonNull(newRow);
    List<Object> oldKey = new ArrayList<>();
    for (int index : table.primaryKey()) {
      Object value = keyRow.get(index);
      if (value == null
          || value instanceof Marker
          || (newRow != null && newRow.get(index) == Marker.UNKNOWN)) {
        return null;
      }
      if (newRow != null && newRow.get(index) == Marker.UNCHANGED) {
        newRow.set(index, value);
      }
      oldKey.add(value);
    }
    return new RowChange(isInsert ? null : oldKey, newRow);
  }

  /** A generated column, or one outside the publication's column list, is unknown. */
  private List<@Nullable Object> decodeTuple(Table table, ByteBuffer input) {
    List<String> names = table.columns().stream().map(TableColumn::name).toList();
    List<@Nullable Object> row = new ArrayList<>(Collections.nCopies(names.size(), Marker.UNKNOWN));
    int columnCount = input.getShort();
    for (String name : columnNames.subList(0, columnCount)) {
      byte kind = input.get();
      byte[] bytes = new byte[kind == 'b' || kind == 't' ? input.getInt() : 0];
      input.get(bytes);
      int index = names.indexOf(name);
      if (index >= 0) {
        row.set(
            index,
            switch (kind) {
              case 'n' -> null;
              case 'u' -> Marker.UNCHANGED;
              case 'b' -> decodeValue(table.columns().get(index).type(), bytes);
              default -> Marker.UNKNOWN;
            });
      }
    }
    return row;
  }

  private static Object decodeValue(Type type, byte[] bytes) {
    try {
      VectorBuilder builder = new VectorBuilder(type, 1);
      BinaryCodec.read(
          type.kind().isSentAsText() ? Type.TEXT : type, bytes, 0, bytes.length, builder);
      return Objects.requireNonNull(builder.build().getValue(0));
    } catch (SqlException _) {
      return Marker.UNKNOWN;
    }
  }
}
