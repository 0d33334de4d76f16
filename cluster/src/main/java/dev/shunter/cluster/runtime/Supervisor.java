package dev.shunter.cluster.runtime;

import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.cluster.UnreadableDataException;
import dev.shunter.cluster.protocol.ForeignNodes;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.ProcessRegistry;
import dev.shunter.cluster.protocol.Replica;
import dev.shunter.cluster.protocol.Ticks;
import dev.shunter.cluster.raft.RaftBootstrap;
import dev.shunter.cluster.raft.RaftDirectoryCheck;
import dev.shunter.cluster.raft.RaftLog;
import dev.shunter.cluster.state.View;
import dev.shunter.cluster.storage.BatchLog;
import dev.shunter.cluster.storage.Checkpoint;
import dev.shunter.cluster.storage.DamagedFileException;
import dev.shunter.cluster.storage.DataDirectory;
import dev.shunter.cluster.storage.ModelHistory;
import dev.shunter.cluster.storage.OperatorPortFile;
import dev.shunter.cluster.transport.Calls;
import dev.shunter.cluster.transport.MemberCertificates;
import dev.shunter.cluster.transport.Transport;
import java.io.Closeable;
import java.io.IOException;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Owns a node's threads, connections and directory, and replaces its incarnation after a failure.
 */
