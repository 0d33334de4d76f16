package dev.shunter.segments.transfer;

import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;

import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.network.PeerStream;
import dev.shunter.segments.replication.SimulatedScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;

/** One planner's end of a network in simulated time, with faults. */
public final class SimulatedNetwork implements PeerNetwork {
  private record Outage(long startNanos, long endNanos) {
    static final Outage NONE = new Outage(0, 0);
  }

  private final SimulatedScheduler scheduler;
  private final Map<String, SimulatedNetwork> members;
  private final String name;
  private final String zone;
  private final Map<String, Function<PeerStream, PeerStream.Receiver>> services = new TreeMap<>();
  private final List<Stream> streams = new ArrayList<>();
  private final Map<String, Outage> cutsByPeer = new TreeMap<>();
  private Outage pause = Outage.NONE;

  public long openedStreamCount;

  long sentByteCount;
  long receivedByteCount;

  /** The number of the next blocks in which this planner changes a bit. */
  int corruptedBlockCount;

  public SimulatedNetwork(
      SimulatedScheduler scheduler,
      Map<String, SimulatedNetwork> members,
      String name,
      String zone) {
    this.scheduler = scheduler;
    this.members = members;
    this.name = name;
    this.zone = zone;
    members.put(name, this);
  }

  /** Delays all messages from and to this planner. */
  public void pauseFor(long nanos) {
    pause = new Outage(scheduler.getNanos(), scheduler.getNanos() + nanos);
  }

  /** Delays all messages between this planner and {@code peer}. */
  public void cutLink(String peer, long nanos) {
    cutsByPeer.put(peer, new Outage(scheduler.getNanos(), scheduler.getNanos() + nanos));
  }

  public void closeStreams() {
    List.copyOf(streams).forEach(Stream::close);
  }

  public void leaveNetwork() {
    members.remove(name);
    closeStreams();
  }

  @Override
  public String getLocalName() {
    return name;
  }

  @Override
  public List<String> listPeers() {
    return members.keySet().stream().filter(member -> !member.equals(name)).toList();
  }

  @Override
  public String findZone(String planner) {
    return planner.equals(name) ? zone : members.get(planner).zone;
  }

  @Override
  public void registerService(String service, Function<PeerStream, PeerStream.Receiver> acceptor) {
    services.put(service, acceptor);
  }

  @Override
  public PeerStream openStream(String peer, String service, PeerStream.Receiver receiver) {
    openedStreamCount++;
    Stream stream = new Stream();
    stream.receiver = receiver;
    if (members.get(peer) instanceof SimulatedNetwork other) {
      stream.otherEnd = other.new Stream();
      stream.otherEnd.otherEnd = stream;
      stream.otherEnd.receiver = other.services.get(service).apply(stream.otherEnd);
    } else {
      stream.otherEnd = stream;
      stream.close();
    }
    return stream;
  }

  private final class Stream implements PeerStream {
    final Queue<byte[]> messages = new ArrayDeque<>();
    final Queue<Runnable> drainActions = new ArrayDeque<>();
    long queuedByteCount;
    Stream otherEnd;
    Receiver receiver;
    boolean isClosed;

    Stream() {
      streams.add(this);
    }

    SimulatedNetwork getOwner() {
      return SimulatedNetwork.this;
    }

    @Override
    public String getPeerName() {
      return otherEnd.getOwner().name;
    }

    @Override
    public void sendMessage(byte[] message) {
      if (message.length > FileRequest.BLOCK_BYTE_COUNT && corruptedBlockCount > 0) {
        corruptedBlockCount--;
        message[message.length / 2] ^= 1;
      }
      sentByteCount += message.length;
      messages.add(message);
      queuedByteCount += message.length;
      var _ = scheduler.scheduleAction(this::deliverMessage, scheduler.drawNanos(2 * MILLISECOND));
    }

    private void deliverMessage() {
      long pauseNanos = Math.max(pause.endNanos, findOutage().endNanos) - scheduler.getNanos();
      if (pauseNanos > 0) {
        var _ = scheduler.scheduleAction(this::deliverMessage, pauseNanos);
      } else if (!isClosed) {
        otherEnd.getOwner().receivedByteCount += messages.element().length;
        queuedByteCount -= messages.element().length;
        otherEnd.receiver.receiveMessage(messages.remove());
        while (messages.isEmpty() && !drainActions.isEmpty()) {
          drainActions.remove().run();
        }
      }
    }

    /** Returns the peer's pause or the cut of the link, whichever ends last. */
    private Outage findOutage() {
      SimulatedNetwork peer = otherEnd.getOwner();
      return Collections.max(
          List.of(
              peer.pause,
              peer.cutsByPeer.getOrDefault(name, Outage.NONE),
              cutsByPeer.getOrDefault(peer.name, Outage.NONE)),
          Comparator.comparingLong(Outage::endNanos));
    }

    @Override
    public long getQueuedByteCount() {
      return queuedByteCount;
    }

    @Override
    public void whenDrained(Runnable action) {
      if (messages.isEmpty()) {
        action.run();
      } else {
        drainActions.add(action);
      }
    }

    @Override
    public long getSilenceNanos() {
      Outage outage = findOutage();
      return scheduler.getNanos() < outage.endNanos ? scheduler.getNanos() - outage.startNanos : 0;
    }

    @Override
    public void close() {
      if (!isClosed) {
        isClosed = true;
        streams.remove(this);
        var _ = scheduler.scheduleAction(receiver::handleClose, 0);
        otherEnd.close();
      }
    }
  }
}
