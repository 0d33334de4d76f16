package dev.shunter.cluster;

import java.util.Map;
import static dev.shunter.cluster.LocalCluster.TIMEOUT;
import static dev.shunter.cluster.LocalCluster.findFiles;
import static dev.shunter.cluster.LocalCluster.readDefinitionKeys;
import static dev.shunter.cluster.LocalCluster.storeDefinition;
import static dev.shunter.cluster.LocalCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that are cut or slow between some members only. */
class PartialConnectivityTest {
  @TempDir Path directory;

  /** CORE12: Ratis checks its majority only while nothing is appended. */
  @Test
  void replacesALeaderThatReachesOnlyOneFollower() throws Exception {
    try (var cluster = new LocalCluster(directory, 4)) {
      cluster.createProxies();
      cluster.startAndWait(0, 1, 2, 3);
      int leader = cluster.findLeader();
      int follower = (leader + 1) % 4;
      cluster.getNode(leader).setBudget(new ExplorationBudget(1, 1000, 1, Map.of(), Duration.ofSeconds(1), 1000));
      cluster.commitRecords(follower, 5);
      cluster.cutLink(leader, (leader + 2) % 4);
      cluster.cutLink(leader, (leader + 3) % 4);

      cluster.commitRecords(follower, 20);

      waitUntil("the majority has trained", () -> cluster.countConfirmedRecords(follower) == 25);
    }
  }
}
