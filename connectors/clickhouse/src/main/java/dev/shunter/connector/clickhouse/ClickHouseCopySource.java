package dev.shunter.connector.clickhouse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.shunter.connector.clickhouse.copy.BarrierReader;
import dev.shunter.connector.clickhouse.copy.PartLoader;
import dev.shunter.connector.clickhouse.copy.RewriteFinder;
import dev.shunter.connector.clickhouse.copy.StoredPart;
import dev.shunter.connector.clickhouse.copy.TableLoadSession;
import dev.shunter.connector.clickhouse.copy.TrackedTable;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.pruning.FilteredScan;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BarrierRequest;
import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.PartRewrites;
import dev.shunter.core.connector.SessionOptions;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Proves copies of MergeTree tables by their parts. See journal/part-barriers.md. */
final class ClickHouseCopySource implements CopySource {
  private static final int MAXIMUM_READER_COUNT = 256;

  private final ClickHouseClient client;
  private final BiFunction<SessionOptions, Map<Table, TrackedTable>, StateSession> sessionFactory;

  /** One for each set of tables, so that a barrier never waits for sessions or for other tables. */
  private final LoadingCache<Set<Table>, BarrierReader.Readers> tokenReaders =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAXIMUM_READER_COUNT)
          .build(_ -> new BarrierReader.Readers(new TokenReader(), new TokenReader()));

  private final LoadingCache<Table, Optional<TrackedTable>> trackedTables =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .build(table -> Optional.ofNullable(TrackedTable.tryCreate(table)));

  ClickHouseCopySource(
      ClickHouseClient client,
      BiFunction<SessionOptions, Map<Table, TrackedTable>, StateSession> sessionFactory) {
    this.client = client;
    this.sessionFactory = sessionFactory;
  }

  @Override
  public @Nullable ChangeTracking findTracking(Table table) {
    return findTable(table) instanceof TrackedTable tracked ? tracked.getTracking() : null;
  }

  @Override
  public Map<Scope, TableState> readBarrier(Set<Scope> scopes, long deadlineNanos) {
    return readBarrier(BarrierRequest.createJoint(scopes, deadlineNanos));
  }

  @Override
  public Map<Scope, TableState> readBarrier(BarrierRequest request) {
    Set<Table> tables = request.scopes().stream().map(Scope::table).collect(Collectors.toSet());
    return new BarrierReader(
            client, tokenReaders.get(tables), request, findTables(request.scopes(), Scope::table))
        .readStates();
  }

  @Override
  public StateSession openSession(SessionOptions options, List<Table> tables) {
    return sessionFactory.apply(options, findTables(tables, table -> table));
  }

  @Override
  public StateSession openLoadSession(SessionOptions options, Table table) {
    return new TableLoadSession(
        table,
        createLoader(table, options.deadlineNanos()),
        fragment -> ((ClickHouseFragment) fragment).plan());
  }

  @Override
  public PartRewrites findRewrites(
      Table table, Set<?> heldParts, Set<?> newParts, long deadlineNanos) {
    PartLoader loader = createLoader(table, deadlineNanos);
    return new RewriteFinder(table, loader.table(), loader.runner())
        .findRewrites(heldParts, newParts);
  }

  @Override
  public void loadParts(
      PlanNode fragment, Set<?> parts, long deadlineNanos, BiConsumer<Object, Batch> sink) {
    Table table = FilteredScan.listScans(fragment).getFirst().scan().table();
    createLoader(table, deadlineNanos).loadParts(fragment, parts, sink);
  }

  @Override
  public List<?> encodePart(Object part) {
    return ((StoredPart) part).encodeValues();
  }

  @Override
  public Object decodePart(List<?> values) {
    return StoredPart.decodeValues(values);
  }

  @Override
  public String describeFeed() {
    if (!client.getSettings().allowsPartCopies()) {
      return "Tables are not copied. The ClickHouse user needs readonly = 2, and a profile without additional_table_filters and apply_mutations_on_fly.";
    }
    if (!client.isAccepted(
        "SELECT '' FROM system.parts, system.row_policies WHERE 0", "ACCESS_DENIED")) {
      return "Tables are not copied. To detect their changes, run in ClickHouse: "
          + client.getUser().formatSystemGrant();
    }
    return "Changes of MergeTree tables are detected by their parts in system.parts."
        + (client.isAccepted("SELECT '' FROM system.mutations WHERE 0", "ACCESS_DENIED")
            ? ""
            : " To reload only the rows that a mutation changes, run in ClickHouse: "
                + client.getUser().formatGrant("SELECT ON system.mutations"));
  }

  private PartLoader createLoader(Table table, long deadlineNanos) {
    if (!(findTable(table) instanceof TrackedTable tracked)) {
      throw new SnapshotChangedException(client.getBackendName());
    }
    return new PartLoader(
        tracked,
        tokenReaders.get(Set.of(table)).parts(),
        QueryRunner.createUnattended(client, deadlineNanos));
  }

  private @Nullable TrackedTable findTable(Table table) {
    return client.getSettings().allowsPartCopies() ? trackedTables.get(table).orElse(null) : null;
  }

  private <K> Map<K, TrackedTable> findTables(Collection<K> keys, Function<K, Table> tableGetter) {
    Map<K, TrackedTable> tables = new HashMap<>();
    for (K key : keys) {
      if (findTable(tableGetter.apply(key)) instanceof TrackedTable tracked) {
        tables.put(key, tracked);
      }
    }
    return tables;
  }
}
