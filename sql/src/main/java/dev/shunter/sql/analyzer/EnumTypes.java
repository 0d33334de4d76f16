package dev.shunter.sql.analyzer;

import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The labels are part of an enum's {@link Type}, but can change while its OID stays. */
public final class EnumTypes {
  private EnumTypes() {}

  /** Returns {@code type} with the labels that its enums have in {@code catalog}. */
  public static Type updateLabels(Type type, Catalog catalog) {
    if (!type.containsKind(TypeKind.ENUM)) {
      return type;
    }
    if (type.kind() != TypeKind.ENUM) {
      return new Type(
          type.kind(),
          type.precision(),
          type.scale(),
          type.components().stream().map(each -> updateLabels(each, catalog)).toList(),
          type.fieldNames(),
          type.definition());
    }
    return catalog.getBackendTypes().stream()
        .filter(current -> current.getCatalogOid() == type.getCatalogOid())
        .max(Comparator.comparing(type::equals))
        .orElse(type);
  }

  /** Throws 22P02 if {@code value}, of an enum or an array of one, has an unknown label. */
  public static void checkLabels(Type type, @Nullable Object value) {
    if (type.kind() == TypeKind.ENUM && value instanceof String label) {
      TextCodec.parse(type, label, ZoneOffset.UTC);
    } else if (type.kind() == TypeKind.ARRAY
        && type.containsKind(TypeKind.ENUM)
        && value instanceof List<?> elements) {
      elements.forEach(element -> checkLabels(type.getElementType(), element));
    }
  }
}
