package dev.shunter.cluster.runtime;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.protocol.CommitQueue;
import dev.shunter.cluster.protocol.CommitRequest;
import dev.shunter.cluster.protocol.Environment;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.ProcessRegistry;
import dev.shunter.cluster.protocol.RaftAdmission;
import dev.shunter.cluster.protocol.RaftStatus;
import dev.shunter.cluster.protocol.Replica;
import dev.shunter.cluster.protocol.StoredClaims;
import dev.shunter.cluster.raft.RaftLog;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.RecordBatch;
import dev.shunter.cluster.state.View;
import dev.shunter.cluster.storage.BatchLog;
import dev.shunter.cluster.storage.BatchWriter;
import dev.shunter.cluster.storage.DataDirectory;
import dev.shunter.cluster.transport.Calls;
import dev.shunter.cluster.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.protocol.exceptions.LeaderNotReadyException;
import org.apache.ratis.protocol.exceptions.LeaderSteppingDownException;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * One run of a node's replication: a {@link Replica} with its real clock, network and storage.
 * After a failure the node discards it and starts another, which recovers as a restarted process
 * would.
 */
public final class Incarnation<M> implements Environment {
  private static final Logger LOGGER = LoggerFactory.getLogger(Incarnation.class);
  private static final long BATCH_MEMORY_LIMIT_BYTES = 128L << 20;
  private static final long SPILL_LIMIT_BYTES = 4L << 30;

  private final SecureRandom random = new SecureRandom();
  private final CommitQueue<M> queue = new CommitQueue<>();
  private final Transport transport;
  private final Calls calls;
  private final ProcessRegistry processRegistry;
  private final Executor executor;
  private final Replica<M> replica;
  private final RaftLog<M> raftLog;
  private final boolean hasDiscardedRaftState;
  private final BatchLog batchLog;
  private final BatchWriter writer;
  private final DataDirectory directory;

  private volatile CompletableFuture<Void> claimWrite = CompletableFuture.completedFuture(null);
  private volatile CompletableFuture<Void> probeWrite = CompletableFuture.completedFuture(null);
  private volatile @Nullable View preferredView;
  private volatile @Nullable Throwable failure;

  /** Accessed on the transport's thread. */
  private boolean isStopped;

  Incarnation(
      RaftLog.Setup<M> setup,
      List<Member> members,
      Transport transport,
      DataDirectory directory,
      ProcessRegistry processRegistry)
      throws IOException {
    this.processRegistry = processRegistry;
    this.transport = transport;
    calls = setup.calls();
    hasDiscardedRaftState = directory.hasQuarantinedState();
    this.directory = directory;
    this.executor = setup.executor();

    batchLog = new BatchLog(directory.getBatchDirectory(), executor);
    writer = new BatchWriter(batchLog, this::executeTask, error -> failure = error);
    replica =
        new Replica<>(
            setup.localName(), members, batchLog.listBatches(), setup.machine(), queue, this);
    try {
      raftLog =
          new RaftLog<>(
              setup,
              directory.getRaftDirectory(),
              state -> executeTask(() -> replica.handleAppliedState(state)));
    } catch (IOException | RuntimeException e) {
      writer.close();
      throw e;
    }
    try {
      pollRaftStatus();
    } catch (IOException | RuntimeException e) {
      failure = e;
    }
    calls.setRouter(replica.getRouter());
    // The replica must have the stored state before the first message.
    CompletableFuture.runAsync(() -> {}, transport::executeTask).join();
  }

  /**
   * Returns damage in the batch log that may have destroyed untrained batches. Batches are trained
   * in the order of the log, so a trained successor rules that out.
   */
  List<BatchLog.Gap> listUntrainedGaps() {
    return batchLog.listGaps().stream()
        .filter(
            gap ->
                gap.successor() == null
                    || !raftLog.getAppliedState().control().trained().contains(gap.successor()))
        .toList();
  }

  /** Returns whether the next incarnation must start without this one's Raft state. */
  boolean isRaftStateObsolete() {
    return raftLog.hasDiverged();
  }

  /** Returns the argument of {@link #changeClusterIfLogEmpty}, or null. */
  @Nullable View getPreferredView() {
    return preferredView;
  }

  public Replica<M> getReplica() {
    return replica;
  }

  public CommitQueue<M> getQueue() {
    return queue;
  }

  public RaftLog<M> getRaftLog() {
    return raftLog;
  }

  /** Also works after this incarnation has stopped, whose replica then fails the request. */
  public void submitRequest(CommitRequest<M> request) {
    if (queue.addRequest(request)) {
      transport.executeTask(() -> runOrRecordFailure(replica::startRound));
    }
  }

  /** Runs {@code task} on the protocol's thread, unless this incarnation has stopped. */
  public void executeTask(Runnable task) {
    transport.executeTask(() -> runTask(task));
  }

  /** Like {@link #executeTask}, for a caller that is already on the protocol's thread. */
  void runTask(Runnable task) {
    if (!isStopped && failure == null) {
      runOrRecordFailure(task);
    }
  }

