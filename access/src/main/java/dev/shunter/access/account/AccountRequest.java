package dev.shunter.access.account;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shunter.access.AccountChange;
import dev.shunter.access.UsersFile;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.ConnectionOptions;
import dev.shunter.core.error.SqlException;
import dev.shunter.peers.Json;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A request of the user and role commands to a planner, over its cluster port. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface AccountRequest {
  String SERVICE = "accounts.1";

  record ChangeAccounts(AccountChange change) implements AccountRequest {}

  record ImportFile(UsersFile file, boolean isAdopting) implements AccountRequest {}

  record AdoptRecords(String userName) implements AccountRequest {}

  record ListAccounts() implements AccountRequest {}

  /** {@code lines} are the command's output, or else its error. */
  record Reply(boolean isSuccess, List<String> lines) {}

  static void serveRequests(ClusterNode<?> cluster, AccountService accounts) {
    cluster.registerOperatorService(
        SERVICE,
        bytes ->
            Json.encodeValue(Json.decodeValue(bytes, AccountRequest.class).executeOn(accounts)));
  }

  /** Sends this request once, since a change is not idempotent, and returns its output. */
  default List<String> sendTo(ConnectionOptions connection) throws IOException {
    try (ClusterAdmin admin = connection.connectAdmin()) {
      Member member = admin.waitForReadyMember();
      byte[] response;
      try {
        response = admin.callService(member, SERVICE, Json.encodeValue(this));
      } catch (IOException exception) {
        throw new IOException(
            "%s did not answer: %s. If it runs an earlier release, upgrade it. Otherwise, \"user list\" shows whether a change was committed"
                .formatted(member.name(), exception.getMessage()),
            exception);
      }
      Reply reply = Json.decodeValue(response, Reply.class);
      if (!reply.isSuccess()) {
        throw new ConfigurationException(reply.lines());
      }
      return reply.lines();
    }
  }

  private Reply executeOn(AccountService accounts) {
    try {
      List<String> lines = List.of();
      switch (this) {
        case ChangeAccounts(AccountChange change) -> accounts.commitChange(change);
        case ImportFile(UsersFile file, boolean isAdopting) ->
            lines = accounts.importFile(file, isAdopting);
        case AdoptRecords(String userName) -> accounts.adoptRecords(userName);
        case ListAccounts() -> lines = accounts.describeAccounts();
      }
      return new Reply(true, lines);
    } catch (SqlException error) {
      return new Reply(
          false, Stream.of(error.getMessage(), error.getHint()).filter(Objects::nonNull).toList());
    }
  }
}
