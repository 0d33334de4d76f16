package dev.shunter.connector.lake.parquet;

import dev.shunter.core.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column or a nested field, as the schema of a Delta or Iceberg table defines it.
 *
 * @param children the members of a struct, the element of a list, or the key and value of a map
 * @param defaultValue the boxed value in files that lack the field
 */
public record FieldSchema(
    String name,
    Shape shape,
    Type type,
    Identity identity,
    List<FieldSchema> children,
    @Nullable Object defaultValue) {
  /** The structure of a field's values. */
  public enum Shape {
    PRIMITIVE,
    STRUCT,
    LIST,
    MAP
  }

  /**
   * How files identify a field.
   *
   * @param fieldId takes precedence over {@code storedNames} in a file that has field ids
   * @param storedNames null if files must have field ids
   */
  public record Identity(
      @Nullable Integer fieldId, @Nullable List<String> storedNames, boolean ignoresCase) {}
}
