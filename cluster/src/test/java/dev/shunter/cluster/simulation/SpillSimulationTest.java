package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;
import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A record has 8 bytes, so these limits make the untrained batches spill. */
class SpillSimulationTest {
  private static final int MEMORY_LIMIT_RECORDS = 32;
  private static final int SPILL_LIMIT_RECORDS = 300;

  @Test
  void keepsEveryInvariantUnderFaults() {
    assertThat(
            SeedRange.listViolations(
                500,
                seed -> {
                  var simulation = new Simulation(seed, PlantedBug.NONE);
                  simulation.batchMemoryLimitBytes = (16L << (seed % 3)) * Long.BYTES;
                  simulation.run();
                }))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void servesUpToTheSpillLimitAndThenTrainsEveryRecord(int memberCount) {
    assertThat(
            SeedRange.listViolations(
                20, seed -> stallTraining(new Simulation(seed, PlantedBug.NONE, memberCount))))
        .isEmpty();
  }

  @Test
  void detectsADiskThatDeletesReloadedBatches() {
    assertThat(
            SeedRange.listViolations(
                20,
                seed -> stallTraining(new Simulation(seed, PlantedBug.DELETE_RELOADED_BATCHES, 3))))
        .anyMatch(violation -> violation.contains("DURABILITY"));
  }

  /** Hangs every trainer until all members refuse statements, and then loses a minority's disks. */
  private static void stallTraining(Simulation simulation) {
    simulation.batchMemoryLimitBytes = MEMORY_LIMIT_RECORDS * Long.BYTES;
    simulation.spillLimitBytes = SPILL_LIMIT_RECORDS * Long.BYTES;
    List<SimulatedNode> nodes = List.copyOf(simulation.nodes.values());
    Scheduler scheduler = simulation.scheduler;
    nodes.forEach(simulation::startNode);
    simulation.runUntilTrue("the first start", simulation::isEveryMemberServing);
    nodes.forEach(node -> node.isTrainerHung = true);

    long endNanos = scheduler.getNowNanos() + 40 * SECOND;
    scheduler.repeatTask(
        20 * MILLISECOND,
        endNanos,
        () -> simulation.history.runStatement(simulation.drawMemberMachine()));
    scheduler.repeatTask(50 * MILLISECOND, Long.MAX_VALUE, simulation.history::checkDurability);
    scheduler.runUntil(endNanos);

    assertThat(simulation.history.getCommittedCount()).isGreaterThan(SPILL_LIMIT_RECORDS);
    assertThat(nodes)
        .allSatisfy(node -> assertThat(node.disk.batches).hasSizeLessThan(2 * SPILL_LIMIT_RECORDS));
    assertThat(nodes)
        .allSatisfy(
            node -> assertThat(node.replica.getStatus().refusal()).contains("wait for training"));

    for (SimulatedNode node : nodes.subList(0, (nodes.size() - 1) / 2)) {
      node.replaceDisk(new SimulatedDisk());
    }
    simulation.faults.repairAll();
    simulation.runUntilTrue(
        "training",
        () -> simulation.isEveryMemberServing() && simulation.history.isEveryRecordTrained(nodes));
    simulation.history.checkExactlyOnce();
  }
}
