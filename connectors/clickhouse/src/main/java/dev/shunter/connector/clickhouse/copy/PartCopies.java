package dev.shunter.connector.clickhouse.copy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.clickhouse.copy.PartLayout.Chunk;
import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.http.ClickHouseClient;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.pruning.FilteredScan;
import dev.shunter.connector.clickhouse.pruning.KeyLookup;
import dev.shunter.connector.clickhouse.pruning.ZoneMapCache;
import dev.shunter.connector.clickhouse.snapshot.ChangeToken;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.connector.clickhouse.snapshot.TokenReader;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.RangeCopies;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of the most read chunks of MergeTree parts. A part is immutable, so a fragment that finds
 * all its chunks needs only the current list of parts, and concurrent queries share that reading.
 * See journal/clickhouse-copies.md.
 */
public final class PartCopies implements RangeCopies {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartCopies.class);
  private static final int MAXIMUM_TABLE_COUNT = 256;
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Each part takes a statement, which delays the query that loads it. */
  private static final int MAXIMUM_LOADED_PART_COUNT = 2;

  private final ClickHouseClient client;
  private final TokenReader tokenReader;
  private final ZoneMapCache zoneMaps;
  private final ChunkCache cache = new ChunkCache();
  private final Cache<Table, CopiedTable> tables =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAXIMUM_TABLE_COUNT).build();
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> runningLoad =
      new AtomicReference<>();

  public PartCopies(ClickHouseClient client, TokenReader tokenReader, ZoneMapCache zoneMaps) {
    this.client = client;
    this.tokenReader = tokenReader;
    this.zoneMaps = zoneMaps;
  }

  @Override
  public void setByteLimit(long byteLimit) {
    cache.setByteLimit(byteLimit);
  }

  @Override
  public long getByteCount() {
    return cache.getByteCount();
  }

  @Override
  public void discardCopies() {
    tables.invalidateAll();
    cache.removeParts(_ -> true);
  }

  @Override
  public @Nullable Map<PlanNode.Scan, List<Batch>> readScans(
      PlanNode fragment, EvaluationContext context, long startNanos) {
    List<CopiedScan> scans = new ArrayList<>();
    for (FilteredScan scan : FilteredScan.listScans(fragment)) {
      if (!client.getSettings().allowsPartCopies() || !CopiedTable.isCopyable(scan.scan())) {
        return null;
      }
      scans.add(
          CopiedScan.create(scan, tables.get(scan.scan().table(), CopiedTable::new), context));
    }
    // One reading lists the parts of several tables at different moments.
    if (scans.stream().map(CopiedScan::table).distinct().count() != 1) {
      return null;
    }
    CopiedTable table = scans.getFirst().table();
    if (!predictHit(table, scans) && !table.isRefreshDue()) {
      return null;
    }
    QueryRunner runner =
        QueryRunner.createUnattended(client, System.nanoTime() + TIMEOUT.toNanos());
    context.cancellation().addListener(_ -> runner.cancel());
    try {
      return readVerifiedRows(table, scans, startNanos, runner);
    } catch (SqlException exception) {
      // The fragment's own statement reports any error that concerns the query.
      LOGGER.debug("Could not read the copies of {}", table.getTable(), exception);
      return null;
    }
  }

  /** Counts the demand of {@code scans}, and tests without I/O whether copies will serve them. */
  private boolean predictHit(CopiedTable table, List<CopiedScan> scans) {
    Map<PlanNode.Scan, List<ChunkRead>> reads =
        table.getLayouts() instanceof Map<Part, PartLayout> layouts
            ? findReads(scans, layouts.values(), zoneMaps::predictKeyRanges)
            : null;
    if (reads == null) {
      return false;
    }
    List<ChunkRead> allReads = flattenReads(reads);
    cache.recordDemand(allReads);
    return findRows(reads) != null || (runningLoad.get() == null && cache.admitsReads(allReads));
  }

  private @Nullable Map<PlanNode.Scan, List<Batch>> readVerifiedRows(
      CopiedTable table, List<CopiedScan> scans, long startNanos, QueryRunner runner) {
    // The second pass follows another query's load, which usually has added the same new part.
    for (int pass = 0; pass < 2; pass++) {
      ChangeToken token = readToken(table, startNanos, runner);
      if (token == null) {
        return null;
      }
      var rows = findRows(findReads(scans, table.getLayouts(), token, runner));
      if (rows != null) {
        return rows;
      }
      CompletableFuture<Boolean> load = new CompletableFuture<>();
      CompletableFuture<Boolean> otherLoad = runningLoad.compareAndExchange(null, load);
      if (otherLoad == null) {
        try {
          return loadRows(table, scans, token, runner);
        } finally {
          runningLoad.set(null);
          load.complete(true);
        }
      } else if (pass == 0) {
        runner.waitFor(otherLoad);
      }
    }
    return null;
  }

  /** Reads the layouts and the admitted chunks that are missing, and keeps the verified ones. */
  private @Nullable Map<PlanNode.Scan, List<Batch>> loadRows(
      CopiedTable table, List<CopiedScan> scans, ChangeToken token, QueryRunner runner) {
    PartReader reader = new PartReader(client, runner);
    Map<Part, PartLayout> layouts;
    try {
      layouts = reader.readLayouts(table, token);
    } catch (SqlException exception) {
      if (isPermanent(exception)) {
        table.setLayouts(null, cache);
      }
      throw exception;
    }
    var reads = findReads(scans, layouts, token, runner);
    Map<ChunkRead, Batch> chunks =
        reads == null ? Map.of() : loadChunks(table, flattenReads(reads), reader);
    ChangeToken laterToken = readToken(table, System.nanoTime(), runner);
    if (laterToken == null) {
      return null;
    }
    layouts.keySet().retainAll(laterToken.parts().stream().collect(Collectors.toSet()));
    chunks.forEach(
        (read, rows) -> {
          if (layouts.containsKey(read.chunk().part().getPart())) {
            cache.putRows(read, rows);
          }
        });
    var rows = findRows(reads);
    table.setLayouts(layouts, cache);
    return rows;
  }

  private Map<ChunkRead, Batch> loadChunks(
      CopiedTable table, List<ChunkRead> reads, PartReader reader) {
    cache.inheritDemand(reads);
    if (!cache.admitsReads(reads)) {
      return Map.of();
    }
    Map<Chunk, Set<Integer>> columnsByChunk = new LinkedHashMap<>();
    for (ChunkRead read : reads) {
      if (cache.findRows(read) == null) {
        columnsByChunk
            .computeIfAbsent(read.chunk(), chunk -> new HashSet<>(cache.listLoadedColumns(chunk)))
            .addAll(read.columnIndexes());
      }
    }
    Map<ChunkRead, Batch> chunks = new HashMap<>();
    for (List<ChunkRead> partReads :
        columnsByChunk.entrySet().stream()
            .map(entry -> new ChunkRead(entry.getKey(), List.copyOf(entry.getValue())))
            .collect(Collectors.groupingBy(read -> read.chunk().part()))
            .values()
            .stream()
            .limit(MAXIMUM_LOADED_PART_COUNT)
            .toList()) {
      try {
        chunks.putAll(reader.readChunks(table, partReads, cache.getByteLimit()));
      } catch (SqlException exception) {
        if (!isPermanent(exception)) {
          throw exception;
        }
        partReads.forEach(read -> cache.rejectChunk(read.chunk()));
      }
    }
    return chunks;
  }

  private static boolean isPermanent(SqlException exception) {
    return !(exception instanceof BackendUnavailableException)
        && exception.getState() != SqlState.QUERY_CANCELED
        && exception.getState() != SqlState.INSUFFICIENT_RESOURCES;
  }

  private @Nullable ChangeToken readToken(
      CopiedTable table, long earliestNanos, QueryRunner runner) {
    ChangeToken token = table.readValidToken(tokenReader, earliestNanos, runner);
    if (token == null) {
      table.setLayouts(null, cache);
    }
    return token;
  }

  /** Returns null unless {@code layouts} has every part of {@code token}. */
  private @Nullable Map<PlanNode.Scan, List<ChunkRead>> findReads(
      List<CopiedScan> scans,
      @Nullable Map<Part, PartLayout> layouts,
      ChangeToken token,
      QueryRunner runner) {
    List<PartLayout> parts = new ArrayList<>();
    for (Part part : token.parts()) {
      if (layouts == null || !(layouts.get(part) instanceof PartLayout layout)) {
        return null;
      }
      parts.add(layout);
    }
    return findReads(
        scans,
        parts,
        lookup ->
            zoneMaps.isNarrowed(lookup) ? zoneMaps.findKeyRanges(lookup, token, runner) : null);
  }

  private static @Nullable Map<PlanNode.Scan, List<ChunkRead>> findReads(
      List<CopiedScan> scans,
      Collection<PartLayout> parts,
      Function<KeyLookup, @Nullable List<KeyRange>> keyRanges) {
    Map<PlanNode.Scan, List<ChunkRead>> readsByScan = new HashMap<>(2);
    for (CopiedScan scan : scans) {
      List<ChunkRead> reads = scan.findReads(parts, keyRanges);
      if (reads == null) {
        return null;
      }
      readsByScan.put(scan.scan(), reads);
    }
    return readsByScan;
  }

  private @Nullable Map<PlanNode.Scan, List<Batch>> findRows(
      @Nullable Map<PlanNode.Scan, List<ChunkRead>> readsByScan) {
    if (readsByScan == null) {
      return null;
    }
    Map<PlanNode.Scan, List<Batch>> rowsByScan = new HashMap<>(2);
    for (var entry : readsByScan.entrySet()) {
      List<Batch> batches = new ArrayList<>();
      for (ChunkRead read : entry.getValue()) {
        Batch rows = cache.findRows(read);
        if (rows == null) {
          return null;
        }
        batches.add(rows);
      }
      rowsByScan.put(entry.getKey(), batches);
    }
    return rowsByScan;
  }

  private static List<ChunkRead> flattenReads(Map<PlanNode.Scan, List<ChunkRead>> readsByScan) {
    return readsByScan.values().stream().flatMap(List::stream).toList();
  }
}
