package dev.shunter.executor;

import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.vector.Batch;
import dev.shunter.executor.ExecutablePlan.BackendWork;
import dev.shunter.executor.memory.QueryResources;
import dev.shunter.scheduler.queue.QueryAdmission;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.read.CopyReads;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The leases of one execution. Before a run it decides which earlier results can be reused, and
 * acquires the slots that must be held throughout.
 */
final class BackendLeases {
  /** The fragments of a run that need statements in one backend. */
  private record Demand(BackendLease lease, List<FragmentRun> fragments, int concurrency) {
    SlotRequest findLargestRequest() {
      return fragments.stream()
          .map(FragmentRun::getSlotRequest)
          .max(Comparator.comparingLong(SlotRequest::estimateNanos))
          .orElseThrow();
    }

    SlotRequest createHeldRequest() {
      return findLargestRequest().toHeld();
    }

    void waitWhileBlocked() {
      long startNanos = System.nanoTime();
      lease.waitWhileBlocked(findLargestRequest());
      fragments.getFirst().getCounters().addSlotWait(System.nanoTime() - startNanos);
    }

    int computeSlotCount() {
      int count = Math.min(concurrency, fragments.size());
      for (FragmentRun fragment : fragments) {
        count = Math.max(count, fragment.getSplitCount());
      }
      return count;
    }
  }

  private final ExecutionRequest request;
  private final CancellationToken failure;
  private final QueryResources resources;
  private final List<BackendLease> leases = new CopyOnWriteArrayList<>();
  private final ExecutionCopies copies;
  private final Map<String, String> snapshotIds = new HashMap<>();
  private boolean isAdmitted;

  BackendLeases(
      ExecutionRequest request,
      CancellationToken failure,
      QueryResources resources,
      ExecutionCopies copies) {
    this.copies = copies;
    this.request = request;
    this.failure = failure;
    this.resources = resources;
  }

  /** Fails with 53000 if a queue is beyond its limits, unless the query has started. */
  void admitExecution(List<BackendWork> work, List<FragmentRun> fragments) {
    QueryAdmission admission = request.admission();
    for (BackendWork backendWork : work) {
      Backend backend = request.backends().apply(backendWork.backendName());
      backend.requireAvailable();
      if (!admission.hasStarted()) {
        for (int index : backendWork.fragmentIndexes()) {
          backend
              .getQueue()
              .admitQuery(fragments.get(index).getSlotRequest(), admission.getTimeoutNanos());
        }
      }
    }
    isAdmitted = true;
  }

  /** Gives each fragment its source. {@code work} is in the order of the backends' names. */
  void prepareLeases(List<BackendWork> work, List<FragmentRun> fragments) {
    if (!isAdmitted) {
      admitExecution(work, fragments);
    }
    boolean mayRunAgain = false;
    for (FragmentRun fragment : fragments) {
      mayRunAgain |= fragment.getControl().hasCap();
    }
    closeMatching(
        lease ->
            work.stream().noneMatch(one -> one.backendName().equals(lease.getBackend().getName())));
    // Slots from an earlier run are out of order, so waiting for more could deadlock.
    while (!holdSlots(assignSources(work, fragments, mayRunAgain))) {
      failure.throwIfCancelled();
      closeMatching(BackendLease::hasSlots);
    }
  }

  ExecutionCopies getCopies() {
    return copies;
  }

  void finishAll() {
    for (BackendLease lease : leases) {
      lease.finishSession();
      if (lease.findSnapshotId() instanceof String snapshotId) {
        snapshotIds.put(lease.getBackend().getName(), snapshotId);
      }
    }
  }

  /** Returns the states that were read, as of the last {@link #finishAll}. */
  Map<String, String> getSnapshotIds() {
    return Map.copyOf(snapshotIds);
  }

  /** Throws unless the rows that caused an error are proven for one state of each backend. */
  void verifyAfterError() {
    leases.forEach(BackendLease::verifyAfterError);
  }

  /** Keeps, for another run, only the sessions and results that are sound. */
  void discardInterrupted() {
    closeMatching(BackendLease::isInterrupted);
    for (BackendLease lease : leases) {
      if (!lease.canContinueSession()) {
        lease.finishSession();
      }
    }
  }

  void cancelAll() {
    leases.forEach(lease -> lease.cancelSession(true));
  }

  void closeAll() {
    leases.forEach(BackendLease::close);
    leases.clear();
  }

