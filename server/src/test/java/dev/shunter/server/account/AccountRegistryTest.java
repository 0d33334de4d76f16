package dev.shunter.server.account;

import static dev.shunter.server.TestNode.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MixedCluster;
import dev.shunter.server.account.NameHistory.Removal;
import dev.shunter.server.activity.ClusterCall;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccountRegistryTest {
  /** ADM54. The peer drops the first request, which is sent within a second of the start. */
  @Test
  void asksAPeerAgainThatDidNotAnswer(@TempDir Path directory) throws Exception {
    NameHistory history =
        new NameHistory(
            Map.of(), Map.of("zoe", new Removal(Instant.ofEpochSecond(20), null)), Instant.EPOCH);
    try (MixedCluster cluster = new MixedCluster(directory)) {
      Thread.sleep(2000);
      var _ =
          new ClusterCall<>(
              cluster.earlier,
              "earlier",
              "users.names.2",
              String.class,
              AccountRecords.Snapshot[].class,
              _ -> List.of(new AccountRecords.Snapshot(history, Map.of())));
      waitUntil(
          () ->
              assertThat(directory.resolve("current/shunter-data/user-names.json"))
                  .content()
                  .contains("zoe"));
    }
  }
}
