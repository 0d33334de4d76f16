package dev.shunter.neo4jplugin;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.neo4j.graphdb.GraphDatabaseService;
import org.neo4j.graphdb.Transaction;
import org.neo4j.graphdb.event.TransactionData;
import org.neo4j.graphdb.event.TransactionEventListener;
import org.neo4j.kernel.api.txstate.TxStateHolder;
import org.neo4j.kernel.impl.coreapi.InternalTransaction;
import org.neo4j.logging.Log;
import org.neo4j.storageengine.api.txstate.ReadableTransactionState;

/** Appends each committing transaction to a log. One that it cannot record commits all the same. */
final class CommitListener implements TransactionEventListener<CommitListener.Commit> {
  /** {@code isModified} tests whether a later listener, such as a trigger, has added changes. */
  record Commit(long sequence, BooleanSupplier isModified) {}

  private final ChangeLog log;
  private final long transactionByteLimit;
  private final Log serverLog;

  CommitListener(ChangeLog log, long transactionByteLimit, Log serverLog) {
    this.log = log;
    this.transactionByteLimit = transactionByteLimit;
    this.serverLog = serverLog;
  }

  @Override
  public Commit beforeCommit(
      TransactionData data, Transaction transaction, GraphDatabaseService database) {
    try {
      ReadableTransactionState state =
          ((TxStateHolder) ((InternalTransaction) transaction).kernelTransaction()).txState();
      long revision = state.getDataRevision();
      TransactionChanges changes = new TransactionChanges(transactionByteLimit);
      if (changes.tryCollect(data)) {
        return new Commit(
            log.appendTransaction(changes.listChanges(), changes.getByteCount()),
            () -> state.getDataRevision() != revision);
      }
    } catch (RuntimeException | LinkageError failure) {
      serverLog.warn("Shunter's plugin could not record a transaction", failure);
    }
    long sequence = log.appendTransaction(List.of(), 0);
    log.markIncomplete(sequence);
    return new Commit(sequence, () -> false);
  }

  @Override
  public void afterCommit(TransactionData data, Commit commit, GraphDatabaseService database) {
    if (commit.isModified.getAsBoolean()) {
      log.markIncomplete(commit.sequence);
    }
    log.finishTransaction(commit.sequence);
  }

  @Override
  public void afterRollback(
      TransactionData data, @Nullable Commit commit, GraphDatabaseService database) {
    if (commit != null) {
      log.finishTransaction(commit.sequence);
    }
  }
}
