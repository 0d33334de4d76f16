package dev.shunter.segments.replication;

import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Maps;
import dev.shunter.segments.table.RowImages;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One stream between a replica and a publisher. Each message is encoded, and delayed. */
final class SimulatedLink {
  /** Each changes messages as a defective publisher or replica would treat them. */
  enum Defect {
    NONE,
    /** A request is answered by a barrier that had already started. */
    JOINED_STARTED_ROUND,
    /** A reply is accepted for a request that it has crossed on the network. */
    ACCEPTED_OLD_REPLY,
    IGNORED_PENDING_RANGE,
    SKIPPED_DELTA,
    /** Is injected into the backend, whose feed then continues across a gap. */
    CROSSED_FEED_GAP,
    /** Tables are combined that were read at different instants. */
    MIXED_INSTANTS,
    LOST_ROW_IMAGES,
    IGNORED_DENIAL
  }

  private final SimulatedScheduler scheduler;
  private final NumberedValues values = new NumberedValues();
  private final Publisher publisher;
  private final Replica replica;
  private final Defect defect;
  private final Runnable failureListener;
  private final Consumer<ReplicaMessage> toPublisher = this::sendToPublisher;
  private final Consumer<PublisherMessage> toReplica = this::sendToReplica;
  private long lastSentRequestId;
  private long lastArrivedRequestId;
  private long lastDeliveryNanos;
  private int lostMessageCount;
  private boolean losesRequests;

  /** {@code failureListener} runs when the replica finds that the stream has lost a message. */
  SimulatedLink(
      SimulatedScheduler scheduler,
      Publisher publisher,
      Replica replica,
      long requestIntervalNanos,
      Defect defect,
      Runnable failureListener) {
    this.scheduler = scheduler;
    this.publisher = publisher;
    this.replica = replica;
    this.defect = defect;
    this.failureListener = failureListener;
    publisher.connectReplica(toReplica, versions -> versions.forEach(toReplica));
    replica.connectPublisher(toPublisher, List.of(), requestIntervalNanos);
  }

  /** Messages that are under way still arrive. */
  void closeLink() {
    publisher.disconnectReplica(toReplica);
  }

  /** Delays the publisher's messages, as a pause of either process does. */
  void pauseStream(long nanos) {
    lastDeliveryNanos = Math.max(lastDeliveryNanos, scheduler.getNanos() + nanos);
  }

  void loseNextMessage() {
    lostMessageCount++;
  }

  /** Starts a partition in which the replica still hears the publisher. */
  void loseRequests() {
    losesRequests = true;
  }

  private void sendToPublisher(ReplicaMessage message) {
    if (message instanceof ReplicaMessage.ReadIndex request) {
      lastSentRequestId = request.requestId();
    }
    byte[] bytes = values.encodeMessage(message);
    if (!losesRequests) {
      var _ = scheduler.scheduleAction(() -> deliverRequest(bytes), drawLatencyNanos());
    }
  }

  private void deliverRequest(byte[] bytes) {
    ReplicaMessage message = assertDoesNotThrow(values.createReader(bytes)::readReplicaMessage);
    if (message instanceof ReplicaMessage.ReadIndex request) {
      lastArrivedRequestId = Math.max(lastArrivedRequestId, request.requestId());
    }
    publisher.receiveMessage(toReplica, message);
  }

  private void sendToReplica(PublisherMessage message) {
    if (lostMessageCount > 0) {
      lostMessageCount--;
      return;
    }
    byte[] bytes = values.encodeMessage(injectDefect(message));
    pauseStream(drawLatencyNanos());
    var _ =
        scheduler.scheduleAction(
            () -> deliverReply(bytes), lastDeliveryNanos - scheduler.getNanos());
  }

  private void deliverReply(byte[] bytes) {
    PublisherMessage message = assertDoesNotThrow(values.createReader(bytes)::readPublisherMessage);
    if (defect == Defect.ACCEPTED_OLD_REPLY && message instanceof PublisherMessage.Round round) {
      message = changeRound(round, lastSentRequestId, answer -> answer);
    }
    try {
      replica.receiveMessage(toPublisher, message);
    } catch (IllegalStateException _) {
      failureListener.run();
    }
  }

  private long drawLatencyNanos() {
    return scheduler.drawNanos(MILLISECOND);
  }

  private PublisherMessage injectDefect(PublisherMessage message) {
    return switch (message) {
      case PublisherMessage.Round round when defect == Defect.JOINED_STARTED_ROUND ->
          changeRound(round, lastArrivedRequestId, answer -> answer);
      case PublisherMessage.Round round when defect == Defect.IGNORED_PENDING_RANGE ->
          changeRound(
              round,
              round.lastRequestId(),
              answer ->
                  answer instanceof Answer.Pending pending
                      ? new Answer.Current(pending.version(), pending.isJoint())
                      : answer);
      case PublisherMessage.Round round when defect == Defect.MIXED_INSTANTS ->
          changeRound(
              round,
              round.lastRequestId(),
              answer ->
                  answer instanceof Answer.Current current
                      ? new Answer.Current(current.version(), true)
                      : answer);
      case VersionDelta delta
          when defect == Defect.SKIPPED_DELTA
              && delta.addedSegments().isEmpty()
              && keepsIndexes(delta) ->
          changeDelta(delta, Map.of(), delta.changes());
      case VersionDelta delta when defect == Defect.LOST_ROW_IMAGES ->
          changeDelta(delta, delta.editsBySegmentId(), RowImages.NONE);
      case PublisherMessage.RightsResult result when defect == Defect.IGNORED_DENIAL ->
          new PublisherMessage.RightsResult(result.requestId(), true);
      default -> message;
    };
  }

  /** Tests whether a delta only deletes rows, so that later ones still apply if it is skipped. */
  private static boolean keepsIndexes(VersionDelta delta) {
    return delta.editsBySegmentId().values().stream()
        .flatMap(List::stream)
        .noneMatch(ChunkEdit.Add.class::isInstance);
  }

  private static PublisherMessage.Round changeRound(
      PublisherMessage.Round round, long lastRequestId, UnaryOperator<Answer> change) {
    return new PublisherMessage.Round(
        round.roundId(),
        lastRequestId,
        Maps.transformValues(round.answers(), change::apply),
        round.isLast());
  }

  private static VersionDelta changeDelta(
      VersionDelta delta, Map<Long, List<ChunkEdit>> edits, RowImages changes) {
    return new VersionDelta(
        delta.table(),
        delta.base(),
        delta.name(),
        delta.state(),
        delta.addedSegments(),
        delta.droppedSegmentIds(),
        edits,
        changes,
        delta.durations());
  }
}
