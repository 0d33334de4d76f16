package dev.shunter.executor;

import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.plan.PlanNode.KeySet;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import dev.shunter.executor.compiler.CompiledFragment;
import dev.shunter.executor.merge.StatementShape;
import dev.shunter.executor.runtime.FragmentRunner.FragmentInputs;
import dev.shunter.executor.runtime.Scope;
import dev.shunter.executor.runtime.StopSignal;
import dev.shunter.scheduler.queue.SlotRequest;
import dev.shunter.segments.read.CopyReads;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.PlannedFragment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One fragment in one run: its caps, its counters, and the statements that it takes. */
final class FragmentRun {
  /** The most keys that every connector accepts in one call. */
  static final int MAXIMUM_STATEMENT_KEY_COUNT = 1_000_000;

  private final CompiledFragment fragment;
  private final @Nullable StatementShape shape;
  private final LocalFragment localFragment;
  private final FragmentControl control;
  private final IntConsumer capListener;
  private final FragmentCounters counters;
  private final SlotRequest slotRequest;
  private @Nullable BackendLease lease;

  private @Nullable List<Batch> reusedBatches;
  private volatile @Nullable FragmentRead missedRead;
  private volatile @Nullable Statement runningStatement;

  /** {@code capListener} receives the fragment id when a cap is exceeded, and stops the run. */
  FragmentRun(
      CompiledFragment fragment,
      @Nullable StatementShape shape,
      LocalFragment localFragment,
      FragmentControl control,
      IntConsumer capListener,
      SlotRequest slotRequest) {
    this.slotRequest = slotRequest;
    this.shape = shape;
    this.localFragment = localFragment;
    this.fragment = fragment;
    this.control = control;
    this.capListener = capListener;
    counters =
        new FragmentCounters(fragment.remote().fragmentId(), fragment.remote().keySets().size());
  }

  CompiledFragment getFragment() {
    return fragment;
  }

  @Nullable StatementShape getShape() {
    return shape;
  }

  FragmentControl getControl() {
    return control;
  }

  SlotRequest getSlotRequest() {
    return slotRequest;
  }

  FragmentCounters getCounters() {
    return counters;
  }

  int getSplitCount() {
    return fragment.remote().prepared().isSplittable() ? Math.max(1, control.splitCount()) : 1;
  }

  @Nullable Statement getRunningStatement() {
    return runningStatement;
  }

  /** Sets where the rows come from: {@code batches} of an earlier run if present, or the lease. */
  void setSource(BackendLease newLease, @Nullable List<Batch> batches) {
    lease = newLease;
    reusedBatches = batches;
  }

  boolean expectsHit() {
    return lease != null && lease.findCopyReads() != null && localFragment.getScans().expectsHit();
  }

  boolean hasReadIndex() {
    return lease != null && lease.findCopyReads() instanceof CopyReads reads && reads.isAnswered();
  }

  PlannedFragment toPlannedFragment() {
    return localFragment.toPlannedFragment(fragment);
  }

  LocalFragment getLocalFragment() {
    return localFragment;
  }

  /** Returns false, without producing a row, if the fragment needs {@link #produceRows}. */
  boolean produceRowsFromCopies(
      ExecutionCopies copies, FragmentInputs inputs, Scope scope, BatchSink sink) {
    missedRead = null;
    CopyReads copyReads = Objects.requireNonNull(lease).findCopyReads();
    if (copyReads == null || reusedBatches != null || hasEmptyPartitionableKeys(inputs)) {
      return false;
    }
    Scope boundScope = bindKeys(inputs, scope);
    Supplier<@Nullable FragmentRead> reader =
        () ->
            copies
                .getReads()
                .readFragment(
                    localFragment.getScans(),
                    boundScope.context(),
                    inputs.tables(),
                    control.estimateNanos(),
                    scope.run()::runIdle);
    FragmentRead read = reader.get();
    if (read == null
        && copyReads.findPendingAnswer(localFragment.getScans())
            instanceof CompletableFuture<?> answer
        && waitForSlotOrAnswer(answer, scope)) {
      read = reader.get();
    }
    if (read == null || !read.isHit()) {
      missedRead = read;
      return false;
    }
    counters.recordHit(copyReads);
    enforceCap(
        counters.recordStart(inputs.keyLists(), inputs.tableRowCount(), true),
        control.inputCap(),
        scope);
    localFragment.produceRows(
        read,
        inputs.tables(),
        boundScope,
        batch -> {
          enforceCap(counters.addRows(batch.rowCount(), 0), control.rowCap(), scope);
          sink.accept(batch);
        });
    counters.recordCompletion();
    finishFragment(Objects.requireNonNull(lease), scope);
    return true;
  }

