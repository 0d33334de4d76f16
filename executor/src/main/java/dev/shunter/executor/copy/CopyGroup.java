package dev.shunter.executor.copy;

import com.github.benmanes.caffeine.cache.Cache;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.UnloadedDuration;
import dev.shunter.core.plan.PlanNode.Scan;
import dev.shunter.core.vector.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Loads and validates the copies of tables that executions read together. Thread-safe. */
final class CopyGroup {
  /** Bounds the loads that savings of the past can pay for. */
  private static final long MAXIMUM_BALANCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The tables had {@code versions} in one state that existed after {@code startNanos}. */
  private record Proof(long startNanos, List<?> versions) {}

  private final List<Table> tables;
  private final Cache<Table, TableCopy> copies;
  private final CopySessions sessions;
  private final LongSupplier byteLimit;
  private final List<Set<Integer>> neededColumns = new ArrayList<>();
  private final UnloadedDuration validationDuration = new UnloadedDuration();
  private final UnloadedDuration loadDuration = new UnloadedDuration();
  private final SampleSchedule validationSamples = new SampleSchedule();
  private final SharedRounds validations = new SharedRounds(this::runValidation);
  private volatile @Nullable Proof latestProof;

  /** The backend time that the copies have saved, less that of their loads and validations. */
  private long balanceNanos;

  private boolean isLoading;

  CopyGroup(
      List<Table> tables,
      Cache<Table, TableCopy> copies,
      CopySessions sessions,
      LongSupplier byteLimit) {
    this.tables = tables;
    this.copies = copies;
    this.sessions = sessions;
    this.byteLimit = byteLimit;
    tables.forEach(_ -> neededColumns.add(ConcurrentHashMap.newKeySet()));
  }

  /**
   * Returns copies for {@code scans} that were all current at one time after {@code startNanos}.
   */
  @Nullable Map<Table, TableCopy> findProvenCopies(List<Scan> scans, long startNanos) {
    Proof proof = latestProof;
    if (proof == null || proof.startNanos - startNanos <= 0) {
      return null;
    }
    Map<Table, TableCopy> proven = new HashMap<>();
    for (Scan scan : scans) {
      TableCopy copy = proven.computeIfAbsent(scan.table(), copies::getIfPresent);
      if (copy == null
          || !copy.getVersion().equals(proof.versions.get(tables.indexOf(scan.table())))
          || !copy.getColumnIndexes().containsAll(scan.columnIndexes())) {
        return null;
      }
    }
    return proven;
  }

  /** Tests whether a validation can succeed for {@code scans}. */
  boolean hasCandidates(List<Scan> scans) {
    return scans.stream()
        .allMatch(scan -> isCandidate(copies.getIfPresent(scan.table()), scan.columnIndexes()));
  }

  /** Tests whether to validate in place of statements that take {@code remoteNanos}. */
  boolean prefersValidation(long remoteNanos) {
    return validationDuration.getNanos() <= remoteNanos || validationSamples.isSampleDue();
  }

  /** Returns the end of a validation that starts after {@code startNanos}, successful or not. */
  CompletableFuture<Boolean> requestValidation(long startNanos) {
    return validations.requestRound(startNanos);
  }

  synchronized void addToBalance(long nanos) {
    balanceNanos = Math.min(MAXIMUM_BALANCE_NANOS, balanceNanos + nanos);
  }

  /** Starts to load what {@code scans} lack, in the background, if the balance is positive. */
  synchronized void requestLoad(List<Scan> scans) {
    scans.forEach(
        scan -> neededColumns.get(tables.indexOf(scan.table())).addAll(scan.columnIndexes()));
    if (!isLoading && balanceNanos > 0) {
      isLoading = true;
      Thread.startVirtualThread(this::runLoad);
    }
  }

  private static boolean isCandidate(@Nullable TableCopy copy, Collection<Integer> columnIndexes) {
    return copy != null && !copy.isOutdated() && copy.getColumnIndexes().containsAll(columnIndexes);
  }

  private void runValidation() {
    addToBalance(
        -sessions.runSession(false, validationDuration, session -> readState(session, false)));
  }

  private void runLoad() {
    try {
      addToBalance(-sessions.runSession(true, loadDuration, session -> readState(session, true)));
    } finally {
      synchronized (this) {
        isLoading = false;
      }
    }
  }

  /**
   * Reads the versions of one snapshot, and if {@code loadsRows} also the rows that copies lack.
   */
  private void readState(BackendSession session, boolean loadsRows) {
    long startNanos = System.nanoTime();
    List<Consumer<Object>> versionConsumers = new ArrayList<>();
    for (Table table : tables) {
      TableCopy copy = copies.getIfPresent(table);
      Set<Integer> needed = neededColumns.get(versionConsumers.size());
      if (loadsRows && !isCandidate(copy, needed)) {
        // Other groups read the same copy.
        needed.addAll(copy == null ? List.of() : copy.getColumnIndexes());
        List<Integer> columnIndexes = needed.stream().sorted().toList();
        Batch rows = sessions.readTable(session, table, columnIndexes, byteLimit.getAsLong());
        versionConsumers.add(
            version -> copies.put(table, new TableCopy(version, columnIndexes, rows)));
      } else {
        versionConsumers.add(
            version -> {
              if (copy != null && !copy.getVersion().equals(version)) {
                copy.markOutdated();
              }
            });
      }
    }
    List<?> versions = session.readTableVersions(tables);
    for (int index = 0; index < tables.size(); index++) {
      versionConsumers.get(index).accept(versions.get(index));
    }
    recordProof(new Proof(startNanos, versions));
  }

  private synchronized void recordProof(Proof proof) {
    Proof previous = latestProof;
    if (previous == null || proof.startNanos - previous.startNanos > 0) {
      latestProof = proof;
    }
  }
}
