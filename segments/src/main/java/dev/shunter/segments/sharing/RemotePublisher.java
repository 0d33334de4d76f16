package dev.shunter.segments.sharing;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.MoreExecutors;
import dev.shunter.segments.load.BudgetClaim;
import dev.shunter.segments.network.PeerStream;
import dev.shunter.segments.replication.PublisherMessage;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.replication.ReplicaMessage;
import dev.shunter.segments.replication.TableKey;
import dev.shunter.segments.replication.VersionDelta;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One stream of a {@link Replica} from another planner's publisher. Thread-safe. */
final class RemotePublisher implements Consumer<ReplicaMessage>, PeerStream.Receiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(RemotePublisher.class);

  /** Paces the read indexes of all replicas together, and so bounds the publisher's work. */
  private static final long REQUEST_INTERVAL_NANOS_PER_PEER = Duration.ofMillis(1).toNanos() / 12;

  enum Phase {
    CONNECTING,
    /** The first versions are arriving. */
    ACCEPTED,
    SYNCHRONIZED
  }

  private final StreamContext context;
  private final Replica replica;
  private final String name;
  private final String server;

  /** Decodes large messages, and those behind them, off the network thread. */
  private final Executor decoder;

  private final AtomicInteger queuedFrameCount = new AtomicInteger();
  private final AtomicLong answerCount = new AtomicLong();

  /** The tables that this planner did not know, and whether it has asked for them since. */
  private final Map<TableKey, Boolean> skippedTables = new ConcurrentHashMap<>();

  private final Queue<InputStream> parts = new ArrayDeque<>();
  private final List<VersionDelta> firstVersions = new ArrayList<>();
  private final PeerStream stream;
  private volatile Phase phase = Phase.CONNECTING;
  private volatile boolean isClosed;
  private volatile boolean isAwaitingAnswer;

  RemotePublisher(StreamContext context, Replica replica, String name) {
    this.context = context;
    this.replica = replica;
    this.name = name;
    server = context.identifyServer();
    decoder = MoreExecutors.newSequentialExecutor(context.getScheduler()::startTask);
    stream = context.network().openStream(name, StreamContext.SERVICE, this);
  }

  void sendHello() {
    stream.sendMessage(
        Frame.HELLO.encodeContent(
            output -> {
              output.writeUTF(context.group());
              output.writeUTF(server);
            }));
  }

  Phase getPhase() {
    return phase;
  }

  /** Tests whether the replica has received a version of each of the publisher's tables. */
  boolean hasAllTables() {
    return phase == Phase.SYNCHRONIZED && skippedTables.isEmpty();
  }

  boolean isClosed() {
    return isClosed;
  }

  long getSilenceNanos() {
    return stream.getSilenceNanos();
  }

  /** Tests whether a read index has been requested since the latest answer. */
  boolean isAwaitingAnswer() {
    return isAwaitingAnswer;
  }

  long getAnswerCount() {
    return answerCount.get();
  }

  /** Asks for the skipped tables whose definitions this planner has read meanwhile. */
  void requestSkippedTables() {
    skippedTables.forEach(
        (key, isRequested) -> {
          if (!isRequested
              && context.tables().findTable(key) != null
              && skippedTables.replace(key, false, true)) {
            stream.sendMessage(Frame.RESEND.encodeContent(key::writeTo));
          }
        });
  }

  /** Afterwards this stream no longer replaces the replica's present one. */
  synchronized void closeStream() {
    isClosed = true;
    stream.close();
  }

  /** Runs {@code action} unless the replica uses this stream, or starts to meanwhile. */
  synchronized void runUnlessConnected(Runnable action) {
    if (isClosed || phase != Phase.SYNCHRONIZED) {
      action.run();
    }
  }

  @Override
  public void accept(ReplicaMessage message) {
    if (isClosed) {
      return;
    }
    if (message instanceof ReplicaMessage.ReadIndex) {
      isAwaitingAnswer = true;
    }
    Frame kind = message instanceof ReplicaMessage.Demand ? Frame.DEMAND : Frame.REQUEST;
    stream.sendMessage(
        kind.encodeContent(output -> context.createWriter(name, output).writeMessage(message)));
  }

  @Override
  public void receiveMessage(byte[] frame) {
    if (queuedFrameCount.get() == 0 && Frame.readKind(frame) != Frame.PART && parts.isEmpty()) {
      handleFrame(frame);
      return;
    }
    queuedFrameCount.incrementAndGet();
    decoder.execute(
        () -> {
          handleFrame(frame);
          queuedFrameCount.decrementAndGet();
        });
  }

  @Override
  public void handleClose() {
    isClosed = true;
  }

  private void handleFrame(byte[] frame) {
    if (isClosed) {
      return;
    }
    try {
      switch (Frame.readKind(frame)) {
        case ACCEPTANCE -> phase = Phase.ACCEPTED;
        case SYNCHRONIZED -> connectReplica();
        case PART -> parts.add(Frame.openContent(frame));
        case MESSAGE -> readMessage(Frame.openContent(frame));
        case CLAIM ->
            context.services().receiveClaim(BudgetClaim.readFrom(Frame.openContent(frame)));
        case UNREADABLE -> {
          recordAnswer();
          replica.refuseRequests();
        }
        case HELLO, REQUEST, DEMAND, RESEND ->
            throw new IOException("expected a publisher's frame");
      }
    } catch (IOException | RuntimeException | Error failure) {
      if (context.copies().findSource() != null) {
        LOGGER.warn("Could not apply a message of the publisher on {}", name, failure);
      }
      closeStream();
    }
  }

  private synchronized void connectReplica() {
    if (!isClosed) {
      context.services().keepFiles(replica.listVersions());
      replica.connectPublisher(
          this,
          firstVersions,
          REQUEST_INTERVAL_NANOS_PER_PEER * context.network().listPeers().size());
      phase = Phase.SYNCHRONIZED;
    }
    firstVersions.clear();
  }

  private void readMessage(DataInputStream lastPart) throws IOException {
    DataInputStream input = lastPart;
    if (!parts.isEmpty()) {
      parts.add(lastPart);
      input =
          new DataInputStream(
              new BufferedInputStream(
                  new SequenceInputStream(
                      Iterators.asEnumeration(Iterables.consumingIterable(parts).iterator()))));
    }
    try {
      handleMessage(context.createReader(name, input).readPublisherMessage());
    } catch (TableDirectory.UnknownTableException unknown) {
      skippedTables.put(unknown.key, false);
    } finally {
      parts.clear();
    }
  }

  private void handleMessage(PublisherMessage message) {
    if (message instanceof VersionDelta delta && !skippedTables.isEmpty()) {
      TableKey key = TableKey.compute(delta.table());
      if (delta.base() == null) {
        skippedTables.remove(key);
      } else if (skippedTables.containsKey(key)) {
        return;
      }
    }
    if (message instanceof PublisherMessage.Round || message instanceof PublisherMessage.Refusal) {
      recordAnswer();
      if (!server.equals(context.identifyServer())) {
        closeStream();
        return;
      }
    }
    if (phase == Phase.SYNCHRONIZED) {
      replica.receiveMessage(this, message);
    } else {
      firstVersions.add((VersionDelta) message);
    }
  }

  private void recordAnswer() {
    isAwaitingAnswer = false;
    answerCount.incrementAndGet();
  }
}
