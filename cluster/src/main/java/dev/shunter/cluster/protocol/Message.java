package dev.shunter.cluster.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shunter.cluster.BudgetStatus;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.state.BatchSet;
import dev.shunter.cluster.state.ClusterId;
import dev.shunter.cluster.state.Command;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.state.RecordBatch;
import dev.shunter.cluster.state.RecoveryId;
import dev.shunter.cluster.state.View;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What members send to one another. Any message may be lost, delayed or reordered. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
public sealed interface Message {
  /**
   * The first message in each direction of a connection.
   *
   * @param readsFixedLayouts false from release 0.1.0, which reads only CBOR
   * @param processId see {@link ProcessClaim}; 0 from a release without claims
   */
  record Hello(String name, boolean readsFixedLayouts, long processId) implements Message {}

  /** Replaces the dialer's {@link Hello} on the connection of a stream, from protocol 4 on. */
  record StreamHello(String name, String service) implements Message {}

  /**
   * The heartbeat.
   *
   * @param statementRate the sender's statements per second
   * @param latencyNanos the recent latency of an empty statement on the sender
   * @param claim the sender's own; null from a release without claims
   * @param knownClaims per name, the highest claim that the sender has received
   * @param isDraining also true for a removed node, whose {@code state} does not show it
   * @param isLogOutdated whether another incarnation has joined since this process last did
   * @param isContested whether the sender refuses statements only because of a rival cluster
   * @param links null from a release that relays no messages
   * @param uptimesNanos for the sender and each process that it hears, how long that has run; empty
   *     from a release without claims
   * @param foreignReport empty unless the sender hears a related cluster, and from release 95c7bc85
   * @param isDiskStalled see {@link DiskMonitor#isStalled}
   * @param syncLatencyTicks see {@link DiskMonitor#getLatencyTicks}; 0 up to release c60665fa
   */
  record Status(
      long incarnation,
      @JsonProperty("clusterId") long foundingId,
      long epoch,
      State state,
      long appliedVersion,
      RaftStatus raft,
      Formats readableFormats,
      @JsonProperty("generation") RecoveryId recoveryId,
      double statementRate,
      long latencyNanos,
      @Nullable ProcessClaim claim,
      Map<String, ProcessClaim> knownClaims,
      Map<String, Long> uptimesNanos,
      boolean isDraining,
      @Nullable LinkReport links,
      boolean isContested,
      boolean isLogOutdated,
      ForeignReport foreignReport,
      boolean isDiskStalled,
      int syncLatencyTicks)
      implements Message {
    public Status {
      foreignReport = Objects.requireNonNullElse(foreignReport, ForeignReport.EMPTY);
      knownClaims = Objects.requireNonNullElse(knownClaims, Map.of());
      uptimesNanos = Objects.requireNonNullElse(uptimesNanos, Map.of());
      recoveryId = Objects.requireNonNullElse(recoveryId, RecoveryId.NONE);
      readableFormats = Objects.requireNonNullElse(readableFormats, Formats.OLDEST);
    }

    public ClusterId getClusterId() {
      return new ClusterId(foundingId, recoveryId);
    }

    /** Returns 0 for a release without claims. */
    public long getProcessId() {
      return claim == null ? 0 : claim.processId();
    }

    /** Returns whether the sender has recovered, and reaches a majority of its cluster. */
    public boolean hasMajority() {
      return isContested || (isRecovered() && state != State.NO_QUORUM);
    }

    /** Returns false only if the sender has no recent heartbeat of {@code name}. */
    boolean canHear(String name) {
      return uptimesNanos.isEmpty() || uptimesNanos.containsKey(name);
    }

    boolean hasJoined() {
      return raft.admission() == null ? isRecovered() : raft.admission().hasJoined();
    }

    /** Returns whether the sender acknowledges batches. */
    public boolean isRecovered() {
      return state != State.RECOVERING;
    }
  }

