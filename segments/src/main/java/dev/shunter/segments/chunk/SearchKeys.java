package dev.shunter.segments.chunk;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.Arrays;

/**
 * Maps values to the integers by which chunks are pruned and indexed. A value with long storage is
 * its own key. Any other has a hash code as its key, which can only preselect equal values.
 */
public final class SearchKeys {
  private SearchKeys() {}

  public static long computeKey(Object value) {
    return switch (value) {
      case Long number -> number;
      case Boolean flag -> flag ? 1 : 0;
      case byte[] bytes -> Integer.toUnsignedLong(Arrays.hashCode(bytes));
      default -> Integer.toUnsignedLong(value.hashCode());
    };
  }

  /** Tests whether keys compare exactly as the values of {@code type} do. */
  public static boolean isOrdered(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }

  /** Tests whether values of the two types that are equal in SQL have equal keys. */
  public static boolean areComparable(Type first, Type second) {
    return switch (first.kind()) {
      case SMALLINT, INTEGER, BIGINT -> Types.isInteger(second);
      case TEXT, VARCHAR -> second.kind() == TypeKind.TEXT || second.kind() == TypeKind.VARCHAR;
      case DATE, TIMESTAMP, TIMESTAMPTZ, UUID, BYTEA -> first.kind() == second.kind();
      default -> false;
    };
  }
}
