package dev.shunter.connector.clickhouse.copy;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.pruning.KeyLookup;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.connector.clickhouse.snapshot.Source;
import dev.shunter.connector.clickhouse.snapshot.Source.Tracked;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.plan.PlanNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table whose chunks can be copied, and the layouts of its parts. Thread-safe. */
final class CopiedTable {
  private static final int FIRST_REFRESH_MISS_COUNT = 8;
  private static final int LONGEST_REFRESH_INTERVAL = 1024;

  private final Table table;
  private final Source.ListedParts parts;
  private final Source.Definition definition;
  private final Source.Grant grant;
  private final List<Tracked> policies;
  private final @Nullable Integer keyIndex;
  private final AtomicLong missCount = new AtomicLong();
  private volatile @Nullable Map<Part, PartLayout> layouts;

  /** {@code table} satisfies {@link #isCopyable}. */
  CopiedTable(Table table) {
    this.table = table;
    ClickHouseTable handle = ClickHouseTable.getHandle(table);
    parts = requireNonNull(handle.findOwnParts());
    definition = handle.getStoredColumns();
    grant =
        new Source.Grant(parts.name(), table.columns().stream().map(TableColumn::name).toList());
    policies =
        List.of(
            new Source.RowPolicies(parts.name(), "", false),
            new Source.RowPolicies(new TableName(parts.name().database(), ""), "", false));
    keyIndex = KeyLookup.hasUsableSortKey(table) ? KeyLookup.getKeyIndex(table) : null;
  }

  /** Tests whether the parts' names, the definition and the row policies determine the rows. */
  static boolean isCopyable(PlanNode.Scan scan) {
    ClickHouseTable handle = ClickHouseTable.getHandle(scan.table());
    return handle.findOwnParts() instanceof Source.ListedParts ownParts
        && ownParts.name().equals(ownParts.storage())
        && handle.canListRowPolicies()
        && !scan.columnIndexes().isEmpty()
        && scan.columnIndexes().stream()
            .noneMatch(
                index ->
                    handle.computedColumns().contains(scan.table().columns().get(index).name()));
  }

  Table getTable() {
    return table;
  }

  /** Returns the column that divides the parts, or null if each is one chunk with the key 0. */
  @Nullable Integer getKeyIndex() {
    return keyIndex;
  }

  /**
   * Returns the table's parts, or null unless their rows are the table's rows as discovered. Throws
   * if the user may not read them.
   */
  @Nullable ChangeToken readValidToken(TokenReader reader, long earliestNanos, QueryRunner runner) {
    reader.readTokensSince(List.of(grant), earliestNanos, runner);
    Map<Tracked, ChangeToken> tokens =
        reader.readTokensInOrder(
            definition,
            Stream.concat(Stream.of(parts), policies.stream()).toList(),
            earliestNanos,
            runner);
    ChangeToken token = requireNonNull(tokens.get(parts));
    boolean isValid =
        token.revision().equals(definition.uuid())
            && token.parts().stream().noneMatch(Part::isPatch)
            && requireNonNull(tokens.get(definition)).revision().equals(definition.fingerprint())
            && policies.stream()
                .allMatch(source -> requireNonNull(tokens.get(source)).revision().isEmpty());
    return isValid ? token : null;
  }

  /** Returns the layouts, or null if the table was not or could not be read. */
  @Nullable Map<Part, PartLayout> getLayouts() {
    return layouts;
  }

  /** Replaces the layouts, and removes the chunks of all former ones from {@code cache}. */
  synchronized void setLayouts(@Nullable Map<Part, PartLayout> newLayouts, ChunkCache cache) {
    Set<PartLayout> removed =
        new HashSet<>(Objects.requireNonNullElse(layouts, Map.<Part, PartLayout>of()).values());
    layouts = newLayouts;
    if (newLayouts != null) {
      newLayouts.values().forEach(removed::remove);
    }
    if (!removed.isEmpty()) {
      cache.removeParts(removed::contains);
    }
  }

  /**
   * Counts a fragment that the known layouts cannot serve, and tests whether to read them again.
   */
  boolean isRefreshDue() {
    long count = missCount.incrementAndGet();
    return (count >= FIRST_REFRESH_MISS_COUNT && Long.bitCount(count) == 1)
        || count % LONGEST_REFRESH_INTERVAL == 0;
  }
}