  /**
   * Connects all nodes of related clusters, of which each may list only a few of the other's.
   *
   * @param members the members of the sender's cluster, which the foreign nodes dial
   * @param rivalNames the foreign nodes with a majority that the sender hears
   */
  record ForeignReport(List<Member> members, Set<String> rivalNames) {
    public static final ForeignReport EMPTY = new ForeignReport(List.of(), Set.of());
  }

  /**
   * The exceptions among the peers that the sender of a heartbeat hears.
   *
   * @param indirectNames those without a recent heartbeat on a direct connection
   * @param unlinkedNames those to which the sender relays no messages
   */
  record LinkReport(Set<String> indirectNames, Set<String> unlinkedNames) {}

  /**
   * A message on its way through a third node. Unless it is a heartbeat, it counts only between the
   * two incarnations that it names.
   */
  record Relayed(
      String origin, long originIncarnation, String target, long targetIncarnation, Message message)
      implements Message {}

  /**
   * The reply to a message from an earlier view, or from a foreign node without Raft state.
   *
   * @param incarnations per member, the incarnation that had joined last when {@code view} began
   */
  record ViewUpdate(View view, Map<String, Long> incarnations) implements Message {
    public ViewUpdate {
      incarnations = Objects.requireNonNullElse(incarnations, Map.of());
    }
  }

  /** A command for the leader to append. */
  record Proposal(Command command) implements Message {}

  /**
   * One round of an origin. The batch is empty if its statements only read the version.
   *
   * @param version the version that the origin's statements will report
   */
  record Append(long epoch, long round, long version, RecordBatch batch) implements Message {}

  /**
   * Confirms that the round's batch is fsynced and its version is known.
   *
   * @param floor the highest version that the sender has seen
   */
  record Acknowledgement(long stream, long epoch, long round, long floor) implements Message {}

  /** Asks a member to acknowledge no view before {@code view}. */
  record FenceRequest(long barrierId, View view, Map<String, Long> incarnations)
      implements Message {
    public FenceRequest {
      incarnations = Objects.requireNonNullElse(incarnations, Map.of());
    }
  }

  record FenceResponse(long barrierId, long incarnation, boolean isRecovered, BatchSet batches)
      implements Message {}

  /** Tells the leader which untrained batches the sender holds. */
  record Inventory(BatchSet batches) implements Message {}

  /**
   * With no {@code batches}, tells a node that is no member that all of its batches are trained.
   */
  record FetchRequest(BatchSet batches) implements Message {}

  record FetchResponse(List<RecordBatch> batches) implements Message {}

  /**
   * Asks for the committed change that follows {@code baseVersion}.
   *
   * @param readsDefinitions false from a release that cannot decode a {@link DefinitionsResponse}
   */
  record DeltaRequest(long baseVersion, boolean readsDefinitions) implements Message {}

  record DeltaResponse(Command.Publish publish) implements Message {}

  record DefinitionsResponse(long baseVersion, Command.ChangeDefinitions change)
      implements Message {}

  /** Messages between a permit's holder and its grantor. */
  sealed interface PermitMessage extends Message {}

  /** Asks for a permit; {@code permitId} is random. Release 0.1.0 ignores {@code isProbe}. */
  record PermitRequest(long permitId, Set<String> backends, Duration timeout, boolean isProbe)
      implements PermitMessage {}

  /** Grants a permit for {@code timeout} from the time of the request, or none if that is zero. */
  record PermitResponse(long permitId, Duration timeout) implements PermitMessage {}

  record PermitRelease(long permitId, Map<String, Duration> busyTime) implements PermitMessage {}

  record BudgetReport(BudgetStatus status) implements PermitMessage {}

  /** A request to a service; a {@code callId} of 0 expects no response. */
  record CallRequest(long callId, String service, byte[] payload) implements Message {}

  record CallResponse(long callId, byte[] payload, @Nullable String error) implements Message {}
}
