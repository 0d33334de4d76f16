package dev.shunter.server.backend;

import java.util.List;
import java.util.SortedSet;

/** The cluster's durable copy of the facts of each backend's inferred schema. Never blocks. */
public interface SchemaFactStore {
  /** Returns false while this node may lack facts that the cluster has long had. */
  boolean isCurrent();

  SortedSet<String> getFacts(String backend);

  /** Adds {@code facts} in the background, or drops them if the cluster cannot store them now. */
  void offerFacts(String backend, List<String> facts);

  /** As {@link #offerFacts}, but removes the facts that start with one of {@code prefixes}. */
  void offerRemovals(String backend, List<String> prefixes);
}
