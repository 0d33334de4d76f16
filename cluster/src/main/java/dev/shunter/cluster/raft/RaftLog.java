package dev.shunter.cluster.raft;

import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.protocol.RaftAdmission;
import dev.shunter.cluster.protocol.RaftStatus;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.storage.DamagedFileException;
import dev.shunter.cluster.storage.ModelHistory;
import dev.shunter.cluster.transport.Calls;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ElectionControl;
import org.apache.ratis.server.impl.ElectionTimeout;
import org.apache.ratis.server.impl.StaleAppenders;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.apache.ratis.util.ProtoUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's Ratis server. Thread-safe; methods may block. */
public final class RaftLog<M> implements Closeable {
  static final RaftGroupId GROUP_ID = RaftGroupId.valueOf(new UUID(0, 1));

  private static final Logger LOGGER = LoggerFactory.getLogger(RaftLog.class);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(2);

  /** Has no effect, because no view has that epoch. */
  private static final Command NO_OPERATION = new Command.SetMembers(-1, List.of());

  static {
    // ExitUtils installs a handler that ends the process on any thread's uncaught exception.
    Thread.UncaughtExceptionHandler handler = Thread.getDefaultUncaughtExceptionHandler();
    ExitUtils.disableSystemExit();
    Thread.setDefaultUncaughtExceptionHandler(handler);
  }

  private final ClientId clientId = ClientId.randomId();
  private final ModelStateMachine<M> stateMachine;
  private final RaftServer server;
  private final ElectionControl elections;
  private final ElectionTimeout electionTimeout;
  private volatile RaftAdmission admission = RaftAdmission.CLOSED;
  private volatile boolean hasDiverged;

  /** The node's fixed inputs to each of its Ratis servers. */
  public record Setup<M>(
      String localName,
      List<String> initialMembers,
      ModelMachine<M> machine,
      Calls calls,
      Executor executor,
      ModelHistory history) {}

