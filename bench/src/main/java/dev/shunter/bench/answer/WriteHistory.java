package dev.shunter.bench.answer;

import static java.util.Objects.requireNonNull;

import dev.shunter.bench.load.QueryRecord;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.write.Commit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The commits of a run. State n of a backend is its data after n commits, and state 0 is the
 * dataset. Immutable.
 */
public final class WriteHistory {
  public static final WriteHistory EMPTY = new WriteHistory(List.of());

  private record Transition(int state, long startNanos, long endNanos) {}

  private final Map<String, List<Commit>> commitsByBackend = new TreeMap<>();
  private final Map<TableDefinition, List<Transition>> transitionsByTable = new HashMap<>();
  private final List<Commit> failedCommits = new ArrayList<>();

  /** {@code commits} has those of each backend in order. */
  public WriteHistory(Collection<Commit> commits) {
    for (Commit commit : commits) {
      if (commit.failure() != null) {
        failedCommits.add(commit);
        continue;
      }
      List<Commit> earlier =
          commitsByBackend.computeIfAbsent(commit.backend(), _ -> new ArrayList<>());
      earlier.add(commit);
      var transition = new Transition(earlier.size(), commit.startNanos(), commit.endNanos());
      commit.changes().stream()
          .map(Change::getTable)
          .distinct()
          .forEach(
              table ->
                  transitionsByTable
                      .computeIfAbsent(table, _ -> new ArrayList<>())
                      .add(transition));
    }
  }

  /** Returns the backends in the order that lists of states use. */
  List<String> listBackends() {
    return List.copyOf(commitsByBackend.keySet());
  }

  List<Commit> getCommits(String backend) {
    return requireNonNull(commitsByBackend.get(backend));
  }

  Set<TableDefinition> getTables() {
    return transitionsByTable.keySet();
  }

  public List<Commit> getFailedCommits() {
    return failedCommits;
  }

  /** Returns whether {@code record} may have seen a commit whose outcome is unknown. */
  boolean followsFailedCommit(QueryRecord record) {
    return failedCommits.stream().anyMatch(commit -> commit.startNanos() < record.endNanos());
  }

  /**
   * Returns, per backend and ascending, the states that it may have had while {@code record} ran:
   * from the last commit that was acknowledged before the start, to the last that began before the
   * end. Commits to tables that the query does not name are omitted.
   */
  List<List<Integer>> listPossibleStates(QueryRecord record) {
    String text = record.query().text().toLowerCase(Locale.ROOT);
    List<List<Integer>> statesByBackend = new ArrayList<>();
    for (String backend : commitsByBackend.keySet()) {
      int initialState = 0;
      Set<Integer> states = new TreeSet<>();
      for (var table : transitionsByTable.entrySet()) {
        if (table.getKey().backend().equals(backend) && text.contains(table.getKey().name())) {
          List<Transition> transitions = table.getValue();
          int acknowledgedCount =
              countPrefix(transitions, commit -> commit.endNanos() < record.startNanos());
          int startedCount =
              countPrefix(transitions, commit -> commit.startNanos() < record.endNanos());
          if (acknowledgedCount > 0) {
            initialState = Math.max(initialState, transitions.get(acknowledgedCount - 1).state());
          }
          transitions
              .subList(acknowledgedCount, startedCount)
              .forEach(commit -> states.add(commit.state()));
        }
      }
      states.add(initialState);
      statesByBackend.add(List.copyOf(states));
    }
    return statesByBackend;
  }

  /** Counts the transitions that satisfy {@code condition}, all of which precede the others. */
  private static int countPrefix(List<Transition> transitions, Predicate<Transition> condition) {
    return -1
        - Collections.binarySearch(
            transitions,
            transitions.getFirst(),
            (transition, _) -> condition.test(transition) ? -1 : 1);
  }
}
