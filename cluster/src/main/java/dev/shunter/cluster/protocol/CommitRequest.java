package dev.shunter.cluster.protocol;

import dev.shunter.cluster.CommitResult;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A record to commit, a version to read, or both.
 *
 * @param result null if nobody waits; its record id is empty if {@code record} is null
 */
public record CommitRequest<M>(
    byte @Nullable [] record, @Nullable CompletableFuture<CommitResult<M>> result) {}
