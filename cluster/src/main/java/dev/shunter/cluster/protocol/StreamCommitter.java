package dev.shunter.cluster.protocol;

import dev.shunter.cluster.VersionedModel;
import dev.shunter.cluster.protocol.Message.Acknowledgement;
import dev.shunter.cluster.protocol.Message.Append;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.RecordBatch;
import dev.shunter.cluster.state.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Commits this node's records without a leader: each round sends one batch, and ends when a
 * majority has fsynced it. Rounds overlap, so a request waits only for the pacer's interval.
 *
 * <p>The same round reads and writes the version, as an ABD register does. The append carries the
 * version to report, and each acknowledgement the highest that its sender has seen. Only if one is
 * higher do the statements wait for another round, which writes that version back.
 */
final class StreamCommitter<M> {
  private static final int RESEND_TICKS = Ticks.convertMillis(250);
  private static final int TIMEOUT_SECONDS = 10;
  private static final int TIMEOUT_TICKS = Ticks.convertMillis(TIMEOUT_SECONDS * 1000L);

  private static final int MAXIMUM_ROUND_COUNT = 8;

  /** The least time between the starts of two overlapping rounds. */
  private static final long OVERLAP_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  private final Peers peers;
  private final Environment environment;
  private final CommitQueue<M> queue;
  private final VersionTracker<M> versions;
  private final RoundPacer pacer;
  private final RoundRouter router;
  private final List<Unconfirmed<M>> unconfirmedGroups = new ArrayList<>();
  private final SequencedMap<Long, Round<M>> rounds = new LinkedHashMap<>();

  /** Cancels the timer that ends the interval after the last round's start; null after it. */
  private @Nullable Runnable cancelInterval;

  private long roundCount;
  private long nextSequence;

  private static final class Round<M> {
    final long number;
    final RequestGroup<M> group;
    final RecordBatch batch;
    final VersionedModel<M> model;
    final long startNanos;
    final Set<String> acknowledgers = new HashSet<>();
    long highestFloor;
    long sendTick;
    Runnable cancelHedge = () -> {};

    Round(long number, RequestGroup<M> group, VersionedModel<M> model, long startNanos) {
      this.number = number;
      this.group = group;
      this.batch = group.createBatch();
      this.model = model;
      this.startNanos = startNanos;
    }
  }

  /**
   * A durable group that may report any version from {@code minimumVersion} that a majority has.
   */
  private record Unconfirmed<M>(RequestGroup<M> group, long minimumVersion) {}

  StreamCommitter(
      Peers peers,
      Environment environment,
      CommitQueue<M> queue,
      VersionTracker<M> versions,
      RoundPacer pacer) {
    this.pacer = pacer;
    router = new RoundRouter(peers);
    this.peers = peers;
    this.environment = environment;
    this.queue = queue;
    this.versions = versions;
  }

  void startRound() {
    VersionedModel<M> model = versions.getActiveState().model();
    boolean needsWriteBack =
        !unconfirmedGroups.isEmpty()
            && unconfirmedGroups.getFirst().minimumVersion() <= model.version()
            && rounds.values().stream().allMatch(round -> round.model.version() < model.version());
    if (rounds.size() == MAXIMUM_ROUND_COUNT || (cancelInterval != null && !needsWriteBack)) {
      return;
    }
    List<CommitRequest<M>> requests = queue.takeRequests();
    if (requests.isEmpty() && !needsWriteBack) {
      return;
    }
    try {
      sendRound(requests, model);
    } catch (RuntimeException | Error e) {
      // The requests have left the queue, and may be in no round.
      RequestGroup.failRequests(requests, "node %s is recovering".formatted(peers.getLocalName()));
      throw e;
    }
  }

  private void sendRound(List<CommitRequest<M>> requests, VersionedModel<M> model) {
    if (!versions.getActiveState().control().formats().isOldestProtocol()) {
      nextSequence = Math.max(nextSequence, BatchId.FIRST_RECORD_SEQUENCE);
    }
    var group =
        new RequestGroup<>(
            new BatchId(peers.getIncarnation(), nextSequence), requests, peers.getTickCount());
    var round = new Round<>(roundCount++, group, model, environment.getNanoTime());
    rounds.put(round.number, round);
    if (!round.batch.records().isEmpty()) {
      nextSequence = group.id().getRecordNumber(round.batch.records().size() - 1).sequence() + 1;
    }
    pacer.countStatements(round.batch.statementCount());
    sendWithHedge(round);
    endInterval();
    cancelInterval =
        environment.scheduleTask(
            Math.max(OVERLAP_INTERVAL_NANOS, pacer.getIntervalNanos()),
            () -> {
              cancelInterval = null;
              startRound();
            });
  }

