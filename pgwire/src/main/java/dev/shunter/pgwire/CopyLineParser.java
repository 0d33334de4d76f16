package dev.shunter.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits COPY data in the text or the CSV format into lines and fields. */
final class CopyLineParser {
  private enum LineEnd {
    UNKNOWN,
    LINE_FEED,
    CARRIAGE_RETURN,
    BOTH
  }

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private final CopyInput input;
  private final CopyFormat format;
  private final ClientEncoding encoding;
  private final boolean isCsv;
  private final byte[] nullBytes;
  private LineEnd lineEnd = LineEnd.UNKNOWN;
  private long lineNumber;

  /** Holds the current line, in valid UTF-8. */
  private byte[] bytes = new byte[0];

  /**
   * The offset in {@code bytes} of the next field, which exceeds {@code endOffset} after the last.
   */
  private int fieldOffset;

  private int endOffset;
  private boolean wasQuoted;

  CopyLineParser(CopyInput input, CopyFormat format, ClientEncoding encoding) {
    this.input = input;
    this.format = format;
    this.encoding = encoding;
    isCsv = format.kind() == CopyFormat.Kind.CSV;
    nullBytes = format.nullText().getBytes(UTF_8);
  }

  /** Returns the number of the last physical line of the current row, as PostgreSQL reports it. */
  long getLineNumber() {
    return lineNumber;
  }

  /** Moves to the next row, or returns false at the end of the data. */
  boolean readLine() {
    if (lineNumber++ == 0 && encoding.isUtf8()) {
      input.acceptBytes(BYTE_ORDER_MARK);
    }
    int length = measureLine();
    boolean hasTerminator = input.requestBytes(length + 1);
    if (length == 0 && !hasTerminator) {
      return false;
    }
    int byteCount = length + (hasTerminator ? measureTerminator(length) : 0);
    // In CSV the marker is data, except at the end, where psql before version 18 sends it.
    if (length == 2
        && getByte(0) == '\\'
        && getByte(1) == '.'
        && !(isCsv && input.requestBytes(byteCount + 1))) {
      return false;
    }
    fieldOffset = input.position;
    endOffset = fieldOffset + length;
    input.position += byteCount;
    bytes = input.bytes;
    if (!isPlainAscii()) {
      // Quotes, escapes and the null text apply to the converted line, as in PostgreSQL.
      bytes = encoding.decodeText(bytes, fieldOffset, length).getBytes(UTF_8);
      fieldOffset = 0;
      endOffset = bytes.length;
    }
    return true;
  }

  private boolean isPlainAscii() {
    for (int index = fieldOffset; index < endOffset; index++) {
      if (bytes[index] <= 0) {
        return false;
      }
    }
    return true;
  }

  boolean hasField() {
    return fieldOffset <= endOffset;
  }

  boolean hasRemainingText() {
    return fieldOffset < endOffset;
  }

  /** Tests whether the field that was read last had quotes. */
  boolean wasQuoted() {
    return wasQuoted;
  }

  /** Returns the next field, or null for NULL. Overwrites its bytes with their unescaped form. */
  @Nullable String readField() {
    return isCsv ? readCsvField() : readTextField();
  }

  private byte getByte(int index) {
    return input.bytes[input.position + index];
  }

  /** Receives a row, and returns its length without the terminator. */
  private int measureLine() {
    int escape = isCsv ? format.escape() : '\\';
    int quote = isCsv ? format.quote() : escape;
    boolean isInQuotes = false;
    int length = 0;
    while (input.position + length < input.limit || input.requestBytes(length + 1)) {
      byte current = getByte(length++);
      if (current == escape && (!isCsv || (isInQuotes && escape != quote))) {
        length += input.requestBytes(length + 1) && isEscapable(getByte(length)) ? 1 : 0;
      } else if (current == quote) {
        isInQuotes = !isInQuotes;
      } else if (current == '\n' || current == '\r') {
        if (!isInQuotes) {
          return length - 1;
        }
        lineNumber += (current == '\r') == (lineEnd == LineEnd.CARRIAGE_RETURN) ? 1 : 0;
      }
    }
    return length;
  }

