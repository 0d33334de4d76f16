package dev.shunter.pgwire;

import dev.shunter.core.conversion.BinaryCodec;
import dev.shunter.core.conversion.Casts;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.Vector;
import java.util.List;

/** Encodes the rows of one result. */
final class ValueEncoder {
  private final List<ResultColumn> columns;
  private final FormatCodes formats;
  private final EvaluationContext context;
  private final ClientEncoding encoding;

  /** Whether the text of each column needs the catalog. */
  private final boolean[] needsCast;

  ValueEncoder(
      List<ResultColumn> columns,
      FormatCodes formats,
      EvaluationContext context,
      ClientEncoding encoding) {
    this.columns = columns;
    this.formats = formats;
    this.context = context;
    this.encoding = encoding;
    needsCast = new boolean[columns.size()];
    for (int column = 0; column < needsCast.length; column++) {
      Type type = columns.get(column).type();
      needsCast[column] =
          Casts.containsObjectAlias(type)
              || Types.isObjectIdentifier(type)
              || CatalogVectors.isVector(type);
    }
  }

  ClientEncoding getEncoding() {
    return encoding;
  }

  /**
   * Writes a column count and length-prefixed values: the body of DataRow, or a binary COPY row.
   */
  void writeTuple(Batch batch, int row, ByteOutput output) {
    output.writeShort(columns.size());
    for (int column = 0; column < columns.size(); column++) {
      Vector vector = batch.getColumn(column);
      output.writeInt(-1);
      if (!vector.isNull(row)) {
        int start = output.size();
        writeValue(column, vector, row, output);
        output.setInt(start - Integer.BYTES, output.size() - start);
      }
    }
  }

  /** Writes a value that is not NULL. */
  void writeValue(int column, Vector vector, int row, ByteOutput output) {
    Type type = columns.get(column).type();
    boolean isBinary = formats.isBinary(column);
    if (isBinary ? encoding.isConvertedInBinary(type) : !encoding.isUtf8()) {
      ByteOutput utf8Text = new ByteOutput();
      writeInUtf8(column, isBinary, vector, row, utf8Text);
      encoding.transcodeText(utf8Text, output);
    } else {
      writeInUtf8(column, isBinary, vector, row, output);
    }
  }

  private void writeInUtf8(
      int column, boolean isBinary, Vector vector, int row, ByteOutput output) {
    Type type = columns.get(column).type();
    if (isBinary) {
      BinaryCodec.write(type, vector, row, output);
    } else if (needsCast[column]) {
      output.writeUtf8(String.valueOf(Casts.cast(vector.getValue(row), type, Type.TEXT, context)));
    } else {
      TextCodec.write(type, vector, row, context.timeZone(), output);
    }
  }
}
