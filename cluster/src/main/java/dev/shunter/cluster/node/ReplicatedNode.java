package dev.shunter.cluster.node;

import dev.shunter.cluster.BudgetStatus;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.CommitResult;
import dev.shunter.cluster.DefinitionStore;
import dev.shunter.cluster.ExplorationBudget;
import dev.shunter.cluster.MemberStatus;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.MemberStream;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.NoQuorumException;
import dev.shunter.cluster.Permit;
import dev.shunter.cluster.StatementTicket;
import dev.shunter.cluster.VersionedModel;
import dev.shunter.cluster.admin.AdminService;
import dev.shunter.cluster.admin.BackupService;
import dev.shunter.cluster.protocol.CommitRequest;
import dev.shunter.cluster.protocol.PermitClient;
import dev.shunter.cluster.protocol.PermitClient.Grant;
import dev.shunter.cluster.protocol.Replica;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.runtime.DefinitionService;
import dev.shunter.cluster.runtime.Incarnation;
import dev.shunter.cluster.runtime.LatencyProbe;
import dev.shunter.cluster.runtime.MemberInspector;
import dev.shunter.cluster.runtime.Polling;
import dev.shunter.cluster.runtime.Supervisor;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.ClusterId;
import dev.shunter.cluster.state.ControlState;
import dev.shunter.cluster.transport.Client;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adapts the single-threaded protocol to the application's threads. No application code runs on the
 * protocol's thread.
 */
