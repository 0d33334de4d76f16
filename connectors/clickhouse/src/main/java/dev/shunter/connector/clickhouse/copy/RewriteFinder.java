package dev.shunter.connector.clickhouse.copy;

import com.google.common.collect.RangeSet;
import dev.shunter.connector.clickhouse.http.QueryRunner;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.CopySource.KeyRange;
import dev.shunter.core.connector.PartRewrites;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proves which rows of held parts survive mutations and merges. See journal/part-rewrites.md. */
public record RewriteFinder(Table table, TrackedTable tracked, QueryRunner runner) {
  /** A smaller merge result loads as fast as it is proven, and then takes a single chunk. */
  private static final int MINIMUM_MERGED_ROW_COUNT = 1 << 15;

  /** Keeps the statement of the load below ClickHouse's default {@code max_query_size}. */
  private static final int MAXIMUM_RANGE_COUNT = 2000;

  private static final int LOGGED_ROW_COUNT = 1_000_000;
  private static final Logger LOGGER = LoggerFactory.getLogger(RewriteFinder.class);

  /** Implements {@link CopySource#findRewrites}. */
  public PartRewrites findRewrites(Set<?> heldParts, Set<?> newParts) {
    List<StoredPart> held = heldParts.stream().map(StoredPart.class::cast).toList();
    RangeSet<Long> insertNumbers = tracked.getInsertNumbers().addListing(held);
    Map<StoredPart, List<StoredPart>> sourcesByPart = new HashMap<>();
    for (Object part : newParts) {
      if (findSources((StoredPart) part, held) instanceof List<StoredPart> sources) {
        sourcesByPart.put((StoredPart) part, sources);
      } else {
        logReload((StoredPart) part, "it has blocks that no held part has");
      }
    }
    if (sourcesByPart.isEmpty() || !tracked.isPlain()) {
      return PartRewrites.NONE;
    }
    PartHistory history;
    try {
      history =
          new PartHistory(tracked.getParts().name(), held, insertNumbers, sourcesByPart, runner);
    } catch (SqlException error) {
      // The user may not read system.mutations, or a command is not UTF-8.
      if (error.getState() != SqlState.INSUFFICIENT_PRIVILEGE
          && error.getState() != SqlState.FDW_INVALID_DATA_TYPE) {
        throw error;
      }
      return PartRewrites.NONE;
    }
    return boundChanges(history, sourcesByPart);
  }

  /** Returns the held parts that span the blocks of {@code stored}, the largest first. */
  private static @Nullable List<StoredPart> findSources(StoredPart stored, List<StoredPart> held) {
    Part part = stored.part();
    List<StoredPart> sources =
        new ArrayList<>(held.stream().filter(each -> each.part().overlaps(part)).toList());
    sources.sort(Comparator.comparingLong(source -> source.part().firstBlock()));
    if (sources.isEmpty()
        || !sources.getFirst().hasSamePosition(stored)
        || sources.getLast().part().lastBlock() != part.lastBlock()
        || (sources.size() > 1 && part.rowCount() < MINIMUM_MERGED_ROW_COUNT)) {
      return null;
    }
    sources.sort(Comparator.comparingLong(source -> -source.part().rowCount()));
    return sources;
  }

  private PartRewrites boundChanges(
      PartHistory history, Map<StoredPart, List<StoredPart>> sourcesByPart) {
    Map<StoredPart, List<String>> textsByPart = new HashMap<>();
    Map<String, MutationCommand> commands = new HashMap<>();
    Set<String> assignedNames = new HashSet<>();
    sourcesByPart.forEach(
        (part, sources) -> {
          if (history.findCommands(part, sources, cause -> logReload(part, cause))
              instanceof List<String> texts) {
            textsByPart.put(part, texts);
            texts.forEach(text -> commands.computeIfAbsent(text, MutationCommand::parseCommand));
          }
        });
    commands.values().forEach(command -> assignedNames.addAll(command.assignedNames()));
    PredicateBounds bounds = new PredicateBounds(table, assignedNames);
    Map<String, List<KeyRange>> rangesByText = new HashMap<>();
    commands.forEach(
        (text, command) ->
            rangesByText.compute(text, (_, _) -> bounds.findRanges(command.predicate())));
    textsByPart
        .entrySet()
        .removeIf(
            entry -> {
              boolean isUnbounded = !rangesByText.keySet().containsAll(entry.getValue());
              if (isUnbounded) {
                logReload(
                    entry.getKey(), "a mutation's condition bounds no integer or date column");
              }
              return isUnbounded;
            });
    Set<KeyRange> ranges = new LinkedHashSet<>();
    Map<Object, List<?>> provenSources = new HashMap<>();
    textsByPart.forEach(
        (part, texts) -> {
          texts.forEach(text -> ranges.addAll(rangesByText.get(text)));
          provenSources.put(part, sourcesByPart.get(part));
        });
    return ranges.size() > MAXIMUM_RANGE_COUNT
        ? PartRewrites.NONE
        : new PartRewrites(provenSources, List.copyOf(ranges), findSortColumn(bounds));
  }

  private void logReload(StoredPart stored, String cause) {
    Part part = stored.part();
    if (part.rowCount() >= LOGGED_ROW_COUNT) {
      LOGGER.info(
          "Loading all {} rows of part {} of {}: {}", part.rowCount(), part.name(), table, cause);
    }
  }

  private @Nullable Integer findSortColumn(PredicateBounds bounds) {
    return table.accessPaths().stream()
        .limit(1)
        .map(List::getFirst)
        .filter(bounds::isStableKey)
        .findAny()
        .orElse(null);
  }
}
