package dev.shunter.cluster.state;

import dev.shunter.cluster.Protocol;

/**
 * The formats that a node reads, or that the cluster writes.
 *
 * @param protocol the format of Raft entries and peer messages
 * @param application the format of records, deltas and models
 */
public record Formats(int protocol, int application) {
  /** Release 0.1.0 reads these, and declares none. */
  public static final Formats OLDEST = new Formats(Protocol.INITIAL.getNumber(), 2);

  public static Formats createNewest(int application) {
    return new Formats(Protocol.getNewest().getNumber(), application);
  }

  /** Returns the newest formats that both this and {@code other} include. */
  public Formats intersect(Formats other) {
    return new Formats(
        Math.min(protocol, other.protocol), Math.min(application, other.application));
  }

  /** Returns whether a member may still run release 0.1.0. */
  public boolean isOldestProtocol() {
    return protocol == OLDEST.protocol;
  }

  /** Returns whether every member runs a release after 38670cd3. */
  public boolean hasCatalogProtocol() {
    return supportsProtocol(Protocol.CATALOG);
  }

  public boolean supportsProtocol(Protocol required) {
    return protocol >= required.getNumber();
  }

  public boolean includes(Formats other) {
    return protocol >= other.protocol && application >= other.application;
  }
}
