package dev.shunter.cluster.admin;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus;
import dev.shunter.cluster.MemberStatus.State;
import dev.shunter.cluster.TlsFiles;
import dev.shunter.cluster.admin.AdminRequest.AddMember;
import dev.shunter.cluster.admin.AdminRequest.AdmitNode;
import dev.shunter.cluster.admin.AdminRequest.Describe;
import dev.shunter.cluster.admin.AdminRequest.Drain;
import dev.shunter.cluster.admin.AdminRequest.ForceRecovery;
import dev.shunter.cluster.admin.AdminRequest.ForgetMember;
import dev.shunter.cluster.admin.AdminRequest.KeepCluster;
import dev.shunter.cluster.admin.AdminRequest.PauseExploration;
import dev.shunter.cluster.admin.AdminRequest.RemoveMember;
import dev.shunter.cluster.admin.AdminRequest.RepublishModel;
import dev.shunter.cluster.storage.ModelHistory.SavedModel;
import dev.shunter.cluster.transport.Calls;
import dev.shunter.cluster.transport.Client;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An operator's connection to a cluster. Each operation retries until it succeeds or times out. */
public final class ClusterAdmin implements AutoCloseable {
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  /** Exceeds the time in which a member detects a broken connection and dials again. */
  private static final Duration RECONNECTION_TIMEOUT = Duration.ofSeconds(10);

  private final List<Member> contacts;
  private final Duration timeout;
  private final Client client;

  private enum Condition {
    REFUSING_WITHOUT_LEADER,
    REFUSING,
    SERVING_WITHOUT_LEADER,
    SERVING
  }

  /**
   * Guards a command that moves nodes of a related cluster, whose definitions are then dropped.
   *
   * @param protectedPrefixes the command is refused if the other cluster may have changed or
   *     removed a definition whose key has one of them
   * @param differenceListener receives the keys of the dropped changes, before any node moves
   */
  public record DefinitionCheck(
      Set<String> protectedPrefixes, Consumer<List<String>> differenceListener) {
    static final DefinitionCheck NONE = new DefinitionCheck(Set.of(), _ -> {});
  }

  private interface Attempt<T> {
    T run() throws IOException;
  }

  /** Any one of {@code contacts} suffices to find the other members. */
  public ClusterAdmin(List<Member> contacts, @Nullable TlsFiles tls, Duration timeout)
      throws IOException {
    this.contacts = List.copyOf(contacts);
    this.timeout = timeout;
    client = new Client(tls);
  }

  public List<MemberStatus> listMembers() throws IOException {
    return retryAttempt(this::describeCluster);
  }

  /** Adds a running node, whatever definitions it has from a related cluster. */
  public void addMember(Member member) throws IOException {
    addMember(member, DefinitionCheck.NONE);
  }

  /** Adds a running node, and returns once it is ready. */
  public void addMember(Member member, DefinitionCheck check) throws IOException {
    Set<String> reportedKeys = new TreeSet<>();
    runCheckedRequest(
        check,
        reportedKeys,
        () -> {
          requestAdmission(member);
          var request = new AddMember(member, check.protectedPrefixes(), reportedKeys);
          return waitForResponse(startCall(findLeader(describeCluster()), request, timeout));
        });
    retryAttempt(
        () -> {
          requestAdmission(member);
          State state =
              findMember(describeCluster(), member.name())
                  .map(MemberStatus::state)
                  .orElse(State.UNREACHABLE);
          if (!state.acceptsClients()) {
            throw new IOException("node %s was added, but is %s".formatted(member.name(), state));
          }
          return state;
        });
  }

  /** Repeats {@code attempt}, which sends {@code reportedKeys}, until those are complete. */
  private void runCheckedRequest(
      DefinitionCheck check, Set<String> reportedKeys, Attempt<AdminResponse> attempt)
      throws IOException {
    AdminResponse response;
    List<String> newKeys;
    do {
      response = retryAttempt(attempt);
      newKeys =
          response.differingKeys().stream().filter(key -> !reportedKeys.contains(key)).toList();
      check.differenceListener().accept(newKeys);
    } while (reportedKeys.addAll(newKeys) && response.refusal() != null);
    checkRefusal(response);
  }

  /** Ignores a failure, since earlier releases lack this request. The caller repeats it. */
  private void requestAdmission(Member member) {
    var _ = startCall(member, new AdmitNode(), DESCRIBE_TIMEOUT);
  }