  private void endInterval() {
    if (cancelInterval != null) {
      cancelInterval.run();
      cancelInterval = null;
    }
  }

  private void sendWithHedge(Round<M> round) {
    List<String> recipients = router.selectRecipients();
    sendAppend(round, recipients);
    if (recipients.size() < peers.getView().members().size()) {
      round.cancelHedge =
          environment.scheduleTask(
              router.getHedgeDelayNanos(), () -> sendAppendExcept(round, recipients));
    }
  }

  private void sendAppendExcept(Round<M> round, Collection<String> excludedNames) {
    List<String> recipients = new ArrayList<>(peers.getView().getMemberNames());
    recipients.removeAll(excludedNames);
    sendAppend(round, recipients);
  }

  private void sendAppend(Round<M> round, List<String> recipients) {
    View view = peers.getView();
    round.sendTick = peers.getTickCount();
    environment.sendMessage(
        recipients, new Append(view.epoch(), round.number, round.model.version(), round.batch));
  }

  void handleAcknowledgement(String sender, Acknowledgement acknowledgement) {
    Round<M> round = rounds.get(acknowledgement.round());
    View view = peers.getView();
    if (round == null
        || acknowledgement.stream() != peers.getIncarnation()
        || acknowledgement.epoch() != view.epoch()) {
      return;
    }
    round.acknowledgers.add(sender);
    round.highestFloor = Math.max(round.highestFloor, acknowledgement.floor());
    if (round.acknowledgers.size() >= view.getMajority()) {
      finishRound(round);
    }
  }

  private void finishRound(Round<M> finished) {
    rounds.remove(finished.number);
    finished.cancelHedge.run();
    long elapsedNanos = environment.getNanoTime() - finished.startNanos;
    if (!finished.batch.records().isEmpty()) {
      router.recordRound(finished.acknowledgers, elapsedNanos);
    }
    // A single sequential client never finds other requests waiting, and so is never delayed.
    boolean isSequential = finished.group.requests().size() <= 1 && queue.getSize() == 0;
    if (rounds.isEmpty() && (isSequential || elapsedNanos >= pacer.getIntervalNanos())) {
      endInterval();
    }
    if (!finished.group.requests().isEmpty()) {
      unconfirmedGroups.add(new Unconfirmed<>(finished.group, finished.highestFloor));
    }
    for (var iterator = unconfirmedGroups.iterator(); iterator.hasNext(); ) {
      Unconfirmed<M> unconfirmed = iterator.next();
      if (unconfirmed.minimumVersion() <= finished.model.version()) {
        iterator.remove();
        unconfirmed.group().completeRequests(finished.model);
      }
    }
    versions.raiseFloor(finished.highestFloor);
    startRound();
  }

  /** A new view voids the acknowledgements so far: a member may have forgotten its own. */
  void handleViewChange() {
    for (Round<M> round : rounds.values()) {
      round.acknowledgers.clear();
      sendAppendExcept(round, round.acknowledgers);
    }
  }

  void handleTick() {
    long tick = peers.getTickCount();
    for (Round<M> round : rounds.values()) {
      if (tick - round.group.startTick() > TIMEOUT_TICKS) {
        failRequests(
            "%d of %d members acknowledged within %d seconds, which is no majority"
                .formatted(
                    round.acknowledgers.size(), peers.getView().members().size(), TIMEOUT_SECONDS));
        return;
      }
      if (tick - round.sendTick > RESEND_TICKS) {
        sendAppendExcept(round, round.acknowledgers);
      }
    }
    while (!unconfirmedGroups.isEmpty()
        && tick - unconfirmedGroups.getFirst().group().startTick() > TIMEOUT_TICKS) {
      Unconfirmed<M> expired = unconfirmedGroups.removeFirst();
      RequestGroup.failRequests(
          expired.group().requests(),
          "node %s has not received model version %d within %d seconds"
              .formatted(peers.getLocalName(), expired.minimumVersion(), TIMEOUT_SECONDS));
    }
  }

  /** Fails every request that is in a round or waiting for one. */
  void failRequests(String reason) {
    rounds.values().forEach(round -> RequestGroup.failRequests(round.group.requests(), reason));
    rounds.clear();
    unconfirmedGroups.forEach(group -> RequestGroup.failRequests(group.group().requests(), reason));
    unconfirmedGroups.clear();
    for (var requests = queue.takeRequests();
        !requests.isEmpty();
        requests = queue.takeRequests()) {
      RequestGroup.failRequests(requests, reason);
    }
  }
}