public final class Supervisor<M> implements Closeable, Transport.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Supervisor.class);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  public static final Duration CHANGE_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterOptions options;
  private final List<Member> configuredMembers;
  private final long processId = new SecureRandom().nextLong();
  private final ProcessRegistry processRegistry;
  private final Transport transport;
  private final Calls calls;
  private final RaftLog.Setup<M> setup;
  private final DataDirectory directory;
  private final ModelHistory history;
  private final Consumer<Replica<M>> tickListener;
  private final Semaphore closeSignal = new Semaphore(0);
  private final Thread thread;

  /** Platform threads, so that Raft keeps its heartbeat while statements occupy every carrier. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("cluster-worker-", 0).factory());

  /** Null only during construction. */
  private volatile @Nullable Incarnation<M> incarnation;

  private volatile boolean isDraining;

  private final AtomicReference<@Nullable ClusterChange> pendingChange = new AtomicReference<>();

  private record ClusterChange(
      View view, @Nullable Checkpoint checkpoint, CompletableFuture<Void> result) {}

  /** The listener runs on the protocol's thread after each tick. */
  public Supervisor(
      ClusterOptions options, ModelMachine<M> machine, Consumer<Replica<M>> tickListener)
      throws IOException {
    this.options = options;
    this.tickListener = tickListener;
    configuredMembers = options.listMembers();
    if (options.tls() instanceof TlsFiles tls) {
      MemberCertificates.requireName(tls, options.nodeName());
    }
    processRegistry =
        new ProcessRegistry(options.nodeName(), processId, System.currentTimeMillis());
    transport =
        new Transport(options.nodeName(), processId, options.tls(), options.peerUserIds(), this);
    calls = new Calls(transport);
    List<String> names = configuredMembers.stream().map(Member::name).toList();

    DataDirectory openedDirectory = null;
    try {
      openedDirectory = new DataDirectory(options.dataDirectory());
      directory = openedDirectory;
      processRegistry.loadClaims(ClaimFile.readClaims(directory.getClaimFile()));
      history = new ModelHistory(directory.getHistoryDirectory());
      setup = new RaftLog.Setup<>(options.nodeName(), names, machine, calls, executor, history);
      openListener();
      incarnation = startIncarnation();
    } catch (IOException | RuntimeException e) {
      transport.close();
      executor.shutdown();
      if (openedDirectory != null) {
        openedDirectory.close();
      }
      throw e;
    }
    transport.executeTask(() -> runTick(new TickSchedule(System.nanoTime())));
    thread = Thread.ofPlatform().daemon().name("cluster-supervisor").start(this::superviseNode);
  }

  private void openListener() throws IOException {
    if (options.members().isEmpty() && options.peerUserIds() != null) {
      var portFile = new OperatorPortFile(options);
      portFile.writePort(transport.listen(portFile.createAddress(0)));
    }
    for (Member member : options.members()) {
      if (member.name().equals(options.nodeName())) {
        transport.listen(member);
      } else {
        try {
          transport.resolveAddress(member);
        } catch (UnknownHostException _) {
          LOGGER.warn("Host {} of member {} does not resolve yet", member.host(), member.name());
        }
      }
    }
  }

  public Incarnation<M> getIncarnation() {
    return Objects.requireNonNull(incarnation);
  }

  /** Reports this node as draining until the process ends. */
  public void markDraining() {
    isDraining = true;
  }

  public long getProcessId() {
    return processId;
  }

  /**
   * Moves the Raft state aside, and restarts the replication in the cluster of {@code view}. Blocks
   * until that is durable.
   *
   * @param checkpoint the state with which this node begins that cluster, as its only voter; null
   *     to receive the state from its leader
   */
  public void changeCluster(View view, @Nullable Checkpoint checkpoint) throws IOException {
    var change = new ClusterChange(view, checkpoint, new CompletableFuture<>());
    if (!pendingChange.compareAndSet(null, change)) {
      throw new IOException(
          "node %s is already changing its cluster".formatted(options.nodeName()));
    }
    try {
      Calls.waitForResult(
          change.result().orTimeout(CHANGE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS),
          "the change of the cluster");
    } finally {
      pendingChange.compareAndSet(change, null);
    }
  }

  public DataDirectory getDirectory() {
    return directory;
  }

  public ModelHistory getHistory() {
    return history;
  }

  public Transport getTransport() {
    return transport;
  }

  public Calls getCalls() {
    return calls;
  }

  public Executor getExecutor() {
    return executor;
  }

  /** Only damage that was read leads to a quarantine; any other error may be temporary. */
  private Incarnation<M> startIncarnation() throws IOException {
    try {
      return createIncarnation();
    } catch (IOException e) {
      if (configuredMembers.size() == 1 || findCause(e, DamagedFileException.class) == null) {
        throw e;
      }
      LOGGER.error(
          "Moved damaged state to {}; recovering from the other members",
          directory.quarantineRaftDirectory(),
          e);
      return createIncarnation();
    }
  }

  private Incarnation<M> createIncarnation() throws IOException {
    var created =
        new Incarnation<>(setup, configuredMembers, transport, directory, processRegistry);
    for (BatchLog.Gap gap : created.listUntrainedGaps()) {
      if (configuredMembers.size() == 1) {
        created.stop("node %s cannot start".formatted(options.nodeName()));
        throw new DamagedFileException(
            gap.file(),
            "the observations at offset %d are unreadable, and may not be in the model; move the file aside to start without its observations"
                .formatted(gap.offset()));
      }
      LOGGER.error(
          "{} is damaged at offset {}; the other members hold its observations",
          gap.file(),
          gap.offset());
    }
    return created;
  }

  private static @Nullable Throwable findCause(@Nullable Throwable error, Class<?> type) {
    return error == null || type.isInstance(error) ? error : findCause(error.getCause(), type);
  }

  private void superviseNode() {
    while (!waitForClose(Ticks.INTERVAL)) {
      try {
        getIncarnation().pollRaftStatus();
        if (pendingChange.getAndSet(null) instanceof ClusterChange change) {
          applyClusterChange(change);
        }
      } catch (IOException | RuntimeException e) {
        if (!replaceIncarnation(getIncarnation(), e)) {
          return;
        }
      }
    }
  }

  /** After a failure, the node restarts with the Raft state that is then on its disk. */
  private void applyClusterChange(ClusterChange change) throws IOException {
    try {
      getIncarnation().stop("node %s is recovering".formatted(options.nodeName()));
      if (change.checkpoint() instanceof Checkpoint checkpoint) {
        directory.writeRaftReplacement(
            path -> RaftBootstrap.writeDirectory(path, options.nodeName(), checkpoint));
      }
      quarantineRaftState();
      assignCluster(change.view());
      if (change.checkpoint() != null) {
        processRegistry.markDiskCurrent();
      }
      incarnation = startIncarnation();
      change.result().complete(null);
    } catch (IOException | RuntimeException e) {
      change.result().completeExceptionally(e);
      throw e;
    }
  }

  /** Retries until it succeeds; returns false if the node is closed or cannot read its data. */
  private boolean replaceIncarnation(Incarnation<M> failed, Exception firstError) {
    boolean mustQuarantine = failed.isRaftStateObsolete();
    View preferredView = failed.getPreferredView();
    Exception error = firstError;
    while (true) {
      try {
        Throwable unreadable = findCause(error, UnreadableDataException.class);
        if (unreadable != null) {
          LOGGER.error("Node {} stops serving", options.nodeName(), error);
          failed.stop(
              "node %s has stopped serving: %s"
                  .formatted(options.nodeName(), unreadable.getMessage()));
          return false;
        }
        LOGGER.error("Node {} restarts its replication", options.nodeName(), error);
        failed.stop("node %s is recovering".formatted(options.nodeName()));
        if (waitForClose(RESTART_DELAY)) {
          return false;
        }
        if (mustQuarantine) {
          quarantineRaftState();
          mustQuarantine = false;
        }
        if (preferredView != null && RaftDirectoryCheck.isLogEmpty(directory.getRaftDirectory())) {
          FileUtils.deleteFully(directory.getRaftDirectory());
          assignCluster(preferredView);
        }
        preferredView = null;
        incarnation = startIncarnation();
        return true;
      } catch (IOException | RuntimeException e) {
        error = e;
      }
    }
  }

  private void assignCluster(View view) {
    CompletableFuture.runAsync(() -> processRegistry.assignCluster(view), transport::executeTask)
        .join();
  }

  private void quarantineRaftState() throws IOException {

    LOGGER.warn("Moved the obsolete Raft state to {}", directory.quarantineRaftDirectory());
  }

  private boolean waitForClose(Duration timeout) {
    try {
      return closeSignal.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      return true;
    }
  }

  private void runTick(TickSchedule schedule) {
    transport.scheduleTask(schedule.advanceTick(System.nanoTime()), () -> runTick(schedule));
    Incarnation<M> current = getIncarnation();
    Replica<M> replica = current.getReplica();
    if (isDraining) {
      replica.markDraining();
    }
    current.runTask(replica::handleTick);
    calls.failInterruptedCalls();
    tickListener.accept(replica);
    if (!options.members().isEmpty()) {
      // The configured address wins, so that a member can move without a change of membership.
      Map<String, Member> addresses = new LinkedHashMap<>();
      ForeignNodes.listMembers(replica.getStatus().foreignHeartbeats().values())
          .forEach(member -> addresses.put(member.name(), member));
      replica.getStatus().view().members().forEach(member -> addresses.put(member.name(), member));
      configuredMembers.forEach(member -> addresses.put(member.name(), member));
      addresses.values().forEach(transport::connect);
    }
  }

  @Override
  public void handleMessage(String sender, Message message) {
    Incarnation<M> current = incarnation;
    // A call gets its failure even during the start, or the leader would wait for its timeout.
    if (!calls.handleMessage(sender, message) && current != null) {
      current.runTask(() -> current.getReplica().handleMessage(sender, message));
    }
  }

  @Override
  public boolean isCurrentProcess(String peer, long processId) {
    return processRegistry.isCurrentProcess(peer, processId);
  }

  @Override
  public void handlePartialMessage(String peer) {
    Incarnation<M> current = incarnation;
    if (current != null) {
      current.runTask(() -> current.getReplica().handlePartialMessage(peer));
    }
  }

  @Override
  public void handleDisconnect(String peer) {
    calls.handleDisconnect(peer);
    Incarnation<M> current = incarnation;
    if (current != null && !transport.isConnected(peer)) {
      current.runTask(() -> current.getReplica().handleDisconnect(peer));
    }
  }

  @Override
  public void close() throws IOException {
    closeSignal.release();
    try (directory;
        transport) {
      thread.join();
      getIncarnation().stop("node %s is shutting down".formatted(options.nodeName()));
      new OperatorPortFile(options).deleteFile();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      executor.shutdown();
    }
  }
}
