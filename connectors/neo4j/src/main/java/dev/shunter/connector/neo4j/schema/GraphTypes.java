package dev.shunter.connector.neo4j.schema;

import dev.shunter.connector.neo4j.bolt.Structure;
import dev.shunter.core.inference.InferredTypes;
import dev.shunter.core.type.DeclaredTypes;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The types that a column of a graph can have, declared or inferred. */
public final class GraphTypes {
  /** The types that have a counterpart in Cypher's comparisons and arithmetic. */
  private static final Set<TypeKind> OPERABLE_KINDS =
      EnumSet.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.DOUBLE,
          TypeKind.NUMERIC,
          TypeKind.TEXT,
          TypeKind.DATE,
          TypeKind.TIMESTAMP);

  private static final Set<TypeKind> SUPPORTED_KINDS =
      EnumSet.of(
          TypeKind.TIME,
          TypeKind.TIMESTAMPTZ,
          TypeKind.INTERVAL,
          TypeKind.UUID,
          TypeKind.BYTEA,
          TypeKind.JSON,
          TypeKind.JSONB);

  private static final Map<Type, Type> WIDER_TYPES =
      Map.of(
          Type.BIGINT, Type.DOUBLE, Type.createArray(Type.BIGINT), Type.createArray(Type.DOUBLE));

  static {
    SUPPORTED_KINDS.addAll(OPERABLE_KINDS);
  }

  private GraphTypes() {}

  public static boolean isOperable(Type type) {
    return OPERABLE_KINDS.contains(type.kind());
  }

  /** Throws {@code IllegalArgumentException} for a type that no property can hold. */
  static Type parseType(String text) {
    return DeclaredTypes.parseType(text, SUPPORTED_KINDS);
  }

  /** Returns the most frequent type of sampled values, or null if none of them has a SQL type. */
  static @Nullable Type inferType(Collection<SampledValue> values) {
    Map<Type, Long> counts = new HashMap<>();
    for (SampledValue value : values) {
      Type type = findValueType(value.value());
      if (type != null) {
        counts.merge(type, value.count(), Long::sum);
      }
    }
    WIDER_TYPES.forEach((integerType, floatType) -> widenIntegers(counts, integerType, floatType));
    return counts.keySet().stream()
        .max(Comparator.comparing((Type type) -> counts.get(type)).thenComparing(Type::toString))
        .orElse(null);
  }

  /** As {@link #inferType}, but returns a name, which can be {@link InferredTypes#EMPTY_LIST}. */
  static @Nullable String inferTypeName(Collection<SampledValue> values) {
    if (inferType(values) instanceof Type type) {
      return type.toString();
    }
    return !values.isEmpty() && values.stream().allMatch(value -> List.of().equals(value.value()))
        ? InferredTypes.EMPTY_LIST
        : null;
  }

  /** Returns null unless one of {@code values} widens the column type {@code typeName}. */
  static @Nullable String findWiderTypeName(String typeName, Collection<SampledValue> values) {
    Type widerType =
        typeName.equals(InferredTypes.EMPTY_LIST)
            ? inferType(values.stream().filter(GraphTypes::hasArrayType).toList())
            : findWiderType(parseType(typeName), values);
    return widerType == null ? null : widerType.toString();
  }

  private static boolean hasArrayType(SampledValue value) {
    return findValueType(value.value()) instanceof Type type && type.kind() == TypeKind.ARRAY;
  }

  public static boolean canWiden(Type type) {
    return WIDER_TYPES.containsKey(type);
  }

  public static boolean needsWiderType(Object value, Type type) {
    return findWiderType(type, List.of(SampledValue.createSingle(value))) != null;
  }

  /** Returns null unless one of {@code values} fits a wider type, but not {@code type}. */
  private static @Nullable Type findWiderType(Type type, Collection<SampledValue> values) {
    Type widerType = WIDER_TYPES.get(type);
    return widerType != null
            && values.stream()
                .map(SampledValue::value)
                .anyMatch(
                    value ->
                        GraphValues.convertValue(value, type) == null
                            && GraphValues.convertValue(value, widerType) != null)
        ? widerType
        : null;
  }

  private static void widenIntegers(Map<Type, Long> counts, Type integerType, Type floatType) {
    if (counts.containsKey(integerType) && counts.containsKey(floatType)) {
      counts.merge(floatType, counts.remove(integerType), Long::sum);
    }
  }

  private static @Nullable Type findValueType(@Nullable Object value) {
    return switch (value) {
      case Boolean _ -> Type.BOOLEAN;
      case Long _ -> Type.BIGINT;
      case Double _ -> Type.DOUBLE;
      case String _ -> Type.TEXT;
      case byte[] _ -> Type.BYTEA;
      // No property is a map, but Bolt 5 sends one in place of a VECTOR.
      case Map<?, ?> _ -> Type.createArray(Type.DOUBLE);
      case List<?> elements -> {
        Type elementType = inferType(elements.stream().map(SampledValue::createSingle).toList());
        // Only points are arrays within a list, and SQL arrays have one dimension.
        yield elementType == null
            ? null
            : Type.createArray(elementType.kind() == TypeKind.ARRAY ? Type.JSONB : elementType);
      }
      case Structure structure ->
          switch (structure.tag()) {
            case Structure.DATE -> Type.DATE;
            case Structure.LOCAL_TIME -> Type.TIME;
            case Structure.ZONED_TIME -> Type.JSONB;
            case Structure.LOCAL_DATE_TIME -> Type.TIMESTAMP;
            case Structure.OFFSET_DATE_TIME, Structure.ZONED_DATE_TIME -> Type.TIMESTAMPTZ;
            case Structure.DURATION -> Type.INTERVAL;
            case Structure.POINT_2D, Structure.POINT_3D -> Type.createArray(Type.DOUBLE);
            default -> null;
          };
      case null, default -> null;
    };
  }
}
