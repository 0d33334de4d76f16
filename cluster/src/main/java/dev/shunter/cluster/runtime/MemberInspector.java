package dev.shunter.cluster.runtime;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.VersionedModel;
import dev.shunter.cluster.protocol.Replica;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.state.AppliedState;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.storage.Frames;
import dev.shunter.cluster.transport.Calls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the members for their states and model checksums. A checksum encodes the whole model, so it
 * is computed on request, at most once per version.
 */
public final class MemberInspector<M> {
  private static final String SERVICE = "inspect";
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Codec<Report> CODEC = new Codec<>(Report.class);
  private static final Report NO_REPORT = new Report(State.UNREACHABLE, -1, 0, null);

  private final String localName;
  private final Supervisor<M> supervisor;
  private final ModelMachine<M> machine;
  private Report lastReport = NO_REPORT;

  record Report(State state, long version, long checksum, @Nullable String refusal) {}

  public MemberInspector(String localName, Supervisor<M> supervisor, ModelMachine<M> machine) {
    this.localName = localName;
    this.supervisor = supervisor;
    this.machine = machine;
    supervisor
        .getCalls()
        .registerService(SERVICE, supervisor.getExecutor(), _ -> CODEC.encode(createReport()));
  }

  private synchronized Report createReport() {
    Replica<M> replica = supervisor.getIncarnation().getReplica();
    AppliedState<M> state = replica.getActiveState();
    VersionedModel<M> model = state.model();
    long checksum =
        model.version() == lastReport.version()
            ? lastReport.checksum()
            : Integer.toUnsignedLong(Frames.computeChecksum(state.encodeModel(machine)));
    ReplicaStatus status = replica.getStatus();
    String problem = status.describeProblem(localName);
    if (problem == null && supervisor.getDirectory().isFull()) {
      problem =
          "the disk of %s is full; the node leaves the cluster when it next needs space"
              .formatted(localName);
    }
    lastReport = new Report(status.state(), model.version(), checksum, problem);
    return lastReport;
  }

  public List<MemberStatus> inspectMembers() {
    ReplicaStatus status = supervisor.getIncarnation().getReplica().getStatus();
    List<CompletableFuture<MemberStatus>> statuses = new ArrayList<>();
    for (Member member : status.view().members()) {
      String name = member.name();
      CompletableFuture<Report> report =
          name.equals(localName) || status.reachableMembers().containsKey(name)
              ? requestReport(supervisor.getCalls(), name)
              : CompletableFuture.completedFuture(describeAbsence(name, status));
      boolean isLeader = name.equals(status.leader());
      statuses.add(
          report.thenApply(
              value ->
                  new MemberStatus(
                      member,
                      value.state(),
                      isLeader,
                      value.version(),
                      value.checksum(),
                      value.refusal())));
    }
    return statuses.stream().map(CompletableFuture::join).toList();
  }

  private static Report describeAbsence(String name, ReplicaStatus status) {
    String refusal =
        "node %s runs, but belongs to another cluster since a forced recovery or a restore; see \"shunter cluster add\""
            .formatted(name);
    return status.foreignHeartbeats().containsKey(name) && !status.isContested()
        ? new Report(State.UNREACHABLE, -1, 0, refusal)
        : NO_REPORT;
  }

  private static CompletableFuture<Report> requestReport(Calls calls, String name) {
    return calls
        .startCall(name, SERVICE, new byte[0], TIMEOUT)
        .handle(
            (payload, error) -> {
              try {
                return error == null ? CODEC.decode(payload) : NO_REPORT;
              } catch (IOException _) {
                return NO_REPORT;
              }
            });
  }
}
