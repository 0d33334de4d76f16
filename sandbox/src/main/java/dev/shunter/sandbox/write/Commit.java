package dev.shunter.sandbox.write;

import org.jspecify.annotations.Nullable;

/**
 * One attempted commit of a stream. Times are {@link System#nanoTime} values.
 *
 * @param failure null if the backend acknowledged the commit; otherwise its outcome is unknown
 */
public record Commit(
    WriteStream stream,
    long scheduledNanos,
    long startNanos,
    long endNanos,
    @Nullable String failure) {}
