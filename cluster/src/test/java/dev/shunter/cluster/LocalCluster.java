package dev.shunter.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.admin.Backups;
import dev.shunter.cluster.admin.ClusterAdmin;
import dev.shunter.cluster.node.NodeHeartbeats;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.ratis.util.FileUtils;

/** Nodes in this process, with real sockets and files. Remembers every acknowledged record. */
final class LocalCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;
  private final List<Member> members = new ArrayList<>();
  private final Map<Integer, ClusterNode<SortedMap<Long, Integer>>> nodes =
      new ConcurrentHashMap<>();
  private final Map<Long, String> acknowledgedRecords = new ConcurrentHashMap<>();
  private final Map<Link, LinkProxy> proxies = new HashMap<>();
  private final Map<Long, Integer> modelSizes = new ConcurrentHashMap<>();
  private final AtomicLong nextRecord = new AtomicLong();
  private final AtomicLong highestVersion = new AtomicLong();
  private volatile int recordSize = Long.BYTES;

  private record Link(int source, int target) {}

  LocalCluster(Path directory, int memberCount) throws IOException {
    this.directory = directory;
    for (int index = 0; index < memberCount; index++) {
      configureMember();
    }
  }

  /** Adds a member to the configuration of the nodes that start from now on. */
  Member configureMember() throws IOException {
    members.add(new Member("node" + members.size(), "127.0.0.1", ReservedPorts.reservePort()));
    return members.getLast();
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - deadlineNanos).as("timeout until " + description).isNegative();
      Thread.sleep(20);
    }
  }

  List<Member> getMembers() {
    return members;
  }

  Path getDataDirectory(int index) {
    return directory.resolve("node" + index);
  }

  ClusterNode<SortedMap<Long, Integer>> getNode(int index) {
    return nodes.get(index);
  }

  /** Makes {@link #partitionNodes} possible. Must precede the start of the nodes. */
  void createProxies() throws IOException {
    for (int source = 0; source < members.size(); source++) {
      for (int target = 0; target < members.size(); target++) {
        if (source != target) {
          proxies.put(new Link(source, target), new LinkProxy(members.get(target).port()));
        }
      }
    }
  }

  /** Cuts these nodes off from the others, and ends any other partition. */
  void partitionNodes(Set<Integer> side) throws IOException {
    for (var proxy : proxies.entrySet()) {
      proxy
          .getValue()
          .setCut(side.contains(proxy.getKey().source()) != side.contains(proxy.getKey().target()));
    }
  }

  /** Returns the proxies of the connections that either node dials to the other. */
  List<LinkProxy> getProxies(int first, int second) {
    return List.of(proxies.get(new Link(first, second)), proxies.get(new Link(second, first)));
  }

  void cutLink(int first, int second) throws IOException {
    for (LinkProxy proxy : getProxies(first, second)) {
      proxy.setCut(true);
    }
  }

  /** Delays everything that {@code sender} sends to {@code recipient}, or ends that delay. */
  void setDirectionHeld(int sender, int recipient, boolean shouldHold) {
    proxies.get(new Link(sender, recipient)).setOutboundHeld(shouldHold);
    proxies.get(new Link(recipient, sender)).setInboundHeld(shouldHold);
  }

  void repairLinks() throws IOException {
    partitionNodes(Set.of());
    proxies.keySet().forEach(link -> setDirectionHeld(link.source(), link.target(), false));
  }

  void startNode(int index) throws IOException {
    startNode(index, new CountingMachine());
  }

  void startNode(int index, CountingMachine machine) throws IOException {
    startNode(index, machine, Set.of());
  }

  /** The node's configuration omits {@code unlistedNames}. */
  void startNode(int index, CountingMachine machine, Set<String> unlistedNames) throws IOException {
    List<Member> configured = new ArrayList<>(members);
    proxies.forEach(
        (link, proxy) -> {
          if (link.source() == index) {
            configured.set(
                link.target(), new Member("node" + link.target(), "127.0.0.1", proxy.getPort()));
          }
        });
    configured.removeIf(member -> unlistedNames.contains(member.name()));
    nodes.put(
        index,
        new ReplicatedNode<>(
            new ClusterOptions("node" + index, getDataDirectory(index), configured, null),
            machine));
  }

  ClusterAdmin connectAdmin() throws IOException {
    return new ClusterAdmin(members, null, TIMEOUT);
  }

  void wipeDisk(int index) throws IOException {
    FileUtils.deleteFully(getDataDirectory(index));
  }

  void backUpDisk(int index) throws IOException {
    replaceDirectory(getDataDirectory(index), directory.resolve("backup" + index));
  }

  void restoreDisk(int index) throws IOException {
    replaceDirectory(directory.resolve("backup" + index), getDataDirectory(index));
  }

  void restoreBackup(int index, Path file, long aboveVersion) throws IOException {
    var options = new ClusterOptions("node" + index, getDataDirectory(index), members, null);
    Backups.restoreBackup(file, options, new CountingMachine(), aboveVersion);
  }

  static void replaceDirectory(Path source, Path target) throws IOException {
    FileUtils.deleteFully(target);
    try (var paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  /** Waits until the node refuses statements with a message that contains {@code expectedText}. */
  void waitForRefusal(int index, String expectedText) throws InterruptedException {
    waitUntil(
        "node%d reports: %s".formatted(index, expectedText),
        () -> {
          try {
            getNode(index).beginStatement();
            return false;
          } catch (NoQuorumException e) {
            return e.getMessage().contains(expectedText);
          }
        });
  }

  /**
   * CORE995. Waits until the node's latest heartbeat from each reachable member has {@code state}.
   */
  void waitForHeartbeats(int index, MemberStatus.State state) throws InterruptedException {
    waitUntil(
        "the heartbeats at node%d report %s".formatted(index, state),
        () -> NodeHeartbeats.listStates(getNode(index)).stream().allMatch(state::equals));
  }

  void startAndWait(int... indexes) throws IOException, InterruptedException {
    for (int index : indexes) {
      startNode(index);
    }
    for (var node : nodes.values()) {
      assertThat(node.waitUntilReady(TIMEOUT)).as(() -> "ready: " + node.getMembers()).isTrue();
    }
  }

  /** Stores one definition, which is confirmed on return. */
  static void storeDefinition(ClusterNode<?> node, String key, int byteCount) {
    node.beginStatement().finish();
    DefinitionStore store = node.getDefinitionStore();
    byte[] value = new byte[byteCount];
    Arrays.fill(value, (byte) 1);
    assertThat(store.changeDefinitions(store.getDefinitions().getRevision(), Map.of(key, value)))
        .isTrue();
  }

  static Set<String> readDefinitionKeys(ClusterNode<?> node) {
    node.beginStatement().finish();
    return node.getDefinitionStore().getDefinitions().values().keySet();
  }

  /** Returns the files below {@code root} whose names match {@code regex}, in order. */
  static List<Path> findFiles(Path root, String regex) throws IOException {
    try (var paths = Files.walk(root)) {
      return paths.filter(path -> path.getFileName().toString().matches(regex)).sorted().toList();
    }
  }

  void stopNode(int index) {
    nodes.remove(index).close();
  }

  int findLeader() throws InterruptedException {
    var leader = new AtomicLong();
    waitUntil(
        "a leader exists",
        () -> {
          List<MemberStatus> statuses = nodes.values().iterator().next().getMembers();
          leader.set(-1);
          statuses.stream()
              .filter(MemberStatus::isLeader)
              .forEach(status -> leader.set(members.indexOf(status.member())));
          return leader.get() >= 0;
        });
    return (int) leader.get();
  }

  /** Pads the records that are committed from now on to {@code byteCount}. */
  void setRecordSize(int byteCount) {
    recordSize = byteCount;
  }

  /** Commits records one at a time, and checks that no version is below an earlier result's. */
  void commitRecords(int index, int recordCount) {
    for (int count = 0; count < recordCount; count++) {
      commitRecord(getNode(index));
    }
  }

  /** Returns false if the node is down or refuses. */
  boolean tryCommitRecord(int index) {
    var node = getNode(index);
    if (node == null) {
      return false;
    }
    try {
      commitRecord(node);
      return true;
    } catch (NoQuorumException _) {
      return false;
    }
  }

  private void commitRecord(ClusterNode<SortedMap<Long, Integer>> node) {
    long record = nextRecord.getAndIncrement();
    long minimumVersion = highestVersion.get();
    var result =
        node.beginStatement()
            .commit(Arrays.copyOf(CountingMachine.encodeRecord(record), recordSize));
    assertThat(result.model().version()).isGreaterThanOrEqualTo(minimumVersion);
    highestVersion.accumulateAndGet(result.model().version(), Math::max);
    acknowledgedRecords.put(record, result.recordId());
    int modelSize = result.model().model().size();
    assertThat(modelSizes.computeIfAbsent(result.model().version(), _ -> modelSize))
        .as("records in version " + result.model().version())
        .isEqualTo(modelSize);
  }

  int countAcknowledgedRecords() {
    return acknowledgedRecords.size();
  }

  long countConfirmedRecords(int index) {
    return acknowledgedRecords.values().stream()
        .filter(recordId -> getNode(index).findRecordVersion(recordId).isPresent())
        .count();
  }

  /** Waits until every running node's model includes each acknowledged record exactly once. */
  void assertRecordsTrainedOnce() throws InterruptedException {
    for (var node : nodes.values()) {
      waitUntil(
          "every record is trained",
          () ->
              acknowledgedRecords.values().stream()
                  .allMatch(recordId -> node.findRecordVersion(recordId).isPresent()));
      SortedMap<Long, Integer> model = node.getCurrentModel().model();
      assertThat(model.keySet().containsAll(acknowledgedRecords.keySet())).isTrue();
      assertThat(model.values()).containsOnly(1);
    }
  }

  @Override
  public void close() throws IOException {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.keySet().forEach(index -> executor.execute(() -> stopNode(index)));
    }
    for (LinkProxy proxy : proxies.values()) {
      proxy.close();
    }
  }
}
