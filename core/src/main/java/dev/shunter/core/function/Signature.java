package dev.shunter.core.function;

import static dev.shunter.core.error.SqlState.DATATYPE_MISMATCH;
import static java.util.Objects.requireNonNull;

import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.CoercionContext;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The declared parameters and results of one overload.
 *
 * @param isVariadic whether the last parameter takes one or more arguments
 */
record Signature(
    String name,
    List<Slot> parameters,
    boolean isVariadic,
    List<String> resultNames,
    List<Slot> results) {
  private static final Pattern SYNTAX = Pattern.compile("([^(]+)\\((.*?)(\\.\\.\\.)?\\) (.+)");

  /** How a pseudo-type relates to the other pseudo-types of its signature. */
  enum Polymorphism {
    NONE,
    /** Any type, independently of the others. */
    ANY,
    /** One type for all such slots, without conversions. */
    ANYELEMENT,
    ANYNONARRAY,
    ANYENUM,
    ANYARRAY,
    ANYRANGE,
    /** The common type of all such slots. */
    ANYCOMPATIBLE,
    ANYCOMPATIBLEARRAY;

    boolean isArray() {
      return this == ANYARRAY || this == ANYCOMPATIBLEARRAY;
    }

    boolean isCompatible() {
      return this == ANYCOMPATIBLE || this == ANYCOMPATIBLEARRAY;
    }
  }

  /** A declared type, which is {@code unknown} for a pseudo-type. */
  record Slot(Type type, Polymorphism polymorphism) {
    static Slot parse(String text) {
      if (text.startsWith("any")) {
        return new Slot(Type.UNKNOWN, Polymorphism.valueOf(text.toUpperCase(Locale.ROOT)));
      }
      Type type = Types.findByName(text.endsWith("[]") ? "_" + text.replace("[]", "") : text);
      return new Slot(
          requireNonNull(type, () -> "unknown type in a signature: " + text), Polymorphism.NONE);
    }

    boolean isExactly(Type argumentType) {
      return polymorphism == Polymorphism.NONE
          && type.kind() == argumentType.kind()
          && (type.kind() != TypeKind.ARRAY
              || type.getElementType().kind() == argumentType.getElementType().kind());
    }

    /** Tests whether the slot stands for several types of one kind, and takes its argument's. */
    boolean isGenericKind() {
      return type.kind() == TypeKind.RECORD || type.kind() == TypeKind.CITEXT;
    }
  }

  /** Parses the syntax that {@link FunctionDefinitions} documents: one signature per alias. */
  static List<Signature> parseAll(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("malformed signature: " + text);
    }
    List<Slot> parameters = splitList(matcher.group(2)).map(Slot::parse).toList();
    List<String[]> results = splitList(matcher.group(4)).map(result -> result.split(" ")).toList();
    return Arrays.stream(matcher.group(1).split(" "))
        .map(
            name ->
                new Signature(
                    name,
                    parameters,
                    matcher.group(3) != null,
                    results.stream().map(words -> words.length == 1 ? name : words[0]).toList(),
                    results.stream().map(words -> Slot.parse(words[words.length - 1])).toList()))
        .toList();
  }

  private static Stream<String> splitList(String text) {
    return Arrays.stream(text.split(",")).map(String::strip).filter(item -> !item.isEmpty());
  }

  Slot getParameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  boolean isPolymorphic() {
    return parameters.stream()
        .anyMatch(slot -> slot.polymorphism() != Polymorphism.NONE || slot.isGenericKind());
  }

  /** Tests whether the arguments can be converted implicitly to the parameters. */
  boolean accepts(List<Type> argumentTypes) {
    if (isVariadic
        ? argumentTypes.size() < parameters.size()
        : argumentTypes.size() != parameters.size()) {
      return false;
    }
    for (int index = 0; index < argumentTypes.size(); index++) {
      Slot slot = getParameter(index);
      Type type = argumentTypes.get(index);
      boolean isAccepted =
          switch (slot.polymorphism()) {
            case NONE -> Types.canCoerce(type, slot.type(), CoercionContext.IMPLICIT);
            case ANY, ANYELEMENT, ANYCOMPATIBLE -> true;
            // The source of an opaque type may define its own || operator.
            case ANYNONARRAY -> type.kind() != TypeKind.ARRAY && type.kind() != TypeKind.OPAQUE;
            // A bound does not determine the type of a range.
            case ANYRANGE ->
                type.kind().isRange()
                    || (type.kind() == TypeKind.UNKNOWN
                        && argumentTypes.stream().anyMatch(each -> each.kind().isRange()));
            case ANYENUM -> type.kind() == TypeKind.ENUM;
            case ANYARRAY, ANYCOMPATIBLEARRAY ->
                type.kind() == TypeKind.ARRAY || type.kind() == TypeKind.UNKNOWN;
          };
      if (!isAccepted) {
        return false;
      }
    }
    // Like a server without the extension, untyped literals alone never select a citext overload.
    boolean needsCitext = parameters.stream().anyMatch(slot -> slot.type().equals(Type.CITEXT));
    return (!needsCitext || argumentTypes.stream().anyMatch(type -> type.kind() == TypeKind.CITEXT))
        && deduceElementType(argumentTypes) != null;
  }

  /**
   * Returns the type that the pseudo-types stand for, unknown if none is given, or null if they
   * conflict.
   */
  @Nullable Type deduceElementType(List<Type> argumentTypes) {
    Set<Type> elementTypes = new LinkedHashSet<>();
    boolean isCompatible = false;
    for (int index = 0; index < argumentTypes.size(); index++) {
      Polymorphism polymorphism = getParameter(index).polymorphism();
      Type type = argumentTypes.get(index);
      isCompatible |= polymorphism.isCompatible();
      if (polymorphism != Polymorphism.NONE
          && polymorphism != Polymorphism.ANY
          && type.kind() != TypeKind.UNKNOWN) {
        elementTypes.add(
            polymorphism == Polymorphism.ANYRANGE
                ? type.getBoundType()
                : (polymorphism.isArray() ? type.getElementType() : type).withoutModifiers());
      }
    }
    if (parameters.stream().anyMatch(slot -> slot.polymorphism() == Polymorphism.ANYRANGE)
        && elementTypes.stream().anyMatch(type -> Types.findRangeType(type) == null)) {
      return null;
    }
    if (!isCompatible) {
      return elementTypes.size() > 1
          ? null
          : elementTypes.stream().findFirst().orElse(Type.UNKNOWN);
    }
    try {
      Type common = Types.findCommonType(List.copyOf(elementTypes), name);
      boolean nestsArrays =
          common.kind() == TypeKind.ARRAY
              && parameters.stream().anyMatch(slot -> slot.polymorphism().isArray());
      return nestsArrays ? null : common;
    } catch (SqlException _) {
      return null;
    }
  }

  /** Returns the type that each of the accepted arguments is cast to. */
  List<Type> bindParameters(List<Type> argumentTypes) {
    Type elementType = requireNonNull(deduceElementType(argumentTypes));
    List<Type> boundTypes = new ArrayList<>();
    for (Type type : argumentTypes) {
      Slot slot = getParameter(boundTypes.size());
      boolean keepsType =
          slot.polymorphism() == Polymorphism.ANY
              || slot.type().kind() == TypeKind.RECORD
              || (slot.isGenericKind() && slot.isExactly(type));
      boundTypes.add(
          keepsType
              ? (type.kind() == TypeKind.UNKNOWN ? Type.TEXT : type.withoutModifiers())
              : bindSlot(slot, elementType));
    }
    return List.copyOf(boundTypes);
  }

  List<Type> bindResults(List<Type> argumentTypes) {
    Type elementType = requireNonNull(deduceElementType(argumentTypes));
    return results.stream()
        .map(
            slot ->
                switch (slot.type().kind()) {
                  case CITEXT -> argumentTypes.getFirst();
                  case RECORD -> removeRelation(argumentTypes.getFirst().withoutModifiers());
                  default -> bindSlot(slot, elementType);
                })
        .toList();
  }

  private static Type removeRelation(Type record) {
    return record.hasMixedFieldNames()
        ? record
        : Type.createRecord(record.components(), record.fieldNames());
  }

  private static Type bindSlot(Slot slot, Type elementType) {
    if (slot.polymorphism() == Polymorphism.NONE) {
      return slot.type();
    }
    if (elementType.kind() == TypeKind.UNKNOWN) {
      throw new SqlException(
          DATATYPE_MISMATCH, "could not determine polymorphic type because input has type unknown");
    }
    if (slot.polymorphism() == Polymorphism.ANYRANGE) {
      return requireNonNull(Types.findRangeType(elementType));
    }
    if (slot.polymorphism().isArray() && elementType.kind() == TypeKind.ARRAY) {
      throw SqlException.createUnsupported("a multidimensional array");
    }
    return slot.polymorphism().isArray() ? Type.createArray(elementType) : elementType;
  }
}
