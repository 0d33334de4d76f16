package dev.shunter.core.conversion;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.datetime.DateTimeParser;
import dev.shunter.core.datetime.DateTimeWriter;
import dev.shunter.core.datetime.IntervalParser;
import dev.shunter.core.json.JsonParser;
import dev.shunter.core.json.Jsonb;
import dev.shunter.core.number.Floats;
import dev.shunter.core.number.Integers;
import dev.shunter.core.number.Numerics;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.ByteOutput;
import dev.shunter.core.type.Interval;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import dev.shunter.core.vector.DecimalVector;
import dev.shunter.core.vector.LongVector;
import dev.shunter.core.vector.Vector;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/** PostgreSQL's text form of each type, with DateStyle ISO and IntervalStyle postgres. */
public final class TextCodec {
  private static final Pattern UUID_SYNTAX =
      Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");

  private TextCodec() {}

  /** Parses {@code text} and applies the modifiers of {@code type} as an explicit cast does. */
  public static Object parse(Type type, String text, ZoneId timeZone) {
    Object value =
        switch (type.kind()) {
          case BOOLEAN -> parseBoolean(text);
          case SMALLINT, INTEGER, BIGINT -> Integers.parse(text, type);
          case OID, REGCLASS, REGTYPE, REGPROC, REGNAMESPACE ->
              Integers.parseObjectIdentifier(text);
          case REAL, DOUBLE -> Floats.parse(text, type);
          case NUMERIC -> Numerics.parse(text);
          case TEXT, VARCHAR, BPCHAR, CITEXT, OPAQUE, UNKNOWN -> text;
          case ENUM -> type.getLabels().get(type.getEnumeration().getIndex(text));
          case INET, CIDR -> NetworkAddress.parse(type, text).format(type);
          case INT4RANGE, INT8RANGE, NUMRANGE, DATERANGE, TSRANGE, TSTZRANGE ->
              RangeCodec.formatValue(
                  RangeCodec.parseText(
                      type, text, bound -> parse(type.getBoundType(), bound, timeZone)));
          case MONEY -> Money.parse(text);
          case NAME -> Texts.truncateName(text);
          case CHAR -> parseByte(text);
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeParser.parse(type, text, timeZone);
          case INTERVAL -> IntervalParser.parse(text);
          case UUID -> parseUuid(text);
          case BYTEA -> Bytes.parse(text);
          case JSON -> JsonParser.validate(text);
          case JSONB -> Jsonb.normalize(text);
          case ARRAY -> CompositeText.parseArray(type.getElementType(), text, timeZone);
          case RECORD -> CompositeText.parseRecord(type, text, timeZone);
        };
    return Casts.applyModifiers(value, type);
  }

  public static String format(Type type, Object value, ZoneId timeZone) {
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? "t" : "f";
      case REAL, DOUBLE -> Floats.format((Double) value, type.kind() == TypeKind.REAL);
      case NUMERIC -> Numerics.format((BigDecimal) value);
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> {
        ByteOutput output = new ByteOutput();
        writeLong(type, (Long) value, timeZone, output);
        yield output.toString();
      }
      case TSTZRANGE -> RangeCodec.formatText(RangeCodec.parseValue(type, value), timeZone);
      case MONEY -> Money.format((Long) value);
      case INTERVAL -> DateTimeWriter.formatInterval((Interval) value);
      case BYTEA -> "\\x" + HexFormat.of().formatHex((byte[]) value);
      case CHAR ->
          value.toString().compareTo("\u007f") > 0
              ? "\\" + Integer.toOctalString(value.toString().charAt(0))
              : (String) value;
      case ARRAY, RECORD -> CompositeText.format(type, (List<?>) value, timeZone);
      default -> value.toString();
    };
  }

  /** Writes the UTF-8 text of a row that is not NULL. */
  public static void write(Type type, Vector vector, int row, ZoneId timeZone, ByteOutput output) {
    if (vector instanceof LongVector longs) {
      writeLong(type, longs.values()[row], timeZone, output);
    } else if (vector instanceof DecimalVector decimals
        && decimals.scale() <= Numerics.MAXIMUM_LONG_PRECISION) {
      writeDecimal(decimals.unscaledValues()[row], decimals.scale(), output);
    } else {
      output.writeUtf8(format(type, requireNonNull(vector.getValue(row)), timeZone));
    }
  }

  private static void writeLong(Type type, long value, ZoneId timeZone, ByteOutput output) {
    switch (type.kind()) {
      case BOOLEAN -> output.writeByte(value != 0 ? 't' : 'f');
      case MONEY -> output.writeUtf8(Money.format(value));
      case DATE -> DateTimeWriter.writeDate(value, output);
      case TIME -> DateTimeWriter.writeTime(value, output);
      case TIMESTAMP -> DateTimeWriter.writeTimestamp(value, null, output);
      case TIMESTAMPTZ -> DateTimeWriter.writeTimestamp(value, timeZone, output);
      default -> output.writeDigits(value, 1);
    }
  }

  private static void writeDecimal(long unscaledValue, int scale, ByteOutput output) {
    long divisor = Numerics.getPowerOfTen(scale);
    if (unscaledValue < 0 && unscaledValue > -divisor) {
      output.writeByte('-');
    }
    output.writeDigits(unscaledValue / divisor, 1);
    if (scale > 0) {
      output.writeByte('.');
      output.writeDigits(Math.abs(unscaledValue % divisor), scale);
    }
  }

  private static boolean parseBoolean(String text) {
    String word = Texts.toLowerCase(Texts.trimWhitespace(text));
    if (!word.isEmpty()) {
      if ("true".startsWith(word)
          || "yes".startsWith(word)
          || word.equals("on")
          || word.equals("1")) {
        return true;
      }
      if ("false".startsWith(word)
          || "no".startsWith(word)
          || word.equals("of")
          || word.equals("off")
          || word.equals("0")) {
        return false;
      }
    }
    throw Types.createSyntaxError(Type.BOOLEAN, text);
  }

  /** Takes an octal escape, or else the first byte of the UTF-8 form. */
  private static String parseByte(String text) {
    byte[] bytes =
        text.matches("\\\\[0-3][0-7]{2}") ? Bytes.parseEscaped(text) : text.getBytes(UTF_8);
    return bytes.length == 0 || bytes[0] == 0 ? "" : Character.toString(bytes[0] & 0xff);
  }

  private static UUID parseUuid(String text) {
    String body =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    if (!UUID_SYNTAX.matcher(body).matches()) {
      throw Types.createSyntaxError(Type.UUID, text);
    }
    String digits = body.replace("-", "");
    return new UUID(
        HexFormat.fromHexDigitsToLong(digits, 0, 16),
        HexFormat.fromHexDigitsToLong(digits, 16, 32));
  }
}
