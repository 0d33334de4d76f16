package dev.shunter.server.account;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.TestNode;
import dev.shunter.server.account.AccountRecords.RemovedAccounts;
import dev.shunter.server.account.AccountRecords.Snapshot;
import dev.shunter.server.configuration.RecordBinder;
import dev.shunter.server.security.UserDirectory;
import dev.shunter.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded sequences of reloads, restarts, new disks and partial replies on three planners, for the
 * hand-written name {@code ana}. The invariants:
 *
 * <ol>
 *   <li>Safety: at no step does a successor with another verifier have its predecessor's records,
 *       if every planner loaded a file without the name between the two.
 *   <li>Continuity: if one planner runs with the account throughout, the account has its records on
 *       every planner once the files are complete and every member has replied.
 *   <li>Stability: a rolling restart after that changes neither.
 * </ol>
 */
class AccountSimulationTest {
  private static final int SEED_COUNT = 5000;
  private static final Instant BEFORE_UPGRADE = Instant.parse("2025-01-01T00:00:00Z");

  private static UserDirectory incompleteUsers;
  private static UserDirectory originalUsers;
  private static UserDirectory successorUsers;
  private static UserDirectory emptyUsers;

  private static final class Planner {
    AccountRecords records;
    UserDirectory users;
    boolean hasQueriedAllPeers;
  }

  private static final class Simulation {
    final List<Planner> planners = List.of(new Planner(), new Planner(), new Planner());
    final List<String> trace = new ArrayList<>();
    final SplittableRandom random;
    Instant time = BEFORE_UPGRADE;

    Simulation(int seed, UserDirectory firstUsers) {
      random = new SplittableRandom(seed);
      trace.add("seed " + seed);
      planners.forEach(planner -> startWithoutHistory(planner, firstUsers, false));
    }

    Instant advanceTime() {
      time = time.plusSeconds(1);
      return time;
    }

    AccountRecords createRecords(UserDirectory users, boolean hasNewDisk) {
      return new AccountRecords(
          NameHistory.EMPTY, new RemovedAccounts(Map.of()), hasNewDisk, users, advanceTime());
    }

    void startWithoutHistory(Planner planner, UserDirectory users, boolean hasNewDisk) {
      planner.records = createRecords(users, hasNewDisk);
      finishLoad(planner, users, hasNewDisk ? "new disk" : "upgrade");
    }

    void restartPlanner(Planner planner, UserDirectory users) {
      AccountRecords stored = planner.records;
      planner.records =
          new AccountRecords(
              stored.getSnapshot().history(),
              stored.getRemovedAccounts(),
              false,
              users,
              advanceTime());
      finishLoad(planner, users, "restart");
    }

    void reloadUsers(Planner planner, UserDirectory users) {
      if (!users.equals(planner.users)) {
        planner.records.applyUsers(users, advanceTime());
        finishLoad(planner, users, "reload");
      }
    }

    void finishLoad(Planner planner, UserDirectory users, String action) {
      planner.users = users;
      planner.hasQueriedAllPeers = false;
      String account = users.equals(originalUsers) ? "original" : "successor";
      finishStep(planner, action + " with " + (users.equals(incompleteUsers) ? "none" : account));
    }

    /** Queries the peers under the same conditions as {@link AccountRegistry}. */
    void queryPeers(Planner planner, boolean isPartitioned) {
      if (planner.hasQueriedAllPeers && !planner.records.needsWitness()) {
        return;
      }
      List<Planner> peers = new ArrayList<>(planners);
      Collections.shuffle(peers, random);
      peers.removeIf(peer -> isPartitioned && !peer.equals(planner) && random.nextBoolean());
      List<Snapshot> replies = peers.stream().map(peer -> peer.records.getSnapshot()).toList();
      planner.hasQueriedAllPeers = peers.size() == planners.size();
      planner.records.mergePeers(replies, advanceTime(), planner.hasQueriedAllPeers);
      finishStep(planner, "query " + peers.stream().map(planners::indexOf).toList());
    }

    void finishStep(Planner planner, String action) {
      trace.add(planners.indexOf(planner) + ": " + action);
      if (planner.users.equals(successorUsers)) {
        assertAccess(planner, BEFORE_UPGRADE, false);
      }
    }

