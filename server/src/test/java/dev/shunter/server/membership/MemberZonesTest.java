package dev.shunter.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.model.Model;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberZonesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  private final List<Member> members = new ArrayList<>();
  private final List<ReplicatedNode<Model>> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(ReplicatedNode::close);
  }

  @Test
  void printsNothingWithoutZones() throws Exception {
    assertThat(checkZones(null, null)).isEmpty();
  }

  @Test
  void acceptsOneMemberPerZone() throws Exception {
    assertThat(checkZones("a", "b", "c"))
        .containsExactly("zone a: planner0", "zone b: planner1", "zone c: planner2");
  }

  @Test
  void warnsOfAZoneWithHalfOfTheMembersAndNamesTheMembersWithoutAZone() throws Exception {
    assertThat(checkZones("east", "east", "west", null))
        .containsExactly(
            "zone east: planner0, planner1",
            "zone west: planner2",
            "warning: the loss of zone east would leave 2 of 4 members, and a majority is 3",
            "warning: the check of zones omits planner3, whose node.zone is unset or could not be read");
  }

  private List<String> checkZones(String... zones) throws IOException, InterruptedException {
    for (int index = 0; index < zones.length; index++) {
      members.add(new Member("planner" + index, "127.0.0.1", ReservedPorts.reservePort()));
    }
    for (int index = 0; index < zones.length; index++) {
      String name = members.get(index).name();
      nodes.add(
          new ReplicatedNode<>(
              new ClusterOptions(name, directory.resolve(name), members, null),
              new ModelAdapter()));
      MemberZones.serveZone(nodes.getLast(), zones[index]);
    }
    for (var node : nodes) {
      assertThat(node.waitUntilReady(TIMEOUT)).isTrue();
    }
    try (var admin = new ClusterAdmin(members, null, TIMEOUT)) {
      return MemberZones.checkZones(admin, admin.listMembers());
    }
  }
}
