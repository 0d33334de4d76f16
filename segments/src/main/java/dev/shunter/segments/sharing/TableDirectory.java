package dev.shunter.segments.sharing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.core.catalog.Table;
import dev.shunter.segments.replication.TableKey;
import dev.shunter.segments.table.TaskScheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds this planner's tables of one backend by the keys in messages. Thread-safe. */
final class TableDirectory {
  private static final int MAXIMUM_KEY_COUNT = 20_000;
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(10);

  /** A message names a table that this planner lacks, or defines differently. */
  static final class UnknownTableException extends IOException {
    private static final long serialVersionUID = 1;

    final transient TableKey key;

    UnknownTableException(TableKey key) {
      super("the definition of %s.%s is unknown".formatted(key.schema(), key.name()));
      this.key = key;
    }
  }

  private final BackendCatalog catalog;

  /** Also has replaced definitions, which running queries and old versions still name. */
  private final Cache<TableKey, Table> tablesByKey =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAXIMUM_KEY_COUNT).build();

  private final Cache<TableKey, Boolean> refreshedKeys;

  TableDirectory(BackendCatalog catalog, TaskScheduler scheduler) {
    this.catalog = catalog;
    refreshedKeys =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(scheduler::getNanos)
            .expireAfterWrite(REFRESH_INTERVAL)
            .build();
  }

  /** Returns the key of {@code table}, by which replies will name it. */
  TableKey addTable(Table table) {
    TableKey key = TableKey.compute(table);
    if (tablesByKey.getIfPresent(key) == null) {
      addVariants(table);
      tablesByKey.put(key, table);
    }
    return key;
  }

  /** As {@link #findTable}, but throws instead of returning null. */
  Table getTable(TableKey key) throws IOException {
    if (findTable(key) instanceof Table table) {
      return table;
    }
    throw new UnknownTableException(key);
  }

  /** Returns null if the table is unknown, and then has its definition read again. */
  @Nullable Table findTable(TableKey key) {
    if (tablesByKey.getIfPresent(key) instanceof Table known) {
      return known;
    }
    if (catalog.findTable(key.schema(), key.name()) instanceof Table current) {
      addVariants(current);
    }
    Table table = tablesByKey.getIfPresent(key);
    if (table == null && refreshedKeys.asMap().putIfAbsent(key, true) == null) {
      catalog.refreshTable(key.schema(), key.name());
    }
    return table;
  }

  private void addVariants(Table table) {
    Stream.of(table, table.withoutChildren())
        .flatMap(
            each ->
                each.handle() instanceof Table.DerivedTypes types
                    ? Stream.of(each, each.withHandle(types.withTypeVerification()))
                    : Stream.of(each))
        .flatMap(
            each ->
                Stream.of(each.withColumnVerification(false), each.withColumnVerification(true)))
        .forEach(each -> tablesByKey.asMap().putIfAbsent(TableKey.compute(each), each));
  }
}
