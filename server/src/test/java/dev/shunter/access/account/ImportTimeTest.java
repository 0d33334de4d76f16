package dev.shunter.access.account;

import static dev.shunter.server.TestNode.BASE_USERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.access.UsersFile;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.server.store.InMemoryDefinitionStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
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

  private void importUsers(String text, Instant modifiedAt) throws IOException {
    UsersFile file = UsersFile.read(Files.writeString(directory.resolve("users.yaml"), text));
    store.commitChanges(
        new UsersImport(file, modifiedAt, false, List.of(), List.of())::writeChanges);
  }
}
