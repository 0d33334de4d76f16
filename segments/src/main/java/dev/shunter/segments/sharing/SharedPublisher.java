package dev.shunter.segments.sharing;

import dev.shunter.segments.load.BudgetClaim;
import dev.shunter.segments.network.PeerStream;
import dev.shunter.segments.replication.ChunkEdit;
import dev.shunter.segments.replication.LocalChannel;
import dev.shunter.segments.replication.Publisher;
import dev.shunter.segments.replication.PublisherMessage;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.replication.TableKey;
import dev.shunter.segments.replication.VersionDelta;
import dev.shunter.segments.table.TableVersion;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link Publisher} to the replicas of other planners. Thread-safe. */
final class SharedPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedPublisher.class);

  /** The publisher's monitor is held while a smaller delta is encoded. */
  private static final long LARGE_DELTA_BYTE_COUNT = 128 << 10;

  private record EncodedDelta(VersionDelta delta, byte[] frame) {}

  private final StreamContext context;
  private final Publisher publisher;
  private final Set<RemoteReplica> replicas = new CopyOnWriteArraySet<>();

  /** The publisher passes each delta to all replicas before the next. */
  private volatile @Nullable EncodedDelta lastDelta;

  /** Replicas keep their versions until it completes, and would send statements without them. */
  private CompletableFuture<?> adoption = new CompletableFuture<>();

  private volatile boolean isClosed;

  SharedPublisher(StreamContext context, Publisher publisher) {
    this.context = context;
    this.publisher = publisher;
  }

  /** Adopts the versions of this planner's replica, and connects that. Must be called first. */
  synchronized void start(Replica localReplica) {
    adoption = adoptVersions(localReplica.listVersions());
    runAfterAdoption(() -> LocalChannel.connectReplica(publisher, localReplica));
  }

  /** See {@link Adoption#adoptVersions}. */
  CompletableFuture<?> adoptVersions(List<TableVersion> versions) {
    return new Adoption(context, () -> !isClosed).adoptVersions(versions);
  }

  /** Returns null unless the replica's server is this planner's. */
  synchronized PeerStream.@Nullable Receiver acceptReplica(PeerStream stream, String server) {
    if (isClosed || !server.equals(context.identifyServer())) {
      return null;
    }
    RemoteReplica replica = new RemoteReplica(stream, server);
    replica.queue.sendFrame(Frame.ACCEPTANCE.encodeEmpty());
    replicas.add(replica);
    runAfterAdoption(
        () -> {
          if (replicas.contains(replica)) {
            publisher.connectReplica(replica, replica::sendFirstVersions);
          }
        });
    return replica;
  }

  void sendClaim(BudgetClaim claim) {
    byte[] frame = Frame.CLAIM.encodeContent(claim::writeTo);
    replicas.forEach(replica -> replica.queue.sendFrame(frame));
  }

  /** Also refuses new streams. */
  synchronized void closeStreams() {
    isClosed = true;
    replicas.forEach(replica -> replica.queue.closeStream());
  }

  /** Closes the streams, and drops the copies. */
  void close() {
    closeStreams();
    publisher.close();
  }

  private void runAfterAdoption(Runnable connection) {
    var _ =
        adoption.thenRun(
            () -> {
              synchronized (this) {
                if (!isClosed) {
                  connection.run();
                }
              }
            });
  }

  @SuppressWarnings("ReferenceEquality")
  private byte[] encodeDelta(VersionDelta delta) {
    if (lastDelta instanceof EncodedDelta last && last.delta == delta) {
      return last.frame;
    }
    byte[] frame = Frame.MESSAGE.encodeContent(output -> writeMessage(delta, output));
    lastDelta = new EncodedDelta(delta, frame);
    return frame;
  }

  private void writeMessage(PublisherMessage message, DataOutput output) throws IOException {
    context.createWriter(context.network().getLocalName(), output).writeMessage(message);
  }

  private static boolean isLarge(VersionDelta delta) {
    long byteCount = 0;
    for (List<ChunkEdit> edits : delta.editsBySegmentId().values()) {
      for (ChunkEdit edit : edits) {
        byteCount += edit instanceof ChunkEdit.Add add ? add.rows().chunk().getByteCount() : 0;
      }
    }
    return byteCount > LARGE_DELTA_BYTE_COUNT;
  }

  private final class RemoteReplica implements Consumer<PublisherMessage>, PeerStream.Receiver {
    private final String name;
    private final String server;
    private final SendQueue queue;

    RemoteReplica(PeerStream stream, String server) {
      this.server = server;
      name = stream.getPeerName();
      queue = new SendQueue(stream, context.getScheduler());
    }

    /** A failure must not reach the publisher, whose other replicas still need the message. */
    @Override
    public void accept(PublisherMessage message) {
      try {
        switch (message) {
          case PublisherMessage.Round _ when !server.equals(context.identifyServer()) ->
              queue.closeStream();
          case VersionDelta delta when isLarge(delta) ->
              queue.sendLargeMessage(output -> writeMessage(delta, output));
          case VersionDelta delta -> queue.sendFrame(encodeDelta(delta));
          default ->
              queue.sendFrame(Frame.MESSAGE.encodeContent(output -> writeMessage(message, output)));
        }
      } catch (RuntimeException | Error failure) {
        LOGGER.warn("Could not send a message to the replica on {}", name, failure);
        queue.closeStream();
      }
    }

    @Override
    public void receiveMessage(byte[] frame) {
      Frame kind = Frame.readKind(frame);
      try {
        if (kind == Frame.RESEND) {
          publisher.resendVersion(
              this, context.tables().getTable(TableKey.readFrom(Frame.openContent(frame))));
        } else {
          publisher.receiveMessage(
              this,
              context
                  .createReader(context.network().getLocalName(), Frame.openContent(frame))
                  .readReplicaMessage());
        }
      } catch (TableDirectory.UnknownTableException _) {
        if (kind == Frame.REQUEST) {
          queue.sendFrame(Frame.UNREADABLE.encodeEmpty());
        }
      } catch (IOException failure) {
        LOGGER.warn("Could not read a message of the replica on {}", name, failure);
        queue.closeStream();
      }
    }

    @Override
    public void handleClose() {
      queue.closeStream();
      synchronized (SharedPublisher.this) {
        replicas.remove(this);
      }
      publisher.disconnectReplica(this);
    }

    private void sendFirstVersions(List<VersionDelta> versions) {
      versions.forEach(this);
      queue.sendFrame(Frame.SYNCHRONIZED.encodeEmpty());
    }
  }
}
