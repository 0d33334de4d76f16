package dev.shunter.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.shunter.cluster.admin.ClusterAdmin;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Contacts that accept a TCP connection and never answer, as a process does after SIGSTOP. */
class UnresponsiveContactTest {
  /** Sequential requests to this many contacts would exceed {@link LocalCluster#TIMEOUT}. */
  private static final int UNRESPONSIVE_COUNT = 16;

  /** CORE91. */
  @Test
  void confirmsAForcedRecoveryWithinTheTimeout(@TempDir Path directory) throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var socket = new ServerSocket(0, 256, InetAddress.getLoopbackAddress())) {
      cluster.startAndWait(0, 1, 2);
      cluster.stopNode(1);
      cluster.stopNode(2);
      cluster.waitForRefusal(0, "majority");
      List<Member> contacts = new ArrayList<>(cluster.getMembers());
      String host = socket.getInetAddress().getHostAddress();
      for (int index = 0; index < UNRESPONSIVE_COUNT; index++) {
        contacts.add(new Member("unresponsive" + index, host, socket.getLocalPort()));
      }

      try (var admin = new ClusterAdmin(contacts, null, LocalCluster.TIMEOUT)) {
        assertTimeoutPreemptively(
            LocalCluster.TIMEOUT, () -> admin.forceRecovery(Set.of("node1", "node2"), 0));

        assertThat(admin.listMembers())
            .extracting(MemberStatus::member)
            .containsExactly(contacts.getFirst());
      }
    }
  }

  /** CORE120: the other members reach node 0, so they report it as ready. */
  @Test
  void choosesAReadyMemberThatTheOperatorReaches(@TempDir Path directory) throws Exception {
    try (var cluster = new LocalCluster(directory, 3);
        var socket = new ServerSocket(0, 256, InetAddress.getLoopbackAddress())) {
      cluster.startAndWait(0, 1, 2);
      LocalCluster.waitUntil(
          "node1 reports every member as ready",
          () ->
              cluster.getNode(1).getMembers().stream()
                  .allMatch(status -> status.state().acceptsClients()));
      List<Member> contacts = new ArrayList<>(cluster.getMembers());
      String host = socket.getInetAddress().getHostAddress();
      contacts.set(0, new Member("node0", host, socket.getLocalPort()));

      try (var admin = new ClusterAdmin(contacts, null, LocalCluster.TIMEOUT)) {
        assertThat(admin.waitForReadyMember().name()).isIn("node1", "node2");
      }
    }
  }
}
