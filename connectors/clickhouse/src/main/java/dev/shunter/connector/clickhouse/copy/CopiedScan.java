package dev.shunter.connector.clickhouse.copy;

import dev.shunter.connector.clickhouse.copy.PartLayout.Chunk;
import dev.shunter.connector.clickhouse.dialect.KeyRange;
import dev.shunter.connector.clickhouse.pruning.FilteredScan;
import dev.shunter.connector.clickhouse.pruning.KeyLookup;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A scan with the values of one execution.
 *
 * @param keyRanges the sort keys that its filters admit
 * @param lookups its restrictions of other columns, which a zone map may turn into sort keys
 */
record CopiedScan(
    PlanNode.Scan scan, CopiedTable table, List<KeyRange> keyRanges, List<KeyLookup> lookups) {
  private static final List<KeyRange> ALL_KEYS =
      List.of(new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE));

  /** ClickHouse evaluates more rows than these chunks hold for less than the planner does. */
  private static final int MAXIMUM_CHUNK_COUNT = 128;

  static CopiedScan create(FilteredScan filtered, CopiedTable table, EvaluationContext context) {
    PlanNode.Scan scan = filtered.scan();
    int position =
        table.getKeyIndex() instanceof Integer index ? scan.columnIndexes().indexOf(index) : -1;
    List<KeyRange> ranges =
        position < 0 ? null : filtered.findValueRanges(scan.columns().get(position), context);
    return new CopiedScan(
        scan,
        table,
        Objects.requireNonNullElse(ranges, ALL_KEYS),
        KeyLookup.findLookups(filtered, context));
  }

  /**
   * Returns the chunks of {@code parts} that can hold the scan's rows, or null if they are many.
   */
  @Nullable List<ChunkRead> findReads(
      Collection<PartLayout> parts, Function<KeyLookup, @Nullable List<KeyRange>> zoneMaps) {
    List<KeyRange> ranges =
        lookups.stream().map(zoneMaps).filter(Objects::nonNull).findFirst().orElse(keyRanges);
    Set<Chunk> chunks = new LinkedHashSet<>();
    return parts.stream().allMatch(part -> part.collectChunks(ranges, chunks, MAXIMUM_CHUNK_COUNT))
        ? chunks.stream().map(chunk -> new ChunkRead(chunk, scan.columnIndexes())).toList()
        : null;
  }
}
