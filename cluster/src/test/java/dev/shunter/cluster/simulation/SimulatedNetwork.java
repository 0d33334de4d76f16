package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;

import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.Message.Acknowledgement;
import dev.shunter.cluster.protocol.Message.Append;
import dev.shunter.cluster.protocol.Message.CallRequest;
import dev.shunter.cluster.protocol.Message.FenceResponse;
import dev.shunter.cluster.protocol.Message.ForeignReport;
import dev.shunter.cluster.protocol.Message.Relayed;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.RaftAdmission;
import dev.shunter.cluster.protocol.RaftStatus;
import dev.shunter.cluster.state.BatchSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Delays, reorders, duplicates and loses messages, and cuts links in one or both directions. */
final class SimulatedNetwork {
  private final Scheduler scheduler;
  private final List<SimulatedNode> machines;
  private final PlantedBug bug;
  private final long meanDelayNanos;
  private final Set<Link> cutLinks = new HashSet<>();
  private final Map<Link, Long> releaseNanos = new HashMap<>();
  private final List<Consumer<SimulatedNode>> callTasks = new ArrayList<>();
  private double lossProbability;

  /** Connects two addresses. */
  private record Link(String sender, String recipient) {}

  private boolean omitsForeignReports;

  SimulatedNetwork(Scheduler scheduler, List<SimulatedNode> machines, PlantedBug bug) {
    this.scheduler = scheduler;
    this.machines = machines;
    this.bug = bug;
    meanDelayNanos = scheduler.random.nextLong(MILLISECOND / 10, 3 * MILLISECOND);
  }

  void setLossProbability(double probability) {
    lossProbability = probability;
  }

  void cutLink(String sender, String recipient) {
    cutLinks.add(new Link(sender, recipient));
  }

  void healLinks() {
    cutLinks.clear();
  }

  void healLink(String sender, String recipient) {
    cutLinks.remove(new Link(sender, recipient));
  }

  /** Holds back the link's messages for {@code durationNanos}, including those in flight. */
  void delayLink(String sender, String recipient, long durationNanos) {
    releaseNanos.put(new Link(sender, recipient), scheduler.getNowNanos() + durationNanos);
  }

  private boolean isCut(String sender, String recipient) {
    return !cutLinks.isEmpty() && cutLinks.contains(new Link(sender, recipient));
  }

  /** Keeps the schedules of seeds from before heartbeats had a {@link ForeignReport}. */
  void omitForeignReports() {
    omitsForeignReports = true;
  }

  void sendMessage(SimulatedNode sender, String recipient, Message original) {
    if (original instanceof CallRequest request) {
      sendTask(sender, recipient, false, node -> deliverCall(node, request));
      return;
    }
    Message message = applyBug(sender, original);
    sendTask(
        sender,
        recipient,
        message instanceof Status,
        node -> {
          node.replica.handleMessage(sender.name, message);
          if (bug == PlantedBug.QUORUM_TOO_SMALL && message instanceof Acknowledgement) {
            node.replica.handleMessage("node0", message);
          }
        });
  }

  /** Like {@link #sendTask}, but through a relay if the sender's router selects one. */
  void sendCall(SimulatedNode sender, String recipient, Consumer<SimulatedNode> task) {
    callTasks.add(task);
    sender
        .replica
        .getRouter()
        .sendTo(recipient, new CallRequest(callTasks.size() - 1L, "raft", new byte[0]));
  }

  void deliverCall(SimulatedNode recipient, CallRequest request) {
    callTasks.get(Math.toIntExact(request.callId())).accept(recipient);
  }

  /**
   * Runs {@code task} on whichever incarnation of the recipient is up when it arrives. As in the
   * transport, only heartbeats pass between processes that do not regard each other as current.
   */
  private void sendTask(
      SimulatedNode sender, String recipient, boolean isHeartbeat, Consumer<SimulatedNode> task) {
    if (sender.name.equals(recipient)) {
      sender.scheduleTask(0, () -> task.accept(sender));
      return;
    }
    long senderProcessId = sender.getProcessId();
    for (SimulatedNode target : machines) {
      if (target.name.equals(recipient)
          && (isHeartbeat || sender.isCurrentProcess(recipient, target.getProcessId()))
          && !isCut(sender.address, target.address)
          && !scheduler.drawEvent(lossProbability)) {
        Runnable delivery =
            () -> {
              if (isHeartbeat || target.isCurrentProcess(sender.name, senderProcessId)) {
                task.accept(target);
              }
            };
        do {
          scheduleDelivery(
              new Link(sender.address, target.address), 0, () -> target.runTask(delivery));
        } while (scheduler.drawEvent(lossProbability / 2));
      }
    }
  }

  private void scheduleDelivery(Link link, long delayNanos, Runnable task) {
    scheduler.scheduleTask(
        delayNanos + scheduler.drawDelay(meanDelayNanos),
        () -> {
          long heldNanos = releaseNanos.getOrDefault(link, 0L) - scheduler.getNowNanos();
          if (heldNanos > 0) {
            scheduleDelivery(link, heldNanos, task);
          } else {
            task.run();
          }
        });
  }

  private Status markJoined(SimulatedNode sender, Status status) {
    RaftStatus raft = status.raft();
    RaftAdmission actual = raft.admission();
    var claimed =
        new RaftAdmission(
            actual.mode(),
            true,
            actual.minimumTerm(),
            0,
            LogPosition.NONE,
            actual.token(),
            sender.raft.admission.peerTokens());
    return copyStatus(
        status,
        new RaftStatus(raft.term(), raft.lastEntry(), raft.leader(), raft.voterGroups(), claimed));
  }

  private Status copyStatus(Status status, RaftStatus raft) {
    return new Status(
        status.incarnation(),
        status.foundingId(),
        status.epoch(),
        status.state(),
        status.appliedVersion(),
        raft,
        status.readableFormats(),
        status.recoveryId(),
        status.statementRate(),
        status.latencyNanos(),
        status.claim(),
        status.knownClaims(),
        status.uptimesNanos(),
        status.isDraining(),
        status.links(),
        status.isContested(),
        status.isLogOutdated(),
        omitsForeignReports ? ForeignReport.EMPTY : status.foreignReport(),
        status.isDiskStalled(),
        status.syncLatencyTicks());
  }

  private Message applyBug(SimulatedNode sender, Message message) {
    return switch (message) {
      case Append append when bug == PlantedBug.NO_VERSION_WRITE_BACK ->
          new Append(append.epoch(), append.round(), 0, append.batch());
      case FenceResponse response when bug == PlantedBug.NO_RECOVERY_BARRIER ->
          new FenceResponse(
              response.barrierId(), response.incarnation(), response.isRecovered(), BatchSet.EMPTY);
      case Status status when bug == PlantedBug.TRUST_RESTARTED_WITNESS ->
          markJoined(sender, status);
      case Status status when omitsForeignReports -> copyStatus(status, status.raft());
      case Relayed relayed when relayed.origin().equals(sender.name) ->
          new Relayed(
              relayed.origin(),
              relayed.originIncarnation(),
              relayed.target(),
              relayed.targetIncarnation(),
              applyBug(sender, relayed.message()));
      default -> message;
    };
  }
}
