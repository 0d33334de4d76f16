package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;

import dev.shunter.cluster.protocol.LogPosition;
import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.protocol.Message.Acknowledgement;
import dev.shunter.cluster.protocol.Message.Append;
import dev.shunter.cluster.protocol.Message.FenceResponse;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.RaftAdmission;
import dev.shunter.cluster.protocol.RaftStatus;
import dev.shunter.cluster.state.BatchSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Delays, reorders, duplicates and loses messages, and cuts links in one or both directions. */
final class SimulatedNetwork {
  private final Scheduler scheduler;
  private final Map<String, SimulatedNode> nodes;
  private final PlantedBug bug;
  private final long meanDelayNanos;
  private final Set<Link> cutLinks = new HashSet<>();
  private final Map<Link, Long> releaseNanos = new HashMap<>();
  private double lossProbability;

  private record Link(String sender, String recipient) {}

  SimulatedNetwork(Scheduler scheduler, Map<String, SimulatedNode> nodes, PlantedBug bug) {
    this.scheduler = scheduler;
    this.nodes = nodes;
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

  void sendMessage(String sender, String recipient, Message original) {
    SimulatedNode node = nodes.get(recipient);
    Message message = applyBug(sender, original);
    sendTask(
        sender,
        recipient,
        () -> {
          node.replica.handleMessage(sender, message);
          if (bug == PlantedBug.QUORUM_TOO_SMALL && message instanceof Acknowledgement) {
            node.replica.handleMessage("node0", message);
          }
        });
  }

  /** Runs {@code task} on whichever incarnation of the recipient is up when it arrives. */
  void sendTask(String sender, String recipient, Runnable task) {
    var link = new Link(sender, recipient);
    if (sender.equals(recipient)) {
      nodes.get(recipient).scheduleTask(0, task);
    } else if (!isCut(sender, recipient) && !scheduler.drawEvent(lossProbability)) {
      do {
        scheduleDelivery(link, 0, task);
      } while (scheduler.drawEvent(lossProbability / 2));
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
            nodes.get(link.recipient()).runTask(task);
          }
        });
  }

  private Status markJoined(String sender, Status status) {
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
            nodes.get(sender).raft.admission.peerTokens());
    return new Status(
        status.incarnation(),
        status.clusterId(),
        status.epoch(),
        status.state(),
        status.appliedVersion(),
        new RaftStatus(raft.term(), raft.lastEntry(), raft.leader(), raft.voterGroups(), claimed),
        status.readableFormats(),
        status.generation(),
        status.statementRate(),
        status.latencyNanos());
  }

  private Message applyBug(String sender, Message message) {
    return switch (message) {
      case Append append when bug == PlantedBug.NO_VERSION_WRITE_BACK ->
          new Append(append.epoch(), append.round(), 0, append.batch());
      case FenceResponse response when bug == PlantedBug.NO_RECOVERY_BARRIER ->
          new FenceResponse(
              response.barrierId(), response.incarnation(), response.isRecovered(), BatchSet.EMPTY);
      case Status status when bug == PlantedBug.TRUST_RESTARTED_WITNESS ->
          markJoined(sender, status);
      default -> message;
    };
  }
}
