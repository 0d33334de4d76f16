package dev.shunter.cluster;

import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterNodeTest {
  private LocalCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 3);
    cluster.startAndWait(0, 1, 2);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void trainsEveryRecordOnceAcrossLossOfLeader() throws Exception {
    for (int round = 0; round < 150; round++) {
      cluster.commitRecords(round % 3, 1);
    }
    int leader = cluster.findLeader();
    cluster.stopNode(leader);
    cluster.commitRecords((leader + 1) % 3, 50);
    cluster.startAndWait(leader);
    cluster.commitRecords(leader, 50);
    cluster.assertRecordsTrainedOnce();
    var members = cluster.getNode(0).getMembers();
    assertThat(members).extracting(MemberStatus::state).containsOnly(MemberStatus.State.READY);
    assertThat(members.stream().map(MemberStatus::modelChecksum).distinct()).hasSize(1);
  }

  @Test
  void refusesWithoutMajorityUntilAllWitnessesAreBack() throws Exception {
    cluster.commitRecords(1, 20);
    cluster.stopNode(1);
    cluster.stopNode(2);
    assertThatThrownBy(() -> cluster.commitRecords(0, 1))
        .isInstanceOf(NoQuorumException.class)
        .hasMessageContaining("reaches 1 of 3 members");
    assertThat(cluster.getNode(0).isReady()).isFalse();
    cluster.startNode(2);
    cluster.waitForRefusal(2, "waits for node1;");
    cluster.startAndWait(1);
    cluster.commitRecords(0, 20);
    cluster.assertRecordsTrainedOnce();
  }

  @Test
  void sharesHashKeyMessagesAndBudget() throws Exception {
    assertThat(cluster.getNode(0).getHashKey()).isEqualTo(cluster.getNode(2).getHashKey());

    var received = new CompletableFuture<byte[]>();
    cluster.getNode(1).registerHandler("cancel", received::complete);
    cluster.getNode(0).sendToMember("node1", "cancel", new byte[] {7});
    assertThat(received.get(1, TimeUnit.MINUTES)).containsExactly(7);

    var budget = new ExplorationBudget(0.05, 10, 0.1, Map.of("sales", 4), Duration.ofMinutes(1), 1);
    for (int index = 0; index < 3; index++) {
      cluster.getNode(index).setBudget(budget);
    }
    var permit = new AtomicReference<Permit>();
    waitUntil(
        "a permit is granted",
        () -> {
          requestPermit(0).ifPresent(permit::set);
          return permit.get() != null;
        });
    assertThat(requestPermit(1)).isEmpty();
    permit.get().release(Map.of("sales", Duration.ofMillis(20)));
    waitUntil("the permit is released", () -> requestPermit(2).isPresent());
    waitUntil(
        "the grants are reported", () -> cluster.getNode(1).getBudgetStatus().grantedCount() == 2);
    assertThat(cluster.getNode(1).getBudgetStatus().backends().getFirst().spentTime())
        .isEqualTo(Duration.ofMillis(20));
  }

  private Optional<Permit> requestPermit(int index) {
    return cluster.getNode(index).requestPermit(Set.of("sales"), Duration.ofMinutes(1)).join();
  }
}
