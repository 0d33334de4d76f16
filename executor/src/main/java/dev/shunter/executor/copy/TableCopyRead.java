package dev.shunter.executor.copy;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Scan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Decides once, for all fragments of one run in one backend, between copies and statements. It does
 * so at the first fragment, when another execution's validation may already suffice. Thread-safe.
 */
final class TableCopyRead implements CopyRead {
  /** The share of the statements' time that may be spent on copies that have not paid off. */
  private static final double TRIAL_SHARE = 0.05;

  private final CopyGroup group;
  private final List<LocalFragment> fragments;
  private final List<Scan> scans;
  private final long startNanos;
  private final LongAdder readCount;
  private boolean isDecided;
  private @Nullable Map<Table, TableCopy> copies;

  TableCopyRead(
      CopyGroup group,
      List<LocalFragment> fragments,
      List<Scan> scans,
      long startNanos,
      LongAdder readCount) {
    this.group = group;
    this.fragments = fragments;
    this.scans = scans;
    this.startNanos = startNanos;
    this.readCount = readCount;
  }

  @Override
  public synchronized @Nullable CopiedRows acquireCopies(EvaluationContext context) {
    if (!isDecided) {
      isDecided = true;
      long remoteNanos = 0;
      for (LocalFragment fragment : fragments) {
        remoteNanos += fragment.getRemoteDuration().getNanos();
      }
      copies = findOrValidateCopies(remoteNanos, context.cancellation());
      group.addToBalance(copies == null ? (long) (TRIAL_SHARE * remoteNanos) : remoteNanos);
      if (copies != null) {
        readCount.increment();
      } else if (!group.hasCandidates(scans)) {
        group.requestLoad(scans);
      }
    }
    Map<Table, TableCopy> acquired = copies;
    return acquired == null
        ? null
        : (scan, tests) ->
            LocalFragment.readRows(
                Objects.requireNonNull(acquired.get(scan.table())), scan, tests, context);
  }

  private @Nullable Map<Table, TableCopy> findOrValidateCopies(
      long remoteNanos, CancellationToken cancellation) {
    Map<Table, TableCopy> proven = group.findProvenCopies(scans, startNanos);
    if (proven != null
        || !group.hasCandidates(scans)
        || !group.prefersValidation(remoteNanos)
        || fragments.getFirst().getRemoteSamples().isSampleDue()) {
      return proven;
    }
    CompletableFuture<Boolean> validation = group.requestValidation(startNanos);
    cancellation.addListener(_ -> validation.complete(false));
    validation.join();
    return group.findProvenCopies(scans, startNanos);
  }
}