  private void runOrRecordFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
  }

  /**
   * Passes the Raft status to the replica.
   *
   * @throws IOException if this incarnation has failed
   */
  void pollRaftStatus() throws IOException {
    if (failure != null || raftLog.hasDiverged()) {
      throw new IOException(
          failure == null ? "its Raft log contradicts the leader's" : failure.toString(), failure);
    }
    raftLog.setSyncLatency(replica.getMajoritySyncLatency());
    RaftStatus status = raftLog.pollStatus();
    executeTask(() -> replica.handleRaftStatus(status));
  }

  void stop(String reason) throws IOException {
    var stopped = new CompletableFuture<Void>();
    transport.executeTask(
        () -> {
          isStopped = true;
          calls.setRouter(null);
          replica.stop(reason);
          stopped.complete(null);
        });
    stopped.join();
    try (writer) {
      raftLog.close();
    } finally {
      // A late write would replace the claims of the next incarnation.
      claimWrite.join();
      probeWrite.join();
    }
  }

  @Override
  public ProcessRegistry getProcessRegistry() {
    return processRegistry;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long nextRandomLong() {
    return random.nextLong();
  }

  @Override
  public Runnable scheduleTask(long delayNanos, Runnable task) {
    return transport.scheduleTask(delayNanos, () -> runTask(task));
  }

  @Override
  public void sendMessage(Collection<String> recipients, Message message) {
    transport.sendMessage(recipients, message);
  }

  @Override
  public void deliverCall(String sender, Message message) {
    calls.handleMessage(sender, message);
  }

  @Override
  public <T> void computeInBackground(Supplier<T> computation, Consumer<T> callback) {
    CompletableFuture.supplyAsync(computation, executor)
        .thenAccept(result -> executeTask(() -> callback.accept(result)))
        .exceptionally(
            error -> {
              failure = error;
              return null;
            });
  }

  @Override
  public void appendCommand(Command command, Runnable onEnd) {
    CompletableFuture.supplyAsync(() -> raftLog.appendCommand(command), executor)
        .thenCompose(appended -> appended)
        .whenComplete((_, _) -> executeTask(onEnd))
        .exceptionally(
            error -> {
              // A change of leader fails appends routinely, and their proposers repeat them.
              boolean isRoutine =
                  error.getCause() instanceof NotLeaderException
                      || error.getCause() instanceof LeaderNotReadyException
                      || error.getCause() instanceof LeaderSteppingDownException
                      || error.getCause() instanceof ServerNotReadyException;
              LOGGER
                  .atLevel(isRoutine ? Level.DEBUG : Level.WARN)
                  .log(
                      "{} was not appended: {}",
                      command.getClass().getSimpleName(),
                      error.toString());
              return null;
            });
  }

  @Override
  public void setVoters(Set<String> names) {
    executor.execute(
        () -> {
          try {
            raftLog.setVoters(List.copyOf(names));
          } catch (IOException e) {
            LOGGER.debug("The voters were not changed to {}", names, e);
          }
        });
  }

  @Override
  public void transferLeadership(String successor) {
    executor.execute(() -> raftLog.transferLeadership(successor));
  }

  @Override
  public void restartReplication(String reason) {
    failure = new IOException(reason);
  }

  @Override
  public void changeClusterIfLogEmpty(View view) {
    preferredView = view;
    restartReplication(
        "it has no Raft state, and moves to the cluster of " + view.getMemberNames());
  }

  @Override
  public boolean hasDiscardedRaftState() {
    return hasDiscardedRaftState;
  }

  @Override
  public void setRaftAdmission(RaftAdmission admission) {
    raftLog.setAdmission(admission);
  }

  @Override
  public void writeClaims(StoredClaims claims, Runnable onDurable) {
    claimWrite =
        CompletableFuture.runAsync(
            () -> {
              try {
                ClaimFile.writeClaims(directory.getClaimFile(), claims);
                executeTask(onDurable);
              } catch (IOException | RuntimeException | Error e) {
                failure = e;
              }
            },
            executor);
  }

  @Override
  public void probeDisk(Runnable onEnd) {
    probeWrite =
        CompletableFuture.runAsync(
            () -> {
              try {
                directory.writeProbeFile();
              } catch (IOException e) {
                // Only a failed write of data ends the incarnation.
                LOGGER.debug("The probe of the disk has failed", e);
              }
            },
            executor);
    var _ =
        CompletableFuture.allOf(probeWrite, writer.getOldestWrite())
            .whenComplete((_, _) -> executeTask(onEnd));
  }

  @Override
  public void writeBatch(RecordBatch batch, Runnable onDurable) {
    writer.writeBatch(batch, onDurable);
  }

  @Override
  public long getBatchMemoryLimitBytes() {
    return BATCH_MEMORY_LIMIT_BYTES;
  }

  @Override
  public long getSpillLimitBytes() {
    return batchLog.isDiskNearlyFull() ? 0 : SPILL_LIMIT_BYTES;
  }

  @Override
  public void listStoredBatches(Consumer<BatchSet> callback) {
    computeInBackground(batchLog::listBatches, callback);
  }

  @Override
  public void readBatches(BatchSet batches, Consumer<List<RecordBatch>> callback) {
    computeInBackground(
        () -> {
          try {
            return batchLog.readBatches(batches);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        callback);
  }

  @Override
  public void truncateBatches(BatchSet trainedByAll, BatchSet trained) {
    writer.scheduleTruncation(trainedByAll, trained);
  }
}
