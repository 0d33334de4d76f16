package dev.shunter.tables;

import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.executor.memory.Operations;
import dev.shunter.sql.RelationName;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Orders a planner's commits that append to the same table. Only one of them can succeed at a time,
 * and each of the others would write a file in vain. Thread-safe.
 */
final class AppendQueue {
  private final Map<RelationName, CompletableFuture<?>> lastCommits = new HashMap<>();

  /** Runs {@code commit} after the earlier ones that have one of {@code names}. */
  void runInOrder(Set<RelationName> names, Runnable commit) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<?> predecessors = addCommit(names, end);
    try {
      WorkMeter.getCurrent().runBlocking(() -> Operations.awaitCompletion(predecessors));
      commit.run();
    } finally {
      removeCommit(names, end);
      end.complete(true);
    }
  }

  private synchronized CompletableFuture<?> addCommit(
      Set<RelationName> names, CompletableFuture<?> end) {
    return CompletableFuture.allOf(
        names.stream()
            .map(name -> lastCommits.put(name, end))
            .filter(Objects::nonNull)
            .toArray(CompletableFuture<?>[]::new));
  }

  private synchronized void removeCommit(Set<RelationName> names, CompletableFuture<?> end) {
    names.forEach(name -> lastCommits.remove(name, end));
  }
}
