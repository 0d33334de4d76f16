package dev.shunter.connector.mysql;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Spells a constant so that the server compares it with a stored column through an index. */
final class IndexLiterals {
  /** Stands for a constant that no value of the column equals. */
  static final String NO_MATCH = "NULL";

  /** The server may convert a bound to a TIMESTAMP column's type, which has this range. */
  private static final long FIRST_TIMESTAMP = 1_000_000;

  private static final long LAST_TIMESTAMP =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.ofEpochSecond(Integer.MAX_VALUE));

  private static final int FIRST_YEAR = 1901;
  private static final int LAST_YEAR = 2155;
  private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Pattern INET4 = Pattern.compile("\\d{1,3}(\\.\\d{1,3}){3}");
  private static final Pattern INET6 = Pattern.compile("[0-9a-f]*:[0-9a-f:.]+");

  private IndexLiterals() {}

  /** Returns a literal that equals each stored form of {@code value}, or null if there is none. */
  static @Nullable String findKey(StorageType storage, Object value, Type type) {
    return switch (value) {
      case String text -> findTextKey(storage, text);
      case Boolean _ -> Literals.formatLiteral(value, type);
      case Long year when storage.name().equals("year") ->
          year == 0 || isYear(year) ? year.toString() : NO_MATCH;
      case Long bits when storage.name().equals("bit") -> bits < 0 ? NO_MATCH : bits.toString();
      case BigDecimal number when isOutsideType(storage, number) -> NO_MATCH;
      default -> findLiteral(storage, value, type);
    };
  }

  /** Returns a literal that is ordered among the stored values as {@code value} is, or null. */
  static @Nullable String findBound(StorageType storage, Object value, Type type) {
    return switch (storage.name()) {
      case "year" -> value instanceof Long year && isYear(year) ? year.toString() : null;
      // The server would round or truncate the bound to the column's type.
      case "bit", "float" -> null;
      default ->
          value instanceof String
                  || (value instanceof BigDecimal number && isOutsideType(storage, number))
              ? null
              : findLiteral(storage, value, type);
    };
  }

  private static @Nullable String findLiteral(StorageType storage, Object value, Type type) {
    return switch (value) {
      case BigDecimal number when storage.isInteger() || storage.name().equals("bit") ->
          number.toBigInteger().toString();
      case BigDecimal _ when !storage.name().equals("decimal") -> null;
      case Long time
          when storage.name().equals("timestamp")
              && (time < FIRST_TIMESTAMP || time > LAST_TIMESTAMP) ->
          null;
      case Long _ when storage.name().equals("date") != (type.kind() == TypeKind.DATE) -> null;
      default -> Literals.formatLiteral(value, type);
    };
  }

  /** The server reads a number as an ENUM's position or a SET's bits, without a collation. */
  private static @Nullable String findTextKey(StorageType storage, String text) {
    return switch (storage.name()) {
      // An invalid value is stored at position 0, and reads as the empty string.
      case "enum" -> {
        int position = storage.parseLabels().indexOf(text) + 1;
        yield position > 0 || text.isEmpty() ? Integer.toString(position) : NO_MATCH;
      }
      case "set" -> formatBits(storage.parseLabels(), text);
      case "uuid" -> UUID.matcher(text).matches() ? Literals.formatText(text) : NO_MATCH;
      case "inet4" -> formatAddress(INET4, text);
      case "inet6" -> formatAddress(INET6, text);
      default -> storage.canRepresent(text) ? Literals.formatText(text) : null;
    };
  }

  private static String formatBits(List<String> labels, String text) {
    long bits = 0;
    for (String label : text.isEmpty() ? new String[0] : text.split(",", -1)) {
      if (!labels.contains(label)) {
        return NO_MATCH;
      }
      bits |= 1L << labels.indexOf(label);
    }
    return Long.toString(bits);
  }

  private static String formatAddress(Pattern syntax, String text) {
    try {
      var _ = InetAddress.ofLiteral(text);
      return syntax.matcher(text).matches() ? Literals.formatText(text) : NO_MATCH;
    } catch (IllegalArgumentException _) {
      return NO_MATCH;
    }
  }

  private static boolean isOutsideType(StorageType storage, BigDecimal number) {
    if (number.signum() < 0 && (storage.isUnsigned() || storage.name().equals("bit"))) {
      return true;
    }
    return (storage.isInteger() || storage.name().equals("bit"))
        && (number.stripTrailingZeros().scale() > 0
            || number.toBigInteger().bitLength() > Long.SIZE);
  }

  private static boolean isYear(long year) {
    return year >= FIRST_YEAR && year <= LAST_YEAR;
  }
}
