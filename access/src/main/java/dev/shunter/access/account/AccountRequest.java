package dev.shunter.access.account;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunter.access.AccountChange;
import dev.shunter.access.UsersFile;
import dev.shunter.access.UsersFileTimes;
import dev.shunter.catalog.store.ExtendedEntry;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.configuration.ConfigurationException;
import dev.shunter.configuration.ConnectionOptions;
import dev.shunter.core.error.SqlException;
import dev.shunter.peers.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request of the user and role commands to a planner, over its cluster port. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface AccountRequest {
  String SERVICE = "accounts.1";

  /** For the requests of which a planner of ec65f4c2 would silently ignore a part. */
  String EXTENDED_SERVICE = "accounts.2";

  record ChangeAccounts(AccountChange change) implements AccountRequest {}

  /** The components of {@link UsersFileTimes} are null from a release that does not send them. */
  record ImportFile(
      UsersFile file,
      @Nullable Instant modifiedAt,
      @Nullable Map<String, Instant> secretTimes,
      boolean isAdopting)
      implements AccountRequest {
    UsersFileTimes createTimes() {
      return new UsersFileTimes(modifiedAt, secretTimes == null ? Map.of() : secretTimes);
    }
  }

  record AdoptRecords(String userName) implements AccountRequest {}

  record ListAccounts() implements AccountRequest {}

  /**
   * The outcome of a request.
   *
   * @param lines the command's output, or else its error
   * @param revision the current {@link CommandRevision} if the request had another, or else null
   */
  record Reply(boolean isSuccess, List<String> lines, @Nullable String revision) {}

  /** Each request waits for {@code accounts}, which starts after the member has become ready. */
  static void serveRequests(ClusterNode<?> cluster, CompletableFuture<AccountService> accounts) {
    for (String service : List.of(SERVICE, EXTENDED_SERVICE)) {
      cluster.registerOperatorService(
          service,
          bytes ->
              Json.encodeValue(
                  Json.decodeValue(bytes, AccountRequest.class)
                      .executeOn(accounts.join(), Json.decodeValue(bytes, CommandRevision.class))));
    }
  }

  /**
   * Returns the output of this request. A change is not idempotent, so it is sent again only after
   * a reply that names another revision.
   */
  default List<String> sendTo(ConnectionOptions connection) throws IOException {
    ObjectNode request = Json.decodeValue(Json.encodeValue(this), ObjectNode.class);
    try (ClusterAdmin admin = connection.connectAdmin()) {
      Member member = admin.waitForReadyMember();
      Reply reply = callMember(admin, member, request, CommandRevision.UNKNOWN);
      while (reply.revision() instanceof String revision) {
        reply = callMember(admin, member, request, revision);
      }
      if (!reply.isSuccess()) {
        throw new ConfigurationException(reply.lines());
      }
      return reply.lines();
    }
  }

  private String selectService() {
    boolean isExtended =
        switch (this) {
          case ChangeAccounts(AccountChange.SetRole role) -> role.teamQueries() != null;
          case ImportFile request ->
              Stream.<ExtendedEntry>concat(
                      request.file().convertUsers().values().stream(),
                      request.file().roles().values().stream())
                  .anyMatch(entry -> !entry.listFeatures().isEmpty());
          default -> false;
        };
    return isExtended ? EXTENDED_SERVICE : SERVICE;
  }

  private Reply callMember(
      ClusterAdmin admin, Member member, ObjectNode request, String baseRevision)
      throws IOException {
    byte[] bytes = Json.encodeValue(request.put("baseRevision", baseRevision));
    try {
      return Json.decodeValue(admin.callService(member, selectService(), bytes), Reply.class);
    } catch (IOException exception) {
      throw new IOException(
          "%s did not answer: %s. If it runs an earlier release, upgrade it. Otherwise, \"user list\" shows whether a change was committed. It can still be committed until the next change of the accounts, so repeat this command or undo it"
              .formatted(member.name(), exception.getMessage()),
          exception);
    }
  }

  private Reply executeOn(AccountService accounts, CommandRevision revision) {
    try {
      List<String> lines = List.of();
      switch (this) {
        case ChangeAccounts(AccountChange change) -> accounts.commitChange(change, revision);
        case ImportFile request -> lines = accounts.importFile(request, revision);
        case AdoptRecords(String userName) -> accounts.adoptRecords(userName, revision);
        case ListAccounts() -> lines = accounts.describeAccounts();
      }
      return new Reply(true, lines, null);
    } catch (SqlException error) {
      return new Reply(
          false,
          Stream.of(error.getMessage(), error.getHint()).filter(Objects::nonNull).toList(),
          error instanceof CommandRevision.OutdatedException outdated
              ? outdated.currentRevision
              : null);
    }
  }
}
