package dev.shunter.cluster.protocol;

import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.RecordBatch;
import dev.shunter.cluster.state.View;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Everything outside the protocol's state machines, which a simulation replaces. All calls and
 * callbacks run on one thread, and no callback runs inside the call that registered it.
 */
public interface Environment {
  /** Returns the same instance to every incarnation of this process. */
  ProcessRegistry getProcessRegistry();

  long getNanoTime();

  long nextRandomLong();

  /** Returns an action that cancels the task. */
  Runnable scheduleTask(long delayNanos, Runnable task);

  /** Sends at most once. A recipient may be this node. */
  void sendMessage(Collection<String> recipients, Message message);

  /** Handles a request or a response of a call that {@code sender} has sent through a relay. */
  void deliverCall(String sender, Message message);

  /** Runs {@code computation} on another thread. */
  <T> void computeInBackground(Supplier<T> computation, Consumer<T> callback);

  /** Appends to the Raft log if this node is the leader. A failure is only logged. */
  default void appendCommand(Command command) {
    appendCommand(command, () -> {});
  }

  /** Also runs {@code onEnd} once the command can no longer be appended after a later one. */
  void appendCommand(Command command, Runnable onEnd);

  /**
   * Changes Raft's voters if this node is the leader, once new ones have caught up. A failure is
   * silent.
   */
  void setVoters(Set<String> names);

  /** Makes {@code successor} start an election if this node is the leader. A failure is silent. */
  void transferLeadership(String successor);

  void setRaftAdmission(RaftAdmission admission);

  /** Ends this incarnation. The next one has the same disk. */
  void restartReplication(String reason);

  /**
   * Ends this incarnation. If its Raft log is still empty then, the next one starts in the cluster
   * of {@code view}, without a term.
   */
  void changeClusterIfLogEmpty(View view);

  /** Returns whether any incarnation on this disk has discarded its Raft state. */
  boolean hasDiscardedRaftState();

  /** Replaces the stored claims. The next call must follow this one's {@code onDurable}. */
  void writeClaims(StoredClaims claims, Runnable onDurable);

  /**
   * Syncs a small file. Calls {@code onEnd} once that has ended, even with a failure, and the
   * oldest pending batch is fsynced.
   */
  void probeDisk(Runnable onEnd);

  /** Calls {@code onDurable} after the batch is fsynced. */
  void writeBatch(RecordBatch batch, Runnable onDurable);

  /** Returns the size of the untrained batches beyond which further ones stay only on the disk. */
  long getBatchMemoryLimitBytes();

  /** Returns the size of those further batches at which this node refuses statements. */
  long getSpillLimitBytes();

  /** Lists every batch on the disk, trained or not. */
  void listStoredBatches(Consumer<BatchSet> callback);

  /** Reads some of {@code batches} from the disk, and at least one if any is there. */
  void readBatches(BatchSet batches, Consumer<List<RecordBatch>> callback);

  /** Deletes {@code trainedByAll} from the disk, and {@code trained} if space is short. */
  void truncateBatches(BatchSet trainedByAll, BatchSet trained);
}
