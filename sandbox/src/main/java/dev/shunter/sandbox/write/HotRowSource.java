package dev.shunter.sandbox.write;

import static java.util.Objects.requireNonNull;

import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.RowFilter;
import dev.shunter.sandbox.engine.TableRows;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The commits of a {@link HotRowStream}. An update copies values from another hot row. A deletion
 * removes all rows of a key, and the next deletion inserts them again.
 */
final class HotRowSource implements CommitSource {
  private static final int COMMITS_PER_DELETION = 4;
  private static final int KEYS_PER_TRANSACTION = 2;

  /** The dataset's rows of one key in one table. */
  private record RowGroup(TableRows rows, List<List<String>> columnGroups) {}

  private final HotRowStream stream;
  private final boolean hasTransactions;
  private final RandomGenerator random;

  /** The groups of each key that has rows, from the most to the least popular key. */
  private final List<List<RowGroup>> groupsByRank;

  private final Map<TableDefinition, List<@Nullable Object[]>> hotRows = new HashMap<>();
  private final Set<Integer> updatedRanks = new TreeSet<>();
  private int deletedRank = -1;
  private long commitCount;

  /** {@code keys} are ordered from the most to the least popular. */
  HotRowSource(HotRowStream stream, Dataset dataset, List<Long> keys) throws SQLException {
    this.stream = stream;
    BackendKind kind = dataset.schema().getKind(stream.getBackend());
    hasTransactions = kind != BackendKind.WAREHOUSE && kind != BackendKind.LAKE;
    random = new SplittableRandom(keys.hashCode());
    Map<Long, List<RowGroup>> groupsByKey = new HashMap<>();
    for (HotRowStream.ChangedTable changed : stream.tables) {
      TableDefinition table = dataset.schema().getTable(changed.name());
      int keyIndex = table.getColumnIndex(stream.keyColumn);
      List<@Nullable Object[]> tableRows =
          TableRows.readRows(
                  table,
                  "FROM (%s) WHERE %s IN %s ORDER BY ALL"
                      .formatted(dataset.formatQuery(table), stream.keyColumn, keys))
              .rows();
      hotRows.put(table, tableRows);
      tableRows.stream()
          .collect(
              Collectors.groupingBy(row -> ((Number) requireNonNull(row[keyIndex])).longValue()))
          .forEach(
              (key, rows) ->
                  groupsByKey
                      .computeIfAbsent(key, _ -> new ArrayList<>())
                      .add(new RowGroup(new TableRows(table, rows), changed.columnGroups())));
    }
    groupsByRank = keys.stream().map(groupsByKey::get).filter(Objects::nonNull).toList();
  }

  /** Returns whether a key remains to be updated while another is deleted. */
  boolean hasEnoughKeys() {
    return groupsByRank.size() > 1;
  }

  @Override
  public String getLabel() {
    return stream.name().toLowerCase(Locale.ROOT);
  }

  @Override
  public String getBackend() {
    return stream.getBackend();
  }

  @Override
  public Duration getInterval() {
    return stream.interval;
  }

  @Override
  public List<Change> createChanges() {
    List<Change> changes = new ArrayList<>();
    if (++commitCount % COMMITS_PER_DELETION == 0 && stream.deletesRows) {
      int nextRank = drawRank();
      if (deletedRank >= 0) {
        changes.addAll(createInserts(deletedRank));
        deletedRank = -1;
      }
      if (changes.isEmpty() || hasTransactions) {
        changes.addAll(createDeletions(nextRank));
        deletedRank = nextRank;
        updatedRanks.remove(nextRank);
      }
    } else {
      for (int index = 0; index < (hasTransactions ? KEYS_PER_TRANSACTION : 1); index++) {
        int rank = drawRank();
        updatedRanks.add(rank);
        groupsByRank.get(rank).forEach(group -> changes.add(createUpdate(group)));
      }
    }
    return changes;
  }

  @Override
  public List<Change> createReversal() {
    List<Change> changes = new ArrayList<>();
    for (int rank : updatedRanks) {
      if (stream.deletesRows) {
        changes.addAll(createDeletions(rank));
        changes.addAll(createInserts(rank));
      } else {
        groupsByRank.get(rank).forEach(group -> changes.add(createRestoringUpdate(group)));
      }
    }
    if (deletedRank >= 0) {
      changes.addAll(createInserts(deletedRank));
    }
    return changes;
  }

  /** Draws a key that is not deleted, with a probability of about 1 / rank. */
  private int drawRank() {
    int rank;
    do {
      rank = (int) Math.pow(groupsByRank.size() + 1, random.nextDouble()) - 1;
    } while (rank == deletedRank || rank >= groupsByRank.size());
    return rank;
  }

  /** Updates one row of {@code group}, or all if its table has no primary key. */
  private Change createUpdate(RowGroup group) {
    TableDefinition table = group.rows().table();
    List<String> keyColumns =
        Stream.concat(Stream.of(stream.keyColumn), table.primaryKey().stream()).toList();
    return Change.Update.createFromRow(
        RowFilter.createEqual(table, keyColumns, drawElement(group.rows().rows())),
        drawElement(group.columnGroups()),
        drawElement(requireNonNull(hotRows.get(table))));
  }

  /** Restores the only row of {@code group}. */
  private static Change createRestoringUpdate(RowGroup group) {
    TableDefinition table = group.rows().table();
    @Nullable Object[] row = group.rows().rows().getFirst();
    return Change.Update.createFromRow(
        RowFilter.createEqual(table, table.primaryKey(), row),
        group.columnGroups().stream().flatMap(List::stream).toList(),
        row);
  }

  private List<Change> createInserts(int rank) {
    return groupsByRank.get(rank).stream()
        .<Change>map(group -> new Change.Insert(group.rows()))
        .toList();
  }

  private List<Change> createDeletions(int rank) {
    return groupsByRank.get(rank).stream()
        .map(RowGroup::rows)
        .<Change>map(
            rows ->
                new Change.Delete(
                    RowFilter.createEqual(
                        rows.table(), List.of(stream.keyColumn), rows.rows().getFirst())))
        .toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
