package dev.shunter.segments.sharing;

import dev.shunter.core.error.SqlException;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableVersion;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Makes the versions of a new publisher's replica its copies.
 *
 * @param isPublishing turns false when that publisher has ended
 */
record Adoption(StreamContext context, BooleanSupplier isPublishing) {
  private static final Logger LOGGER = LoggerFactory.getLogger(Adoption.class);

  /** Queries wait meanwhile. A table that takes longer misses until it has been adopted. */
  private static final long TIMEOUT_NANOS = Duration.ofMillis(700).toNanos();

  /** The result completes when replicas should connect, and never fails. */
  CompletableFuture<?> adoptVersions(List<TableVersion> versions) {
    CompletableFuture<Void> result =
        CompletableFuture.allOf(
            versions.stream()
                .map(
                    version ->
                        CompletableFuture.runAsync(
                            () -> adoptVersion(version), context.getScheduler()::startTask))
                .toArray(CompletableFuture[]::new));
    if (!result.isDone()) {
      var _ = context.getScheduler().scheduleAction(() -> result.complete(null), TIMEOUT_NANOS);
    }
    return result;
  }

  private void adoptVersion(TableVersion version) {
    TableCopy copy = context.copies().findCopy(version.table());
    try {
      if (copy != null) {
        copy.adoptVersion(version, context.services().getStorage());
      }
    } catch (RuntimeException | Error failure) {
      LOGGER
          .atLevel(failure instanceof SqlException ? Level.DEBUG : Level.WARN)
          .setCause(failure)
          .log("Could not adopt the copy of {}", version.table());
    }
    if (copy == null || copy.isEmpty()) {
      LOGGER.info(
          "Dropped the previous publisher's copy of {}: this planner cannot prove the changes since its state",
          version.table());
    } else if (isPublishing.getAsBoolean()) {
      LOGGER.info("Adopted the previous publisher's copy of {}", version.table());
      context.services().adoptCopy(context.copies(), copy);
    } else {
      copy.resetCopy(DropCause.NEW_PUBLISHER);
    }
  }
}
