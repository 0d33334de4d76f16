package dev.shunter.cluster;

import java.util.Map;

/**
 * The cluster's {@link Definitions}, which change by compare-and-set through the Raft log. Each
 * change is a new version.
 */
public interface DefinitionStore {
  /** Returns the definitions of this node's current version, without locking or I/O. */
  Definitions getDefinitions();

  /**
   * Returns whether every member reads {@code protocol}, without locking or I/O. It can be false
   * before this node has first reached a majority.
   */
  boolean supportsProtocol(Protocol protocol);

  /**
   * Applies {@code changes} unless {@code baseRevision} is outdated. Afterwards every reachable
   * member has them, and any other has them after its next version barrier.
   *
   * @return false if another change came first
   * @throws NoQuorumException if the outcome is unknown
   */
  boolean changeDefinitions(long baseRevision, Map<String, byte[]> changes);
}
