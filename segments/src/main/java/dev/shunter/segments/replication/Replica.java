package dev.shunter.segments.replication;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.TaskScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A planner's versions of one backend's tables, as a {@link Publisher} streams them. A query may
 * use a version only through a {@link ReadTicket} that it has requested itself, or after {@link
 * #isUnchangedAt} a state that its own session has seen. Thread-safe; no method blocks.
 */
public final class Replica {
  /** The time between two {@link ReplicaMessage.Demand} messages of a table. */
  private static final long DEMAND_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private static final Consumer<ReplicaMessage> NO_PUBLISHER = _ -> {};

  private record OpenCheck(ReplicaMessage.RightsCheck message, CompletableFuture<Boolean> result) {}

  private final TaskScheduler scheduler;
  private final DemandBuffer demand;
  private final Map<Table, ReplicatedTable> tables = new ConcurrentHashMap<>();
  private final Map<Long, ReceivedRound> rounds = new HashMap<>();
  private final SequencedSet<ReadTicket> tickets = new LinkedHashSet<>();
  private final Map<Long, OpenCheck> checks = new LinkedHashMap<>();
  private volatile Consumer<ReplicaMessage> publisher = NO_PUBLISHER;

  /** The scope sets of the request {@code nextRequestId}. */
  private Set<Set<CopySource.Scope>> unsentScopeSets = new LinkedHashSet<>();

  private long requestIntervalNanos;
  private long nextRequestId = 1;
  private long lastCheckId;
  private long lagNanos;
  private long lastRequestNanos;

  /** Refuses all requests until it has a publisher. */
  public Replica(TaskScheduler scheduler) {
    this.scheduler = scheduler;
    demand = new DemandBuffer(scheduler, DEMAND_INTERVAL_NANOS, this::sendMessage);
  }

  /**
   * Starts a new stream, from the same or another publisher, and repeats the open requests. Running
   * queries keep the versions that they have pinned.
   *
   * @param channel identifies the stream, and must not block
   * @param firstVersions replace all tables, without an instant in which a query finds none
   * @param intervalNanos the least time between two {@link ReplicaMessage.ReadIndex} messages
   */
  public void connectPublisher(
      Consumer<ReplicaMessage> channel, List<VersionDelta> firstVersions, long intervalNanos) {
    List<OpenCheck> openChecks;
    synchronized (this) {
      publisher = channel;
      requestIntervalNanos = intervalNanos;
      lastRequestNanos = scheduler.getNanos() - intervalNanos;
      firstVersions.forEach(this::applyDelta);
      tables
          .keySet()
          .retainAll(firstVersions.stream().map(VersionDelta::table).collect(Collectors.toSet()));
      rounds.clear();
      tickets.forEach(this::repeatRequest);
      openChecks = List.copyOf(checks.values());
    }
    openChecks.forEach(check -> channel.accept(check.message));
  }

  /** Ends the stream, and refuses all requests until the next. The versions stay. */
  public void disconnectPublisher() {
    synchronized (this) {
      publisher = NO_PUBLISHER;
      rounds.clear();
    }
    refuseRequests();
  }

  /** As {@link #disconnectPublisher}, but also drops the versions. */
  public void dropVersions() {
    disconnectPublisher();
    tables.clear();
  }

  /** Makes the queries that wait for the publisher send statements. */
  public void refuseRequests() {
    List<ReadTicket> openTickets;
    List<OpenCheck> openChecks;
    synchronized (this) {
      openTickets = List.copyOf(tickets);
      openChecks = List.copyOf(checks.values());
      tickets.clear();
      checks.clear();
    }
    openTickets.forEach(Replica::refuseTicket);
    openChecks.forEach(check -> check.result.complete(false));
  }

  /** Returns the latest version of each table. They may be outdated. */
  public List<TableVersion> listVersions() {
    return tables.values().stream().map(ReplicatedTable::getVersion).toList();
  }

  /**
   * Handles the next message of the stream {@code channel}, unless another has replaced that.
   *
   * @throws IllegalStateException if the stream has lost a message, and so must be replaced
   */
  public void receiveMessage(Consumer<ReplicaMessage> channel, PublisherMessage message) {
    List<Runnable> completions = new ArrayList<>();
    synchronized (this) {
      if (!channel.equals(publisher)) {
        return;
      }
      switch (message) {
        case VersionDelta delta -> applyDelta(delta);
        case PublisherMessage.TableRemoval(Table table) -> tables.remove(table);
        case PublisherMessage.Round round -> handleRound(round, completions);
        case PublisherMessage.Refusal refusal -> handleRefusal(refusal, completions);
        case PublisherMessage.RightsResult(long requestId, boolean isReadable) -> {
          if (checks.remove(requestId) instanceof OpenCheck check) {
            completions.add(() -> check.result.complete(isReadable));
          }
        }
      }
    }
    completions.forEach(Runnable::run);
  }

  /** Returns the recent mean time from a ticket to versions without pending ranges; or 0. */
  public synchronized long getLagNanos() {
    return lagNanos;
  }

  public DemandBuffer getDemand() {
    return demand;
  }

  /** Returns a version that may be outdated, or null if there is none. */
  public @Nullable TableVersion findLatestVersion(Table table) {
    ReplicatedTable replicated = tables.get(BackendCopies.getCopiedTable(table));
    return replicated == null ? null : replicated.getVersion();
  }

  /** Requests one state of {@code scopes}. Unless it is final, the ticket must be cancelled. */
  public ReadTicket requestReadIndex(Set<CopySource.Scope> scopes) {
    ReadTicket ticket;
    boolean isDue;
    synchronized (this) {
      ticket = new ReadTicket(scopes, nextRequestId, scheduler.getNanos());
      if (publisher.equals(NO_PUBLISHER)) {
        refuseTicket(ticket);
        return ticket;
      }
      tickets.add(ticket);
      isDue = getRequestDelayNanos() <= 0;
      if (isDue) {
        unsentScopeSets.add(scopes);
      } else {
        repeatRequest(ticket);
      }
    }
    if (isDue) {
      sendRequest();
    }
    return ticket;
  }

  public synchronized void cancelTicket(ReadTicket ticket) {
    tickets.remove(ticket);
  }

  /**
   * Asks whether the backend lets {@code parts} be read at some time after this call. The result is
   * false if that is denied or unknown, and should be cancelled once it is not needed.
   */
  public CompletableFuture<Boolean> checkRights(Table table, Set<Object> parts) {
    OpenCheck check;
    synchronized (this) {
      if (publisher.equals(NO_PUBLISHER)) {
        return CompletableFuture.completedFuture(false);
      }
      check =
          new OpenCheck(
              new ReplicaMessage.RightsCheck(++lastCheckId, table, parts),
              new CompletableFuture<>());
      checks.put(lastCheckId, check);
    }
    sendMessage(check.message);
    var _ = check.result.exceptionally(_ -> cancelCheck(check.message.requestId()));
    return check.result;
  }

  /** Tests whether {@code read} would return the same rows in {@code target}. */
  public boolean isUnchangedAt(ReadRecord read, TableState target) {
    return target.isShownBy(read.getState())
        || (tables.get(read.getTable()) instanceof ReplicatedTable table
            && table.isUnchangedAt(read, target));
  }

  /** Tests whether {@code read} would return the same rows from {@code version}. */
  public boolean isUnchangedIn(ReadRecord read, TableVersion version) {
    return read.hasSameRowsIn(version) || isUnchangedAt(read, version.state());
  }

  private boolean cancelCheck(long requestId) {
    synchronized (this) {
      checks.remove(requestId);
    }
    sendMessage(new ReplicaMessage.RightsCancellation(requestId));
    return false;
  }

  private void applyDelta(VersionDelta delta) {
    if (delta.base() != null && tables.get(delta.table()) instanceof ReplicatedTable table) {
      table.applyDelta(delta);
    } else {
      tables.put(delta.table(), new ReplicatedTable(delta));
    }
  }

  /** A round also serves the tickets of earlier requests, which were created before those. */
  private void handleRound(PublisherMessage.Round message, List<Runnable> completions) {
    ReceivedRound round =
        rounds.computeIfAbsent(message.roundId(), _ -> new ReceivedRound(message.lastRequestId()));
    message
        .answers()
        .forEach(
            (scope, answer) -> round.addAnswer(scope, answer, findLatestVersion(scope.table())));
    if (message.isLast()) {
      rounds.remove(message.roundId());
    }
    tickets.removeIf(
        ticket ->
            ticket.firstRequestId <= message.lastRequestId()
                && answerTicket(ticket, round, completions));
    // A round that stays open for one table would retain the versions of the others.
    long oldestRequestId = tickets.isEmpty() ? Long.MAX_VALUE : tickets.getFirst().firstRequestId;
    rounds.values().removeIf(open -> open.lastRequestId < oldestRequestId);
  }

  /** Returns whether the answer is final. */
  private boolean answerTicket(ReadTicket ticket, ReceivedRound round, List<Runnable> completions) {
    ReceivedRound.Outcome outcome = round.findOutcome(ticket.getScopes());
    if (outcome == ReceivedRound.Outcome.UNANSWERED) {
      return false;
    }
    if (outcome == ReceivedRound.Outcome.SKIPPED) {
      if (ticket.lastRequestId > round.lastRequestId) {
        return false;
      }
      boolean isFirstSkip = ticket.lastRequestId == ticket.firstRequestId;
      repeatRequest(ticket);
      if (isFirstSkip) {
        return false;
      }
    }
    boolean isFinal = outcome == ReceivedRound.Outcome.FINAL;
    if (isFinal) {
      long waitNanos = scheduler.getNanos() - ticket.startNanos;
      lagNanos = lagNanos == 0 ? waitNanos : (63 * lagNanos + waitNanos) / 64;
    }
    ticket.setRound(round.pinVersions(ticket.getScopes()));
    completions.add(() -> ticket.completeAnswer(isFinal));
    return isFinal;
  }

  private void handleRefusal(PublisherMessage.Refusal refusal, List<Runnable> completions) {
    tickets.removeIf(
        ticket -> {
          boolean isRefused =
              ticket.lastRequestId == refusal.requestId()
                  && ticket.getScopes().equals(refusal.scopes());
          if (isRefused) {
            completions.add(() -> refuseTicket(ticket));
          }
          return isRefused;
        });
  }

  private static void refuseTicket(ReadTicket ticket) {
    ticket.setRound(PinnedRound.EMPTY);
    ticket.completeAnswer(true);
  }

  /** Adds the ticket's scopes to the next request, which another thread sends. */
  private void repeatRequest(ReadTicket ticket) {
    ticket.lastRequestId = nextRequestId;
    if (unsentScopeSets.isEmpty()) {
      var _ = scheduler.scheduleAction(this::sendRequest, Math.max(0, getRequestDelayNanos()));
    }
    unsentScopeSets.add(ticket.getScopes());
  }

  private long getRequestDelayNanos() {
    return lastRequestNanos + requestIntervalNanos - scheduler.getNanos();
  }

  private void sendRequest() {
    ReplicaMessage.ReadIndex request;
    synchronized (this) {
      if (unsentScopeSets.isEmpty()) {
        return;
      }
      request = new ReplicaMessage.ReadIndex(nextRequestId++, unsentScopeSets);
      unsentScopeSets = new LinkedHashSet<>(2);
      lastRequestNanos = scheduler.getNanos();
    }
    sendMessage(request);
  }

  private void sendMessage(ReplicaMessage message) {
    publisher.accept(message);
  }
}