public final class ReplicatedNode<M> implements ClusterNode<M> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedNode.class);
  private static final String TOPIC_PREFIX = "topic.";
  private static final int MAXIMUM_QUEUE_SIZE_FOR_ASYNC_RECORDS = 100_000;
  private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  private final String nodeName;
  private final Supervisor<M> supervisor;
  private final MemberInspector<M> inspector;
  private final AdminService<M> adminService;
  private final DefinitionStore definitionStore;
  private final List<IntConsumer> memberCountListeners = new CopyOnWriteArrayList<>();
  private final ExecutorService listenerExecutor =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final LatencyProbe latencyProbe = new LatencyProbe(() -> beginStatement().finish());
  private volatile ExplorationBudget budget = ExplorationBudget.NONE;
  private volatile byte[] hashKey = new byte[0];

  /** Accessed on the protocol's thread. */
  private @Nullable ReplicaStatus lastStatus;

  /** Opens the data directory and the peer listener. Recovery continues in the background. */
  public ReplicatedNode(ClusterOptions options, ModelMachine<M> machine) throws IOException {
    nodeName = options.nodeName();
    supervisor = new Supervisor<>(options, machine, this::handleTick);
    inspector = new MemberInspector<>(nodeName, supervisor, machine);
    adminService = new AdminService<>(nodeName, supervisor, inspector, machine);
    definitionStore = new DefinitionService(supervisor, () -> beginStatement().finish());
    new BackupService<>(supervisor, machine, () -> beginStatement().finish()).start();
    latencyProbe.start();
  }

  private void handleTick(Replica<M> replica) {
    replica.getPermitGrantor().setBudget(budget);
    replica.recordLatency(latencyProbe.getLatencyNanos());
    ReplicaStatus status = replica.getStatus();
    if (!isClosed.get()
        && (lastStatus == null
            || lastStatus.state() != status.state()
            || (status.state() != State.LAGGING
                && !Objects.equals(lastStatus.refusal(), status.refusal())))) {
      String detail = status.describeProblem(nodeName) instanceof String text ? ": " + text : "";
      LOGGER.info("Node {} is {}{}", nodeName, status.state(), detail);
    }
    int memberCount = status.view().members().size();
    if (lastStatus == null || lastStatus.view().members().size() != memberCount) {
      listenerExecutor.execute(
          () -> memberCountListeners.forEach(listener -> listener.accept(memberCount)));
    }
    lastStatus = status;
  }

  Replica<M> getReplica() {
    return supervisor.getIncarnation().getReplica();
  }

  @Override
  public boolean isLeader() {
    return nodeName.equals(getReplica().getStatus().leader());
  }

  @Override
  public VersionedModel<M> getCurrentModel() {
    return getReplica().getActiveState().model();
  }

  @Override
  public StatementTicket<M> beginStatement() {
    String refusal = getReplica().getStatus().refusal();
    if (refusal != null) {
      throw new NoQuorumException(refusal);
    }
    return new Ticket();
  }

  @Override
  public DefinitionStore getDefinitionStore() {
    return definitionStore;
  }

  @Override
  public int getWriteFormat() {
    return getReplica().getActiveState().getWriteFormat();
  }

  @Override
  public void appendAsync(byte[] record) {
    checkRecordSize(record);
    if (supervisor.getIncarnation().getQueue().getSize() < MAXIMUM_QUEUE_SIZE_FOR_ASYNC_RECORDS) {
      submitRequest(new CommitRequest<>(record, null));
    }
  }

  private static byte[] checkRecordSize(byte[] record) {
    if (record.length > MAXIMUM_RECORD_SIZE) {
      throw new IllegalArgumentException(
          "record of %d bytes exceeds the limit of %d"
              .formatted(record.length, MAXIMUM_RECORD_SIZE));
    }
    return record;
  }

  private CommitResult<M> runRequest(byte @Nullable [] record) {
    var result = new CompletableFuture<CommitResult<M>>();
    if (!submitRequest(new CommitRequest<>(record, result))) {
      throw new NoQuorumException("node %s is shutting down".formatted(nodeName));
    }
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof NoQuorumException cause ? cause : e;
    }
  }

  /** Returns false if the node is closed. */
  private boolean submitRequest(CommitRequest<M> request) {
    supervisor.getIncarnation().submitRequest(request);
    return !isClosed.get();
  }

  @Override
  public OptionalLong findRecordVersion(String recordId) {
    ControlState state = getReplica().getActiveState().control();
    return state.includesRecord(BatchId.parseRecordId(recordId))
        ? OptionalLong.of(state.version())
        : OptionalLong.empty();
  }

  @Override
  public boolean isReady() {
    return getReplica().getStatus().state() == State.READY;
  }

  @Override
  public Optional<String> findConnectionRefusal() {
    ReplicaStatus status = getReplica().getStatus();
    return status.state() == State.DRAINING
        ? Optional.of("node %s is draining".formatted(nodeName))
        : Optional.ofNullable(status.refusal());
  }

  @Override
  public Optional<String> findMajorityLoss() {
    ReplicaStatus status = getReplica().getStatus();
    return status.isMajorityLossConfirmed()
        ? Optional.ofNullable(status.refusal())
        : Optional.empty();
  }

  @Override
  public boolean waitUntilReady(Duration timeout) throws InterruptedException {
    Polling.waitUntil(() -> isReady() || isClosed.get(), timeout);
    return isReady();
  }

  @Override
  public List<MemberStatus> getMembers() {
    return inspector.inspectMembers();
  }

  @Override
  public List<String> listReachablePeers() {
    return List.copyOf(getReplica().getStatus().reachableMembers().keySet());
  }

  @Override
  public List<String> listPeers() {
    return getReplica().getStatus().view().getMemberNames().stream()
        .filter(name -> !name.equals(nodeName))
        .toList();
  }

  @Override
  public void setDrainHandler(Runnable handler) {
    adminService.setDrainHandler(handler);
  }

  @Override
  public void addMemberCountListener(IntConsumer listener) {
    CompletableFuture.runAsync(
            () -> {
              memberCountListeners.add(listener);
              listener.accept(getReplica().getStatus().view().members().size());
            },
            listenerExecutor)
        .join();
  }

  @Override
  public byte[] getHashKey() {
    if (hashKey.length == 0) {
      hashKey = getReplica().getActiveState().control().origin().hashKey();
    }
    if (hashKey.length == 0) {
      throw new NoQuorumException("node %s has not joined its cluster yet".formatted(nodeName));
    }
    return hashKey.clone();
  }

  @Override
  public String getLogId() {
    ClusterId id = getReplica().getStatus().view().getClusterId();
    return "%x-%x-%x".formatted(id.foundingId(), id.recoveryId().number(), id.recoveryId().id());
  }

  @Override
  public void sendToMember(String memberName, String topic, byte[] payload) {
    supervisor.getCalls().notifyService(memberName, TOPIC_PREFIX + topic, payload);
  }

  @Override
  public void registerHandler(String topic, Consumer<byte[]> handler) {
    supervisor
        .getCalls()
        .registerService(
            TOPIC_PREFIX + topic,
            VIRTUAL_THREADS,
            payload -> {
              handler.accept(payload);
              return new byte[0];
            });
  }

  @Override
  public MemberStream openStream(
      String memberName, String service, MemberStream.Receiver receiver) {
    return supervisor.getTransport().openStream(memberName, service, receiver);
  }

  @Override
  public void registerStreamService(
      String service, Function<MemberStream, MemberStream.Receiver> acceptor) {
    supervisor
        .getTransport()
        .registerStreamService(service, peer -> listPeers().contains(peer), acceptor);
  }

  @Override
  public void registerOperatorService(String service, UnaryOperator<byte[]> handler) {
    supervisor
        .getCalls()
        .registerService(Client.qualifyService(service), VIRTUAL_THREADS, handler::apply);
  }

  @Override
  public CompletableFuture<Optional<Permit>> requestPermit(Set<String> backends, Duration timeout) {
    return requestGrant(Set.copyOf(backends), timeout, false);
  }

  @Override
  public CompletableFuture<Optional<Permit>> requestProbePermit(String backend, Duration timeout) {
    return requestGrant(Set.of(backend), timeout, true);
  }

  private CompletableFuture<Optional<Permit>> requestGrant(
      Set<String> backends, Duration timeout, boolean isProbe) {
    Incarnation<M> incarnation = supervisor.getIncarnation();
    PermitClient client = incarnation.getReplica().getPermitClient();
    var grant = new CompletableFuture<Optional<Grant>>();
    Runnable request = () -> client.requestPermit(backends, timeout, isProbe, grant::complete);
    if (budget.queryShare() == 0 || !supervisor.getTransport().executeTask(request)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return grant.thenApplyAsync(
        result -> result.map(value -> new GrantedPermit(incarnation, value)), VIRTUAL_THREADS);
  }

  @Override
  public void setBudget(ExplorationBudget newBudget) {
    budget = newBudget;
  }

  @Override
  public BudgetStatus getBudgetStatus() {
    return getReplica().getPermitClient().getBudgetStatus();
  }

  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      try {
        latencyProbe.close();
        adminService.transferLeadership();
        supervisor.close();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        listenerExecutor.shutdown();
      }
    }
  }

  /** A statement reads the majority's version in the round that commits its record. */
  private final class Ticket implements StatementTicket<M> {

    @Override
    public CommitResult<M> commit(byte[] record) {
      return runRequest(checkRecordSize(record));
    }

    @Override
    public VersionedModel<M> finish() {
      return runRequest(null).model();
    }
  }

  /** The grantor ignores a second release, as it does any unknown permit. */
  private record GrantedPermit(Incarnation<?> incarnation, Grant grant) implements Permit {
    @Override
    public long getDeadlineNanos() {
      return grant.deadlineNanos();
    }

    @Override
    public void release(Map<String, Duration> busyTime) {
      Map<String, Duration> busyTimeCopy = Map.copyOf(busyTime);
      incarnation.executeTask(
          () -> incarnation.getReplica().getPermitClient().releasePermit(grant, busyTimeCopy));
    }
  }
}
