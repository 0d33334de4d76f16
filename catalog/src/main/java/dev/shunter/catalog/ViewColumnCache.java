package dev.shunter.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Catalog;
import dev.shunter.core.catalog.CatalogDependencies;
import dev.shunter.core.catalog.RecordingCatalog;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.catalog.View;
import dev.shunter.core.concurrent.CacheLimit;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.function.FunctionRegistry;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import java.util.List;

/** Keeps the columns of each view until a relation or type that it names changes. Thread-safe. */
public final class ViewColumnCache {
  private static final CacheLimit LIMIT = CacheLimit.createFromHeap(24, 100_000);
  private static final int OBJECT_BYTE_COUNT = 100;

  private record Entry(List<TableColumn> columns, CatalogDependencies dependencies) {
    long estimateByteCount() {
      return (long) OBJECT_BYTE_COUNT * columns.size() + dependencies.estimateByteCount();
    }
  }

  private final FunctionRegistry functions;
  private final Cache<View, Entry> entries =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(LIMIT.byteLimit())
          .weigher((View _, Entry entry) -> LIMIT.computeWeight(entry.estimateByteCount()))
          .build();

  public ViewColumnCache(FunctionRegistry functions) {
    this.functions = functions;
  }

  /**
   * Returns no columns for an invalid view; throws a transient error of its analysis, or HV00N if
   * its backend was never reachable.
   */
  public List<TableColumn> getColumns(Catalog catalog, View view) {
    Entry entry = entries.getIfPresent(view);
    if (entry == null || !entry.dependencies().holdIn(catalog)) {
      RecordingCatalog recording = new RecordingCatalog(catalog);
      entry = new Entry(deriveColumns(recording, view), recording.createDependencies());
      entries.put(view, entry);
    }
    return entry.columns();
  }

  private List<TableColumn> deriveColumns(Catalog catalog, View view) {
    try {
      // A shared analyzer could return a cached template without any look-up.
      return ViewColumns.deriveColumns(new StatementAnalyzer(functions), catalog, view);
    } catch (SqlException error) {
      if (error instanceof BackendUnavailableException || error.getState().isTransient()) {
        throw error;
      }
      return List.of();
    }
  }
}
