package dev.shunter.executor;

import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.NativeFragment;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.vector.BatchSource;
import dev.shunter.executor.local.LocalPlanException;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.read.CopyReads;
import dev.shunter.segments.read.PlannedFragment;
import dev.shunter.segments.read.QueryReads;
import dev.shunter.segments.read.ReadOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An execution's reads of copies in all backends. Used by the execution's own thread. */
final class ExecutionCopies {
  /** After this many invalid runs in a backend, the execution sends statements there. */
  private static final int MAXIMUM_INVALID_RUN_COUNT = 2;

  private final SegmentStore store;
  private final ExecutionRequest request;
  private final long localWorkLimitNanos;
  private final Map<String, Integer> invalidRunCounts = new HashMap<>(0);
  private volatile @Nullable QueryReads reads;

  /** {@code localWorkLimitNanos} is 0 unless the plan is local. */
  ExecutionCopies(SegmentStore store, ExecutionRequest request, long localWorkLimitNanos) {
    this.store = store;
    this.request = request;
    this.localWorkLimitNanos = localWorkLimitNanos;
  }

  /** Adds the read indexes that a plan will probably need to those of the request. */
  void requestReadIndexes(Map<String, List<PlannedFragment>> fragmentsByBackend) {
    try {
      fragmentsByBackend.forEach(
          (name, fragments) -> {
            if (addBackend(request.backends().apply(name), fragments, false)
                    instanceof CopyReads backendReads
                && backendReads.expectsHit(request.context())) {
              var _ = backendReads.requestReadIndex(request.context());
            }
          });
      transferReadIndexes();
    } finally {
      finishRun();
    }
  }

  /** See {@link QueryReads#transferReadIndexes}. */
  void transferReadIndexes() {
    if (reads != null) {
      reads.transferReadIndexes();
    }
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
  private void forbidCopies() {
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
    for (FragmentRun run : fragments) {
      if (run.getFragment().remote().prepared() instanceof NativeFragment) {
        return null;
      }
    }
    CopyReads backendReads =
        addBackend(
            backend,
            fragments.stream().map(FragmentRun::toPlannedFragment).toList(),
            isMultiStatement);
    // The barriers of all backends then run at once, beside any statements.
    if (backendReads != null
        && fragments.stream().anyMatch(run -> run.getLocalFragment().getScans().expectsHit())) {
      var _ = backendReads.requestReadIndex(request.context());
    }
    return backendReads;
  }

  /** As {@link #createReads}, without a request for the read index. */
  @Nullable CopyReads addBackend(
      Backend backend, List<PlannedFragment> fragments, boolean isMultiStatement) {
    if (request.tableSizes() == null
        || !allowsCopies(store, backend)
        || request.retainedSnapshots().containsKey(backend.getName())
        || invalidRunCounts.getOrDefault(backend.getName(), 0) >= MAXIMUM_INVALID_RUN_COUNT) {
      return null;
    }
    if (reads == null) {
      reads =
          new QueryReads(
              new ReadOptions(
                  request.tableSizes(),
                  () -> request.deadlineNanos() - System.nanoTime(),
                  localWorkLimitNanos,
                  !request.user().isEmpty(),
                  request.readIndexes(),
                  request.times()));
    }
    return reads.addBackend(
        backend.getName(),
        backend.getCopies(),
        backend.getReplica(store),
        fragments,
        isMultiStatement);
  }

  static boolean allowsCopies(SegmentStore store, Backend backend) {
    return store.getByteLimit() > 0 && backend.getCopies().findSource() != null;
  }

  /** Returns the result of {@code run}, or null if neither its rows nor its error may be used. */
  @Nullable BatchSource runAndValidate(Supplier<BatchSource> run) {
    BatchSource result;
    try {
      result = run.get();
    } catch (DamagedFileException _) {
      forbidCopies();
      return null;
    } catch (SqlException error) {
      if (needsNoProof(error) || validateRun()) {
        throw error;
      }
      return null;
    }
    boolean isValid = false;
    try {
      isValid = validateRun();
    } finally {
      if (!isValid) {
        result.close();
      }
    }
    return isValid ? result : null;
  }

  /**
   * Tests whether {@code error} reports a cancellation or the state of a backend. Any other error
   * may be due to an outdated copy, whose rows also become the arguments of statements.
   */
  private boolean needsNoProof(SqlException error) {
    return request.cancellation().isCancelled()
        || System.nanoTime() - request.deadlineNanos() >= 0
        || error.getState() == SqlState.INSUFFICIENT_RESOURCES
        || error instanceof BackendUnavailableException
        || error instanceof LocalPlanException
        || error instanceof SnapshotChangedException;
  }

  /** Tests whether the run's rows or error may be used. Its sessions must have ended. */
  private boolean validateRun() {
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
