package dev.shunter.cluster.protocol;

/** Sends messages around a failed link. Confined to the protocol's thread. */
public interface Router {
  /** Returns the node through which {@link #sendTo} reaches {@code peer}, or else {@code peer}. */
  String findNextHop(String peer);

  /** Returns false once a message that went to {@code nextHop} may not reach {@code peer}. */
  boolean isPathIntact(String nextHop, String peer);

  void sendTo(String recipient, Message message);
}
