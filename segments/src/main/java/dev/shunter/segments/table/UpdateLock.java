package dev.shunter.segments.table;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** A fair lock that is held during I/O, and so waits through a scheduler. Not reentrant. */
final class UpdateLock {
  private final BackendAccess backend;
  private final AtomicReference<CompletableFuture<Boolean>> lastRelease =
      new AtomicReference<>(CompletableFuture.completedFuture(true));

  UpdateLock(BackendAccess backend) {
    this.backend = backend;
  }

  void runExclusively(Runnable action) {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try {
      backend.getScheduler().waitForSignal(Objects.requireNonNull(lastRelease.getAndSet(release)));
      action.run();
    } finally {
      release.complete(true);
    }
  }
}
