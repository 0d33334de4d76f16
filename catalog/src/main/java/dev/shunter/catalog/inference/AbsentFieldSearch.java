package dev.shunter.catalog.inference;

import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import dev.shunter.core.connector.SharedCheck;
import dev.shunter.sql.AbsentField;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Searches the tables of one backend for the {@link AbsentField}s of a template. Concurrent
 * executions share one search. Thread-safe.
 */
final class AbsentFieldSearch {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** A search that has timed out would read the same rows again, and delay every execution. */
  private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

  private final List<AbsentField> fields;
  private final SharedCheck sharedSearch = new SharedCheck();

  /** The {@link System#nanoTime} of each field's last timeout. Guarded by {@link #sharedSearch}. */
  private final Map<AbsentField, Long> timeoutNanosByField = new HashMap<>(0);

  AbsentFieldSearch(List<AbsentField> fields) {
    this.fields = fields;
  }

  /** Proposes the fields that a state which is not older than {@code reading} has. */
  void searchFields(ColumnSearch search, SharedCheck.Reading reading) {
    if (!fields.isEmpty()) {
      sharedSearch.runUnlessCovered(
          reading, () -> {}, () -> fields.forEach(field -> searchField(search, field)));
    }
  }

  private void searchField(ColumnSearch search, AbsentField field) {
    if (timeoutNanosByField.get(field) instanceof Long timeoutNanos
        && System.nanoTime() - timeoutNanos < RETRY_INTERVAL.toNanos()) {
      return;
    }
    if (!search.searchAbsentField(field.table(), field.columnName(), TIMEOUT)) {
      timeoutNanosByField.put(field, System.nanoTime());
    }
  }
}
