package dev.shunter.server.account;

import static dev.shunter.server.TestNode.BASE_USERS;
import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.core.catalog.View;
import dev.shunter.server.configuration.RecordBinder;
import dev.shunter.server.query.ModelAdapter;
import dev.shunter.server.security.User;
import dev.shunter.server.security.UserDirectory;
import dev.shunter.testing.KnownBug;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Who has what an earlier release recorded for {@code ana}, after a file without that name. */
class AccountContinuityTest {
  private static final String INCOMPLETE_USERS = BASE_USERS.replaceFirst(" *ana:.*\n", "");
  private static final String USERS_WITH_CREATION_TIME =
      BASE_USERS.replace("[analysts]}", "[analysts], grants: ['created_at=2024-01-01T00:00:00Z']}");
  private static final Instant RECORD_TIME = Instant.parse("2025-01-01T00:00:00Z");

  @TempDir Path directory;
  private Planner first;
  private Planner second;

  /** A member whose registry can be restarted, and can be told of a partition or an old format. */
  private final class Planner {
    private final String name;
    private final ClusterNode<?> node;
    private volatile UserDirectory users;
    private volatile boolean isPartitioned;
    private volatile boolean hasEarlierFormat;
    private boolean hasNewDisk;
    private AccountRegistry registry;

    Planner(String name, List<Member> members) throws IOException {
      this.name = name;
      var options = new ClusterOptions(name, directory.resolve(name), members, null);
      node = ClusterNode.start(options, new ModelAdapter());
    }

    void startRegistry(String text) throws IOException {
      closeRegistry();
      readUsers(text);
      ClusterNode<?> proxy =
          Reflection.newProxy(
              ClusterNode.class,
              (_, method, arguments) -> {
                if (isPartitioned && method.getName().equals("listReachablePeers")) {
                  return List.of();
                }
                return hasEarlierFormat && method.getName().equals("getWriteFormat")
                    ? 3
                    : method.invoke(node, arguments);
              });
      registry = new AccountRegistry(getHistoryFile(), hasNewDisk, () -> users, proxy, name);
    }

    Path getHistoryFile() {
      return directory.resolve(name).resolve("user-names.json");
    }

    void reloadUsers(String text) throws IOException {
      readUsers(text);
      registry.applyUsers();
    }

    private void readUsers(String text) throws IOException {
      Path file = Files.writeString(directory.resolve(name + ".yaml"), text);
      users = UserDirectory.load(new RecordBinder(file), null);
    }

    /** Returns whether {@code ana} owns the view, and whether she sees the query. */
    List<Boolean> checkAccess() {
      User user = users.findUser("ana");
      long timeMicros = ChronoUnit.MICROS.between(Instant.EPOCH, RECORD_TIME);
      var creation = new View.Creation("ana", List.of(), List.of(), List.of(), "UTC", timeMicros);
      View view =
          registry.resolveOwner(new StoredView("team", "sums", "SELECT", creation, false, false));
      return List.of(
          view.creation().owner().equals(user.getAccountId()),
          registry.canSeeQuery(user, null, RECORD_TIME, 1));
    }

    void waitForAccess() {
      waitUntil(() -> assertThat(checkAccess()).containsOnly(true));
    }

    void closeRegistry() {
      if (registry != null) {
        registry.close();
      }
    }
  }

  @BeforeEach
  void startMembers() throws Exception {
    List<Member> members =
        List.of(
            new Member("first", "127.0.0.1", ReservedPorts.reservePort()),
            new Member("second", "127.0.0.1", ReservedPorts.reservePort()));
    first = new Planner("first", members);
    second = new Planner("second", members);
    assertThat(first.node.waitUntilReady(Duration.ofMinutes(1))).isTrue();
    waitUntil(
        () -> {
          assertThat(first.node.getWriteFormat()).isGreaterThan(3);
          assertThat(second.node.getWriteFormat()).isGreaterThan(3);
          assertThat(first.node.listReachablePeers()).isNotEmpty();
          assertThat(second.node.listReachablePeers()).isNotEmpty();
        });
  }

  @AfterEach
  void stopMembers() {
    for (Planner planner : List.of(first, second)) {
      planner.closeRegistry();
      planner.node.close();
    }
  }

  /** ADM92. */
  @Test
  void restoresAnAccountThatReturnsWithARestart() throws Exception {
    second.startRegistry(BASE_USERS);
    for (String text : List.of(BASE_USERS, INCOMPLETE_USERS, BASE_USERS)) {
      first.startRegistry(text);
    }
    first.waitForAccess();
  }

  @Test
  @KnownBug(id = "ADM92", symptom = "access to the account's own records")
  void restoresAnAccountThatReturnsAfterEveryPeerHasRestarted() throws Exception {
    second.startRegistry(BASE_USERS);
    first.startRegistry(BASE_USERS);
    first.reloadUsers(INCOMPLETE_USERS);
    second.startRegistry(BASE_USERS);
    first.reloadUsers(BASE_USERS);
    await()
        .atMost(Duration.ofSeconds(5))
        .untilAsserted(
            () ->
                assertThat(first.checkAccess())
                    .as("access to the account's own records")
                    .containsOnly(true));
  }

  /** ADM94. */
  @Test
  void restoresAnAccountAfterAPartition() throws Exception {
    second.startRegistry(BASE_USERS);
    first.isPartitioned = true;
    first.startRegistry(BASE_USERS);
    first.reloadUsers(INCOMPLETE_USERS);
    first.reloadUsers(BASE_USERS);
    // The peers are asked once per second. The expected result is the same without that try.
    Thread.sleep(1500);
    assertThat(first.checkAccess()).containsOnly(false);
    first.isPartitioned = false;
    first.waitForAccess();
  }

