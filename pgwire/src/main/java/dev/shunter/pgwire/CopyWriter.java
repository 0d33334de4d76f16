package dev.shunter.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Writes the messages of {@code COPY ... TO STDOUT} in the text, CSV or binary format. */
final class CopyWriter {
  private static final byte[] BINARY_SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);
  private static final byte[] END_OF_DATA_MARKER = {'\\', '.'};
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";
  private static final String CONTROL_ESCAPES = "bfnrtv";

  private final MessageWriter writer;
  private final StatementResult.CopyOut copy;
  private final EvaluationContext context;
  private final List<ResultColumn> columns;
  private final CopyFormat format;
  private final boolean isBinary;
  private final byte[] nullBytes;
  private final ValueEncoder encoder;
  private final ByteOutput field = new ByteOutput();
  private boolean isSignatureWritten;

  CopyWriter(MessageWriter writer, StatementResult.CopyOut copy, EvaluationContext context) {
    this.writer = writer;
    this.copy = copy;
    this.context = context;
    columns = copy.columns();
    format = copy.format();
    isBinary = format.kind() == CopyFormat.Kind.BINARY;
    ClientEncoding encoding = Objects.requireNonNullElse(format.encoding(), writer.getEncoding());
    nullBytes = encoding.encodeText(format.nullText());
    encoder =
        new ValueEncoder(
            columns, isBinary ? FormatCodes.BINARY : FormatCodes.TEXT, context, encoding);
  }

  /** Creates a writer for rows that follow the first. */
  CopyWriter createContinuation(MessageWriter target) {
    CopyWriter continuation = new CopyWriter(target, copy, context);
    continuation.isSignatureWritten = true;
    return continuation;
  }

  void writeStart() {
    int formatCode = isBinary ? 1 : 0;
    writer.begin('H').writeByte(formatCode).writeInt16(columns.size());
    columns.forEach(_ -> writer.writeInt16(formatCode));
    writer.end();
    if (format.hasHeader()) {
      writer.begin('d');
      for (int column = 0; column < columns.size(); column++) {
        beginField(column);
        field.writeBytes(encoder.getEncoding().encodeText(columns.get(column).name()));
        endField(false);
      }
      writer.writeByte('\n').end();
    }
  }

  void writeRow(Batch batch, int row) {
    beginData();
    if (isBinary) {
      encoder.writeTuple(batch, row, writer.getBuffer());
      writer.end();
      return;
    }
    for (int column = 0; column < columns.size(); column++) {
      beginField(column);
      Vector vector = batch.getColumn(column);
      if (vector.isNull(row)) {
        writer.writeBytes(nullBytes);
      } else {
        encoder.writeValue(column, vector, row, field);
        endField(format.quotedColumns().contains(column));
      }
    }
    writer.writeByte('\n').end();
  }

  void writeEnd() {
    if (isBinary) {
      beginData();
      writer.writeInt16(-1).end();
    }
    writer.begin('c').end();
  }

  /** Clients expect the binary file header in the same message as the first row. */
  private void beginData() {
    writer.begin('d');
    if (isBinary && !isSignatureWritten) {
      isSignatureWritten = true;
      writer.writeBytes(BINARY_SIGNATURE).writeInt32(0).writeInt32(0);
    }
  }

  private void beginField(int column) {
    if (column > 0) {
      writer.writeByte(format.delimiter());
    }
    field.reset();
  }

  private void endField(boolean isQuoteForced) {
    if (format.kind() == CopyFormat.Kind.TEXT) {
      writeEscapedField();
    } else if (isQuoteForced || isQuoteNeeded()) {
      writeQuotedField();
    } else {
      writer.getBuffer().writeBytes(field.getArray(), 0, field.size());
    }
  }

  private void writeEscapedField() {
    byte[] bytes = field.getArray();
    int start = 0;
    for (int index = 0; index < field.size(); index++) {
      int unit = bytes[index] & 0xff;
      int controlIndex = unit < ' ' ? CONTROL_CHARACTERS.indexOf(unit) : -1;
      if (controlIndex >= 0 || unit == '\\' || unit == format.delimiter()) {
        writer.getBuffer().writeBytes(bytes, start, index - start);
        writer
            .writeByte('\\')
            .writeByte(controlIndex >= 0 ? CONTROL_ESCAPES.charAt(controlIndex) : unit);
        start = index + 1;
      }
    }
    writer.getBuffer().writeBytes(bytes, start, field.size() - start);
  }

  private boolean isQuoteNeeded() {
    for (int index = 0; index < field.size(); index++) {
      byte unit = field.getArray()[index];
      if (unit == format.delimiter() || unit == format.quote() || unit == '\n' || unit == '\r') {
        return true;
      }
    }
    return isFieldEqualTo(nullBytes) || (columns.size() == 1 && isFieldEqualTo(END_OF_DATA_MARKER));
  }

  private boolean isFieldEqualTo(byte[] bytes) {
    return Arrays.equals(field.getArray(), 0, field.size(), bytes, 0, bytes.length);
  }

  private void writeQuotedField() {
    writer.writeByte(format.quote());
    for (int index = 0; index < field.size(); index++) {
      byte unit = field.getArray()[index];
      if (unit == format.quote() || unit == format.escape()) {
        writer.writeByte(format.escape());
      }
      writer.writeByte(unit);
    }
    writer.writeByte(format.quote());
  }
}