    void assertAccess(Planner planner, Instant recordTime, boolean expected) {
      NameHistory history = planner.records.getSnapshot().history();
      // Only the records of the earlier release lack an exact owner.
      String owner =
          recordTime.equals(BEFORE_UPGRADE)
              ? history.resolveOwner("ana", recordTime)
              : history.resolveExactOwner("ana", recordTime);
      assertThat(owner.equals("ana"))
          .as(() -> (expected ? "lost" : "leaked") + " records after " + trace)
          .isEqualTo(expected);
    }

    /** Gives each planner {@code users} or the incomplete file; planner 0 can be a witness. */
    void runFaults(UserDirectory users, boolean hasWitness) {
      for (int stepCount = random.nextInt(40); stepCount > 0; stepCount--) {
        Planner planner = planners.get(random.nextInt(planners.size()));
        boolean isReuse = users.equals(successorUsers);
        boolean needsRemoval = isReuse && planner.users.equals(originalUsers);
        UserDirectory next = needsRemoval || random.nextBoolean() ? incompleteUsers : users;
        switch (hasWitness && planner.equals(planners.getFirst()) ? -1 : random.nextInt(10)) {
          case 0, 1, 2 -> reloadUsers(planner, next);
          case 3, 4 -> restartPlanner(planner, next);
          case 5 -> {
            // Beside a peer with the predecessor, a new disk takes a successor for a new password.
            if (!isReuse || planners.stream().noneMatch(peer -> peer.users.equals(originalUsers))) {
              startWithoutHistory(planner, next, true);
            }
          }
          default -> queryPeers(planner, true);
        }
      }
    }

    void distributeUsers(UserDirectory users) {
      List<Planner> order = new ArrayList<>(planners);
      Collections.shuffle(order, random);
      order.forEach(planner -> reloadUsers(planner, users));
      Collections.shuffle(order, random);
      order.forEach(planner -> queryPeers(planner, false));
    }

    void assertContinuity(UserDirectory users, Instant recordTime) {
      runFaults(users, true);
      distributeUsers(users);
      for (Planner planner : planners) {
        assertAccess(planner, recordTime, true);
        restartPlanner(planner, users);
        queryPeers(planner, false);
        assertAccess(planner, recordTime, true);
      }
    }
  }

  @BeforeAll
  static void loadUsersFiles(@TempDir Path directory) throws IOException {
    String verifier = ScramVerifier.createFromPassword("successor").format();
    incompleteUsers = loadUsers(directory, TestNode.BASE_USERS.replaceFirst(" *ana:.*\n", ""));
    originalUsers = loadUsers(directory, TestNode.BASE_USERS);
    emptyUsers = loadUsers(directory, "format_version: 1\nusers: {}");
    successorUsers =
        loadUsers(
            directory,
            TestNode.BASE_USERS.replaceFirst("ana:.*\n", "ana: ")
                + "{password: '"
                + verifier
                + "'}");
  }

  private static UserDirectory loadUsers(Path directory, String text) throws IOException {
    Path file = Files.writeString(directory.resolve("users.yaml"), text);
    return UserDirectory.load(new RecordBinder(file), null);
  }

  /** Loads a file whose only entry is {@code ana}, with a new password and {@code grants}. */
  private static UserDirectory loadEntry(Path directory, String grants) throws IOException {
    String verifier = ScramVerifier.createFromPassword("changed").format();
    String entry = "ana: {password: '%s', grants: [%s]}".formatted(verifier, grants);
    return loadUsers(directory, "format_version: 1\nusers: {" + entry + "}");
  }

