package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.RowImages;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.TaskScheduler;
import dev.shunter.segments.table.VersionListener;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one backend's copies to replicas: it streams the versions of their tables, and answers
 * each {@link ReplicaMessage.ReadIndex} from a barrier. Several publishers of a backend are all
 * right, and no answer depends on a clock. Thread-safe; no method blocks.
 *
 * <p>A replica is identified by the channel to it. That must keep the order of messages, must not
 * block, and must not call this publisher on the sending thread.
 */
public final class Publisher {
  /** A table that no query reads advances this often, so that it stays within its feed's log. */
  private static final long IDLE_ROUND_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Consumer<PublisherMessage> NO_REPLICA = _ -> {};

  private final BackendCopies copies;
  private final TaskScheduler scheduler;
  private final Consumer<Miss> missSink;
  private final BarrierQueues barriers;
  private final RightsQueue rights;
  private final Set<Consumer<PublisherMessage>> replicas = new LinkedHashSet<>();
  private final Map<Table, PublishedTable> tables = new LinkedHashMap<>();
  private boolean isIdleRoundScheduled;

  /** {@code missSink} receives the misses of all replicas, and must not block. */
  public Publisher(BackendCopies copies, Consumer<Miss> missSink) {
    this.copies = copies;
    this.missSink = missSink;
    scheduler = copies.getAccess().getScheduler();
    barriers = new BarrierQueues(copies, this::startRound, this::refuseRequest);
    rights = new RightsQueue(copies);
    copies.setListener(this::publishVersion);
  }

  /**
   * Starts a replica's stream. Before its first message, {@code firstVersionSink} gets the whole
   * latest version of each table.
   */
  public synchronized void connectReplica(
      Consumer<PublisherMessage> replica, Consumer<List<VersionDelta>> firstVersionSink) {
    replicas.add(replica);
    firstVersionSink.accept(tables.values().stream().map(Publisher::computeWholeDelta).toList());
  }

  /** Sends the whole latest version of {@code table}, if there is one. */
  public synchronized void resendVersion(Consumer<PublisherMessage> replica, Table table) {
    if (tables.get(table) instanceof PublishedTable published) {
      replica.accept(computeWholeDelta(published));
    }
  }

  /** Drops the copies, without telling the replicas, which keep their versions for a successor. */
  public void close() {
    synchronized (this) {
      replicas.clear();
    }
    copies.listCopies().forEach(copy -> copy.resetCopy(DropCause.NEW_PUBLISHER));
    copies.setListener(VersionListener.NONE);
  }

  /** The channel can still receive the answers to its earlier requests, and must discard them. */
  public synchronized void disconnectReplica(Consumer<PublisherMessage> replica) {
    replicas.remove(replica);
  }

  public void receiveMessage(Consumer<PublisherMessage> replica, ReplicaMessage message) {
    switch (message) {
      case ReplicaMessage.ReadIndex(long requestId, var scopeSets) ->
          scopeSets.forEach(
              scopes -> barriers.addRequest(new ScopeRequest(replica, requestId, scopes)));
      case ReplicaMessage.RightsCheck check -> rights.addRequest(replica, check);
      case ReplicaMessage.RightsCancellation(long requestId) ->
          rights.cancelRequest(replica, requestId);
      case ReplicaMessage.Demand demand -> recordDemand(demand);
    }
  }

  private synchronized void publishVersion(
      TableCopy copy, @Nullable TableVersion version, RowImages changes) {
    PublishedTable table = tables.get(copy.getTable());
    if (version == null) {
      if (table != null) {
        tables.remove(copy.getTable());
        sendToAll(new PublisherMessage.TableRemoval(copy.getTable()));
        table.closeTable();
      }
    } else if (table == null) {
      tables.put(copy.getTable(), new PublishedTable(this, scheduler, copy, version));
      sendToAll(VersionDelta.computeDelta(null, version, RowImages.NONE));
      scheduleIdleRound();
    } else {
      VersionDelta delta = VersionDelta.computeDelta(table.getVersion(), version, changes);
      sendToAll(delta);
      table.setVersion(version, delta);
    }
  }

  private static VersionDelta computeWholeDelta(PublishedTable table) {
    return VersionDelta.computeDelta(null, table.getVersion(), RowImages.NONE);
  }

  private void sendToAll(PublisherMessage message) {
    replicas.forEach(replica -> replica.accept(message));
  }

  private void startRound(Barrier barrier) {
    Set<CopySource.Scope> scopes = barrier.collectScopes();
    // A copy's monitor precedes the publisher's.
    for (CopySource.Scope scope : scopes) {
      if (copies.findCopy(scope.table()) instanceof TableCopy copy
          && !barrier.states().containsKey(scope)) {
        copy.resetCopy(DropCause.OMITTED_TABLE);
      }
    }
    OpenRound round = new OpenRound(barrier);
    synchronized (this) {
      for (CopySource.Scope scope : scopes) {
        if (barrier.states().get(scope) instanceof TableState state
            && tables.get(BackendCopies.getCopiedTable(scope.table()))
                instanceof PublishedTable table) {
          table.addTarget(round, scope, state);
        } else {
          round.addAnswer(scope, Answer.Absent.UNAVAILABLE);
        }
      }
      round.sendAnswers();
      scheduleIdleRound();
    }
  }

  private void refuseRequest(ScopeRequest request) {
    request.replica().accept(new PublisherMessage.Refusal(request.requestId(), request.scopes()));
  }

  private void recordDemand(ReplicaMessage.Demand demand) {
    if (!(copies.findCopy(demand.table()) instanceof TableCopy copy)) {
      return;
    }
    copy.recordHits(demand.hitsBySegmentId());
    if (demand.isBarrierAvoided()) {
      copy.recordAvoidedBarrier();
    }
    for (ReplicaMessage.MissedScan miss : demand.misses()) {
      boolean isMeasured = miss.statementNanos() > 0;
      if (isMeasured) {
        copy.getStatementDuration().addSample(miss.statementNanos());
      }
      // A load that has ended since the miss must not be repeated.
      if (!(copy.findVersion() instanceof TableVersion version
          && version.readRows(miss.constraints(), miss.columns()) != null)) {
        missSink.accept(
            new Miss(
                copy,
                miss.constraints(),
                miss.columns(),
                miss.savedNanos(),
                miss.tableRowCount(),
                isMeasured ? miss.weight() : 0));
      }
    }
  }

  private void scheduleIdleRound() {
    if (!isIdleRoundScheduled && !tables.isEmpty() && copies.getByteLimit() > 0) {
      isIdleRoundScheduled = true;
      var _ = scheduler.scheduleAction(this::requestIdleRound, IDLE_ROUND_INTERVAL_NANOS);
    }
  }

  private void requestIdleRound() {
    for (Table table : listIdleTables()) {
      if (copies.findTracking(table) != null) {
        barriers.addRequest(
            new ScopeRequest(NO_REPLICA, 0, Set.of(new CopySource.Scope(table, null))));
      }
    }
  }

  private synchronized List<Table> listIdleTables() {
    isIdleRoundScheduled = false;
    scheduleIdleRound();
    return tables.values().stream()
        .filter(
            table ->
                table.getVersion().state() instanceof TableState.Position
                    && scheduler.getNanos() - table.getLastRequestNanos()
                        >= IDLE_ROUND_INTERVAL_NANOS / 2)
        .map(table -> table.getVersion().table())
        .toList();
  }
}
