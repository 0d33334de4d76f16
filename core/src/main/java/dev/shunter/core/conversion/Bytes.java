package dev.shunter.core.conversion;

import static dev.shunter.core.error.SqlState.CHARACTER_NOT_IN_REPERTOIRE;
import static dev.shunter.core.error.SqlState.INVALID_PARAMETER_VALUE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Conversions between bytea and text. */
public final class Bytes {
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-3][0-7][0-7]");

  private Bytes() {}

  /** Parses the hex or the escape format. */
  public static byte[] parse(String text) {
    return text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscaped(text);
  }

  public static byte[] parseHex(String text) {
    ByteOutput output = new ByteOutput();
    for (int position = 0; position < text.length(); position++) {
      if (" \t\r\n".indexOf(text.charAt(position)) < 0) {
        if (position + 1 == text.length()
            || !HexFormat.isHexDigit(text.charAt(position))
            || !HexFormat.isHexDigit(text.charAt(position + 1))) {
          throw new SqlException(
              INVALID_PARAMETER_VALUE, "invalid hexadecimal data at position " + (position + 1));
        }
        output.writeByte(HexFormat.fromHexDigits(text, position, position + 2));
        position++;
      }
    }
    return output.toByteArray();
  }

  public static byte[] parseEscaped(String text) {
    ByteOutput output = new ByteOutput();
    int position = 0;
    for (int escape = text.indexOf('\\'); escape >= 0; escape = text.indexOf('\\', position)) {
      output.writeUtf8(text.substring(position, escape));
      if (text.startsWith("\\\\", escape)) {
        output.writeByte('\\');
        position = escape + 2;
      } else if (OCTAL_ESCAPE.matcher(text).region(escape, text.length()).lookingAt()) {
        position = escape + 4;
        output.writeByte(Integer.parseInt(text, escape + 1, position, 8));
      } else {
        throw Types.createSyntaxError(Type.BYTEA, text);
      }
    }
    output.writeUtf8(text.substring(position));
    return output.toByteArray();
  }

  /** Consumes {@code input}, raising 22021 for malformed UTF-8 or a zero byte. */
  public static String decodeUtf8(ByteBuffer input) {
    try {
      String text = UTF_8.newDecoder().decode(input).toString();
      if (text.indexOf(0) >= 0) {
        throw new CharacterCodingException();
      }
      return text;
    } catch (CharacterCodingException e) {
      throw new SqlException(
          CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"", e);
    }
  }

  /** Like {@link #decodeUtf8(ByteBuffer)}, and faster for valid text. */
  public static String decodeUtf8(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, UTF_8);
    return text.indexOf(0) < 0 && text.indexOf(0xFFFD) < 0
        ? text
        : decodeUtf8(ByteBuffer.wrap(bytes, offset, length));
  }

  public static byte[] concatenate(List<byte[]> parts) {
    ByteOutput output =
        new ByteOutput(Texts.checkLength(parts.stream().mapToLong(part -> part.length).sum()));
    parts.forEach(output::writeBytes);
    return output.getArray();
  }
}
