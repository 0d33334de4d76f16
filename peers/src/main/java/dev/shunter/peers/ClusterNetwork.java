package dev.shunter.peers;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.MemberStream;
import dev.shunter.cluster.Protocol;
import dev.shunter.segments.network.PeerNetwork;
import dev.shunter.segments.network.PeerStream;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Offers the cluster's streams to copies, whose module does not know the cluster. */
public record ClusterNetwork(
    ClusterNode<?> cluster, String nodeName, Function<String, @Nullable String> zoneFinder)
    implements PeerNetwork {
  @Override
  public String getLocalName() {
    return nodeName;
  }

  @Override
  public List<String> listPeers() {
    return cluster.getDefinitionStore().supportsProtocol(Protocol.SAVED_TABLES)
        ? cluster.listReachablePeers()
        : List.of();
  }

  @Override
  public @Nullable String findZone(String planner) {
    return zoneFinder.apply(planner);
  }

  @Override
  public void registerService(String service, Function<PeerStream, PeerStream.Receiver> acceptor) {
    cluster.registerStreamService(
        service, stream -> new ReceiverAdapter(acceptor.apply(new StreamAdapter(stream))));
  }

  @Override
  public PeerStream openStream(String peer, String service, PeerStream.Receiver receiver) {
    return new StreamAdapter(cluster.openStream(peer, service, new ReceiverAdapter(receiver)));
  }

  private record ReceiverAdapter(PeerStream.Receiver receiver) implements MemberStream.Receiver {
    @Override
    public void receiveMessage(byte[] message) {
      receiver.receiveMessage(message);
    }

    @Override
    public void handleClose() {
      receiver.handleClose();
    }
  }

  private record StreamAdapter(MemberStream stream) implements PeerStream {
    @Override
    public String getPeerName() {
      return stream.getPeerName();
    }

    @Override
    public void sendMessage(byte[] message) {
      stream.sendMessage(message);
    }

    @Override
    public long getQueuedByteCount() {
      return stream.getQueuedByteCount();
    }

    @Override
    public void whenDrained(Runnable action) {
      stream.whenDrained(action);
    }

    @Override
    public long getSilenceNanos() {
      return stream.getSilenceNanos();
    }

    @Override
    public void close() {
      stream.close();
    }
  }
}
