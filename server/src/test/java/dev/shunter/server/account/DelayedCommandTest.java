package dev.shunter.server.account;

import static dev.shunter.server.TestNode.catchState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunter.access.AccountChange;
import dev.shunter.access.ListEdit;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.configuration.ConnectionOptions;
import dev.shunter.peers.Json;
import dev.shunter.pgwire.ScramVerifier;
import dev.shunter.server.TestNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** OPS545. A planner executes the request of a command that has failed long before. */
class DelayedCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoesNoLaterRevocation(boolean isGrantRepeated) throws Exception {
    ObjectNode request = createGrantRequest();
    try (TestNode node = new TestNode(directory);
        Connection session = node.connect("ana")) {
      request.set("baseRevision", sendRequest(request.put("baseRevision", "")).get("revision"));
      if (isGrantRepeated) {
        node.runCommands(
            "user alter ana --grant sales.salaries", "user alter ana --revoke sales.salaries");
      } else {
        assertThatThrownBy(() -> node.runCommands("user alter ana --revoke sales.salaries"))
            .hasMessageContaining("sales.salaries");
      }

      ObjectNode reply = sendRequest(request);

      assertThat(catchState(session, "TABLE sales.salaries")).isEqualTo("42501");
      sendRequest(request.set("baseRevision", reply.get("revision")));
      assertThat(catchState(session, "TABLE sales.salaries")).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GRANT SELECT ON sales.salaries TO ana; REVOKE SELECT ON sales.salaries FROM ana",
        "REVOKE SELECT ON sales.salaries FROM ana"
      })
  void undoesNoLaterRevocationInSql(String text) throws Exception {
    ObjectNode request = createGrantRequest();
    try (TestNode node = new TestNode(directory);
        Connection admin = node.connect("admin");
        Connection session = node.connect("ana")) {
      request.set("baseRevision", sendRequest(request.put("baseRevision", "")).get("revision"));
      TestNode.runSql(admin, text);

      sendRequest(request);

      assertThat(catchState(session, "TABLE sales.salaries")).isEqualTo("42501");
    }
  }

  @Test
  void createsNoUserWhoSqlReportedAsMissing() throws Exception {
    var edit = new AccountChange.UserEdit(null, ListEdit.NONE, ListEdit.NONE, null);
    ObjectNode request =
        createRequest(
            new AccountChange.AddUser(
                "bob", ScramVerifier.createFromPassword(TestNode.PASSWORD), edit));
    try (TestNode node = new TestNode(directory);
        Connection admin = node.connect("admin")) {
      request.set("baseRevision", sendRequest(request.put("baseRevision", "")).get("revision"));
      assertThat(catchState(admin, "DROP USER bob")).isEqualTo("42704");

      sendRequest(request);

      assertThat(catchState(() -> node.connect("bob"))).isEqualTo("28P01");
    }
  }

  private static ObjectNode createGrantRequest() {
    var grants = new ListEdit(List.of("sales.salaries"), List.of());
    var edit = new AccountChange.UserEdit(null, ListEdit.NONE, grants, null);
    return createRequest(new AccountChange.AlterUser("ana", edit));
  }

  private static ObjectNode createRequest(AccountChange change) {
    return convertToNode(Map.of("@type", "ChangeAccounts")).set("change", convertToNode(change));
  }

  private ObjectNode sendRequest(ObjectNode request) throws IOException {
    String file = directory.resolve("shunter.yaml").toString();
    try (ClusterAdmin admin =
        CommandLine.populateCommand(new ConnectionOptions(), "--config", file).connectAdmin()) {
      return Json.decodeValue(
          admin.callService(admin.waitForReadyMember(), "accounts.1", Json.encodeValue(request)),
          ObjectNode.class);
    }
  }

  private static ObjectNode convertToNode(Object value) {
    return Json.decodeValue(Json.encodeValue(value), ObjectNode.class);
  }
}
