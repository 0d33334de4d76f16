package dev.shunter.cluster.raft;

import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.protocol.RaftAdmission;
import dev.shunter.cluster.transport.Calls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.impl.ElectionTimeout;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries Ratis's RPCs over the members' connections, and withholds those that the node's {@link
 * RaftAdmission} does not allow. The admission is checked again before a reply, because a {@link
 * RaftStatus} that was read meanwhile need not reflect the request.
 */
final class PeerRpc implements RaftServerRpc {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Only bounds the wait for a follower that hangs: a failed connection ends a call at once. */
  private static final int MINIMUM_BYTES_PER_SECOND = 64 << 10;

  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofMillis(500);
  private static final String REQUEST_VOTE = "raft.requestVote";
  private static final String APPEND_ENTRIES = "raft.appendEntries";
  private static final String INSTALL_SNAPSHOT = "raft.installSnapshot";
  private static final String START_ELECTION = "raft.startLeaderElection";

  private final RaftServer server;
  private final Calls calls;
  private final Executor executor;
  private final RaftLog<?> log;
  private final Object snapshotLock = new Object();
  private final FollowerProgress followerProgress = new FollowerProgress();
  private long electionTerm;
  private Map<String, Long> electionTokens = Map.of();

  PeerRpc(RaftServer server, Calls calls, Executor executor, RaftLog<?> log) {
    this.server = server;
    this.calls = calls;
    this.executor = executor;
    this.log = log;
  }

  static LogPosition convertPosition(TermIndexProto position) {
    return position.getTerm() == 0
        ? LogPosition.NONE
        : new LogPosition(position.getTerm(), position.getIndex());
  }

  @Override
  public void start() {
    calls.registerService(REQUEST_VOTE, executor, this::handleRequestVote);
    calls.registerService(APPEND_ENTRIES, executor, this::handleAppendEntries);
    calls.registerService(INSTALL_SNAPSHOT, executor, this::handleInstallSnapshot);
    calls.registerService(START_ELECTION, executor, this::handleStartElection);
  }

  private byte[] handleRequestVote(byte[] payload) throws IOException {
    var request = RequestVoteRequestProto.parseFrom(payload);
    checkVote(request);
    if (request.getPreVote()
        && log.precedesCandidate(
            request.getServerRequest().getRequestorId().toStringUtf8(),
            convertPosition(request.getCandidateLastEntry()))) {
      throw new IOException(server.getId() + " is the preceding candidate");
    }
    long startNanos = System.nanoTime();
    RequestVoteReplyProto reply = server.requestVote(request);
    log.getElectionTimeout().getVoteLatency().recordRequest(startNanos);
    checkVote(request);
    // Ratis ignores a voter that reports an empty log, and the admission has made that decision.
    return reply.toBuilder().clearLastEntry().build().toByteArray();
  }

  private byte[] handleAppendEntries(byte[] payload) throws IOException {
    var request = AppendEntriesRequestProto.parseFrom(payload);
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    log.checkHistory(request);
    // With the flag, a server that its log does not list would refuse to vote. The election after
    // a failure of this leader can need that vote, on which the admission decides.
    AppendEntriesReplyProto reply =
        server.appendEntries(request.toBuilder().clearInitializing().build());
    checkAcknowledgement(reply.getServerReply(), request.getLeaderTerm());
    if (reply.getServerReply().getSuccess()) {
      log.getElectionTimeout().clearLatencies();
    }
    return reply.toByteArray();
  }

  private byte[] handleInstallSnapshot(byte[] payload) throws IOException {
    var request = InstallSnapshotRequestProto.parseFrom(payload);
    checkLeader(request.getServerRequest(), request.getLeaderTerm());
    log.checkHistory(
        request.getLeaderTerm(), convertPosition(request.getSnapshotChunk().getTermIndex()));
    InstallSnapshotReplyProto reply;
    synchronized (snapshotLock) {
      // Ratis would never load a snapshot that arrives meanwhile. The leader sends it again.
      if (log.isLoadingSnapshot()) {
        throw new IOException(server.getId() + " is loading its previous snapshot");
      }
      reply = server.installSnapshot(request);
    }
    checkAcknowledgement(reply.getServerReply(), request.getLeaderTerm());
    return reply.toByteArray();
  }

  private byte[] handleStartElection(byte[] payload) throws IOException {
    checkAdmission(log.getAdmission().canCampaign());
    return server
        .startLeaderElection(StartLeaderElectionRequestProto.parseFrom(payload))
        .toByteArray();
  }

