package dev.shunter.cluster.admin;

import dev.shunter.cluster.Definitions;
import dev.shunter.cluster.admin.AdminRequest.CheckedRequest;
import dev.shunter.cluster.protocol.Message.Status;
import dev.shunter.cluster.protocol.ReplicaStatus;
import dev.shunter.cluster.runtime.Supervisor;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.storage.Frames;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the definitions that are lost when the nodes of related clusters move to this one. */
final class DefinitionComparison {
  private static final String SERVICE = "cluster.checksums";
  private static final Codec<Checksums> CODEC = new Codec<>(Checksums.class);
  private static final Codec<History> HISTORY_CODEC = new Codec<>(History.class);

  private final Supervisor<?> supervisor;

  /**
   * The definitions at the end of a node's log.
   *
   * @param changedKeys see {@link Definitions#findKeysChangedAfter}; null from c60665fa
   */
  record Checksums(
      long revision, Map<String, Integer> checksumsByKey, @Nullable Set<String> changedKeys) {}

  /** The revisions of the asking node. A node of c60665fa sends no bytes. */
  record History(Set<Long> revisions) {}

  DefinitionComparison(Supervisor<?> supervisor) {
    this.supervisor = supervisor;
    supervisor.getCalls().registerService(SERVICE, supervisor.getExecutor(), this::handleRequest);
  }

  /** A node that has restarted without a majority has not applied all confirmed entries. */
  private byte[] handleRequest(byte[] payload) throws IOException {
    Definitions definitions =
        supervisor.getIncarnation().getRaftLog().computeFinalState().control().definitions();
    Set<Long> sharedRevisions =
        payload.length == 0 ? Set.of() : HISTORY_CODEC.decode(payload).revisions();
    return CODEC.encode(
        new Checksums(
            definitions.getRevision(),
            computeChecksums(definitions),
            definitions.findKeysChangedAfter(sharedRevisions::contains)));
  }

  /**
   * Adds to {@code differingKeys} those that the clusters of {@code heartbeats} may have changed
   * since they separated from this one, and in which they differ from it.
   *
   * @throws IOException if {@code request} does not accept such a key, or has protected prefixes
   *     and a cluster does not answer
   */
  void checkDifferences(
      Map<String, Status> heartbeats, CheckedRequest request, SortedSet<String> differingKeys)
      throws IOException {
    Set<String> protectedPrefixes = getProtectedPrefixes(request);
    Definitions definitions = getDefinitions();
    Map<String, Integer> local = computeChecksums(definitions);
    byte[] history = HISTORY_CODEC.encode(new History(Set.copyOf(definitions.revisions())));
    for (String name : listLatestNodes(heartbeats)) {
      Checksums other;
      try {
        other =
            CODEC.decode(
                supervisor
                    .getCalls()
                    .callService(name, SERVICE, history, Supervisor.CHANGE_TIMEOUT));
      } catch (IOException e) {
        if (protectedPrefixes.isEmpty()) {
          continue;
        }
        throw new IOException(
            "cannot compare the accounts with those of node %s, which may run an earlier release; --discard-account-changes omits that: %s"
                .formatted(name, e.getMessage()),
            e);
      }
      // A node that has just moved has no definitions, although its last heartbeat had a log.
      if (other.revision() != Definitions.EMPTY.getRevision()
          && !definitions.revisions().contains(other.revision())) {
        Set<String> keys = new TreeSet<>(local.keySet());
        keys.addAll(other.checksumsByKey().keySet());
        keys.removeIf(key -> Objects.equals(local.get(key), other.checksumsByKey().get(key)));
        if (other.changedKeys() instanceof Set<String> changedKeys) {
          keys.retainAll(changedKeys);
        }
        differingKeys.addAll(keys);
      }
    }
    if (differingKeys.stream()
        .filter(local::containsKey)
        .anyMatch(key -> protectedPrefixes.stream().anyMatch(key::startsWith))) {
      throw new RefusedException(
          "the other cluster may have revoked rights that this one still grants; pass --discard-account-changes, and then repeat the revocations");
    }
    // The response to the request that moves the nodes can be lost.
    if (request.reportedKeys() instanceof Set<String> reportedKeys
        && !reportedKeys.containsAll(differingKeys)) {
      throw new RefusedException("the other cluster has changes that were not yet reported");
    }
  }

  /**
   * Refuses a {@code request} with protected prefixes if only a silent rival may hold a confirmed
   * change.
   */
  static void requireComparableRivals(ReplicaStatus status, CheckedRequest request)
      throws RefusedException {
    Set<String> silentNames = new TreeSet<>(status.view().rivalNames());
    silentNames.removeAll(status.foreignHeartbeats().keySet());
    silentNames.removeAll(status.heartbeats().keySet());
    if (!silentNames.isEmpty()
        && !getProtectedPrefixes(request).isEmpty()
        && status.foreignHeartbeats().values().stream().noneMatch(Status::hasMajority)) {
      throw new RefusedException(
          "cannot compare the accounts with those of %s, which may have revoked rights; start the other cluster, or pass --discard-account-changes and repeat its revocations"
              .formatted(String.join(", ", silentNames)));
    }
  }

  private static Set<String> getProtectedPrefixes(CheckedRequest request) {
    return Objects.requireNonNullElse(request.protectedPrefixes(), Set.of());
  }

  /** Returns, per cluster, the node with the longest log. */
  private static Set<String> listLatestNodes(Map<String, Status> heartbeats) {
    Comparator<Map.Entry<String, Status>> order =
        Comparator.comparing(node -> node.getValue().raft().lastEntry());
    return heartbeats.entrySet().stream()
        .filter(node -> !node.getValue().raft().isLogEmpty())
        .collect(
            Collectors.toMap(
                node -> node.getValue().getClusterId(), node -> node, BinaryOperator.maxBy(order)))
        .values()
        .stream()
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static Map<String, Integer> computeChecksums(Definitions definitions) {
    Map<String, Integer> checksums = new HashMap<>();
    definitions.values().forEach((key, value) -> checksums.put(key, Frames.computeChecksum(value)));
    return checksums;
  }

  private Definitions getDefinitions() {
    return supervisor.getIncarnation().getRaftLog().getAppliedState().control().definitions();
  }
}
