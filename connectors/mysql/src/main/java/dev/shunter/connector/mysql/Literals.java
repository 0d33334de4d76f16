package dev.shunter.connector.mysql;

import static dev.shunter.connector.sql.UnsupportedPushdownException.requireSupport;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.connector.sql.UnsupportedPushdownException;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The spelling of values and names. No literal depends on an escape character. */
final class Literals {
  private static final Pattern PLAIN_TEXT = Pattern.compile("[\\w %@.,:+/-]*");

  private Literals() {}

  static String quoteIdentifier(String name) {
    return '`' + name.replace("`", "``") + '`';
  }

  /** Formats a text that adopts the collation of the column with which it is compared. */
  static String formatText(String text) {
    return "_utf8mb4" + quoteText(text);
  }

  /** Formats a value that is not NULL, in the canonical form of {@link MySqlDialect}. */
  static String formatLiteral(Object value, Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? "1" : "0";
      case SMALLINT, INTEGER, BIGINT -> value.toString();
      case NUMERIC -> ((BigDecimal) value).toPlainString();
      case REAL, DOUBLE -> formatDouble((Double) value);
      case TEXT, VARCHAR -> "_binary" + quoteText((String) value);
      case BYTEA -> "_binary" + quoteBytes((byte[]) value);
      case DATE -> "DATE" + quoteTime((Long) value, Type.DATE);
      case TIMESTAMP, TIMESTAMPTZ -> "TIMESTAMP" + quoteTime((Long) value, Type.TIMESTAMP);
      default -> throw new UnsupportedPushdownException("type " + type);
    };
  }

  private static String formatDouble(Double value) {
    requireSupport(Double.isFinite(value) && !value.equals(-0.0), "NaN, an infinity or -0");
    String text = value.toString();
    return text.contains("E") ? text : text + "E0";
  }

  private static String quoteTime(long value, Type type) {
    requireSupport(value != Long.MIN_VALUE && value != Long.MAX_VALUE, "an infinite time");
    return "'" + TextCodec.format(type, value, ZoneOffset.UTC) + "'";
  }

  private static String quoteText(String text) {
    return PLAIN_TEXT.matcher(text).matches() ? "'" + text + "'" : quoteBytes(text.getBytes(UTF_8));
  }

  private static String quoteBytes(byte[] bytes) {
    return " X'" + HexFormat.of().formatHex(bytes) + "'";
  }
}
