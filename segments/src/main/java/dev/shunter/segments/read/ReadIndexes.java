package dev.shunter.segments.read;

import dev.shunter.segments.replication.ReadTicket;
import dev.shunter.segments.replication.Replica;
import java.util.Map;

/**
 * The final read indexes of an abandoned run. Their barriers began after the statement's arrival,
 * so they serve its next run as well as new ones would.
 */
public record ReadIndexes(Map<Replica, ReadTicket> ticketsByReplica) {
  public static final ReadIndexes NONE = new ReadIndexes(Map.of());
}
