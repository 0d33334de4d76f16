package dev.shunter.server.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.model.Model;
import dev.shunter.model.Observation;
import dev.shunter.model.SchemaFacts;
import dev.shunter.model.codec.ObservationCodec;
import dev.shunter.testing.ReservedPorts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RepublishTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** ADM8 */
  @Test
  @Timeout(180)
  void keepsTheFactsOfInferredSchemas(@TempDir Path directory) throws Exception {
    List<Member> members = List.of(new Member("only", "127.0.0.1", ReservedPorts.reservePort()));
    var options = new ClusterOptions("only", directory, members, null);
    try (ClusterNode<Model> node = new ReplicatedNode<>(options, new ModelAdapter());
        var admin = new ClusterAdmin(members, null, TIMEOUT)) {
      assertThat(node.waitUntilReady(TIMEOUT)).isTrue();
      Observation observation =
          Observation.create(0, SchemaFacts.create("shop", List.of("rare column")));
      String recordId =
          node.beginStatement()
              .commit(ObservationCodec.encodeObservation(observation, node.getWriteFormat()))
              .recordId();
      while (node.findRecordVersion(recordId).isEmpty()) {
        Thread.sleep(20);
      }
      long version = node.getCurrentModel().version();

      admin.republishModel(0);

      while (node.getCurrentModel().version() == version) {
        Thread.sleep(20);
      }
      assertThat(node.getCurrentModel().model().schemaFacts().getFacts("shop"))
          .containsExactly("rare column");
    }
  }
}
