package dev.shunter.core.catalog;

import dev.shunter.core.error.SqlException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The look-ups of one analysis, which has the same result in any catalog that agrees with them.
 * Thread-safe.
 */
public final class CatalogDependencies {
  private static final int OBJECT_BYTE_COUNT = 100;

  /** A look-up with its result, or with the message of its error. */
  record Lookup(Function<Catalog, ? extends @Nullable Object> reader, @Nullable Object outcome) {
    boolean holdsIn(Catalog catalog) {
      try {
        return Objects.equals(outcome, reader.apply(catalog));
      } catch (SqlException error) {
        return Objects.equals(outcome, error.getMessage());
      }
    }
  }

  private final List<Lookup> lookups;
  private volatile long verifiedVersion;

  CatalogDependencies(List<Lookup> lookups, long catalogVersion) {
    this.lookups = lookups;
    verifiedVersion = catalogVersion;
  }

  /** Tests, without any look-up, whether {@code catalog} was the last one to agree. */
  public boolean isVerifiedIn(Catalog catalog) {
    return verifiedVersion == catalog.getVersion();
  }

  public boolean holdIn(Catalog catalog) {
    if (isVerifiedIn(catalog)) {
      return true;
    }
    for (Lookup lookup : lookups) {
      if (!lookup.holdsIn(catalog)) {
        return false;
      }
    }
    verifiedVersion = catalog.getVersion();
    return true;
  }

  /** Includes the relations, which the look-ups retain after the catalog has replaced them. */
  public long estimateByteCount() {
    long byteCount = (long) OBJECT_BYTE_COUNT * lookups.size();
    for (Lookup lookup : lookups) {
      byteCount +=
          switch (lookup.outcome()) {
            case View view -> view.definition().length();
            case Table table -> OBJECT_BYTE_COUNT * table.columns().size();
            case null, default -> 0;
          };
    }
    return byteCount;
  }
}
