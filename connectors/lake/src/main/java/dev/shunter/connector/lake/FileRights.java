package dev.shunter.connector.lake;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.shunter.connector.lake.store.ReadScope;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Checks the right to read files. A request serves every caller that began before it, so concurrent
 * queries of a table send about as many requests per second as one. Thread-safe.
 */
final class FileRights {
  private static final int MAXIMUM_FILE_COUNT = 50_000;

  /** {@code isReadable} is empty if the request failed, or its caller was cancelled. */
  private record Request(long startNanos, CompletableFuture<Optional<Boolean>> isReadable) {}

  private final TableStates tableStates;
  private final Cache<FilePart, Request> latestRequests =
      Caffeine.newBuilder().maximumSize(MAXIMUM_FILE_COUNT).executor(Runnable::run).build();

  FileRights(TableStates tableStates) {
    this.tableStates = tableStates;
  }

  /** Tests whether a read of {@code file} that started after {@code earliestNanos} was allowed. */
  boolean canReadFile(FilePart file, long earliestNanos, ReadScope scope) {
    Request own = new Request(System.nanoTime(), new CompletableFuture<>());
    Request latest =
        latestRequests
            .asMap()
            .merge(file, own, (known, _) -> known.startNanos - earliestNanos > 0 ? known : own);
    try {
      Optional<Boolean> sharedResult =
          own.equals(latest) ? Optional.empty() : scope.awaitResult(latest.isReadable);
      boolean isReadable = sharedResult.orElseGet(() -> tableStates.canReadFile(file, scope));
      own.isReadable.complete(Optional.of(isReadable));
      return isReadable;
    } finally {
      own.isReadable.complete(Optional.empty());
    }
  }
}
