package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** P2 under faults of single links and of processes that are not repaired. */
class LinkFaultSimulationTest {
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 2000);
  private static final long TRAINING_LIMIT_NANOS = 30 * SECOND;

  /** CORE52 */
  @Test
  void trainsWhileAnyMemberAcceptsStatements() {
    List<String> stalls =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> findStall(seed).map(stall -> "seed " + seed + ": " + stall))
            .flatMap(Optional::stream)
            .toList();

    assertThat(stalls).isEmpty();
  }

  private static Optional<String> findStall(long seed) {
    var simulation = new Simulation(seed, PlantedBug.NONE);
    List<SimulatedNode> nodes = List.copyOf(simulation.nodes.values());
    if (nodes.size() < 3) {
      return Optional.empty();
    }
    nodes.forEach(simulation::startNode);
    simulation.runUntilTrue("the first start", simulation::isEveryMemberServing);
    Scheduler scheduler = simulation.scheduler;
    scheduler.repeatTask(
        SECOND / 5,
        Long.MAX_VALUE,
        () -> simulation.history.runStatement(simulation.drawElement(nodes)));
    List<String> faults = new ArrayList<>();
    for (int count = 0; count < 2 * nodes.size(); count++) {
      faults.add(injectFault(simulation, nodes));
      scheduler.runUntil(scheduler.getNowNanos() + scheduler.random.nextLong(5 * SECOND));
      if (count % 2 == 1 && !isTrainedInTime(simulation, nodes)) {
        return Optional.of(
            faults
                + nodes.stream()
                    .filter(SimulatedNode::isUp)
                    .map(
                        node ->
                            "%n%s: %s %s"
                                .formatted(
                                    node.name,
                                    node.replica.getStatus().state(),
                                    node.raft.pollStatus()))
                    .collect(Collectors.joining()));
      }
    }
    return Optional.empty();
  }

  private static String injectFault(Simulation simulation, List<SimulatedNode> nodes) {
    SimulatedNode first =
        simulation.scheduler.drawEvent(0.3)
            ? simulation.findLeader()
            : simulation.drawElement(nodes);
    SimulatedNode second =
        simulation.drawElement(nodes.stream().filter(node -> !node.equals(first)).toList());
    return switch (simulation.scheduler.random.nextInt(10)) {
      case 0, 1, 2 -> {
        simulation.network.cutLink(first.address, second.address);
        simulation.network.cutLink(second.address, first.address);
        yield "cut " + first.name + "-" + second.name;
      }
      case 3, 4, 5 -> {
        simulation.network.cutLink(first.address, second.address);
        yield "cut " + first.name + ">" + second.name;
      }
      case 6 -> {
        first.crash();
        yield "crash " + first.name;
      }
      case 7 -> {
        first.pause();
        yield "pause " + first.name;
      }
      default -> {
        first.crash();
        simulation.startNode(first);
        yield "restart " + first.name;
      }
    };
  }

  /** A member that refuses statements meanwhile is exempt, since it may have no majority. */
  private static boolean isTrainedInTime(Simulation simulation, List<SimulatedNode> nodes) {
    long deadlineNanos = simulation.scheduler.getNowNanos() + TRAINING_LIMIT_NANOS;
    long firstRecord = simulation.history.getSubmittedCount();
    List<Long> confirmedRecords = simulation.history.listCommittedRecords();
    List<SimulatedNode> waitingNodes = new ArrayList<>(nodes);
    while (!waitingNodes.isEmpty() && simulation.scheduler.getNowNanos() < deadlineNanos) {
      simulation.scheduler.runUntil(simulation.scheduler.getNowNanos() + SECOND / 4);
      waitingNodes.removeIf(node -> !node.isServing());
      waitingNodes.removeIf(
          node -> {
            SortedMap<Long, Integer> model = node.replica.getActiveState().model().model();
            return !model.tailMap(firstRecord).isEmpty()
                && model.keySet().containsAll(confirmedRecords);
          });
    }
    return waitingNodes.isEmpty();
  }
}
