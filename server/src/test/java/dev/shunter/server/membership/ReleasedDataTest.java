package dev.shunter.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.model.Model;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the directories of three planners of an earlier release that were killed under load. One
 * has a snapshot, and all have Raft entries and untrained observations.
 */
class ReleasedDataTest {
  private final List<ClusterNode<Model>> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.parallelStream().forEach(ClusterNode::close);
  }

  static void extractArchive(String archiveName, Path directory) throws IOException {
    try (FileSystem archive =
            FileSystems.newFileSystem(Path.of("src/test/resources", archiveName));
        var paths = Files.walk(archive.getPath(""))) {
      for (Path path : paths.skip(1).toList()) {
        Files.copy(path, directory.resolve(path.toString()));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"cluster-0.1.0.zip, 400, 0, 0", "cluster-98c91eca.zip, 69, 6, 19"})
  @Timeout(120)
  void trainsEveryConfirmedObservationAndRaisesTheFormat(
      String archiveName,
      int observationCountBound,
      int viewCount,
      long confirmedVersion,
      @TempDir Path directory)
      throws Exception {
    extractArchive(archiveName, directory);
    List<Member> members = new ArrayList<>();
    for (String name : List.of("planner1", "planner2", "planner3")) {
      members.add(new Member(name, "127.0.0.1", ReservedPorts.reservePort()));
    }
    var machine = new ModelAdapter();
    for (Member member : members) {
      nodes.add(
          new ReplicatedNode<>(
              new ClusterOptions(member.name(), directory.resolve(member.name()), members, null),
              machine));
    }

    List<String> confirmedIds = Files.readAllLines(directory.resolve("confirmed-ids.txt"));
    assertThat(confirmedIds).hasSizeGreaterThan(observationCountBound);
    for (ClusterNode<Model> node : nodes) {
      while (!node.isReady() || node.getWriteFormat() != machine.getNewestFormat()) {
        Thread.sleep(50);
      }
      assertThat(node.beginStatement().finish().version()).isGreaterThanOrEqualTo(confirmedVersion);
      assertThat(confirmedIds).allMatch(id -> node.findRecordVersion(id).isPresent());

      assertThat(node.getDefinitionStore().getDefinitions().values()).hasSize(viewCount);
      assertThat(node.getHashKey()).isEqualTo(nodes.getFirst().getHashKey());
    }
    for (Member member : members) {
      assertThat(directory.resolve(member.name(), "raft.quarantined")).doesNotExist();
    }
  }
}
