package dev.shunter.segments.replication;

import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.table.BackendCopies;
import java.time.Duration;
import java.util.function.Consumer;

/** Connects a planner to its own publisher. Messages are passed by reference, without a thread. */
public final class LocalChannel {
  private static final Replica.Intervals INTERVALS =
      new Replica.Intervals(0, Duration.ofMillis(50).toNanos());

  private final Publisher publisher;
  private final Replica replica;
  private final Consumer<ReplicaMessage> toPublisher = this::sendToPublisher;
  private final Consumer<PublisherMessage> toReplica = this::sendToReplica;

  private LocalChannel(BackendCopies copies, SegmentStore store) {
    publisher = new Publisher(copies, miss -> store.recordMiss(copies, miss));
    replica = new Replica(copies.getAccess().getScheduler(), INTERVALS);
  }

  /** Starts the publisher of {@code copies}, and returns its replica. */
  public static Replica connectReplica(BackendCopies copies, SegmentStore store) {
    LocalChannel channel = new LocalChannel(copies, store);
    channel.replica.connectPublisher(channel.toPublisher);
    channel.publisher.connectReplica(channel.toReplica);
    return channel.replica;
  }

  private void sendToPublisher(ReplicaMessage message) {
    publisher.receiveMessage(toReplica, message);
  }

  private void sendToReplica(PublisherMessage message) {
    replica.receiveMessage(toPublisher, message);
  }
}
