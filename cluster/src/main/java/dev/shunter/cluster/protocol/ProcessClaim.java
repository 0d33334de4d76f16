package dev.shunter.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.Comparator;

/**
 * A process's claim to a member's name. The highest one supersedes all others.
 *
 * @param epoch the highest view epoch that the process knew before it took part in Raft
 * @param counter orders the claims of one {@code epoch}
 * @param processId random
 * @param joinEpoch the view epoch in which the process last joined, or 0; not part of the order
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"epoch", "counter", "processId", "joinEpoch"})
public record ProcessClaim(long epoch, long counter, long processId, long joinEpoch) {
  private static final Comparator<ProcessClaim> ORDER =
      Comparator.comparingLong(ProcessClaim::epoch)
          .thenComparingLong(ProcessClaim::counter)
          .thenComparingLong(ProcessClaim::processId);

  public boolean supersedes(ProcessClaim other) {
    return ORDER.compare(this, other) > 0;
  }

  /** Returns the higher claim, or the more recent report of the same one. */
  ProcessClaim selectNewer(ProcessClaim other) {
    return supersedes(other) || (!other.supersedes(this) && joinEpoch > other.joinEpoch)
        ? this
        : other;
  }
}
