package dev.shunter.segments.replication;

import dev.shunter.segments.load.SegmentStore;
import dev.shunter.segments.table.BackendCopies;
import java.util.function.Consumer;

/** Connects a planner to its own publisher. Messages are passed by reference, without a thread. */
public final class LocalChannel {
  private final Publisher publisher;
  private final Replica replica;
  private final Consumer<ReplicaMessage> toPublisher = this::sendToPublisher;
  private final Consumer<PublisherMessage> toReplica = this::sendToReplica;

  private LocalChannel(Publisher publisher, Replica replica) {
    this.publisher = publisher;
    this.replica = replica;
  }

  /** Starts a publisher of {@code copies} that no other planner uses, and returns its replica. */
  public static Replica connectReplica(BackendCopies copies, SegmentStore store) {
    Replica replica = new Replica(copies.getAccess().getScheduler());
    connectReplica(new Publisher(copies, miss -> store.recordMiss(copies, miss)), replica);
    return replica;
  }

  public static void connectReplica(Publisher publisher, Replica replica) {
    LocalChannel channel = new LocalChannel(publisher, replica);
    publisher.connectReplica(
        channel.toReplica, versions -> replica.connectPublisher(channel.toPublisher, versions, 0));
  }

  private void sendToPublisher(ReplicaMessage message) {
    publisher.receiveMessage(toReplica, message);
  }

  private void sendToReplica(PublisherMessage message) {
    replica.receiveMessage(toPublisher, message);
  }
}
