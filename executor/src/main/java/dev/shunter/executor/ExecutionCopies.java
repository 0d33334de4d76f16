package dev.shunter.executor;

import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.read.CopyReads;
import dev.shunter.segments.read.QueryReads;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An execution's reads of copies in all backends. Used by the execution's own thread. */
final class ExecutionCopies {
  /** After this many invalid runs in a backend, the execution sends statements there. */
  private static final int MAXIMUM_INVALID_RUN_COUNT = 2;

  private final SegmentStore store;
  private final ExecutionRequest request;
  private final Map<String, Integer> invalidRunCounts = new HashMap<>(0);
  private volatile @Nullable QueryReads reads;

  ExecutionCopies(SegmentStore store, ExecutionRequest request) {
    this.store = store;
    this.request = request;
  }

  /** Returns the reads of the current run, once {@link #createReads} has returned any. */
  QueryReads getReads() {
    return Objects.requireNonNull(reads);
  }

  /** Returns for how long the current run has waited for copies. Callable from any thread. */
  long getWaitNanos() {
    return reads instanceof QueryReads current ? current.getWaitNanos() : 0;
  }

  /** Makes later runs send statements to all backends whose copies the current one could read. */
  void forbidCopies() {
    getReads()
        .getReadsByBackend()
        .keySet()
        .forEach(name -> invalidRunCounts.put(name, MAXIMUM_INVALID_RUN_COUNT));
  }

  /** Releases the reads of the current run. */
  void finishRun() {
    if (reads != null) {
      reads.close();
      reads = null;
    }
  }

  /** Returns null unless {@code fragments}, all that the run has in a backend, may read copies. */
  @Nullable CopyReads createReads(
      Backend backend, List<FragmentRun> fragments, boolean isMultiStatement) {
    if (request.tableSizes() == null
        || store.getByteLimit() == 0
        || backend.getCopies().findSource() == null
        || request.retainedSnapshots().containsKey(backend.getName())
        || invalidRunCounts.getOrDefault(backend.getName(), 0) >= MAXIMUM_INVALID_RUN_COUNT) {
      return null;
    }
    if (reads == null) {
      reads = new QueryReads(request.tableSizes());
    }
    CopyReads backendReads =
        reads.addBackend(
            backend.getName(),
            backend.getCopies(),
            backend.getReplica(store),
            fragments.stream().map(FragmentRun::toPlannedFragment).toList(),
            isMultiStatement);
    // The barriers of all backends then run at once, beside any statements.
    if (fragments.stream().anyMatch(run -> run.getLocalFragment().getScans().expectsHit())) {
      var _ = backendReads.requestReadIndex(request.context());
    }
    return backendReads;
  }

  /** Tests whether the run's rows or error may be used. Its sessions must have ended. */
  boolean validateRun() {
    if (reads == null) {
      return true;
    }
    boolean isValid = true;
    for (Map.Entry<String, CopyReads> entry : reads.getReadsByBackend().entrySet()) {
      CopyReads backendReads = entry.getValue();
      if (!backendReads.validateReads(request.cancellation(), request.deadlineNanos())) {
        isValid = false;
        // Another session would see yet another state.
        invalidRunCounts.merge(
            entry.getKey(),
            backendReads.hasSession() ? MAXIMUM_INVALID_RUN_COUNT : 1,
            Integer::sum);
      }
    }
    return isValid;
  }
}
