package dev.shunter.connector.clickhouse.copy;

import static dev.shunter.connector.clickhouse.format.Quoting.quoteText;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.connector.clickhouse.snapshot.TableName;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.type.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replaced parts and the mutations that ClickHouse still lists for a MergeTree table. Inserts
 * and mutations take their numbers from one counter, so a mutation that was killed or has expired
 * leaves a number that nothing explains.
 */
final class PartHistory {
  private static final String QUERY =
      """
      SELECT %1$s, toInt64(rows), toInt64(0) FROM system.parts WHERE database = %2$s AND table = %3$s \
      AND (max_block_number > %4$d OR min_block_number IN (%5$s)) \
      UNION ALL SELECT command, toInt64(0), block_numbers.number[1] FROM system.mutations \
      WHERE database = %2$s AND table = %3$s AND block_numbers.number[1] > %4$d\
      """;

  private final List<Part> listedParts = new ArrayList<>();
  private final NavigableMap<Long, List<String>> commandsByNumber = new TreeMap<>();
  private final RangeSet<Long> explainedNumbers = TreeRangeSet.create();

  /**
   * Reads what has happened to some of {@code heldParts}.
   *
   * @param insertNumbers the {@link InsertNumbers} of {@code heldParts}
   * @param sourcesByPart for each new part, the held ones in its range of blocks
   */
  PartHistory(
      TableName table,
      List<StoredPart> heldParts,
      RangeSet<Long> insertNumbers,
      Map<StoredPart, List<StoredPart>> sourcesByPart,
      QueryRunner runner) {
    long lowestNumber = Long.MAX_VALUE;
    for (List<StoredPart> sources : sourcesByPart.values()) {
      for (StoredPart source : sources) {
        Part part = source.part();
        lowestNumber = Math.min(lowestNumber, part.getDataVersion());
        if (sources.size() > 1) {
          lowestNumber = Math.min(lowestNumber, part.lastBlock());
        }
      }
    }
    String query =
        QUERY.formatted(
            Part.LISTED_NAME,
            quoteText(table.database()),
            quoteText(table.table()),
            lowestNumber,
            sourcesByPart.values().stream()
                .flatMap(List::stream)
                .map(source -> Long.toString(source.part().firstBlock()))
                .collect(Collectors.joining(", ")));
    for (Row row :
        runner.queryRowsWithRetries(
            query + runner.getSettings().formatSettingsClause(Map.of("enable_analyzer", "0")),
            Type.TEXT,
            Type.BIGINT,
            Type.BIGINT)) {
      if (row.getLong(2) > 0) {
        commandsByNumber
            .computeIfAbsent(row.getLong(2), _ -> new ArrayList<>())
            .add(row.getString(0));
        explainNumber(row.getLong(2));
      } else if (Part.parse(row.getString(0), row.getLong(1)) instanceof Part part
          && !part.isPatch()) {
        listedParts.add(part);
        explainNumber(part.firstBlock());
        explainNumber(part.lastBlock());
      }
    }
    Set<Part> existingParts = Set.copyOf(listedParts);
    // A restarted server continues after the highest number that it finds. So only the numbers up
    // to
    // that of a held part which is still listed cannot have been assigned again.
    Range<Long> retainedNumbers =
        Range.atMost(
            heldParts.stream()
                .map(StoredPart::part)
                .filter(existingParts::contains)
                .mapToLong(Part::getLastNumber)
                .max()
                .orElse(0));
    explainedNumbers.addAll(insertNumbers.subRangeSet(retainedNumbers));
  }

  /**
   * Lists the commands that may have changed the rows of {@code sources} on their way into {@code
   * stored}. Returns null unless it has no other rows, and lacks none for another reason.
   *
   * @param causeSink gets the cause of a null result
   */
  @Nullable List<String> findCommands(
      StoredPart stored, List<StoredPart> sources, Consumer<String> causeSink) {
    Part part = stored.part();
    List<Part> parents = new ArrayList<>();
    for (StoredPart source : sources) {
      if (!(findParent(source, part) instanceof Part parent)) {
        causeSink.accept("system.parts no longer lists its source " + source.part().name());
        return null;
      }
      parents.add(parent);
    }
    boolean isMerged = parents.size() > 1 || !parents.getFirst().hasSameLevel(part);
    if (isMerged && (Part.countRows(parents) != part.rowCount() || hasOtherInput(part, parents))) {
      causeSink.accept("its merge has other rows than the held parts");
      return null;
    }
    long heldVersion = parents.stream().mapToLong(Part::getDataVersion).min().orElseThrow();
    if (part.mutation() <= heldVersion) {
      if (!isMerged) {
        causeSink.accept("its files have changed without a mutation");
        return null;
      }
      return List.of();
    }
    RangeSet<Long> unexplainedNumbers =
        TreeRangeSet.create(List.of(Range.closedOpen(heldVersion + 1, part.mutation())));
    unexplainedNumbers.removeAll(explainedNumbers);
    if (!commandsByNumber.containsKey(part.mutation())) {
      unexplainedNumbers.add(InsertNumbers.createRange(part.mutation(), part.mutation()));
    }
    if (!unexplainedNumbers.isEmpty()) {
      causeSink.accept("no listed insert or mutation has the numbers " + unexplainedNumbers);
      return null;
    }
    return commandsByNumber.subMap(heldVersion, false, part.mutation(), true).values().stream()
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Returns {@code source} under its last name before {@code successor}. Names recur after a table
   * was emptied and attached again, but the earlier parts are then no longer listed.
   */
  private @Nullable Part findParent(StoredPart source, Part successor) {
    return listedParts.stream()
        .filter(part -> part.firstBlock() == source.part().firstBlock())
        .filter(part -> part.mutation() <= successor.mutation())
        .filter(part -> source.equals(new StoredPart(source.tableId(), source.definition(), part)))
        .max(Comparator.comparingLong(Part::mutation))
        .orElse(null);
  }

  private boolean hasOtherInput(Part merged, List<Part> parents) {
    return listedParts.stream()
        .anyMatch(part -> part.overlaps(merged) && parents.stream().noneMatch(part::overlaps));
  }

  private void explainNumber(long number) {
    explainedNumbers.add(InsertNumbers.createRange(number, number));
  }
}
