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
import dev.shunter.sql.QueryTemplate;
import dev.shunter.sql.analyzer.StatementAnalyzer;
import dev.shunter.sql.binder.FixedColumnTypes;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps the columns of each view until a relation or type that it names changes. Thread-safe. */
public final class ViewColumnCache {
  private static final CacheLimit LIMIT = CacheLimit.createFromHeap(24, 100_000);
  private static final int OBJECT_BYTE_COUNT = 100;

  /** {@code readerTemplate} is null unless the view may keep former types for its readers. */
  private record Entry(
      List<TableColumn> columns,
      @Nullable QueryTemplate readerTemplate,
      CatalogDependencies dependencies) {
    long estimateByteCount() {
      return (long) OBJECT_BYTE_COUNT * columns.size()
          + dependencies.estimateByteCount()
          + (readerTemplate == null ? 0 : readerTemplate.estimateByteCount());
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
    return getColumns(catalog, view, _ -> false);
  }

  /** Returns the columns as a query gets them under {@code AnalysisContext.hasHiddenRows}. */
  public List<TableColumn> getColumns(
      Catalog catalog, View view, Predicate<QueryTemplate> hasHiddenRows) {
    Entry entry = entries.getIfPresent(view);
    if (entry == null || !entry.dependencies().holdIn(catalog)) {
      entry = createEntry(new RecordingCatalog(catalog), view);
      entries.put(view, entry);
    }
    return entry.readerTemplate() instanceof QueryTemplate template && hasHiddenRows.test(template)
        ? ViewColumns.listColumns(template)
        : entry.columns();
  }

  private Entry createEntry(RecordingCatalog catalog, View view) {
    QueryTemplate template = tryAnalyzeView(catalog, view, false);
    QueryTemplate readerTemplate =
        template == null || FixedColumnTypes.hasWidenedColumn(template)
            ? tryAnalyzeView(catalog, view, true)
            : null;
    return new Entry(
        template == null ? List.of() : ViewColumns.listColumns(template),
        readerTemplate,
        catalog.createDependencies());
  }

  private @Nullable QueryTemplate tryAnalyzeView(
      Catalog catalog, View view, boolean hasHiddenRows) {
    try {
      // A shared analyzer could return a cached template without any look-up.
      return ViewColumns.analyzeView(
          new StatementAnalyzer(functions), catalog, view, hasHiddenRows);
    } catch (SqlException error) {
      if (error instanceof BackendUnavailableException || error.getState().isTransient()) {
        throw error;
      }
      return null;
    }
  }
}