  private boolean isEscapable(byte value) {
    return !isCsv || value == format.quote() || value == format.escape();
  }

  /** All lines must end like the first, so that a stray control character cannot split a row. */
  private int measureTerminator(int index) {
    boolean isLineFeed = getByte(index) == '\n';
    LineEnd found = isLineFeed ? LineEnd.LINE_FEED : LineEnd.CARRIAGE_RETURN;
    if (!isLineFeed && input.requestBytes(index + 2) && getByte(index + 1) == '\n') {
      found = LineEnd.BOTH;
    }
    if (lineEnd != LineEnd.UNKNOWN && lineEnd != found) {
      String name = isLineFeed ? "newline" : "carriage return";
      throw createFormatError((isCsv ? "unquoted " : "literal ") + name + " found in data")
          .withHint("All lines must end alike. Quote or escape a " + name + " in a value.");
    }
    lineEnd = found;
    return found == LineEnd.BOTH ? 2 : 1;
  }

  private @Nullable String readCsvField() {
    int start = fieldOffset;
    int source = start;
    int target = start;
    boolean isInQuotes = false;
    wasQuoted = false;
    while (source < endOffset && (isInQuotes || bytes[source] != format.delimiter())) {
      byte current = bytes[source++];
      if (isInQuotes
          && current == format.escape()
          && source < endOffset
          && isEscapable(bytes[source])) {
        bytes[target++] = bytes[source++];
      } else if (current == format.quote()) {
        isInQuotes = !isInQuotes;
        wasQuoted = true;
      } else {
        bytes[target++] = current;
      }
    }
    if (isInQuotes) {
      throw createFormatError("unterminated CSV quoted field");
    }
    fieldOffset = source + 1;
    return !wasQuoted && isNullText(start, target)
        ? null
        : new String(bytes, start, target - start, UTF_8);
  }

  private @Nullable String readTextField() {
    int start = fieldOffset;
    int end = start;
    boolean hasEscape = false;
    while (end < endOffset && bytes[end] != format.delimiter()) {
      boolean isEscape = bytes[end] == '\\';
      hasEscape |= isEscape;
      end = Math.min(endOffset, end + (isEscape ? 2 : 1));
    }
    fieldOffset = end + 1;
    if (isNullText(start, end)) {
      return null;
    }
    return hasEscape
        ? ClientEncoding.UTF8.decodeText(bytes, start, removeEscapes(start, end) - start)
        : new String(bytes, start, end - start, UTF_8);
  }

  /** Returns the new end of the field. */
  private int removeEscapes(int start, int end) {
    int target = start;
    for (int source = start; source < end; ) {
      int value = bytes[source++];
      if (value == '\\') {
        if (source == end) {
          break;
        }
        boolean isHexadecimal = bytes[source] == 'x';
        int radix = isHexadecimal ? 16 : 8;
        int firstDigit = source + (isHexadecimal ? 1 : 0);
        int next = firstDigit;
        value = 0;
        while (next < Math.min(end, source + 3)
            && Character.digit(bytes[next] & 0xff, radix) >= 0) {
          value = value * radix + Character.digit(bytes[next++], radix);
        }
        value = next > firstDigit ? value : decodeEscape(bytes[source]);
        source = next > firstDigit ? next : source + 1;
      }
      bytes[target++] = (byte) value;
    }
    return target;
  }

  private static int decodeEscape(byte letter) {
    return switch (letter) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      case '.' -> throw createFormatError("end-of-copy marker is not alone on its line");
      default -> letter;
    };
  }

  private boolean isNullText(int start, int end) {
    return end - start == nullBytes.length
        && Arrays.equals(bytes, start, end, nullBytes, 0, nullBytes.length);
  }

  static SqlException createFormatError(String message) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
