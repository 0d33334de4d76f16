package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.wire.WireSession;
import dev.shunter.connector.postgresql.wire.WireSession.RunOptions;
import dev.shunter.connector.postgresql.wire.WireSession.WireFragment;
import dev.shunter.connector.postgresql.wire.WireStatement;
import dev.shunter.connector.sql.RowCollector;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RowEstimates;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.BatchSink;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.LongStream;

/**
 * Samples a table through page ranges that are spread over its length. A range applies to each
 * partition, since the user may have no privilege on the partitions themselves.
 */
final class PageSampler {
  private static final Set<String> SAMPLED_KINDS = Set.of("r", "m", "p");
  private static final int COUNTED_PAGES_PER_RANGE = 2;
  private static final RunOptions OPTIONS = new RunOptions(false, null, null);
  private static final String PAGE_COUNTS_QUERY =
      """
      WITH RECURSIVE tree(id) AS (
        SELECT $1::regclass::oid
        UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN tree ON inhparent = id)
      SELECT coalesce(pg_catalog.pg_relation_size(id), 0) / pg_catalog.current_setting('block_size')::int8
      FROM tree
      """;

  /** The fragment of {@link PostgresConnector#prepareRowEstimate}. */
  record RowEstimate(PostgresTable table) implements WireFragment {
    @Override
    public String getNativeText() {
      return "count page ranges of " + table.definition().sqlName();
    }

    @Override
    public void executeIn(WireSession session, FragmentArguments arguments, BatchSink sink) {
      sink.accept(RowEstimates.createBatch(new PageSampler(session, table).estimateRowCounts()));
    }
  }

  /** The fragment of {@link PostgresConnector#prepareSample}. */
  record Sample(PostgresTable table, PostgresFragment scan, int rowCount) implements WireFragment {
    @Override
    public String getNativeText() {
      return "page ranges of " + scan.getNativeText();
    }

    @Override
    public void executeIn(WireSession session, FragmentArguments arguments, BatchSink sink) {
      PageSampler sampler = new PageSampler(session, table);
      double share =
          rowCount / (1 + Arrays.stream(sampler.estimateRowCounts()).average().orElse(0));
      // Empty pages must not make the sample longer than a sample of one row per page.
      long pageCount = Math.min(rowCount, (long) (share * sampler.totalPageCount));
      long rangeLength = pageCount / sampler.rangeCount / Math.max(1, sampler.pageCounts.length);
      for (PageRange range : sampler.listRanges(Math.max(1, rangeLength))) {
        scan.scanRange(session, range, arguments, sink);
      }
    }
  }

  private final WireSession session;
  private final PostgresTable table;

  /** Those of the table and its descendants that have pages. */
  private final long[] pageCounts;

  private final long totalPageCount;
  private final int rangeCount;

  PageSampler(WireSession session, PostgresTable table) {
    this.session = session;
    this.table = table;
    session.requireTransaction();
    pageCounts =
        Arrays.stream(queryNumbers(PAGE_COUNTS_QUERY, List.of(table.definition().sqlName())))
            .filter(count -> count > 0)
            .toArray();
    totalPageCount = Arrays.stream(pageCounts).sum();
    rangeCount = Math.max(3, Connector.SAMPLE_RUN_COUNT / Math.max(1, pageCounts.length));
  }

  static boolean canSample(PostgresTable table) {
    return table.definition().hasSystemColumns() && SAMPLED_KINDS.contains(table.sqlTable().kind());
  }

  private long[] estimateRowCounts() {
    List<PageRange> ranges = listRanges(COUNTED_PAGES_PER_RANGE);
    StringJoiner counts = new StringJoiner(", ", "SELECT pg_catalog.unnest(ARRAY[", "])");
    for (PageRange range : ranges) {
      counts.add(
          "(SELECT pg_catalog.count(*) FROM %s t WHERE %s)"
              .formatted(table.definition().sqlName(), range.formatCondition("t")));
    }
    long[] rowCounts = queryNumbers(counts.toString(), List.of());
    for (int index = 0; index < rowCounts.length; index++) {
      PageRange range = ranges.get(index);
      if (range.endPage() instanceof Long endPage) {
        long sampledPageCount =
            Arrays.stream(pageCounts)
                .map(count -> Math.max(0, Math.min(count, endPage) - range.startPage()))
                .sum();
        rowCounts[index] =
            Math.round((double) rowCounts[index] * totalPageCount / sampledPageCount);
      }
    }
    return rowCounts;
  }

  /** Returns one open range if the ranges would cover most of the table anyway. */
  private List<PageRange> listRanges(long rangeLength) {
    long lastStartPage = Arrays.stream(pageCounts).max().orElse(0) - rangeLength;
    if (lastStartPage <= rangeCount * rangeLength) {
      return List.of(new PageRange(0, null));
    }
    return LongStream.range(0, rangeCount)
        .map(index -> lastStartPage * index / (rangeCount - 1))
        .mapToObj(startPage -> new PageRange(startPage, startPage + rangeLength))
        .toList();
  }

  private long[] queryNumbers(String text, List<String> parameters) {
    RowCollector rows = new RowCollector();
    session.runStatement(
        new WireStatement(
            text,
            Collections.nCopies(parameters.size(), Type.TEXT),
            List.copyOf(parameters),
            List.of(Type.BIGINT),
            !parameters.isEmpty()),
        OPTIONS,
        rows);
    return rows.getRows().stream().mapToLong(row -> row.getLong(0)).toArray();
  }
}
