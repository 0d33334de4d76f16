package dev.shunter.cluster.runtime;

import dev.shunter.cluster.DefinitionStore;
import dev.shunter.cluster.Definitions;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.cluster.Protocol;
import dev.shunter.cluster.protocol.Replica;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.Command.ChangeDefinitions;
import dev.shunter.cluster.transport.Calls;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends changes of the definitions to the leader, and waits until the members have activated them.
 */
public final class DefinitionService implements DefinitionStore {
  /**
   * A member that runs release 95c7bc85 starts queries without a barrier for 400 ms after its last
   * one, by its own clock.
   */
  private static final Duration READ_LEASE_EXPIRY = Duration.ofMillis(500);

  private static final Logger LOGGER = LoggerFactory.getLogger(DefinitionService.class);
  private static final String APPEND_SERVICE = "definitions.append";
  private static final String FORWARD_SERVICE = "definitions.forward";
  private static final String ACTIVATE_SERVICE = "definitions.activate";
  private static final Codec<Command> CODEC = new Codec<>(Command.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** Outlasts an election and a slow member's delay of the activation. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(15);

  private static final int EXPECTED_BYTES_PER_SECOND = 1 << 20;

  private final Supervisor<?> supervisor;
  private final Runnable versionBarrier;

  /**
   * Registers the services; {@code versionBarrier} blocks until this node and a majority agree on a
   * version.
   */
  public DefinitionService(Supervisor<?> supervisor, Runnable versionBarrier) {
    this.supervisor = supervisor;
    this.versionBarrier = versionBarrier;
    supervisor
        .getCalls()
        .registerService(
            APPEND_SERVICE,
            Thread::startVirtualThread,
            payload -> {
              Calls.waitForResult(
                  supervisor.getIncarnation().getRaftLog().appendCommand(CODEC.decode(payload)),
                  "the commit");
              return new byte[0];
            });
    supervisor
        .getCalls()
        .registerService(
            FORWARD_SERVICE,
            Thread::startVirtualThread,
            payload -> {
              sendToLeader(payload);
              return new byte[0];
            });
    supervisor
        .getCalls()
        .registerService(
            ACTIVATE_SERVICE,
            Thread::startVirtualThread,
            payload -> {
              try {
                versionBarrier.run();
                return payload;
              } catch (NoQuorumException e) {
                throw new IOException(e);
              }
            });
  }

  @Override
  public Definitions getDefinitions() {
    return getReplica().getActiveState().control().definitions();
  }

  @Override
  public boolean supportsProtocol(Protocol protocol) {
    return getReplica().getActiveState().control().formats().supportsProtocol(protocol);
  }

  @Override
  public boolean changeDefinitions(long baseRevision, Map<String, byte[]> changes) {
    if (!supportsProtocol(Protocol.VIEWS)) {
      throw new IllegalStateException("a member cannot read definitions");
    }
    long revision = ThreadLocalRandom.current().nextLong();
    if (!proposeUntilDecided(new ChangeDefinitions(baseRevision, revision, changes))) {
      return false;
    }
    versionBarrier.run();
    long barrierEndNanos = System.nanoTime();
    if (!activateOnPeers()) {
      long expiryNanos = barrierEndNanos + READ_LEASE_EXPIRY.toNanos();
      while (System.nanoTime() - expiryNanos < 0) {
        LockSupport.parkNanos(expiryNanos - System.nanoTime());
      }
    }
    return true;
  }

  private boolean proposeUntilDecided(ChangeDefinitions change) {
    byte[] payload = CODEC.encode(change);
    // Each repetition is another Raft entry of this size.
    Duration transferTime = Duration.ofSeconds(payload.length / EXPECTED_BYTES_PER_SECOND);
    return new DefinitionProposal(change, this::getDefinitions)
        .proposeUntilDecided(
            () -> {
              if (!sendToLeader(payload)) {
                forwardThroughPeer(payload);
              }
            },
            CALL_TIMEOUT.plus(transferTime),
            COMMIT_TIMEOUT.plus(transferTime));
  }

  /** Returns false if this node reaches no leader. */
  private boolean sendToLeader(byte[] payload) {
    String leader = getReplica().getStatus().leader();
    if (leader != null) {
      supervisor.getCalls().notifyService(leader, APPEND_SERVICE, payload);
    }
    return leader != null;
  }

  /** A random choice lets a retry avoid a peer that lacks {@link #FORWARD_SERVICE}. */
  private void forwardThroughPeer(byte[] payload) {
    List<String> peers =
        getReplica().getStatus().reachableMembers().entrySet().stream()
            .filter(peer -> peer.getValue().raft().leader() != null)
            .map(Map.Entry::getKey)
            .toList();
    if (!peers.isEmpty()) {
      String peer = peers.get(ThreadLocalRandom.current().nextInt(peers.size()));
      supervisor.getCalls().notifyService(peer, FORWARD_SERVICE, payload);
    }
  }

  /** Returns whether every member has activated this node's version. */
  private boolean activateOnPeers() {
    List<String> memberNames = getReplica().getActiveState().control().view().getMemberNames();
    CompletableFuture<?>[] calls =
        getReplica().getStatus().reachableMembers().keySet().stream()
            .filter(memberNames::contains)
            .map(
                peer ->
                    supervisor
                        .getCalls()
                        .startCall(peer, ACTIVATE_SERVICE, new byte[0], CALL_TIMEOUT))
            .toArray(CompletableFuture<?>[]::new);
    try {
      Calls.waitForResult(CompletableFuture.allOf(calls), "the activation");
      return calls.length + 1 == memberNames.size();
    } catch (IOException e) {
      LOGGER.info("A member will activate the new definitions later: {}", e.getMessage());
      return false;
    }
  }

  private Replica<?> getReplica() {
    return supervisor.getIncarnation().getReplica();
  }
}
