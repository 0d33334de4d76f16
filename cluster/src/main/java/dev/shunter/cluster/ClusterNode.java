package dev.shunter.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;

/**
 * One planner's part of the cluster: durable records, model versions, membership and exploration
 * permits. All methods are thread-safe.
 *
 * @param <M> the application's immutable model
 */
public interface ClusterNode<M> extends AutoCloseable {
  /** The largest record, in bytes. */
  int MAXIMUM_RECORD_SIZE = 64 * 1024;

  /** Returns the latest model on this node, without locking or I/O. */
  VersionedModel<M> getCurrentModel();

  /**
   * Starts a statement, without blocking.
   *
   * @throws NoQuorumException if this node is recovering or knows that it has no majority
   */
  StatementTicket<M> beginStatement();

  DefinitionStore getDefinitionStore();

  /** Returns the format for new records, which every member reads, without locking or I/O. */
  int getWriteFormat();

  /** Logs a record that no client waits for. It is dropped if this node has no majority. */
  void appendAsync(byte[] record);

  /**
   * Returns a version whose model includes the record, or empty while this node has none.
   *
   * @throws IllegalArgumentException if {@code recordId} is malformed
   */
  OptionalLong findRecordVersion(String recordId);

  /**
   * Returns whether this node has recovered, reaches a majority and is neither draining nor slow.
   */
  boolean isReady();

  /**
   * Returns why this node takes no new client. A slow node takes them, although it is not ready.
   */
  Optional<String> findConnectionRefusal();

  /**
   * Returns why this node is not part of a serving majority, except during the grace period after a
   * disconnect or the addition of a member. Does not block.
   */
  Optional<String> findMajorityLoss();

  /** Returns, without blocking, whether this node believes that it is the leader. */
  boolean isLeader();

  /** Blocks until {@link #isReady} or the timeout, and returns {@link #isReady}. */
  boolean waitUntilReady(Duration timeout) throws InterruptedException;

  /**
   * Returns every member, this node included. Blocks for up to two seconds while each reachable
   * member computes the checksum of its model.
   */
  List<MemberStatus> getMembers();

  /** Returns the other members whose heartbeats arrive, without blocking. */
  List<String> listReachablePeers();

  /** Returns the other members, reachable or not, without blocking. */
  List<String> listPeers();

  /**
   * Sets what an operator's drain command runs after {@link #isReady} has turned false. The handler
   * blocks until the clients have left; their statements can commit until then.
   */
  void setDrainHandler(Runnable handler);

  /** Calls {@code listener} now and after each change of the number of members. */
  void addMemberCountListener(IntConsumer listener);

  /**
   * Returns the cluster's 32-byte secret for keyed hashes, which never changes.
   *
   * @throws NoQuorumException if this node has never been ready
   */
  byte[] getHashKey();

  /**
   * Returns a hexadecimal id of the Raft log, which differs after a restore or a forced recovery.
   */
  String getLogId();

  /** Delivers up to 1 MB at most once to a member's handler. The member may be this node. */
  void sendToMember(String memberName, String topic, byte[] payload);

  /** Sets the handler of {@code topic}, which runs on a virtual thread per message. */
  void registerHandler(String topic, Consumer<byte[]> handler);

  /**
   * Opens a stream in the background. It closes if the member is unknown or unreachable, or lacks
   * {@code service}. Requires {@link Protocol#SAVED_TABLES}.
   */
  MemberStream openStream(String memberName, String service, MemberStream.Receiver receiver);

  /** Sets what accepts the other members' streams of {@code service}. It must not block. */
  void registerStreamService(
      String service, Function<MemberStream, MemberStream.Receiver> acceptor);

  /** Answers operators' calls of {@code service}, on a virtual thread per call. */
  void registerOperatorService(String service, UnaryOperator<byte[]> handler);

  /**
   * Asks the leader for one experiment of at most {@code timeout} on {@code backends}. The future
   * never fails: it is empty if the budget is spent or no leader answers within a second.
   */
  CompletableFuture<Optional<Permit>> requestPermit(Set<String> backends, Duration timeout);

  /** As {@link #requestPermit}, but outside the query share, which experiments can exhaust. */
  CompletableFuture<Optional<Permit>> requestProbePermit(String backend, Duration timeout);

  /** Sets the budget that this node enforces while it is the leader. */
  void setBudget(ExplorationBudget budget);

  /** Returns the leader's accounting, without blocking. */
  BudgetStatus getBudgetStatus();

  @Override
  void close();
}
