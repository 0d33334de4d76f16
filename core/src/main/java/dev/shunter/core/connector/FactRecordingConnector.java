package dev.shunter.core.connector;

/** A connector whose tables depend on earlier states of its backend, which any planner has seen. */
public interface FactRecordingConnector extends Connector {
  /** The facts that earlier releases have stored about one backend. Thread-safe. */
  interface Facts {
    /**
     * Waits, after a planner's start, until it has the cluster's facts.
     *
     * @throws BackendUnavailableException if the wait times out
     */
    boolean containsFact(String table, String attribute);
  }

  /** Called before the first discovery, and only in a planner. */
  void setFacts(Facts facts);
}