  private static void runSeeds(UserDirectory firstUsers, Consumer<Simulation> scenario) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      scenario.accept(new Simulation(seed, firstUsers));
    }
  }

  /** ADM99 and ADM100. */
  @Test
  void keepsTheRecordsOfAnAccountWithAWitness() {
    runSeeds(
        originalUsers, simulation -> simulation.assertContinuity(originalUsers, BEFORE_UPGRADE));
  }

  @Test
  @KnownBug(id = "ADM100", symptom = "lost records")
  void keepsTheRecordsOfASuccessorWithAWitness() {
    runSeeds(
        originalUsers,
        simulation -> {
          simulation.distributeUsers(incompleteUsers);
          simulation.planners.forEach(planner -> simulation.reloadUsers(planner, successorUsers));
          simulation.assertContinuity(successorUsers, simulation.advanceTime());
        });
  }

  /** ADM98. */
  @Test
  void deniesAccessAfterARemovalBeforeTheUpgrade() {
    runSeeds(incompleteUsers, simulation -> simulation.runFaults(successorUsers, false));
  }

  @Test
  void deniesAccessAfterARemovalThatThePlannersLoadAtDifferentTimes() {
    runSeeds(originalUsers, simulation -> simulation.runFaults(successorUsers, false));
  }

  /** ADM120. The disk is replaced before or after the peers load the successor. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deniesAccessAfterAPeerStartsWithADiskFromBeforeTheUpgrade(boolean peersLoadFirst) {
    runSeeds(
        incompleteUsers,
        simulation -> {
          Planner planner = simulation.planners.get(1);
          simulation.distributeUsers(peersLoadFirst ? successorUsers : incompleteUsers);
          simulation.startWithoutHistory(planner, successorUsers, true);
          simulation.distributeUsers(successorUsers);
          simulation.restartPlanner(planner, successorUsers);
          // Until its first merge, this peer reports the name as one from before the upgrade.
          simulation.planners.getLast().records = simulation.createRecords(successorUsers, false);
          simulation.queryPeers(planner, false);
          simulation.assertAccess(planner, BEFORE_UPGRADE, false);
        });
  }

  @Test
  @KnownBug(id = "ADM120", symptom = "leaked records")
  void deniesAccessOnANewDiskThatReachesOnlyAnOldDisk() {
    var simulation = new Simulation(0, incompleteUsers);
    Planner planner = simulation.planners.getLast();
    simulation.distributeUsers(successorUsers);
    simulation.startWithoutHistory(planner, successorUsers, true);
    Snapshot reply = simulation.createRecords(successorUsers, false).getSnapshot();
    planner.records.mergePeers(List.of(reply), simulation.advanceTime(), false);
    simulation.assertAccess(planner, BEFORE_UPGRADE, false);
  }

  /** ADM122. */
  @Test
  void deniesAccessOnANewDiskWhoseFirstFileHasNoUsers() {
    runSeeds(
        incompleteUsers,
        simulation -> {
          simulation.startWithoutHistory(simulation.planners.getLast(), emptyUsers, true);
          simulation.runFaults(successorUsers, false);
        });
  }

  @Test
  void keepsTheRecordsOnANewDiskWhoseFirstFileHasNoUsers() {
    runSeeds(
        originalUsers,
        simulation -> {
          simulation.startWithoutHistory(simulation.planners.getLast(), emptyUsers, true);
          simulation.assertContinuity(originalUsers, BEFORE_UPGRADE);
        });
  }

  /** ADM123. */
  @Test
  void confirmsANameOnANewDiskAfterThePeersRestoreIt() {
    var simulation = new Simulation(0, originalUsers);
    Planner planner = simulation.planners.getLast();
    List<Planner> peers = simulation.planners.subList(0, 2);
    simulation.startWithoutHistory(planner, originalUsers, true);
    for (UserDirectory users : List.of(incompleteUsers, originalUsers)) {
      peers.forEach(peer -> simulation.reloadUsers(peer, users));
      simulation.queryPeers(planner, false);
    }
    peers.forEach(peer -> simulation.queryPeers(peer, false));
    simulation.queryPeers(planner, false);
    simulation.assertAccess(planner, BEFORE_UPGRADE, true);
    assertThat(planner.records.needsWitness()).isFalse();
  }

  @Test
  @KnownBug(id = "ADM121", symptom = "lost records")
  void keepsTheRecordsOfAnEntryThatReturnsWithItsCreationTime(@TempDir Path directory)
      throws IOException {
    UserDirectory users = loadEntry(directory, "'created_at=2024-01-01T00:00:00Z'");
    var simulation = new Simulation(0, users);
    Planner planner = simulation.planners.getLast();
    simulation.distributeUsers(incompleteUsers);
    simulation.startWithoutHistory(planner, incompleteUsers, true);
    simulation.queryPeers(planner, false);
    simulation.distributeUsers(users);
    NameHistory history = planner.records.getSnapshot().history();
    assertThat(history.resolveOwner("ana", BEFORE_UPGRADE))
        .as("lost records")
        .isEqualTo(history.accountIds().get("ana"));
  }

  @Test
  @KnownBug(id = "ADM124", symptom = "lost records")
  void keepsTheRecordsAfterAPasswordChangeDuringAPendingRemoval(@TempDir Path directory)
      throws IOException {
    var simulation = new Simulation(0, originalUsers);
    Planner planner = simulation.planners.getLast();
    for (UserDirectory users : List.of(incompleteUsers, originalUsers, loadEntry(directory, ""))) {
      simulation.reloadUsers(planner, users);
    }
    simulation.queryPeers(planner, false);
    simulation.assertAccess(planner, BEFORE_UPGRADE, true);
  }
}
