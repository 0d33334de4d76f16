package dev.shunter.server.session;

import static dev.shunter.server.TestNode.catchState;
import static dev.shunter.server.TestNode.runSql;
import static dev.shunter.server.TestNode.waitUntil;
import static dev.shunter.testing.ReservedPorts.reservePort;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import java.io.DataOutputStream;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.QueryExecutorBase;

/** A session that depends on the second planner of its cluster. */
class PeerSessionTest {
  private static final int CANCEL_REQUEST_CODE = 80_877_102;

  @TempDir Path directory;
  private TestNode owner;
  private TestNode peer;
  private Connection connection;

  @BeforeEach
  void startCluster() throws Exception {
    String members =
        "cluster: {members: [{name: owner, host: 127.0.0.1, port: %d}, {name: peer, host: 127.0.0.1, port: %d}]}\n"
            .formatted(reservePort(), reservePort());
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<TestNode> start = threads.submit(() -> startNode("peer", members));
      owner = startNode("owner", members);
      peer = start.get();
    }
    peer.connect("admin").close();
    connection = owner.connect("admin");
  }

  @AfterEach
  void stopCluster() throws Exception {
    connection.close();
    peer.close();
    owner.close();
  }

  /** USER6. */
  @Test
  void cancelsTheRunningStatementButNotTheNextOne() throws Exception {
    for (int index = 0; index < 200; index++) {
      sendCancelRequest();
      assertThat(catchState(connection, "SELECT pg_sleep(0.005)")).isNull();
    }
    var state =
        CompletableFuture.supplyAsync(
            () -> catchState(connection, "SELECT pg_sleep(100)"), Thread::startVirtualThread);
    try (Connection observer = owner.connect("admin")) {
      String query = "SELECT 1 FROM shunter.running_queries WHERE text = 'SELECT pg_sleep(100)'";
      waitUntil(() -> assertThat(runSql(observer, query)).hasSize(1));
    }
    sendCancelRequest();
    assertThat(state.join()).isEqualTo("57014");
  }

  /** USER7, CORE3, CORE11. Without a majority, a planner cannot know the current views. */
  @Test
  void usesNoUnconfirmedCatalog() throws Exception {
    try (Connection target = owner.connect("ana")) {
      String processId = runSql(target, "SELECT pg_backend_pid()").getFirst();
      peer.close();
      waitUntil(() -> assertThat(catchState(connection, "SELECT 1")).isEqualTo("57P03"));
      for (String text :
          new String[] {
            "TABLE team.recent",
            "SELECT 'team.recent'::regclass",
            "SELECT has_table_privilege('team.recent', 'select')",
            "SELECT pg_terminate_backend(" + processId + ")"
          }) {
        assertThat(catchState(connection, text)).as(text).isEqualTo("57P03");
      }
      assertThat(catchState(target, "SHOW search_path")).isNull();
    }
  }

  private TestNode startNode(String name, String members) throws Exception {
    String configuration = TestNode.BASE_CONFIGURATION + members + "node: {name: " + name + "}\n";
    return new TestNode(directory.resolve(name), configuration, new MemoryBackend());
  }

  /** Sends the session's cancel request to the peer, and waits until that closes the socket. */
  private void sendCancelRequest() throws Exception {
    QueryExecutor executor = connection.unwrap(BaseConnection.class).getQueryExecutor();
    Field secretKey = QueryExecutorBase.class.getDeclaredField("cancelKey");
    secretKey.setAccessible(true);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), peer.node.getSqlPort())) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(16);
      output.writeInt(CANCEL_REQUEST_CODE);
      output.writeInt(executor.getBackendPID());
      output.write((byte[]) secretKey.get(executor));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }
}