  private List<Demand> assignSources(
      List<BackendWork> work, List<FragmentRun> allFragments, boolean mayRunAgain) {
    List<Demand> demands = new ArrayList<>(work.size());
    for (BackendWork backendWork : work) {
      List<FragmentRun> fragments = new ArrayList<>(backendWork.fragmentIndexes().size());
      backendWork.fragmentIndexes().forEach(index -> fragments.add(allFragments.get(index)));
      BackendLease lease = chooseLease(backendWork.backendName(), fragments);
      List<FragmentRun> executed = new ArrayList<>(fragments.size());
      boolean isRepeated = false;
      for (FragmentRun fragment : fragments) {
        List<Batch> result = lease.findResult(fragment.getFragment());
        fragment.setSource(lease, result);
        if (result == null) {
          executed.add(fragment);
          isRepeated |= fragment.getFragment().isRepeated();
        }
      }
      lease.setCopyReads(null);
      if (executed.isEmpty()) {
        lease.finishSession();
      } else {
        boolean isMultiStatement = isRepeated || executed.size() > 1;
        if (!lease.canContinueSession()) {
          lease.setCopyReads(copies.createReads(lease.getBackend(), executed, isMultiStatement));
        }
        lease.expectFragments(
            executed.stream().map(run -> run.getFragment().remote().fragment()).toList(),
            isMultiStatement,
            mayRunAgain);
        demands.add(new Demand(lease, executed, backendWork.concurrency()));
      }
    }
    request.readIndexes().close();
    failure.throwIfCancelled();
    return demands;
  }

  /** Returns the earlier lease if all rows would come from its snapshot, or else a new one. */
  private BackendLease chooseLease(String backendName, List<FragmentRun> fragments) {
    BackendLease earlier = findLease(backendName);
    if (earlier != null) {
      if (earlier.canContinueSession()
          || fragments.stream().allMatch(run -> earlier.findResult(run.getFragment()) != null)) {
        return earlier;
      }
      closeMatching(earlier::equals);
    }
    BackendLease lease =
        new BackendLease(request.backends().apply(backendName), request, failure, resources);
    leases.add(lease);
    return lease;
  }

  /** Returns false if a slot is not free while slots of an earlier run are held, or on failure. */
  private boolean holdSlots(List<Demand> demands) {
    boolean hasMultiStatementSession = false;
    boolean hasEarlierSlots = false;
    for (Demand demand : demands) {
      hasMultiStatementSession |= demand.lease.isMultiStatement();
      hasEarlierSlots |= demand.lease.hasSlots();
    }
    if (!hasMultiStatementSession) {
      return true;
    }
    // Otherwise the runs that wait for one paused backend would hold the slots of all others.
    if (!hasEarlierSlots && demands.size() > 1) {
      demands.forEach(Demand::waitWhileBlocked);
    }
    List<Demand> held = new ArrayList<>(demands);
    held.removeIf(
        demand ->
            !demand.lease.isMultiStatement() && demand.lease.getBackend().getQueue().hasReserve());
    // A run that holds slots in one backend only needs no order, and so can take them late.
    if (held.size() == 1 && !hasEarlierSlots) {
      Demand demand = held.getFirst();
      demand.lease.deferSlots(demand.createHeldRequest(), demand.computeSlotCount());
      return true;
    }
    waitForReadIndexes(demands);
    for (Demand demand : held) {
      if (!demand.lease.hasSlots() && !holdSlots(demand, !hasEarlierSlots)) {
        return false;
      }
    }
    return true;
  }

  /** A slot that is held during a barrier serves no one, and may be the one that it needs. */
  private void waitForReadIndexes(List<Demand> demands) {
    for (Demand demand : demands) {
      if (demand.lease.findCopyReads() instanceof CopyReads reads) {
        var _ = reads.requestReadIndex(request.context());
      }
    }
    for (Demand demand : demands) {
      if (demand.lease.findCopyReads() instanceof CopyReads reads) {
        reads.waitForReadIndex(
            request.context(), !demand.lease.getBackend().getQueue().hasReserve(), failure);
      }
    }
  }

  private static boolean holdSlots(Demand demand, boolean mayWait) {
    long startNanos = System.nanoTime();
    try {
      return demand.lease.acquireSlots(
          demand.createHeldRequest(),
          demand.computeSlotCount(),
          mayWait ? new CompletableFuture<>() : null);
    } finally {
      demand.fragments.getFirst().getCounters().addSlotWait(System.nanoTime() - startNanos);
    }
  }

  private @Nullable BackendLease findLease(String backendName) {
    for (BackendLease lease : leases) {
      if (lease.getBackend().getName().equals(backendName)) {
        return lease;
      }
    }
    return null;
  }

  private void closeMatching(Predicate<BackendLease> condition) {
    for (BackendLease lease : leases) {
      if (condition.test(lease)) {
        lease.close();
        leases.remove(lease);
      }
    }
  }
}