  /**
   * The listener receives each applied state, in order.
   *
   * @throws IOException caused by a {@link DamagedFileException} if no retry can succeed
   */
  public RaftLog(Setup<M> setup, Path directory, Consumer<AppliedState<M>> listener)
      throws IOException {
    RaftDirectoryCheck.checkDirectory(directory, setup.initialMembers().size() == 1);
    stateMachine = new ModelStateMachine<>(setup.machine(), setup.history(), listener);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(setup.localName()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, createPeers(setup.initialMembers())))
            .setStateMachine(stateMachine)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RaftSettings.createProperties(directory, setup.initialMembers().size()))
            .setParameters(
                PeerRpcType.createParameters(
                    owner -> new PeerRpc(owner, setup.calls(), setup.executor(), this)))
            .build();
    try {
      // A log that lists one voter would elect it without any RPC, although the log may be old.
      elections = new ElectionControl(server.getDivision(GROUP_ID));
      electionTimeout = new ElectionTimeout(server.getDivision(GROUP_ID));
      server.start();
      discardLogBehindSnapshot();
      replayCommittedEntries(directory);
    } catch (IOException | RuntimeException e) {
      server.close();
      throw new IOException("cannot load the Raft state in " + directory + ": " + e, e);
    }
  }

  /** Recovery must know the cluster and the view on the disk before it hears of others. */
  private void replayCommittedEntries(Path directory) throws IOException {
    RaftServer.Division division = server.getDivision(GROUP_ID);
    while (division.getInfo().getLastAppliedIndex()
        < division.getRaftLog().getLastCommittedIndex()) {
      checkAlive();
      LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
    }
    if (!getLastEntry().equals(LogPosition.NONE) && division.getRaftConf().getLogEntryIndex() < 0) {
      throw new DamagedFileException(directory, "the list of voters is missing");
    }
  }

  private void checkAlive() throws IOException {
    stateMachine.checkFailure();
    if (!server.getDivision(GROUP_ID).getInfo().isAlive()) {
      throw new IOException("the Raft server has shut down");
    }
  }

  /** Ratis cannot append to a log whose torn tail ends before its snapshot. */
  private void discardLogBehindSnapshot() throws IOException {
    var log = server.getDivision(GROUP_ID).getRaftLog();
    TermIndex lastEntry = log.getLastEntryTermIndex();
    if (lastEntry != null && lastEntry.getIndex() < log.getSnapshotIndex()) {
      log.onSnapshotInstalled(log.getSnapshotIndex()).join();
    }
  }

  private static List<RaftPeer> createPeers(List<String> names) {
    return names.stream().map(name -> RaftPeer.newBuilder().setId(name).build()).toList();
  }

  ElectionTimeout getElectionTimeout() {
    return electionTimeout;
  }

  /**
   * Orders two candidates with equal logs by name, if random timeouts would not. They would grant
   * each other's pre-votes, and split the vote.
   */
  boolean precedesCandidate(String name, LogPosition lastEntry) throws IOException {
    return electionTimeout.areVotesSlow()
        && admission.canCampaign()
        && server.getDivision(GROUP_ID).getInfo().isCandidate()
        && lastEntry.equals(getLastEntry())
        && server.getId().toString().compareTo(name) < 0;
  }

  RaftAdmission getAdmission() {
    return admission;
  }

  /** Does not block. */
  public void setAdmission(RaftAdmission newAdmission) {
    admission = newAdmission;
  }

  /** See {@link ElectionTimeout#setSyncLatency}. */
  public void setSyncLatency(Duration latency) {
    electionTimeout.setSyncLatency(latency);
  }

  /** Returns whether the leader's log contradicts entries that this node has applied. */
  public boolean hasDiverged() {
    return hasDiverged;
  }

  /**
   * Returns the current status, after applying the admission to the term and to elections.
   *
   * @throws IOException if the server has shut down or cannot write its log
   */
  public RaftStatus pollStatus() throws IOException {
    checkAlive();
    RaftServer.Division division = server.getDivision(GROUP_ID);
    DivisionInfo info = division.getInfo();
    RaftAdmission current = admission;
    if (info.getLifeCycleState().isRunning()) {
      if (info.getCurrentTerm() < current.minimumTerm()) {
        raiseTerm(current.minimumTerm());
      }
      elections.setEnabled(current.canCampaign());
    }
    RaftPeerId leaderId = info.getLeaderId();
    boolean hasLeader =
        leaderId != null && (!leaderId.equals(server.getId()) || info.isLeaderReady());
    return new RaftStatus(
        info.getCurrentTerm(),
        getLastEntry(),
        hasLeader ? leaderId.toString() : null,
        getVoterGroups(),
        current);
  }

  private LogPosition getLastEntry() throws IOException {
    TermIndex lastEntry = server.getDivision(GROUP_ID).getRaftLog().getLastEntryTermIndex();
    return lastEntry == null ? getAppliedPosition() : PeerRpc.convertPosition(lastEntry.toProto());
  }

  List<Set<String>> getVoterGroups() throws IOException {
    RaftConfiguration configuration = server.getDivision(GROUP_ID).getRaftConf();
    return Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
        .filter(group -> !group.isEmpty())
        .map(
            group ->
                group.stream().map(peer -> peer.getId().toString()).collect(Collectors.toSet()))
        .toList();
  }

  public AppliedState<M> getAppliedState() {
    return stateMachine.getState();
  }

  /**
   * Returns the state after the whole log, including entries that are not known to be committed.
   */
  public AppliedState<M> computeFinalState() throws IOException {
    return stateMachine.computeFinalState(server.getDivision(GROUP_ID).getRaftLog());
  }

  /** Ratis has no setter for the term, but adopts that of a vote request. */
  private void raiseTerm(long term) throws IOException {
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(server.getId().toByteString())
            .setReplyId(server.getId().toByteString())
            .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID));
    server.requestVote(
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(header)
            .setCandidateTerm(term)
            .build());
  }

  /** Returns whether the state machine has yet to load a snapshot that this node has received. */
  boolean isLoadingSnapshot() throws IOException {
    RaftServer.Division division = server.getDivision(GROUP_ID);
    return division.getInfo().getLastAppliedIndex() < division.getRaftLog().getSnapshotIndex();
  }

  /** On the leader, after a follower has rejected the latest snapshot. */
  void replaceDamagedSnapshot() throws IOException {
    if (!stateMachine.replaceDamagedSnapshot()) {
      var _ = appendCommand(NO_OPERATION);
    }
  }

  long getCurrentTerm() throws IOException {
    return server.getDivision(GROUP_ID).getInfo().getCurrentTerm();
  }

  private LogPosition getAppliedPosition() {
    return PeerRpc.convertPosition(stateMachine.getLastAppliedTermIndex().toProto());
  }

  void checkHistory(AppendEntriesRequestProto request) throws IOException {
    checkHistory(request.getLeaderTerm(), PeerRpc.convertPosition(request.getPreviousLog()));
    for (LogEntryProto entry : request.getEntriesList()) {
      checkHistory(request.getLeaderTerm(), new LogPosition(entry.getTerm(), entry.getIndex()));
    }
  }

  /** Fails if a current leader has an entry that cannot share a log with the applied ones. */
  void checkHistory(long leaderTerm, LogPosition leaderEntry) throws IOException {
    LogPosition applied = getAppliedPosition();
    if (leaderEntry.conflictsWith(applied) && leaderTerm >= getCurrentTerm()) {
      hasDiverged = true;
    }
    if (hasDiverged) {
      throw new IOException(server.getId() + " has applied entries that the leader lacks");
    }
  }

  /** Completes when the command is applied here, and fails if this node is not the leader. */
  public CompletableFuture<Void> appendCommand(Command command) {
    byte[] encoded = ModelStateMachine.COMMAND_CODEC.encode(command);
    // Training has already applied a delta tentatively.
    if (!(command instanceof Command.Publish)) {
      try {
        stateMachine.checkCommand(encoded);
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(encoded)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      return server.submitClientRequestAsync(request).thenCompose(RaftLog::checkReply);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Makes {@code names} the voters, after any new one has caught up. Only on the leader. */
  public void setVoters(List<String> names) throws IOException {
    if (StaleAppenders.stopAppenders(server.getDivision(GROUP_ID))) {
      // Ratis adds a node only after it has acknowledged an entry, and this one may lack none.
      var _ = appendCommand(NO_OPERATION);
    }
    throwIfFailed(
        server.setConfiguration(
            new SetConfigurationRequest(
                clientId, server.getId(), GROUP_ID, CallId.getAndIncrement(), createPeers(names))));
  }

  /** Only on the leader. A failure is logged. */
  public void transferLeadership(String successor) {
    try {
      throwIfFailed(
          server.transferLeadership(
              new TransferLeadershipRequest(
                  clientId,
                  server.getId(),
                  GROUP_ID,
                  CallId.getAndIncrement(),
                  RaftPeerId.valueOf(successor),
                  TRANSFER_TIMEOUT.toMillis())));
    } catch (IOException e) {
      LOGGER.info("Leadership was not transferred to {}: {}", successor, e.toString());
    }
  }

  private static void throwIfFailed(RaftClientReply reply) throws IOException {
    if (!reply.isSuccess()) {
      throw reply.getException();
    }
  }

  private static CompletableFuture<Void> checkReply(RaftClientReply reply) {
    return reply.isSuccess()
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(reply.getException());
  }

  @Override
  public void close() throws IOException {
    admission = RaftAdmission.CLOSED;
    server.close();
  }
}
