package dev.shunter.cluster.state;

/**
 * The formats that a node reads, or that the cluster writes.
 *
 * @param protocol the format of Raft entries and peer messages
 * @param application the format of records, deltas and models
 */
public record Formats(int protocol, int application) {
  /** Release 0.1.0 reads these, and declares none. */
  public static final Formats OLDEST = new Formats(1, 2);

  private static final int NEWEST_PROTOCOL = 3;
  private static final int CATALOG_PROTOCOL = 3;

  public static Formats createNewest(int application) {
    return new Formats(NEWEST_PROTOCOL, application);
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
    return protocol >= CATALOG_PROTOCOL;
  }

  public boolean includes(Formats other) {
    return protocol >= other.protocol && application >= other.application;
  }
}
