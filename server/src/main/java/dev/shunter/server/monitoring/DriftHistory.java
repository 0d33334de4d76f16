package dev.shunter.server.monitoring;

import com.google.common.collect.EvictingQueue;
import dev.shunter.engine.report.DriftEvent;
import dev.shunter.engine.report.ModelViews;
import dev.shunter.engine.report.QueryLog;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.PlanHistory;
import dev.shunter.model.TableStatistics;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The drift events that this node has seen. The model holds only each subject's latest event, so
 * old values come from a comparison with the model of the previous call. Thread-safe.
 */
public final class DriftHistory {
  /**
   * An event with its figures, which are null if unknown.
   *
   * @param oldValue a row count for a table, or for a class the usual cost, in milliseconds, of the
   *     plan that has drifted
   * @param templateId set for a class
   */
  public record Entry(
      DriftEvent event,
      @Nullable Double oldValue,
      @Nullable Double newValue,
      @Nullable String templateId) {}

  private static final int ENTRY_LIMIT = 200;

  /** Frequent events of one kind must not displace the others. */
  private final Map<String, Queue<Entry>> entriesByKind = new HashMap<>();

  private final Instant startTime;
  private Model previousModel = Model.EMPTY;

  /** An event before {@code startTime} gets no values, since the models around it are unknown. */
  DriftHistory(Instant startTime) {
    this.startTime = startTime;
  }

  synchronized void collectEvents(Model model) {
    for (DriftEvent event : ModelViews.listDriftEvents(model, previousModel).reversed()) {
      PlanHistory history = findHistory(model, event);
      boolean isObserved = event.detectedAt().isAfter(startTime);
      entriesByKind
          .computeIfAbsent(event.kind(), _ -> EvictingQueue.create(ENTRY_LIMIT))
          .add(
              new Entry(
                  event,
                  isObserved ? findValue(previousModel, event) : null,
                  isObserved && !hasChangedPlan(model, event) ? findValue(model, event) : null,
                  history == null ? null : QueryLog.formatId(history.templateId())));
    }
    previousModel = model;
  }

  /** Returns the entries, newest first. */
  public synchronized List<Entry> listEntries() {
    return entriesByKind.values().stream()
        .flatMap(Queue::stream)
        .sorted(Comparator.comparing(entry -> entry.event().detectedAt()))
        .toList()
        .reversed();
  }

  private static @Nullable Double findValue(Model model, DriftEvent event) {
    if (event.kind().equals("table")) {
      TableStatistics table = model.tables().find(Hashes.hashText(event.subject()));
      return table == null ? null : (double) table.epochRowCount();
    }
    PlanHistory history = findHistory(model, event);
    return history == null ? null : Math.exp(history.baseline().logCost()) / 1e6;
  }

  /** The new baseline is then that of another plan. */
  private boolean hasChangedPlan(Model model, DriftEvent event) {
    return findHistory(model, event) instanceof PlanHistory history
        && findHistory(previousModel, event) instanceof PlanHistory previous
        && history.changeCount() != previous.changeCount();
  }

  private static @Nullable PlanHistory findHistory(Model model, DriftEvent event) {
    return event.kind().equals("class")
        ? model.histories().find(HexFormat.fromHexDigitsToLong(event.subject()))
        : null;
  }
}
