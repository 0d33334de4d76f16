package dev.shunter.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.model.Model;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the directories of three planners of 38670cd3, after a forced recovery without planner3.
 * Only planner3 holds the confirmed observations, and it has not run since.
 */
class RecoveredClusterDataTest {
  private static final long CONFIRMED_VERSION = 537_899_117_375_184L;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  private final List<Member> members = new ArrayList<>();

  @Test
  @Timeout(120)
  void keepsTheViewsAndTheVersionAndCollectsTheObservationsOfTheLostMember() throws Exception {
    ReleasedDataTest.extractArchive("recovered-cluster-38670cd3.zip", directory);
    for (int number = 1; number <= 3; number++) {
      members.add(new Member("planner" + number, "127.0.0.1", ReservedPorts.reservePort()));
    }
    try (var first = startNode("planner1");
        var _ = startNode("planner2");
        var lost = startNode("planner3");
        var admin = new ClusterAdmin(members, null, TIMEOUT)) {
      while (!lost.findConnectionRefusal().orElseThrow().contains("has all its observations")) {
        Thread.sleep(50);
      }
      assertThat(directory.resolve("planner3/raft.quarantined")).doesNotExist();
      admin.addMember(members.getLast());

      assertThat(lost.beginStatement().finish().version()).isGreaterThan(CONFIRMED_VERSION);
      assertThat(lost.getDefinitionStore().getDefinitions().values()).hasSize(2);
      assertThat(lost.getHashKey()).isEqualTo(first.getHashKey());
      assertThat(Files.readAllLines(directory.resolve("confirmed-ids.txt")))
          .hasSize(110)
          .allMatch(id -> lost.findRecordVersion(id).isPresent());
    }
  }

  private ClusterNode<Model> startNode(String name) throws IOException {
    return new ReplicatedNode<>(
        new ClusterOptions(name, directory.resolve(name), members, null), new ModelAdapter());
  }
}
