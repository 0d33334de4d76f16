package dev.shunter.core.catalog;

/** A {@link Table#handle} of an engine in which a probe of some tables would harm the backend. */
public interface ProbeLimited {
  /** If false, the table's size is learned only from its queries. */
  boolean allowsProbes();
}
