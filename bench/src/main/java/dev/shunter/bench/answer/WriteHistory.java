package dev.shunter.bench.answer;

import dev.shunter.bench.load.QueryRecord;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.write.Commit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The commits of a run, by stream. No two streams change the same row. Immutable. */
public final class WriteHistory {
  public static final WriteHistory EMPTY = new WriteHistory(List.of());

  private final List<List<Commit>> streams = new ArrayList<>();
  private final List<BackendStates> backends = new ArrayList<>();
  private final List<Commit> failedCommits;

  /** {@code commits} has those of each stream in order. */
  public WriteHistory(Collection<Commit> commits) {
    failedCommits = commits.stream().filter(commit -> commit.failure() != null).toList();
    for (Map<String, List<Commit>> backendStreams :
        commits.stream()
            .filter(commit -> commit.failure() == null)
            .collect(Collectors.groupingBy(Commit::backend, Collectors.groupingBy(Commit::label)))
            .values()) {
      streams.addAll(backendStreams.values());
      backends.add(new BackendStates(List.copyOf(backendStreams.values())));
    }
  }

  /** Returns each stream's commits, in the order of the counts in all backends' states. */
  List<List<Commit>> getStreams() {
    return streams;
  }

  List<String> listStreamLabels() {
    return streams.stream().map(commits -> commits.getFirst().label()).toList();
  }

  Map<TableDefinition, List<Change>> groupChangesByTable() {
    return streams.stream()
        .flatMap(List::stream)
        .flatMap(commit -> commit.changes().stream())
        .collect(Collectors.groupingBy(Change::getTable));
  }

  public List<Commit> getFailedCommits() {
    return failedCommits;
  }

  /** Returns whether {@code record} may have seen a commit whose outcome is unknown. */
  boolean followsFailedCommit(QueryRecord record) {
    return failedCommits.stream().anyMatch(commit -> commit.startNanos() < record.endNanos());
  }

  /** Returns {@link BackendStates#listPossibleStates} for each backend. */
  List<List<List<Integer>>> listPossibleStates(QueryRecord record) {
    return backends.stream().map(backend -> backend.listPossibleStates(record)).toList();
  }
}