  /** Removes a member, after draining it if it is reachable. */
  public void removeMember(String name) throws IOException {
    State state = requireMember(listMembers(), name).state();
    callLeader(new RemoveMember(name, true));
    if (state != State.UNREACHABLE) {
      drainMember(name);
    }
    callLeader(new RemoveMember(name, false));
    // A follower applies the change later than the leader that confirmed it.
    retryAttempt(
        () -> {
          if (findMember(describeCluster(), name).isPresent()) {
            throw new IOException(
                "node %s was removed, but a member still lists it".formatted(name));
          }
          return name;
        });
  }

  /** Lets the members delete the observations that they keep for the removed node {@code name}. */
  public void forgetMember(String name) throws IOException {
    requireCurrentRelease(retryAttempt(() -> findLeader(describeCluster())));
    callLeader(new ForgetMember(name));
  }

  /** Asks the leader of {@code members} once for the names that await {@link #forgetMember}. */
  public Set<String> listLostNames(List<MemberStatus> members) throws IOException {
    return new TreeSet<>(describeNode(findLeader(members)).lostNames());
  }

  /**
   * Returns the pairs of members that have no direct link throughout {@link #RECONNECTION_TIMEOUT},
   * or none if the leader of {@code members} does not respond. Returns once no such pair is left.
   */
  public List<String> listFailedLinks(List<MemberStatus> members) {
    try {
      Member leader = findLeader(members);
      List<String> links = new ArrayList<>(describeNode(leader).failedLinks());
      long deadlineNanos = System.nanoTime() + RECONNECTION_TIMEOUT.toNanos();
      while (!links.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
        waitBeforeRetry();
        links.retainAll(describeNode(leader).failedLinks());
      }
      return links;
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Asks once for the members of the clusters that conflict with that of {@code members}. */
  public List<MemberStatus> listRivalMembers(List<MemberStatus> members) throws IOException {
    List<MemberStatus> rivals = new ArrayList<>();
    for (Member rival : describeNode(findLeader(members)).rivalMembers()) {
      if (findMember(rivals, rival.name()).isEmpty()) {
        try {
          rivals.addAll(describeNode(resolveContact(rival)).members());
        } catch (IOException _) {
          // Another member of its cluster lists it.
        }
      }
    }
    return rivals;
  }

  public void replaceMember(String name, Member replacement) throws IOException {
    replaceMember(name, replacement, DefinitionCheck.NONE);
  }

  /** Removes a failed member first, so that the majority never depends on the new one. */
  public void replaceMember(String name, Member replacement, DefinitionCheck check)
      throws IOException {
    List<MemberStatus> members = listMembers();
    // An earlier command may have removed the failed member, and then failed to add the new one.
    if (findMember(members, name).isEmpty()
        && retryAttempt(() -> listLostNames(describeCluster())).contains(name)) {
      addMember(replacement, check);
      return;
    }
    State state = requireMember(members, name).state();
    if (name.equals(replacement.name())) {
      addMember(replacement, check);
    } else if (state == State.UNREACHABLE
        || callLeader(new Describe(true, true)).unavailableNames().contains(name)) {
      removeMember(name);
      try {
        addMember(replacement, check);
      } catch (IOException e) {
        throw new IOException(
            "node %s was removed, but %s is no ready member: %s"
                .formatted(name, replacement.name(), e.getMessage()),
            e);
      }
    } else {
      addMember(replacement, check);
      removeMember(name);
    }
  }

  /**
   * Returns once the member has no clients, and does not lead if a ready member could. It keeps
   * replicating until it is stopped.
   */
  public void drainMember(String name) throws IOException {
    Member member = resolveContact(requireMember(listMembers(), name).member());
    retryAttempt(
        () -> {
          List<MemberStatus> members =
              waitForResponse(startCall(member, new Drain(), timeout)).members();
          MemberStatus status = requireMember(members, name);
          if (status.state().acceptsClients()) {
            throw new IOException("node %s still reports that it is ready".formatted(name));
          }
          if (status.isLeader()
              && members.stream().anyMatch(other -> other.state() == State.READY)) {
            throw new IOException(
                "node %s has no clients, but is still the leader".formatted(name));
          }
          return status;
        });
  }

  /**
   * Continues without {@code lostNames}, which must be all unreachable members, and returns once
   * the others are ready. What only the lost members held is missing until they return.
   */
  public void forceRecovery(Set<String> lostNames, long aboveVersion) throws IOException {
    Member contact =
        retryAttempt(() -> describeCluster(lostNames)).stream()
            .filter(status -> status.state() != State.UNREACHABLE)
            .findFirst()
            .orElseThrow(() -> new IOException("no member is reachable"))
            .member();
    Member address = resolveContact(contact);
    requireCurrentRelease(address);
    checkRefusal(
        waitForResponse(startCall(address, new ForceRecovery(lostNames, aboveVersion), timeout)));
    waitForMembers(
        address, State::acceptsClients, "the recovery has begun, but not all members are ready");
  }

  /** Keeps the cluster of node {@code name}, whatever definitions the other one has. */
  public void keepCluster(String name) throws IOException {
    keepCluster(name, DefinitionCheck.NONE);
  }

  /**
   * Ends a conflict in favor of the cluster of node {@code name}. The reachable nodes of the other
   * cluster move their Raft state aside.
   */
  public void keepCluster(String name, DefinitionCheck check) throws IOException {
    Member contact =
        contacts.stream()
            .filter(member -> member.name().equals(name))
            .findAny()
            .orElseThrow(
                () ->
                    new IOException(
                        "%s is not in cluster.members of this configuration".formatted(name)));
    requireCurrentRelease(contact);
    Set<String> reportedKeys = new TreeSet<>();
    runCheckedRequest(
        check,
        reportedKeys,
        () -> {
          AdminResponse description = describeNode(contact);
          if (description.isClusterDropped()) {
            throw new RefusedException(
                "an earlier \"cluster keep\" has dropped the cluster of node %s, and moved the node to the other one"
                    .formatted(name));
          }
          List<MemberStatus> members = description.members();
          // The cluster of an interrupted recovery has no leader.
          boolean isRecovering =
              members.stream()
                  .map(MemberStatus::state)
                  .allMatch(state -> state == State.RECOVERING || state == State.UNREACHABLE);
          return waitForResponse(
              startCall(
                  isRecovering ? contact : findLeader(members),
                  new KeepCluster(check.protectedPrefixes(), reportedKeys),
                  timeout));
        });
    waitForMembers(
        contact,
        state -> state.acceptsClients() || state == State.UNREACHABLE,
        "the cluster was kept, but not all of its running members are ready");
  }

  private void waitForMembers(Member contact, Predicate<State> condition, String failure)
      throws IOException {
    retryAttempt(
        () -> {
          List<MemberStatus> members = describeNode(contact).members();
          if (members.stream().noneMatch(MemberStatus::isLeader)
              || !members.stream().map(MemberStatus::state).allMatch(condition)) {
            throw new IOException(failure);
          }
          return members;
        });
  }

  private void requireCurrentRelease(Member contact) throws IOException {
    if (retryAttempt(() -> describeNode(contact)).readableFormats() == null) {
      throw new IOException(
          "node %s runs an earlier release; upgrade it first".formatted(contact.name()));
    }
  }

  /**
   * Returns the encoded state of the cluster, with every change that was confirmed before the call.
   */
  public byte[] readBackup() throws IOException {
    requireCurrentRelease(retryAttempt(() -> findLeader(describeCluster())));
    return retryAttempt(
        () -> BackupService.readBackup(client, findLeader(describeCluster()), timeout));
  }

  public void setExplorationPaused(boolean isPaused) throws IOException {
    callLeader(new PauseExploration(isPaused));
  }

  /** Returns the models that {@link #republishModel} accepts. */
  public List<SavedModel> listSavedModels() throws IOException {
    return callLeader(new Describe(false, false)).savedModels();
  }

  /** Publishes the model of an earlier version as a new version. */
  public void republishModel(long version) throws IOException {
    callLeader(new RepublishModel(version));
  }

  /** Returns a member that has itself told this client that it accepts clients. */
  public Member waitForReadyMember() throws IOException {
    return retryAttempt(this::findReadyMember);
  }

  private Member findReadyMember() throws IOException {
    var failure = new IOException("no member is ready");
    for (MemberStatus status : describeCluster()) {
      if (status.state().acceptsClients()) {
        Member member = resolveContact(status.member());
        try {
          if (requireMember(describeNode(member).members(), member.name())
              .state()
              .acceptsClients()) {
            return member;
          }
        } catch (IOException e) {
          failure =
              new IOException(
                  "node %s is ready, but does not respond: %s"
                      .formatted(member.name(), e.getMessage()),
                  e);
        }
      }
    }
    throw failure;
  }

  /** Calls the operator {@code service} of {@code member} once, without a retry. */
  public byte[] callService(Member member, String service, byte[] request) throws IOException {
    return Calls.waitForResult(
        client.startCall(resolveContact(member), Client.qualifyService(service), request, timeout),
        "the request");
  }

  private static Optional<MemberStatus> findMember(List<MemberStatus> members, String name) {
    return members.stream().filter(status -> status.member().name().equals(name)).findAny();
  }

  private static MemberStatus requireMember(List<MemberStatus> members, String name)
      throws IOException {
    List<String> names = members.stream().map(status -> status.member().name()).toList();
    return findMember(members, name)
        .orElseThrow(
            () -> new IOException("%s is not among the members %s".formatted(name, names)));
  }

  /** The configured address wins, as it does on a member. */
  private Member resolveContact(Member member) {
    return contacts.stream()
        .filter(contact -> contact.name().equals(member.name()))
        .findAny()
        .orElse(member);
  }

  private AdminResponse callLeader(AdminRequest request) throws IOException {
    AdminResponse response =
        retryAttempt(
            () -> waitForResponse(startCall(findLeader(describeCluster()), request, timeout)));
    checkRefusal(response);
    return response;
  }

  private Member findLeader(List<MemberStatus> members) throws IOException {
    return members.stream()
        .filter(MemberStatus::isLeader)
        .findAny()
        .map(leader -> resolveContact(leader.member()))
        .orElseThrow(() -> new IOException("the cluster has no leader"));
  }

  private static void checkRefusal(AdminResponse response) throws IOException {
    if (response.refusal() != null) {
      throw new IOException(response.refusal());
    }
  }

  private List<MemberStatus> describeCluster() throws IOException {
    return describeCluster(Set.of());
  }

  /**
   * Returns the first description of the highest {@link Condition}, since the contacts may belong
   * to several clusters. Those after the first are asked concurrently, so that their timeouts do
   * not add up.
   *
   * @param lostNames contacts that count only if they serve
   */
  private List<MemberStatus> describeCluster(Set<String> lostNames) throws IOException {
    List<MemberStatus> members = List.of();
    List<String> failures = new ArrayList<>();
    Map<Member, CompletableFuture<byte[]>> calls = new HashMap<>();
    for (Member contact : contacts) {
      try {
        List<MemberStatus> described =
            waitForResponse(calls.computeIfAbsent(contact, this::startDescribeCall)).members();
        Condition condition = findCondition(described);
        if (lostNames.contains(contact.name()) && condition != Condition.SERVING) {
          failures.add(contact.name() + " responds, but is named as lost");
        } else if (members.isEmpty() || condition.compareTo(findCondition(members)) > 0) {
          members = described;
        }
      } catch (IOException e) {
        failures.add(
            e.getCause() instanceof TimeoutException
                ? "the request to " + contact.name() + " timed out"
                : e.getMessage());
      }
      if (findCondition(members) == Condition.SERVING) {
        break;
      }
      contacts.forEach(other -> calls.computeIfAbsent(other, this::startDescribeCall));
    }
    if (members.isEmpty()) {
      throw new IOException("no member responds: " + String.join("; ", failures));
    }
    return members;
  }

  private static Condition findCondition(List<MemberStatus> members) {
    boolean hasLeader = members.stream().anyMatch(MemberStatus::isLeader);
    if (members.stream().anyMatch(member -> member.state().acceptsClients())) {
      return hasLeader ? Condition.SERVING : Condition.SERVING_WITHOUT_LEADER;
    }
    return hasLeader ? Condition.REFUSING : Condition.REFUSING_WITHOUT_LEADER;
  }

  private AdminResponse describeNode(Member contact) throws IOException {
    return waitForResponse(startDescribeCall(contact));
  }

  private CompletableFuture<byte[]> startDescribeCall(Member contact) {
    return startCall(contact, new Describe(true, false), DESCRIBE_TIMEOUT);
  }

  private CompletableFuture<byte[]> startCall(Member member, AdminRequest request, Duration limit) {
    return client.startCall(
        member, AdminRequest.SERVICE, AdminRequest.CODEC.encode(request), limit);
  }

  private static AdminResponse waitForResponse(CompletableFuture<byte[]> call) throws IOException {
    return AdminResponse.CODEC.decode(Calls.waitForResult(call, "the request"));
  }

  private <T> T retryAttempt(Attempt<T> attempt) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      try {
        return attempt.run();
      } catch (RefusedException e) {
        throw new IOException(e.getMessage(), e);
      } catch (IOException e) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
      }
      waitBeforeRetry();
    }
  }

  private static void waitBeforeRetry() throws InterruptedIOException {
    try {
      Thread.sleep(RETRY_DELAY);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the operation was interrupted");
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