  /** Ratis itself rejects a leader below the current term, which makes that leader step down. */
  private void checkLeader(RaftRpcRequestProto header, long term) throws IOException {
    checkAdmission(
        log.getAdmission()
            .acceptsLeader(
                header.getRequestorId().toStringUtf8(),
                term < log.getCurrentTerm() ? Long.MAX_VALUE : term));
  }

  private void checkAcknowledgement(RaftRpcReplyProto reply, long term) throws IOException {
    checkAdmission(
        !reply.getSuccess()
            || log.getAdmission().acceptsLeader(reply.getRequestorId().toStringUtf8(), term));
  }

  private void checkVote(RequestVoteRequestProto request) throws IOException {
    checkCandidate(request);
    RaftRpcRequestProto header = request.getServerRequest();
    checkAdmission(
        log.getAdmission()
            .acceptsElection(header.getRequestorId().toStringUtf8(), header.getCallId()));
  }

  /** A pre-vote changes no state, and its reply tells a candidate of a higher term. */
  private void checkCandidate(RequestVoteRequestProto request) throws IOException {
    long term = request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm();
    checkAdmission(
        log.getAdmission()
            .acceptsCandidate(term, convertPosition(request.getCandidateLastEntry())));
  }

  private void checkAdmission(boolean isAdmitted) throws IOException {
    if (!isAdmitted) {
      throw new IOException(server.getId() + " is recovering");
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    checkCandidate(request);
    RaftRpcRequestProto header = request.getServerRequest();
    Map<String, Long> tokens =
        request.getPreVote()
            ? log.getAdmission().peerTokens()
            : getElectionTokens(request.getCandidateTerm());
    // Ratis only echoes the call id of a vote request, so that field can carry the voter's token.
    long token = tokens.getOrDefault(header.getReplyId().toStringUtf8(), 0L);
    return RequestVoteReplyProto.parseFrom(
        callPeer(
            header,
            REQUEST_VOTE,
            request.toBuilder().setServerRequest(header.toBuilder().setCallId(token)).build()));
  }

  /** Returns the peers' tokens from before the first vote request of {@code term}. */
  private synchronized Map<String, Long> getElectionTokens(long term) {
    if (term > electionTerm) {
      electionTerm = term;
      electionTokens = log.getAdmission().peerTokens();
    }
    return electionTokens;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    if (!followerProgress.canSendRequest(request, log.getVoterGroups())) {
      // Ratis repeats the request.
      throw new IOException("the other voters have yet to store these entries");
    }
    var reply =
        AppendEntriesReplyProto.parseFrom(
            callPeer(request.getServerRequest(), APPEND_ENTRIES, request));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      followerProgress.recordSuccess(request);
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return InstallSnapshotReplyProto.parseFrom(
          callPeer(request.getServerRequest(), INSTALL_SNAPSHOT, request));
    } catch (IOException e) {
      // Ratis retries a snapshot without a delay, which would spin while the follower is down.
      LockSupport.parkNanos(SNAPSHOT_RETRY_DELAY.toNanos());
      // The follower compares the digest after the last chunk.
      if (request.getSnapshotChunk().getDone()) {
        log.replaceDamagedSnapshot();
      }
      throw e;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        callPeer(request.getServerRequest(), START_ELECTION, request));
  }

  private byte[] callPeer(RaftRpcRequestProto header, String service, MessageLite request)
      throws IOException {
    checkAdmission(log.getAdmission().canLead(header.getReplyId().toStringUtf8()));
    byte[] payload = request.toByteArray();
    String peer = header.getReplyId().toStringUtf8();
    long startNanos = System.nanoTime();
    CompletableFuture<byte[]> call =
        calls.startCall(
            peer, service, payload, TIMEOUT.plusSeconds(payload.length / MINIMUM_BYTES_PER_SECOND));
    if (service.equals(REQUEST_VOTE) || service.equals(APPEND_ENTRIES)) {
      ElectionTimeout timeout = log.getElectionTimeout();
      var latency =
          service.equals(REQUEST_VOTE) ? timeout.getVoteLatency() : timeout.getAppendLatency();
      // Ratis interrupts this thread when the election times out.
      var _ = call.thenRun(() -> latency.recordRequest(startNanos));
    }
    return Calls.waitForResult(call, "the call to " + peer);
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    // Ratis only displays this address; peers are addressed by name.
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public RpcType getRpcType() {
    return new PeerRpcType();
  }

  // The transport owns the connections, so the remaining callbacks have nothing to do.

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId serverId, Exception exception, boolean reconnect) {}

  @Override
  public void close() {}
}
