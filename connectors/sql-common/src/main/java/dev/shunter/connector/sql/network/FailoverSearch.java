package dev.shunter.connector.sql.network;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.InferredSchema.ColumnSearch;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** Searches for inferred columns on the current host of a backend. */
record FailoverSearch(FailoverConnector backend) implements ColumnSearch {
  @Override
  public void searchColumn(Table table, String columnName, long deadlineNanos) {
    runSearch(
        search -> {
          search.searchColumn(table, columnName, deadlineNanos);
          return true;
        });
  }

  @Override
  public void sampleNewRows(Table table) {
    runSearch(
        search -> {
          search.sampleNewRows(table);
          return true;
        });
  }

  @Override
  public boolean searchFractions(Table table, Set<Integer> columnIndexes, Duration timeout) {
    return runSearch(search -> search.searchFractions(table, columnIndexes, timeout));
  }

  private boolean runSearch(Predicate<ColumnSearch> action) {
    return backend.callCurrentHost(
        host -> action.test(Objects.requireNonNull(host.findInferredSchema()).getColumnSearch()));
  }
}
