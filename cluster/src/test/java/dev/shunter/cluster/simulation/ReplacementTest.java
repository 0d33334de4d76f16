package dev.shunter.cluster.simulation;

import static dev.shunter.cluster.simulation.Scheduler.MILLISECOND;
import static dev.shunter.cluster.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.protocol.RaftAdmission.Mode;
import dev.shunter.testing.KnownBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** CORE114: a member starts elsewhere while its original process runs, and is only cut off. */
class ReplacementTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 50);

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7})
  void keepsOneLogIfEveryPeerRestartsBeforeTheSuccessorJoins(int memberCount) {
    assertThat(listViolations(memberCount, PlantedBug.NONE, Replacement::restartPeersBeforeJoin))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7})
  void keepsOneLogIfOnlyLostDisksHeldTheJoinOfTheSuccessor(int memberCount) {
    assertThat(listViolations(memberCount, PlantedBug.NONE, Replacement::loseDisksWithJoin))
        .isEmpty();
  }

  /** CORE114 */
  @Test
  void keepsOneLogIfTheOnlyPeerLosesItsDisk() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      var replacement = new Replacement(new Simulation(seed, PlantedBug.NONE, 2));
      SimulatedNode peer = replacement.peers.getFirst();
      replacement.startSuccessor(List.of());
      replacement.simulation.runUntilTrue("the replacement", replacement.successor::isServing);

      replacement.successor.crash();
      peer.replaceDisk(new SimulatedDisk());
      // A heartbeat in flight would tell the peer of the successor.
      replacement.runFor(Replacement.PHASE_NANOS);
      replacement.simulation.network.healLinks();
      replacement.simulation.startNode(peer);
      replacement.runUntil(peer::isServing);

      assertThat(peer.replica.getStatus().refusal())
          .as("seed " + seed)
          .contains("shunter cluster add");
    }
  }

  @Test
  @KnownBug(id = "CORE114", symptom = "ONE_LOG")
  void keepsOneLogIfTheOnlyPeerRestartsFromAnOldDisk() {
    var replacement = new Replacement(new Simulation(0, PlantedBug.NONE, 2));
    SimulatedNode peer = replacement.peers.getFirst();
    SimulatedDisk backup = peer.disk.createBackup();
    replacement.startSuccessor(List.of());
    replacement.simulation.runUntilTrue("the replacement", replacement.successor::isServing);

    replacement.partitionPeers(List.of(peer));
    peer.replaceDisk(backup);
    // A heartbeat in flight would tell the peer of the successor.
    replacement.runFor(Replacement.PHASE_NANOS);
    replacement.simulation.startNode(peer);
    replacement.runUntil(peer::isServing);

    assertThat(peer.isServing()).as("service beside the original process").isFalse();
  }

  @Test
  @KnownBug(id = "LIM17", symptom = "ONE_LOG")
  void keepsOneLogIfThePeersRunAReleaseThatStoresNoClaims() {
    Consumer<Replacement> schedule =
        replacement -> {
          replacement.peers.forEach(peer -> peer.storesClaims = false);
          replacement.loseDisksWithJoin();
        };

    assertThat(listViolations(3, PlantedBug.NONE, schedule)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 8})
  void keepsOneLogIfHalfOfTheMembersNeverHearTheSuccessor(int memberCount) {
    assertThat(listViolations(memberCount, PlantedBug.NONE, Replacement::moveWitnessToOtherHalf))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 7})
  void keepsOneLogUnderRandomRestartsAndPartitions(int memberCount) {
    assertThat(listViolations(memberCount, PlantedBug.NONE, Replacement::movePeersRandomly))
        .isEmpty();
  }

  /** The original process outbid an early claim of its successor, and later displaced that. */
  @Test
  void keepsOneLogIfTheOriginalProcessHasOutbidItsSuccessor() {
    var replacement = new Replacement(new Simulation(1803, PlantedBug.NONE, 3));
    replacement.movePeersRandomly();
    replacement.checkRecovery();

    assertThat(replacement.original.replica.getStatus().refusal()).contains("has stopped serving");
  }

  @Test
  void detectsAForkIfProcessesForgetTheirClaims() {
    assertThat(listViolations(3, PlantedBug.FORGET_CLAIMS, Replacement::loseDisksWithJoin))
        .anyMatch(violation -> violation.contains("ONE_LOG"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsTheSuccessorOnlyAfterTheClaimsAreDurable(boolean isSuccessorHung) {
    var replacement = new Replacement(new Simulation(0, PlantedBug.NONE, 3));
    SimulatedNode hung = isSuccessorHung ? replacement.successor : replacement.peers.getFirst();
    hung.isClaimWriteHung = true;

    replacement.startSuccessor(List.of());
    replacement.runUntil(replacement::isSuccessorAdmitted);
    assertThat(replacement.isSuccessorAdmitted()).isFalse();

    hung.isClaimWriteHung = false;
    replacement.simulation.runUntilTrue("recovery", replacement.successor::isServing);
  }

  /** Parallel streams in several concurrent tests can block every thread of JUnit's pool. */
  private static List<String> listViolations(
      int memberCount, PlantedBug bug, Consumer<Replacement> schedule) {
    return LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .boxed()
        .flatMap(
            seed -> {
              try {
                var replacement = new Replacement(new Simulation(seed, bug, memberCount));
                schedule.accept(replacement);
                replacement.checkRecovery();
                return Stream.empty();
              } catch (InvariantViolation violation) {
                return Stream.of("seed " + seed + ": " + violation.getMessage());
              }
            })
        .toList();
  }

  /** A cluster under load, and both machines of one of its members. */
  private static final class Replacement {
    private static final long PHASE_NANOS = 12 * SECOND;

    private final Simulation simulation;
    private final Scheduler scheduler;
    private final List<SimulatedNode> peers;
    private final SimulatedNode original;
    private final SimulatedNode successor;
    private boolean isLoadRunning = true;

    Replacement(Simulation simulation) {
      this.simulation = simulation;
      scheduler = simulation.scheduler;
      simulation.nodes.values().forEach(simulation::startNode);
      simulation.runUntilTrue("the first start", simulation::isEveryMemberServing);
      peers = new ArrayList<>(simulation.nodes.values());
      peers.forEach(SimulatedNode::createBackup);
      Collections.shuffle(peers, scheduler.random);
      original = peers.removeLast();
      successor = original.createSuccessor();
      scheduler.repeatTask(
          100 * MILLISECOND,
          Long.MAX_VALUE,
          () -> {
            if (isLoadRunning) {
              simulation.history.runStatement(simulation.drawMemberMachine());
            }
          });
    }

    void restartPeersBeforeJoin() {
      restartNode(peers.getFirst());
      startSuccessor(List.of());
      runUntil(() -> successor.raft.admission.mode().compareTo(Mode.VOTING) >= 0);
      partitionPeers(peers);
      peers.forEach(this::restartNode);
      runFor(PHASE_NANOS);
      partitionPeers(peers.subList(0, getMinoritySize()));
      runFor(PHASE_NANOS);
    }

    void loseDisksWithJoin() {
      List<SimulatedNode> laggingPeers = peers.subList(getMinoritySize(), peers.size());
      laggingPeers.stream().limit(getMinoritySize()).forEach(peer -> peer.isRaftStalled = true);
      startSuccessor(List.of());
      runFor(2 * PHASE_NANOS);
      partitionPeers(peers);
      laggingPeers.forEach(peer -> peer.isRaftStalled = false);
      peers.subList(0, getMinoritySize()).forEach(this::loseDiskIfTolerated);
      peers.forEach(this::restartNode);
      runFor(PHASE_NANOS);
    }

    /** Two disks are lost at once, which the restart rule tolerates if both are empty. */
    void moveWitnessToOtherHalf() {
      successor.replaceDisk(new SimulatedDisk());
      startSuccessor(peers.subList(0, getMinoritySize()));
      runFor(PHASE_NANOS);
      partitionPeers(peers.subList(0, getMinoritySize() + 1));
      SimulatedNode witness = peers.get(getMinoritySize());
      witness.replaceDisk(new SimulatedDisk());
      simulation.startNode(witness);
      runFor(PHASE_NANOS);
    }

    /** A peer that changes sides restarts, so that only its disk can tell of the successor. */
    void movePeersRandomly() {
      List<SimulatedNode> originalSide =
          peers.stream().filter(_ -> scheduler.drawEvent(0.15)).toList();
      startSuccessor(originalSide);
      for (int phase = 0; phase < 5; phase++) {
        peers.forEach(peer -> peer.isRaftStalled = scheduler.drawEvent(0.3));
        runFor(scheduler.random.nextLong(scheduler.drawEvent(0.4) ? SECOND : PHASE_NANOS));
        double originalShare = phase % 2 == 0 ? 0.85 : 0.4;
        List<SimulatedNode> previousSide = originalSide;
        originalSide = peers.stream().filter(_ -> scheduler.drawEvent(originalShare)).toList();
        partitionPeers(originalSide);
        for (SimulatedNode peer : peers) {
          if (originalSide.contains(peer) != previousSide.contains(peer)) {
            if (scheduler.drawEvent(0.4)) {
              loseDiskIfTolerated(peer);
            }
            restartNode(peer);
          }
        }
      }
      peers.forEach(peer -> peer.isRaftStalled = false);
      runFor(PHASE_NANOS);
    }

    void checkRecovery() {
      isLoadRunning = false;
      simulation.faults.repairAll();
      simulation.runUntilTrue(
          "recovery",
          () ->
              simulation.isEveryMemberServing()
                  && simulation.history.isEveryRecordTrained(simulation.listMemberNodes()));
      simulation.history.checkExactlyOnce();
    }

    void startSuccessor(List<SimulatedNode> originalSide) {
      simulation.addMachine(successor);
      partitionPeers(originalSide);
      simulation.startNode(successor);
      // The operator runs "cluster add" for the successor only.
      if (peers.size() == 1) {
        successor.getProcessRegistry().markAdmitted();
      }
    }

    boolean isSuccessorAdmitted() {
      return successor.raft.admission.mode() != Mode.CLOSED;
    }

    /** Separates the original process and {@code originalSide} from all other machines. */
    private void partitionPeers(List<SimulatedNode> originalSide) {
      simulation.network.healLinks();
      simulation.faults.cutOffNodes(
          Stream.concat(Stream.of(original), originalSide.stream()).toList(), true);
    }

    /** A successor that has not recovered counts, even while the original process is the member. */
    private void loseDiskIfTolerated(SimulatedNode node) {
      if (simulation.machines.stream().filter(SimulatedNode::hasLostDisk).count()
          < getMinoritySize()) {
        node.replaceDisk(node.drawOlderDisk());
      }
    }

    private void restartNode(SimulatedNode node) {
      node.crash();
      simulation.startNode(node);
    }

    private int getMinoritySize() {
      return peers.size() / 2;
    }

    /** Runs for at most {@link #PHASE_NANOS}. */
    void runUntil(BooleanSupplier condition) {
      long deadlineNanos = scheduler.getNowNanos() + PHASE_NANOS;
      while (!condition.getAsBoolean() && scheduler.getNowNanos() < deadlineNanos) {
        runFor(MILLISECOND);
      }
    }

    private void runFor(long durationNanos) {
      scheduler.runUntil(scheduler.getNowNanos() + durationNanos);
    }
  }
}
