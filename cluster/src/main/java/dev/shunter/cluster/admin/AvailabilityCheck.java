package dev.shunter.cluster.admin;

import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.runtime.Supervisor;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Finds the members on which a change of the membership cannot rely. Heartbeats report a hung disk
 * only after a timeout, so each member must also complete a new write.
 */
final class AvailabilityCheck {
  private static final String SERVICE = "probe-disk";

  /** Equals the time after which a member reports its own disk as stalled. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);

  private final String localName;
  private final Supervisor<?> supervisor;

  AvailabilityCheck(String localName, Supervisor<?> supervisor) {
    this.localName = localName;
    this.supervisor = supervisor;
    supervisor
        .getCalls()
        .registerService(SERVICE, supervisor.getExecutor(), _ -> new byte[probeDisk() ? 0 : 1]);
  }

  /** The service reports a failed write as a nonempty response, unlike a failed call. */
  private boolean probeDisk() {
    try {
      supervisor.getDirectory().writeProbeFile();
      return !supervisor.getDirectory().isFull() && supervisor.getDirectory().canWriteNewFile();
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the members that are unreachable or recovering, or whose disks hang or fail. */
  List<String> listUnavailableNames() {
    Map<String, CompletableFuture<Boolean>> failures = new HashMap<>();
    for (String name : getStatus().view().getMemberNames()) {
      if (isReportedAvailable(name)) {
        failures.put(name, startProbe(name));
      }
    }
    failures.values().removeIf(CompletableFuture::join);
    return getStatus().view().getMemberNames().stream()
        .filter(name -> !failures.containsKey(name) || !isReportedAvailable(name))
        .toList();
  }

  /** Returns whether the write failed or timed out. A release without this service passes. */
  private CompletableFuture<Boolean> startProbe(String name) {
    return supervisor
        .getCalls()
        .startCall(name, SERVICE, new byte[0], PROBE_TIMEOUT)
        .handle(
            (response, failure) ->
                failure == null ? response.length > 0 : failure instanceof TimeoutException);
  }

  private boolean isReportedAvailable(String name) {
    ReplicaStatus status = getStatus();
    return !status.stalledNames().contains(name)
        && (name.equals(localName)
            || (status.reachableMembers().get(name) instanceof Status peer && peer.isRecovered()));
  }

  private ReplicaStatus getStatus() {
    return supervisor.getIncarnation().getReplica().getStatus();
  }
}
