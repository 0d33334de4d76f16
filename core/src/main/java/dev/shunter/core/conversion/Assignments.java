package dev.shunter.core.conversion;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.text.Texts;
import dev.shunter.core.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies a column's type modifiers to the values that are stored in it. */
public final class Assignments {
  private Assignments() {}

  public static boolean hasModifiers(Type type) {
    return type.getScalarType().precision() != Type.UNCONSTRAINED;
  }

  /** Rounds or pads {@code value} as a cast does, but throws 22001 instead of truncating text. */
  public static @Nullable Object fitValue(@Nullable Object value, Type type) {
    if (value == null || !hasModifiers(type)) {
      return value;
    }
    if (value instanceof List<?> elements) {
      return elements.stream().map(element -> fitValue(element, type.getElementType())).toList();
    }
    if (value instanceof String text
        && text.length() > type.precision()
        && Texts.countCharacters(Texts.removePadding(text)) > type.precision()) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION,
          "value too long for type %s(%d)".formatted(type.kind().getSqlName(), type.precision()));
    }
    return Casts.applyModifiers(value, type);
  }
}
