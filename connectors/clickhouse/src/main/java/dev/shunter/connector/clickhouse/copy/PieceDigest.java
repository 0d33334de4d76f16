package dev.shunter.connector.clickhouse.copy;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.format.NativeType;
import dev.shunter.connector.clickhouse.format.Quoting;
import dev.shunter.core.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate that identifies the rows of a {@link PartPiece}: SHA-256 over a prefix-free
 * encoding of each row, in the order of the offsets. It is empty if a string exceeds {@link
 * #MAXIMUM_STRING_BYTE_COUNT}, which bounds the memory of the aggregation.
 *
 * @param rowByteCount the estimated size of an encoded row
 */
record PieceDigest(String expression, int rowByteCount) {
  private static final int MAXIMUM_STRING_BYTE_COUNT = 64;
  private static final int TYPICAL_VALUE_BYTE_COUNT = 8;

  private static final Pattern FIXED_WIDTH_TYPE =
      Pattern.compile("Bool|(U?Int|B?Float|Enum)\\d+|Decimal|Date(32|Time|Time64)?|UUID|IPv[46]");

  /** One call for each piece, since a call of SHA256 costs as much as hashing many rows. */
  private static final String AGGREGATE =
      "if(max(%s), '', hex(SHA256(arrayStringConcat(arraySort((encoded, position) -> position, groupArray(concat('', %s)), groupArray(_part_offset))))))";

  /** Returns null if a column has no such encoding, or hides {@code _part_offset}. */
  static @Nullable PieceDigest tryCreate(Table table) {
    Set<String> computedNames = ClickHouseTable.getHandle(table).computedColumns();
    List<String> fields = new ArrayList<>();
    List<String> lengthTests = new ArrayList<>(List.of("0"));
    int rowByteCount = 0;
    for (int index = 0; index < table.columns().size(); index++) {
      String name = table.columns().get(index).name();
      if (name.equals(PartPiece.OFFSET_COLUMN.name())) {
        return null;
      }
      if (computedNames.contains(name)) {
        continue;
      }
      NativeType type =
          NativeType.parse(ClickHouseTable.getSqlTable(table).storageTypes().get(index));
      String value = Quoting.quoteName(name);
      if (type.isNullable()) {
        fields.add(formatBytes("isNull(" + value + ")"));
        value = "assumeNotNull(" + value + ")";
      }
      if (type.name().equals("String") || type.name().equals("FixedString")) {
        fields.add(formatBytes("toUInt8(length(" + value + "))"));
        fields.add("substring(%s, 1, %d)".formatted(value, MAXIMUM_STRING_BYTE_COUNT));
        lengthTests.add("length(%s) > %d".formatted(value, MAXIMUM_STRING_BYTE_COUNT));
        rowByteCount += MAXIMUM_STRING_BYTE_COUNT / 2;
      } else if (FIXED_WIDTH_TYPE.matcher(type.name()).matches()) {
        fields.add(formatBytes(value));
        rowByteCount += TYPICAL_VALUE_BYTE_COUNT;
      } else {
        return null;
      }
    }
    return fields.isEmpty()
        ? null
        : new PieceDigest(
            AGGREGATE.formatted(String.join(" OR ", lengthTests), String.join(", ", fields)),
            rowByteCount);
  }

  private static String formatBytes(String value) {
    return "reinterpretAsFixedString(" + value + ")";
  }
}
