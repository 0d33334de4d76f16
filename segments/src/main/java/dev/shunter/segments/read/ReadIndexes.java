package dev.shunter.segments.read;

import dev.shunter.segments.replication.ReadTicket;
import dev.shunter.segments.replication.Replica;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The read indexes that a statement has requested before its next run, at most one per backend.
 * That run must have the same definitions and parameters. It takes those that it needs, so that
 * they retain no version for longer than its own would. Used by the statement's thread.
 */
public final class ReadIndexes implements AutoCloseable {
  /** {@code ticket} is for all of {@code scopes}. */
  record Request(ReadScopes scopes, ReadTicket ticket, RightsChecks rightsChecks) {}

  private final Map<Replica, Request> requests = new HashMap<>(4);

  void addRequest(Replica replica, Request request) {
    requests.put(replica, request);
  }

  @Nullable Request takeRequest(Replica replica) {
    return requests.remove(replica);
  }

  /** Ends the requests that no run has taken. Further ones may be added. */
  @Override
  public void close() {
    requests.forEach(
        (replica, request) -> {
          replica.cancelTicket(request.ticket);
          request.rightsChecks.cancelChecks();
        });
    requests.clear();
  }
}
