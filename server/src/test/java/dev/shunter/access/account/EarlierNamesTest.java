package dev.shunter.access.account;

import static dev.shunter.server.TestNode.BASE_USERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.access.UserDirectory;
import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFileTimes;
import dev.shunter.catalog.AccountId;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The import on a data directory of 98c91eca, whose views store a name for every account. */
class EarlierNamesTest {
  private static final Instant CREATED_AT = Instant.parse("2026-01-31T12:00:00Z");
  private static final String USERS =
      BASE_USERS.replace("[analysts]}", "[analysts], grants: ['created_at=" + CREATED_AT + "']}");

  @TempDir Path directory;
  private final CatalogStore store = new CatalogStore(new InMemoryDefinitionStore());

  /** ADM39. The view was created before the planner had a users file. */
  @Test
  void adoptsAViewThatPrecedesItsAccountOnlyOnRequest() throws Exception {
    UsersFile file = readUsers(USERS);
    assertThat(importAndResolve(file, file, false, CREATED_AT.minusSeconds(1)))
        .isEqualTo(AccountId.formatUnadoptedId("ana"));
    assertThat(importAndResolve(file, file, true, CREATED_AT.minusSeconds(1)))
        .isEqualTo("ana:" + CREATED_AT);
  }

  /** ADM121. */
  @Test
  void bindsByCreationTimeAlthoughThePlannersFileLacksTheEntry() throws Exception {
    UsersFile loaded = readUsers(USERS.replaceAll("  ana:.*\n", ""));
    assertThat(importAndResolve(loaded, readUsers(USERS), false, CREATED_AT.plusSeconds(1)))
        .isEqualTo("ana:" + CREATED_AT);
  }

  /**
   * ADM96, OPS306. The directory is equal to that of an account which always existed, and to one
   * that a restore has written.
   */
  @Test
  void givesANameThatWasReusedBeforeTheUpgradeNothingUntilTheImport() throws Exception {
    Files.createDirectories(directory.resolve("cluster"));
    LocalUsers local =
        LocalUsers.create(
            readUsers(BASE_USERS), UsersFileTimes.UNKNOWN, EarlierNames.read(directory));
    var users = new UserDirectory(local.createAccountSet(List.of()), null, _ -> null);

    assertThat(users.resolveOwner("ana", false, CREATED_AT))
        .as("owner of the removed account's view")
        .isNotEqualTo(users.findUser("ana").accountId());
    assertThat(users.resolveOwner("ana", true, CREATED_AT))
        .isEqualTo(AccountId.formatUnadoptedId("ana"));
  }

  /** ADM132. */
  @Test
  void adoptsNoIdFromAMemberThatMissedARemoval() throws Exception {
    VerifierIds initial = VerifierIds.EMPTY.applyFile(readUsers(BASE_USERS));
    UsersFile successor = readUsersWithNewVerifiers();
    List<VerifierIds> members =
        List.of(
            initial.applyFile(successor),
            initial.applyFile(readUsers("format_version: 1")).applyFile(successor));

    assertThat(VerifierIds.mergeIds(members, "ana"))
        .containsExactly(successor.convertUsers().get("ana").id());
  }

  /** ADM132. */
  @Test
  void keepsTheIdsAcrossARollbackUnlessItRemovedTheirName() throws Exception {
    EarlierNames.read(directory).applyFile(readUsers(BASE_USERS)).write(directory);
    Files.writeString(
        directory.resolve("user-names.json"),
        """
        {"accountIds": {"admin": "admin", "ana": "ana"}, "additions": {},
         "removals": {"ana": {"removedAt": "2026-01-31T12:00:00Z"}}}
        """);

    VerifierIds ids =
        EarlierNames.read(directory).applyFile(readUsersWithNewVerifiers()).verifierIds();

    assertThat(ids.getIds("admin")).hasSize(2);
    assertThat(ids.getIds("ana")).hasSize(1);
  }

  private UsersFile readUsersWithNewVerifiers() throws IOException {
    return readUsers(BASE_USERS.replace("$4096:", "$8192:"));
  }

  private UsersFile readUsers(String text) throws IOException {
    return UsersFile.read(Files.writeString(directory.resolve("users.yaml"), text));
  }

  private String importAndResolve(
      UsersFile loaded, UsersFile imported, boolean isAdopting, Instant viewTime)
      throws IOException {
    Files.createDirectories(directory.resolve("cluster"));
    LocalUsers local =
        LocalUsers.create(loaded, UsersFileTimes.UNKNOWN, EarlierNames.read(directory));
    var member = new MemberUsers("planner1", local.digests(), local.names(), List.of(), true, null);
    store.commitChanges(
        new UsersImport(imported, UsersFileTimes.UNKNOWN, isAdopting, List.of(member), List.of())
            ::writeChanges);
    return new UserDirectory(AccountCatalog.read(store).createAccountSet(), null, _ -> null)
        .resolveOwner("ana", false, viewTime);
  }
}
