package dev.shunter.core.type;

import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses the column types of a backend's configuration. */
public final class DeclaredTypes {
  private static final Pattern TYPE_NAME =
      Pattern.compile("([a-z][a-z0-9 ]*?) *(?:\\((\\d{1,4})(?:, *(\\d{1,4}))?\\))?(\\[])?");

  private DeclaredTypes() {}

  /**
   * Throws {@code IllegalArgumentException} unless {@code text} is one of {@code supportedKinds} or
   * its array.
   */
  public static Type parseType(String text, Set<TypeKind> supportedKinds) {
    Matcher matcher = TYPE_NAME.matcher(text.strip().toLowerCase(Locale.ROOT));
    Type type = matcher.matches() ? Types.findByName(matcher.group(1)) : null;
    if (type == null
        || !supportedKinds.contains(type.kind())
        || (matcher.group(2) != null && type.kind() != TypeKind.NUMERIC)) {
      throw new IllegalArgumentException(
          "unsupported type \""
              + text
              + "\"; expected one of "
              + supportedKinds.stream().map(TypeKind::getSqlName).toList()
              + ", numeric(p,s), or an array of one");
    }
    List<Integer> modifiers =
        Stream.of(matcher.group(2), matcher.group(3))
            .filter(Objects::nonNull)
            .map(Integer::valueOf)
            .toList();
    try {
      Type modified = modifiers.isEmpty() ? type : Types.applyModifiers(type, modifiers);
      return matcher.group(4) == null ? modified : Type.createArray(modified);
    } catch (SqlException exception) {
      throw new IllegalArgumentException(exception.getMessage(), exception);
    }
  }
}
