package dev.shunter.sql.binder;

import com.ibm.icu.util.ULocale;
import dev.shunter.core.catalog.ColumnCollation;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The collation of a value, with the strength of its derivation. A record has the collation of its
 * most restrictive field, which decides if it can be compared.
 *
 * @param name empty if the collation is indeterminate
 */
record Collation(
    String name, Strength strength, boolean isNondeterministic, List<Collation> fields) {
  /** Of two operands, the one with the later constant decides. */
  enum Strength {
    /** A subquery's column whose expression had a conflict. */
    NONE,
    IMPLICIT,
    CONFLICT,
    EXPLICIT
  }

  static final Collation DEFAULT = new Collation("default", Strength.IMPLICIT);
  static final Collation C = new Collation("C", Strength.IMPLICIT);

  private static final Set<String> UNICODE_NAMES =
      Set.of("default", "pg_c_utf8", "C.utf8", "C.UTF-8");

  /** These order bytewise too, but only ASCII letters have a case and a character class. */
  private static final Set<String> ASCII_NAMES = Set.of("C", "POSIX", "ucs_basic");

  private static final Comparator<Collation> RESTRICTIVENESS =
      Comparator.comparing(Collation::isNondeterministic)
          .thenComparing(Collation::isForeign)
          .thenComparing(Collation::isAscii);

  Collation(String name, Strength strength) {
    this(name, strength, false, List.of());
  }

  static Collation createFromColumn(ColumnCollation column) {
    return column.fields().isEmpty()
        ? new Collation(column.name(), Strength.IMPLICIT, !column.isDeterministic(), List.of())
        : createForRecord(column.fields().stream().map(Collation::createFromColumn).toList());
  }

  static Collation createForRecord(List<Collation> fields) {
    if (fields.stream().allMatch(DEFAULT::equals)) {
      return DEFAULT;
    }
    Collation strictest = Collections.max(fields, RESTRICTIVENESS);
    return new Collation(
        strictest.name,
        Strength.IMPLICIT,
        strictest.isNondeterministic,
        fields.stream().map(Collation::toColumnCollation).toList());
  }

  /** Returns the collation of an operation on two values, or raises 42P21. */
  Collation mergeWith(Collation other) {
    if (equals(other)) {
      return this;
    }
    if (strength != other.strength) {
      return strength.compareTo(other.strength) > 0 ? this : other;
    }
    if (strength == Strength.EXPLICIT) {
      throw new SqlException(
          SqlState.COLLATION_MISMATCH,
          "collation mismatch between explicit collations \"%s\" and \"%s\""
              .formatted(name, other.name));
    }
    if (equals(DEFAULT) || other.equals(DEFAULT)) {
      return equals(DEFAULT) ? other : this;
    }
    return fields.isEmpty() && other.fields.isEmpty()
        ? new Collation("", Strength.CONFLICT)
        : Collections.max(List.of(this, other), RESTRICTIVENESS);
  }

  /** Returns the collation of a query's column whose expression has this one. */
  Collation toColumnCollation() {
    return withStrength(isIndeterminate() ? Strength.NONE : Strength.IMPLICIT);
  }

  Collation withStrength(Strength newStrength) {
    return new Collation(name, newStrength, isNondeterministic, fields);
  }

  boolean isIndeterminate() {
    return name.isEmpty() && fields.isEmpty();
  }

  boolean isAscii() {
    return ASCII_NAMES.contains(name);
  }

  @Nullable ULocale findIcuLocale() {
    return isNondeterministic || !fields.isEmpty() ? null : IcuFunction.findLocale(name);
  }

  /** Tests whether this collation has an order and a case of its own, from ICU or a backend. */
  boolean isForeign() {
    return !isAscii() && !UNICODE_NAMES.contains(name);
  }

  /** Raises 42P21 or 42P22 unless values of this collation can be sorted or grouped. */
  void requireDeterminate(String operation) {
    if (isIndeterminate()) {
      throw CollationConflict.createError(
          strength == Strength.CONFLICT
              ? SqlState.COLLATION_MISMATCH
              : SqlState.INDETERMINATE_COLLATION,
          operation);
    }
  }
}
