package dev.shunter.segments.network;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Authenticated streams between the planners of a cluster. Thread-safe, and no method blocks. */
public interface PeerNetwork {
  String getLocalName();

  /** Returns the other planners that are reachable; none while a member lacks streams. */
  List<String> listPeers();

  /** Returns the {@code node.zone} of this or another planner; null if it is unset or unknown. */
  @Nullable String findZone(String planner);

  /** Sets what accepts the streams of {@code service}. It may send on a stream at once. */
  void registerService(String service, Function<PeerStream, PeerStream.Receiver> acceptor);

  /** Connects in the background. A failure reaches {@link PeerStream.Receiver#handleClose}. */
  PeerStream openStream(String peer, String service, PeerStream.Receiver receiver);
}