  /** ADM94. */
  @Test
  void restoresAnAccountBesideAMemberOfAnEarlierRelease() throws Exception {
    first.hasEarlierFormat = true;
    second.startRegistry(INCOMPLETE_USERS);
    first.startRegistry(BASE_USERS);
    first.reloadUsers(INCOMPLETE_USERS);
    first.reloadUsers(BASE_USERS);
    first.waitForAccess();
  }

  /** ADM99. */
  @Test
  void restoresAnAccountAfterTwoRemovalsDuringAPartition() throws Exception {
    second.startRegistry(BASE_USERS);
    first.isPartitioned = true;
    first.startRegistry(BASE_USERS);
    for (String text : List.of(INCOMPLETE_USERS, BASE_USERS, INCOMPLETE_USERS, BASE_USERS)) {
      first.reloadUsers(text);
    }
    first.isPartitioned = false;
    await()
        .atMost(Duration.ofSeconds(20))
        .untilAsserted(() -> assertThat(first.checkAccess()).containsOnly(true));
  }

  /** ADM98. */
  @Test
  void deniesAccessToANameThatIsFirstReusedOnANewDisk() throws Exception {
    first.startRegistry(INCOMPLETE_USERS);
    second.hasNewDisk = true;
    second.startRegistry(BASE_USERS);
    second.registry.waitForPeerHistories();
    first.reloadUsers(BASE_USERS);
    first.registry.waitForPeerHistories();
    assertThat(second.checkAccess()).containsOnly(false);
    assertThat(first.checkAccess()).containsOnly(false);
  }

  @Test
  void keepsAnAccountOnANewDiskThatStartsBeforeItsUpgradedPeer() throws Exception {
    second.hasNewDisk = true;
    second.startRegistry(BASE_USERS);
    first.startRegistry(BASE_USERS);
    second.registry.waitForPeerHistories();
    assertThat(second.checkAccess()).containsOnly(true);
  }

  @Test
  void keepsAnAccountOnANewDiskBesideAMemberOfAnEarlierRelease() throws Exception {
    first.hasNewDisk = true;
    first.hasEarlierFormat = true;
    first.startRegistry(BASE_USERS);
    first.waitForAccess();
  }

  /** ADM95. */
  @Test
  void restoresAnAccountWithTheSameCreationTime() throws Exception {
    first.startRegistry(USERS_WITH_CREATION_TIME);
    first.reloadUsers(INCOMPLETE_USERS);
    first.startRegistry(USERS_WITH_CREATION_TIME);
    assertThat(first.checkAccess()).containsOnly(true);
    first.reloadUsers(INCOMPLETE_USERS);
    first.reloadUsers(USERS_WITH_CREATION_TIME.replace("2024-01-01", "2024-02-01"));
    assertThat(first.checkAccess()).containsOnly(false);
  }

  /** ADM95. The second planner has a new disk, and knows the removal only from its peer. */
  @Test
  void showsAReturnedAccountTheQueriesWithItsId() throws Exception {
    first.startRegistry(USERS_WITH_CREATION_TIME);
    first.reloadUsers(INCOMPLETE_USERS);
    second.startRegistry(INCOMPLETE_USERS);
    second.registry.waitForPeerHistories();
    second.reloadUsers(USERS_WITH_CREATION_TIME);
    User user = second.users.findUser("ana");
    assertThat(second.registry.canSeeQuery(user, user.getAccountId(), RECORD_TIME, 1)).isTrue();
    assertThat(second.registry.canSeeQuery(user, "ana", RECORD_TIME, 1)).isFalse();
  }

  /** ADM96. The second planner has a new disk. */
  @Test
  void givesANameThatWasRemovedBeforeTheUpgradeNothing() throws Exception {
    first.startRegistry(INCOMPLETE_USERS);
    first.reloadUsers(BASE_USERS);
    assertThat(first.checkAccess()).containsOnly(false);
    first.startRegistry(BASE_USERS);
    assertThat(first.checkAccess()).containsOnly(false);
    second.startRegistry(BASE_USERS);
    waitUntil(() -> assertThat(second.checkAccess()).containsOnly(false));
  }

  /** ADM96. The member of the earlier release may have had the name all the time. */
  @Test
  void keepsAnAccountThatIsAddedDuringTheUpgrade() throws Exception {
    first.hasEarlierFormat = true;
    second.startRegistry(BASE_USERS);
    first.startRegistry(INCOMPLETE_USERS);
    first.reloadUsers(BASE_USERS);
    first.waitForAccess();
  }

  /** ADM96. Only the first file of one planner lacks the name. */
  @Test
  void keepsAnAccountThatAPeerHasHadSinceItsUpgrade() throws Exception {
    second.startRegistry(BASE_USERS);
    first.startRegistry(INCOMPLETE_USERS);
    first.registry.waitForPeerHistories();
    first.reloadUsers(BASE_USERS);
    first.waitForAccess();
  }

  @Test
  @KnownBug(id = "ADM96", symptom = "access to the removed account's records")
  void givesANameThatWasReusedBeforeTheUpgradeNothing() throws Exception {
    first.startRegistry(BASE_USERS);
    assertThat(first.checkAccess())
        .as("access to the removed account's records")
        .containsOnly(false);
  }
}