  void produceRows(FragmentInputs inputs, Scope scope, BatchSink sink) {
    long inputCount =
        counters.recordStart(inputs.keyLists(), inputs.tableRowCount(), reusedBatches != null);
    if (reusedBatches != null) {
      reusedBatches.forEach(batch -> counters.addRows(batch.rowCount(), batch.estimateByteCount()));
      counters.recordCompletion();
      reusedBatches.forEach(sink::accept);
      return;
    }
    BackendLease currentLease = Objects.requireNonNull(lease);
    if (hasEmptyPartitionableKeys(inputs)) {
      counters.recordCompletion();
    } else {
      enforceCap(inputCount, control.inputCap(), scope);
      List<FragmentArguments> arguments = createArguments(inputs, scope);
      Statement statement = new Statement(this, currentLease, scope, sink);
      runningStatement = statement;
      try (statement) {
        long earlierNanos = counters.getBackendNanos();
        long earlierWaitNanos = counters.getSlotWaitNanos();
        CopyReads copyReads = currentLease.findCopyReads();
        if (copyReads != null) {
          missedRead = copyReads.reportMissEarly(missedRead);
        }
        statement.executeAll(arguments);
        if (copyReads != null) {
          copyReads.recordStatement(
              localFragment.getScans(),
              missedRead,
              counters.getBackendNanos() - earlierNanos,
              counters.getSlotWaitNanos() - earlierWaitNanos);
        }
      } catch (StopSignal signal) {
        finishFragment(currentLease, scope);
        throw signal;
      } finally {
        runningStatement = null;
      }
    }
    finishFragment(currentLease, scope);
  }

  void reportExceededCap() {
    capListener.accept(fragment.remote().fragmentId());
  }

  /**
   * Queues the statement, and withdraws it if a pending range ends first. The backend otherwise
   * drains, long after each update, the statements that have accumulated during it.
   *
   * @return whether {@code answer} is complete before the statement has a slot
   */
  private boolean waitForSlotOrAnswer(CompletableFuture<?> answer, Scope scope) {
    BackendLease currentLease = Objects.requireNonNull(lease);
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    var _ = answer.thenRun(() -> grant.complete(false));
    long startNanos = System.nanoTime();
    scope.run().runIdle(() -> currentLease.ensureSlots(this, grant));
    counters.addSlotWait(System.nanoTime() - startNanos);
    scope.checkRunning();
    return !currentLease.hasSlots();
  }

  private void enforceCap(long count, long cap, Scope scope) {
    if (count > cap) {
      reportExceededCap();
      scope.checkRunning();
    }
  }

  private void finishFragment(BackendLease currentLease, Scope scope) {
    if (!fragment.isRepeated()) {
      long startNanos = System.nanoTime();
      currentLease.finishFragment();
      scope.run().addIdleNanos(System.nanoTime() - startNanos);
    }
  }

  private boolean hasEmptyPartitionableKeys(FragmentInputs inputs) {
    List<KeySet> keySets = fragment.remote().keySets();
    for (int index = 0; index < keySets.size(); index++) {
      if (keySets.get(index).isPartitionable() && inputs.keyLists().get(index).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the arguments of each statement: one, unless a partitionable key set is too large. */
  private List<FragmentArguments> createArguments(FragmentInputs inputs, Scope scope) {
    for (int index = 0; index < inputs.keyLists().size(); index++) {
      List<?> keys = inputs.keyLists().get(index);
      if (keys.size() > MAXIMUM_STATEMENT_KEY_COUNT
          && fragment.remote().keySets().get(index).isPartitionable()) {
        List<FragmentArguments> arguments = new ArrayList<>();
        for (int start = 0; start < keys.size(); start += MAXIMUM_STATEMENT_KEY_COUNT) {
          List<List<?>> keyLists = new ArrayList<>(inputs.keyLists());
          keyLists.set(
              index,
              keys.subList(start, Math.min(keys.size(), start + MAXIMUM_STATEMENT_KEY_COUNT)));
          arguments.addAll(
              createArguments(
                  new FragmentInputs(keyLists, inputs.tables(), inputs.tableRowCount()), scope));
        }
        return arguments;
      }
    }
    return List.of(new FragmentArguments(bindKeys(inputs, scope).context(), inputs.tables(), 1));
  }

  private Scope bindKeys(FragmentInputs inputs, Scope scope) {
    return inputs.keyLists().isEmpty()
        ? scope
        : scope.withParameters(fragment.keyParameterIndexes(), listKeyParameters(inputs));
  }

  private List<@Nullable Object> listKeyParameters(FragmentInputs inputs) {
    List<@Nullable Object> parameters = new ArrayList<>(inputs.keyLists());
    for (int index = 0; index < parameters.size(); index++) {
      if (fragment.remote().keySets().get(index).isScalar()) {
        List<?> keys = inputs.keyLists().get(index);
        parameters.set(index, keys.isEmpty() ? null : keys.getFirst());
      }
    }
    return parameters;
  }
}
