package dev.shunter.pgwire;

import static dev.shunter.pgwire.CopyLineParser.createFormatError;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.conversion.Assignments;
import dev.shunter.core.conversion.BinaryCodec;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.core.vector.BatchWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts the data of {@code COPY ... FROM STDIN} to batches. Used once. */
public final class CopyReader {
  private static final byte[] BINARY_SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);
  private static final int QUOTED_VALUE_LENGTH = 100;

  private final CopyRequest request;
  private final EvaluationContext context;
  private final List<Type> types;
  private final List<Type> baseTypes;
  private final @Nullable String[] fields;

  /** From each of these rows on, a row's line number exceeds its index by the mapped value. */
  private final TreeMap<Long, Long> lineOffsets = new TreeMap<>(Map.of(0L, 1L));

  private long rowCount;

  /** Where an error of the conversion arose: the column, or -1, and its text. */
  private int columnIndex = -1;

  private @Nullable String fieldText;

  public CopyReader(CopyRequest request, EvaluationContext context) {
    this.request = request;
    this.context = context;
    types = request.columns().stream().map(ResultColumn::type).toList();
    fields = new String[types.size()];
    baseTypes = types.stream().map(Type::withoutModifiers).toList();
  }

  /** Returns the context for an error about the row with the zero-based {@code rowIndex}. */
  public String formatContext(long rowIndex) {
    return formatLine(
        rowIndex + Objects.requireNonNull(lineOffsets.floorEntry(rowIndex)).getValue());
  }

  void writeResponse(MessageWriter writer) {
    int formatCode = request.format().kind() == CopyFormat.Kind.BINARY ? 1 : 0;
    writer.begin('G').writeByte(formatCode).writeInt16(types.size());
    types.forEach(_ -> writer.writeInt16(formatCode));
    writer.end();
  }

  void readRows(CopyInput input, BatchSink sink) {
    BatchWriter rows = new BatchWriter(types, sink);
    CopyLineParser lines = new CopyLineParser(input, request.format(), request.encoding());
    boolean isBinary = request.format().kind() == CopyFormat.Kind.BINARY;
    WorkMeter meter = WorkMeter.getCurrent();
    if (isBinary) {
      readBinaryHeader(input);
    }
    long lineOffset = 1;
    while (true) {
      try {
        if (!(isBinary ? readBinaryRow(input, rows) : readTextRow(lines, rows))) {
          break;
        }
      } catch (SqlException error) {
        throw error.withContext(
            formatLine(isBinary ? rowCount + 1 : lines.getLineNumber()) + formatField());
      }
      if (!isBinary && lines.getLineNumber() - rowCount != lineOffset) {
        lineOffset = lines.getLineNumber() - rowCount;
        lineOffsets.put(rowCount, lineOffset);
        meter.chargeBytes(96);
      }
      rowCount++;
      meter.chargeSteps(8L * types.size() + 1);
      rows.endRow();
    }
    input.skipRemainingBytes();
    rows.finish();
  }

  private String formatLine(long lineNumber) {
    return "COPY %s, line %d".formatted(request.tableName(), lineNumber);
  }

  private String formatField() {
    if (columnIndex < 0) {
      return "";
    }
    String column = ", column " + request.columns().get(columnIndex).name();
    if (fieldText == null) {
      return column;
    }
    String prefix = Texts.getPrefix(fieldText, QUOTED_VALUE_LENGTH);
    return column + ": \"" + prefix + (prefix.equals(fieldText) ? "\"" : "...\"");
  }

  private boolean readTextRow(CopyLineParser lines, BatchWriter rows) {
    if (lines.getLineNumber() == 0 && request.format().hasHeader()) {
      boolean hasHeader = lines.readLine();
      if (request.isHeaderMatched()) {
        if (!hasHeader) {
          throw createFormatError("the header line is missing: the data is empty");
        }
        requireMatchingHeader(lines);
      }
      if (!hasHeader) {
        return false;
      }
    }
    if (!lines.readLine()) {
      return false;
    }
    int fieldCount = 0;
    while (fieldCount < types.size() && lines.hasField()) {
      fields[fieldCount] = readField(lines, fieldCount);
      fieldCount++;
    }
    if (types.isEmpty() ? lines.hasRemainingText() : lines.hasField()) {
      throw createFormatError("extra data after last expected column");
    }
    try {
      appendFields(rows, fieldCount);
    } catch (SqlException error) {
      if (fieldCount < types.size()) {
        error.withHint(
            "The line has %d of %d fields. Check DELIMITER, and remove blank lines, titles and totals."
                .formatted(fieldCount, types.size()));
      } else if (error.getState() == SqlState.DATETIME_FIELD_OVERFLOW && !context.isDayFirst()) {
        error.withHint("If the day precedes the month, run SET DateStyle = 'ISO, DMY' first.");
      }
      throw error;
    }
    return true;
  }

  private void appendFields(BatchWriter rows, int fieldCount) {
    for (int index = 0; index < types.size(); index++) {
      if (index == fieldCount) {
        throw createFormatError(
            "missing data for column \"" + request.columns().get(index).name() + "\"");
      }
      fieldText = fields[index];
      columnIndex = index;
      appendValue(rows, Casts.cast(fieldText, Type.UNKNOWN, baseTypes.get(index), context));
    }
  }

  private @Nullable String readField(CopyLineParser lines, int index) {
    String text = lines.readField();
    String nullText = request.format().nullText();
    if (text == null) {
      return request.notNullColumns().contains(index) ? nullText : null;
    }
    return lines.wasQuoted() && text.equals(nullText) && request.nullColumns().contains(index)
        ? null
        : text;
  }

  private void appendValue(BatchWriter rows, @Nullable Object value) {
    rows.getColumn(columnIndex).appendValue(Assignments.fitValue(value, types.get(columnIndex)));
    columnIndex = -1;
  }

  private void requireMatchingHeader(CopyLineParser lines) {
    List<@Nullable String> names = new ArrayList<>();
    while (lines.hasField()) {
      names.add(lines.readField());
    }
    if (names.size() != types.size()) {
      throw createFormatError(
          "wrong number of fields in header line: found %d, expected %d"
              .formatted(names.size(), types.size()));
    }
    for (int index = 0; index < names.size(); index++) {
      String expected = request.columns().get(index).name();
      if (!expected.equals(names.get(index))) {
        throw createFormatError(
            "column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                .formatted(index + 1, Objects.toString(names.get(index), ""), expected));
      }
    }
  }

  private boolean readBinaryRow(CopyInput input, BatchWriter rows) {
    if (!input.requestBytes(1)) {
      return false;
    }
    int fieldCount = readInteger(input, Short.BYTES);
    if (fieldCount == -1) {
      if (input.requestBytes(1)) {
        throw createFormatError("received copy data after EOF marker");
      }
      return false;
    }
    if (fieldCount != types.size()) {
      throw createFormatError(
          "row field count is %d, expected %d".formatted(fieldCount, types.size()));
    }
    for (int index = 0; index < fieldCount; index++) {
      columnIndex = index;
      int byteCount = readInteger(input, Integer.BYTES);
      if (byteCount == -1) {
        appendValue(rows, null);
      } else {
        int offset = consumeBytes(input, byteCount);
        appendBinaryValue(rows, input.bytes, offset, byteCount);
      }
    }
    return true;
  }

  private void appendBinaryValue(BatchWriter rows, byte[] bytes, int offset, int length) {
    Type type = baseTypes.get(columnIndex);
    if (type.kind().getStorage() != TypeKind.Storage.OBJECT
        && !Assignments.hasModifiers(types.get(columnIndex))) {
      BinaryCodec.read(type, bytes, offset, length, rows.getColumn(columnIndex));
      columnIndex = -1;
    } else if (type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.VARCHAR
        || request.encoding().isConvertedInBinary(type)) {
      String text = request.encoding().decodeText(bytes, offset, length);
      appendValue(rows, TextCodec.parse(type, text, context.timeZone()));
    } else {
      appendValue(
          rows, BinaryCodec.decode(type, Arrays.copyOfRange(bytes, offset, offset + length)));
    }
  }

  private static void readBinaryHeader(CopyInput input) {
    if (!input.acceptBytes(BINARY_SIGNATURE)) {
      throw createFormatError("COPY file signature not recognized");
    }
    if (readInteger(input, Integer.BYTES) >>> Short.SIZE != 0) {
      throw createFormatError("unrecognized critical flags in COPY file header");
    }
    consumeBytes(input, readInteger(input, Integer.BYTES));
  }

  private static int readInteger(CopyInput input, int byteCount) {
    int offset = consumeBytes(input, byteCount);
    int value = input.bytes[offset];
    for (int index = 1; index < byteCount; index++) {
      value = (value << Byte.SIZE) | (input.bytes[offset + index] & 0xff);
    }
    return value;
  }

  /** Returns the offset of the bytes in {@code input.bytes}, which this call may replace. */
  private static int consumeBytes(CopyInput input, int byteCount) {
    if (byteCount < 0) {
      throw createFormatError("invalid field size");
    }
    if (!input.requestBytes(byteCount)) {
      throw createFormatError("unexpected EOF in COPY data");
    }
    input.position += byteCount;
    return input.position - byteCount;
  }
}
