package dev.shunter.core.conversion;

import dev.shunter.core.datetime.DateTimes;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A range in canonical form. An empty one has no bounds. */
public record Range(Type type, @Nullable Bound lower, @Nullable Bound upper)
    implements Comparable<Range> {
  /**
   * One end of a range.
   *
   * @param value null if the range is unbounded on that side
   */
  public record Bound(@Nullable Object value, boolean isInclusive, boolean isLower) {
    /** Returns the bound of the adjacent range. */
    Bound invert() {
      return new Bound(value, !isInclusive, !isLower);
    }

    /** Returns the side of its value on which the bound lies: -1 below, 0 on it or 1 above. */
    private int getOffset() {
      return isInclusive ? 0 : isLower ? 1 : -1;
    }

    private int getInfinitySign() {
      return value != null ? 0 : isLower ? -1 : 1;
    }
  }

  public static Range createEmpty(Type type) {
    return new Range(type, null, null);
  }

  /** Canonicalizes the bounds, or raises 22000 if they are in the wrong order. */
  public static Range create(Type type, Bound lower, Bound upper) {
    Range range = createUncanonicalized(type, lower, upper);
    return range.isEmpty() || !isDiscrete(type)
        ? range
        : createUncanonicalized(
            type, canonicalize(type, range.getLower()), canonicalize(type, range.getUpper()));
  }

  public boolean isEmpty() {
    return lower == null;
  }

  public Bound getLower() {
    return Objects.requireNonNull(lower);
  }

  public Bound getUpper() {
    return Objects.requireNonNull(upper);
  }

  public boolean containsValue(Object value) {
    Bound point = new Bound(value, true, true);
    return !isEmpty()
        && compareBounds(getLower(), point) <= 0
        && compareBounds(point, getUpper()) <= 0;
  }

  public boolean containsRange(Range other) {
    return other.isEmpty()
        || (!isEmpty()
            && compareBounds(getLower(), other.getLower()) <= 0
            && compareBounds(getUpper(), other.getUpper()) >= 0);
  }

  public boolean overlaps(Range other) {
    return hasBounds(other) && !isBefore(other) && !other.isBefore(this);
  }

  public boolean isBefore(Range other) {
    return hasBounds(other) && compareBounds(getUpper(), other.getLower()) < 0;
  }

  public boolean endsNoLaterThan(Range other) {
    return hasBounds(other) && compareBounds(getUpper(), other.getUpper()) <= 0;
  }

  public boolean startsNoEarlierThan(Range other) {
    return hasBounds(other) && compareBounds(getLower(), other.getLower()) >= 0;
  }

  public boolean isAdjacent(Range other) {
    return hasBounds(other)
        && (areAdjacent(getUpper(), other.getLower()) || areAdjacent(other.getUpper(), getLower()));
  }

  /** Returns the smallest range that contains both. */
  public Range mergeWith(Range other) {
    if (!hasBounds(other)) {
      return isEmpty() ? other : this;
    }
    return create(
        type,
        compareBounds(getLower(), other.getLower()) < 0 ? getLower() : other.getLower(),
        compareBounds(getUpper(), other.getUpper()) > 0 ? getUpper() : other.getUpper());
  }

  public Range computeUnion(Range other) {
    if (hasBounds(other) && !overlaps(other) && !isAdjacent(other)) {
      throw createGapError("union");
    }
    return mergeWith(other);
  }

  public Range computeIntersection(Range other) {
    return overlaps(other)
        ? create(
            type,
            startsNoEarlierThan(other) ? getLower() : other.getLower(),
            endsNoLaterThan(other) ? getUpper() : other.getUpper())
        : createEmpty(type);
  }

  public Range computeDifference(Range other) {
    if (!overlaps(other)) {
      return this;
    }
    boolean keepsStart = !startsNoEarlierThan(other);
    boolean keepsEnd = !endsNoLaterThan(other);
    if (keepsStart && keepsEnd) {
      throw createGapError("difference");
    }
    return keepsStart
        ? create(type, getLower(), other.getLower().invert())
        : keepsEnd ? create(type, other.getUpper().invert(), getUpper()) : createEmpty(type);
  }

  @Override
  public int compareTo(Range other) {
    if (!hasBounds(other)) {
      return Boolean.compare(other.isEmpty(), isEmpty());
    }
    int order = compareBounds(getLower(), other.getLower());
    return order != 0 ? order : compareBounds(getUpper(), other.getUpper());
  }

  /** Returns a range whose {@code equals} is SQL equality. */
  Range normalizeKey() {
    return isEmpty()
        ? this
        : new Range(type, normalizeBound(getLower()), normalizeBound(getUpper()));
  }

  private Bound normalizeBound(Bound bound) {
    return bound.value instanceof Object value
        ? new Bound(
            ValueOrdering.normalizeKey(type.getBoundType(), value),
            bound.isInclusive,
            bound.isLower)
        : bound;
  }

  private boolean hasBounds(Range other) {
    return !isEmpty() && !other.isEmpty();
  }

  private int compareBounds(Bound left, Bound right) {
    int order = compareValues(type, left, right);
    return order != 0 || left.value == null ? order : left.getOffset() - right.getOffset();
  }

  private boolean areAdjacent(Bound end, Bound start) {
    int order = compareValues(type, end, start);
    return order == 0
        ? end.isInclusive != start.isInclusive
        : order < 0 && isDiscrete(type) && create(type, end.invert(), start.invert()).isEmpty();
  }

  private static int compareValues(Type type, Bound left, Bound right) {
    return left.value == null || right.value == null
        ? left.getInfinitySign() - right.getInfinitySign()
        : ValueOrdering.getComparator(type.getBoundType()).compare(left.value, right.value);
  }

  private static Range createUncanonicalized(Type type, Bound lower, Bound upper) {
    int order = compareValues(type, lower, upper);
    if (order > 0) {
      throw new SqlException(
          SqlState.DATA_EXCEPTION,
          "range lower bound must be less than or equal to range upper bound");
    }
    return order == 0 && !(lower.isInclusive && upper.isInclusive)
        ? createEmpty(type)
        : new Range(
            type,
            lower.value == null ? new Bound(null, false, true) : lower,
            upper.value == null ? new Bound(null, false, false) : upper);
  }

  private static boolean isDiscrete(Type type) {
    return type.kind() == TypeKind.DATERANGE || Types.isInteger(type.getBoundType());
  }

  /** Makes a finite lower bound inclusive, and a finite upper bound exclusive. */
  private static Bound canonicalize(Type type, Bound bound) {
    boolean isDate = type.kind() == TypeKind.DATERANGE;
    if (bound.isInclusive == bound.isLower
        || !(bound.value instanceof Long value)
        || (isDate && !DateTimes.isFinite(value))) {
      return bound;
    }
    if (!isDate
        && value == (type.kind() == TypeKind.INT4RANGE ? Integer.MAX_VALUE : Long.MAX_VALUE)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.getBoundType() + " out of range");
    }
    return new Bound(
        isDate ? DateTimes.checkDate(value + 1) : value + 1, bound.isLower, bound.isLower);
  }

  private static SqlException createGapError(String operation) {
    return new SqlException(
        SqlState.DATA_EXCEPTION, "result of range " + operation + " would not be contiguous");
  }
}
