package dev.shunter.sandbox.write;

import dev.shunter.sandbox.engine.Change;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempted commit. Times are {@link System#nanoTime} values.
 *
 * @param label names the stream of commits
 * @param failure null if the backend acknowledged the commit; otherwise its outcome is unknown
 */
public record Commit(
    String label,
    String backend,
    List<Change> changes,
    long scheduledNanos,
    long startNanos,
    long endNanos,
    @Nullable String failure) {}
