package dev.shunter.server.backend;

import dev.shunter.core.connector.Connector;
import dev.shunter.sql.RelationName;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Asks one backend whether it has a relation. Searches run one at a time, and the requests for one
 * name share the next search. Thread-safe.
 */
final class RelationSearch {
  private final Connector connector;
  private final Map<RelationName, CompletableFuture<Boolean>> queuedSearches =
      new ConcurrentHashMap<>();
  private final Lock searchLock = new ReentrantLock(true);

  RelationSearch(Connector connector) {
    this.connector = connector;
  }

  /** Returns the result of a {@link Connector#mayHaveRelation} that starts after this call. */
  CompletableFuture<Boolean> requestSearch(RelationName name) {
    return queuedSearches
        .computeIfAbsent(
            name,
            _ -> CompletableFuture.supplyAsync(() -> runSearch(name), Thread::startVirtualThread))
        .copy();
  }

  private boolean runSearch(RelationName name) {
    searchLock.lock();
    try {
      queuedSearches.remove(name);
      return connector.mayHaveRelation(name.schema(), name.name());
    } finally {
      searchLock.unlock();
    }
  }
}
