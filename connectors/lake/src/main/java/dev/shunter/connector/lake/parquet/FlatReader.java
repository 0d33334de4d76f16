package dev.shunter.connector.lake.parquet;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.Page.ByteArrayPage;
import dev.shunter.core.vector.Vector;
import dev.shunter.core.vector.VectorBuilder;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Reads a column that has one value per row. */
final class FlatReader implements ColumnReader {
  /** The object header, the array header and the map entry of a converted dictionary entry. */
  private static final int ENTRY_BYTE_COUNT = 64;

  private final PageCursor cursor;
  private final ValueDecoder decoder;

  /** Converts each dictionary entry once, so that equal strings share an instance. */
  private @Nullable IdentityHashMap<byte[], @Nullable Object> dictionaryValues;

  FlatReader(PageCursor cursor, ValueDecoder decoder) {
    this.cursor = cursor;
    this.decoder = decoder;
  }

  @Override
  public Vector readRows(int[] rows, int rowCount) {
    VectorBuilder output = new VectorBuilder(decoder.type(), rowCount);
    int position = 0;
    while (position < rowCount) {
      Page page = cursor.seekValue(rows[position]);
      int pageStart = cursor.getPageStart();
      int pageEnd = cursor.getPageEnd();
      int[] definitionLevels = page.definitionLevels();
      int presentLevel = page.maxDefinitionLevel();
      ValueDecoder.Appender appender =
          page instanceof ByteArrayPage && cursor.isDictionaryEncoded()
              ? this::appendDictionaryValue
              : decoder.appender();
      for (; position < rowCount && rows[position] < pageEnd; position++) {
        int index = rows[position] - pageStart;
        if (definitionLevels != null && definitionLevels[index] < presentLevel) {
          output.appendNull();
        } else {
          appender.appendValue(page, index, output);
        }
      }
    }
    return output.build();
  }

  private void appendDictionaryValue(Page page, int index, VectorBuilder output) {
    if (dictionaryValues == null) {
      dictionaryValues = new IdentityHashMap<>();
    }
    byte[] entry = ((ByteArrayPage) page).get(index);
    Object value = dictionaryValues.get(entry);
    if (value == null) {
      boolean isCharged = cursor.tryChargeDerivedBytes(entry.length + ENTRY_BYTE_COUNT);
      value = decoder.decodeValue(page, index);
      if (isCharged) {
        dictionaryValues.put(entry, value);
      }
    }
    output.appendValue(value);
  }
}
