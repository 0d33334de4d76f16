package dev.shunter.connector.lake.parquet;

import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Converts boxed values from their type in a file to their type in a Delta or Iceberg schema.
 *
 * @param type the type of the results of {@code function}
 */
public record ValuePromotion(Type type, UnaryOperator<Object> function) {
  /**
   * Returns the identity on {@code storedType} if no table format promotes it to {@code tableType}.
   */
  public static ValuePromotion createPromotion(Type storedType, Type tableType) {
    TypeKind source = storedType.kind();
    boolean isShortInteger = source == TypeKind.SMALLINT || source == TypeKind.INTEGER;
    UnaryOperator<Object> function =
        switch (tableType.kind()) {
          case NUMERIC -> {
            if (isShortInteger || source == TypeKind.BIGINT) {
              yield value -> BigDecimal.valueOf((Long) value).setScale(tableType.scale());
            }
            yield source == TypeKind.NUMERIC && storedType.scale() <= tableType.scale()
                ? value -> ((BigDecimal) value).setScale(tableType.scale())
                : null;
          }
          case DOUBLE ->
              isShortInteger || source == TypeKind.REAL
                  ? value -> ((Number) value).doubleValue()
                  : null;
          case TIMESTAMP ->
              source == TypeKind.DATE
                  ? value -> Math.multiplyExact((Long) value, ValueDecoders.MICROSECONDS_PER_DAY)
                  : null;
          case TIMESTAMPTZ -> source == TypeKind.TIMESTAMP ? value -> value : null;
          case TEXT ->
              source == TypeKind.BYTEA ? value -> ValueDecoders.decodeText((byte[]) value) : null;
          case UUID ->
              source == TypeKind.BYTEA ? value -> ValueDecoders.decodeUuid((byte[]) value) : null;
          default -> null;
        };
    return function == null
        ? new ValuePromotion(storedType, value -> value)
        : new ValuePromotion(tableType, function);
  }
}
