package dev.shunter.cluster.state;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shunter.cluster.Member;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An entry of the Raft log. Each is idempotent, because proposals are retried. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Command {
  /** The limit of an encoded command, with Raft's header. */
  int MAXIMUM_ENTRY_SIZE = 16 << 20;

  /**
   * Announces a member's new incarnation. The first one also creates the cluster.
   *
   * @param isVerified false only in entries of release 0.1.0, whose members resumed without all
   *     witnesses and derived a new version from {@code wallMillis}
   * @param members the node's configuration: its own address, and the members of a new cluster
   * @param hashKey the cluster's secret, if this command creates the cluster
   * @param formats the write formats, if this command creates the cluster
   * @param base null in entries of releases up to 38670cd3
   */
  record Join(
      String name,
      long incarnation,
      boolean isVerified,
      long wallMillis,
      List<Member> members,
      byte[] hashKey,
      Formats formats,
      @Nullable JoinBase base)
      implements Command {
    public Join {
      formats = Objects.requireNonNullElse(formats, Formats.OLDEST);
    }
  }

  /**
   * The view that the proposer of a {@link Join} knew.
   *
   * @param incarnation the one of the proposer's name that had joined last, or 0
   */
  record JoinBase(long epoch, long incarnation) {}

  /** Raises the write formats, in a new version; ignored unless {@code baseEpoch} is current. */
  record SetFormats(long baseEpoch, Formats formats) implements Command {}

  /**
   * Commits a delta with the batches that it covers; ignored unless {@code baseVersion} is current.
   *
   * @param rejected the records of {@code batches} on which training failed
   */
  record Publish(long baseVersion, BatchSet batches, BatchSet rejected, byte @Nullable [] delta)
      implements Command {
    public Publish {
      rejected = Objects.requireNonNullElse(rejected, BatchSet.EMPTY);
    }
  }

  /**
   * Transfers or renews the right to grant permits.
   *
   * @param holder the grantor's incarnation, or 0 if there has never been one
   * @param requestNanos the time of the proposal on the holder's clock
   * @param horizonNanos the time from the proposal to the last expiry of a permit under this lease
   */
  record PermitLease(long holder, long requestNanos, long horizonNanos) implements Command {}

  /** Adds or removes one member; ignored unless {@code baseEpoch} is current. */
  record SetMembers(long baseEpoch, List<Member> members) implements Command {}

  /**
   * Replaces {@link View#rivalNames}, and raises the epoch and the version to at least {@code
   * minimumCounter}; ignored unless {@code baseEpoch} is current. Needs protocol format 3.
   */
  record SetRivals(long baseEpoch, Set<String> names, long minimumCounter) implements Command {}

  /** Deletes {@code name} from {@link ControlState#lostNames}. Needs protocol format 3. */
  record ForgetLostName(String name) implements Command {}

  /** Changes the definitions, in a new version; ignored unless {@code baseRevision} is current. */
  record ChangeDefinitions(long baseRevision, long revision, Map<String, byte[]> changes)
      implements Command {}

  record SetExplorationPaused(boolean isPaused) implements Command {}

  /** One part of an encoded model, which is too large for one entry. Index 0 begins an upload. */
  record StageModel(int chunkIndex, byte[] chunk) implements Command {}

  /**
   * Publishes the staged model as the next version; ignored unless it has this checksum.
   *
   * @param included the records that the model includes; release 0.1.0 names none
   */
  record RestoreModel(int checksum, BatchSet included) implements Command {
    public RestoreModel {
      included = Objects.requireNonNullElse(included, BatchSet.EMPTY);
    }
  }
}
