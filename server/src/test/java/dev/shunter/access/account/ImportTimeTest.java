package dev.shunter.access.account;

import static dev.shunter.server.TestNode.BASE_USERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFileTimes;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportTimeTest {
  @TempDir Path directory;
  private final CatalogStore store = new CatalogStore(new InMemoryDefinitionStore());

  /** OPS1194. */
  @Test
  void acceptsAnEditAfterAnImportFromAClockThatWasAhead() throws IOException {
    importUsers(BASE_USERS, Instant.now().plus(Duration.ofDays(365)));

    importUsers(BASE_USERS.replace("sales.orders, ", ""), Instant.now());

    assertThat(AccountCatalog.read(store).roles().get("analysts").grants())
        .containsExactly("reports");
  }

  /** OPS1361. A previous import without a time, as the founding one of an earlier release. */
  @Test
  void comparesWithTheEarliestMemberThatHasTheImportedFileIfNoTimeIsStored() throws IOException {
    String revoked = BASE_USERS.replace("sales.orders, ", "");
    importUsers(revoked, null);
    MemberUsers[] members = {
      createMember(revoked, Instant.ofEpochSecond(40)),
      createMember(revoked, null),
      createMember(revoked, Instant.ofEpochSecond(20)),
      createMember(BASE_USERS, Instant.ofEpochSecond(10))
    };

    assertThatThrownBy(() -> importUsers(BASE_USERS, Instant.ofEpochSecond(10), members))
        .hasMessageContaining("an outdated copy");
    importUsers(BASE_USERS, Instant.ofEpochSecond(30), members);

    assertThat(AccountCatalog.read(store).roles().get("analysts").grants())
        .contains("sales.orders");
  }

  private MemberUsers createMember(String text, @Nullable Instant modifiedAt) throws IOException {
    LocalUsers local =
        LocalUsers.create(readUsers(text), UsersFileTimes.UNKNOWN, EarlierNames.read(directory));
    UsersFileTimes times = modifiedAt == null ? null : new UsersFileTimes(modifiedAt, Map.of());
    return new MemberUsers("planner", local.digests(), local.names(), List.of(), true, times);
  }

  private UsersFile readUsers(String text) throws IOException {
    return UsersFile.read(Files.writeString(directory.resolve("users.yaml"), text));
  }

  private void importUsers(String text, @Nullable Instant modifiedAt, MemberUsers... members)
      throws IOException {
    var times = new UsersFileTimes(modifiedAt, Map.of());
    store.commitChanges(
        new UsersImport(readUsers(text), times, false, List.of(members), List.of())::writeChanges);
  }
}
