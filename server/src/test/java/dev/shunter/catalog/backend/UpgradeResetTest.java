package dev.shunter.catalog.backend;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.shunter.access.reload.LiveConfiguration;
import dev.shunter.catalog.store.CatalogStore;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.Protocol;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.configuration.ConfigurationLoader;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.ConnectorFactory;
import dev.shunter.core.connector.PrimaryTrackingConnector;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.pgcatalog.SystemConnector;
import dev.shunter.pgcatalog.SystemFunctions;
import dev.shunter.server.MemoryBackend;
import dev.shunter.server.TestNode;
import dev.shunter.server.store.InMemoryDefinitionStore;
import dev.shunter.testing.ReservedPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** OPS1045. Two upgraded planners, and a member that does not know their call. */
final class UpgradeResetTest {
  @TempDir Path directory;
  private final InMemoryDefinitionStore store = new InMemoryDefinitionStore();
  private final List<String> resets = new CopyOnWriteArrayList<>();
  private final List<ClusterNode<?>> nodes = new ArrayList<>();
  private final List<BackendRegistry> registries = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    registries.forEach(BackendRegistry::close);
    nodes.parallelStream().forEach(ClusterNode::close);
  }

  @Test
  void repeatsTheResetOnPeersOnlyWhileTheRecordIsNotShared() throws Exception {
    List<Member> members = new ArrayList<>();
    for (String name : List.of("first", "second", "earlier")) {
      members.add(new Member(name, "127.0.0.1", ReservedPorts.reservePort()));
    }
    for (Member member : members) {
      var options =
          new ClusterOptions(member.name(), directory.resolve(member.name()), members, null);
      nodes.add(new ReplicatedNode<>(options, new ModelAdapter()));
    }
    for (ClusterNode<?> node : nodes) {
      assertThat(node.waitUntilReady(Duration.ofSeconds(120))).isTrue();
    }
    TestNode.waitUntil(() -> assertThat(nodes.getFirst().listReachablePeers()).hasSize(2));
    PrimaryResets first = createResets("first", nodes.get(0));
    createResets("second", nodes.get(1));
    List<String> warnings = new ArrayList<>();

    store.protocol = Protocol.VIEWS;
    assertThat(first.resetPrimary("shop", warnings::add)).isEqualTo("primary:5432");
    store.protocol = Protocol.CATALOG;
    first.resetPrimary("shop", warnings::add);

    assertThat(resets)
        .containsExactly("first resets", "second accepts primary:5432", "first resets");
    assertThat(warnings).singleElement().asString().startsWith("node earlier ");
  }

  private PrimaryResets createResets(String name, ClusterNode<?> node) throws IOException {
    Path file =
        Files.writeString(directory.resolve("shunter.yaml"), "backends: {shop: {type: tracking}}");
    var loader = new ConfigurationLoader(file, List.of(new TrackingBackend(name, resets)));
    var registry =
        new BackendRegistry(
            new SystemConnector(),
            SystemFunctions.createRegistry(),
            new ClusterState(() -> true, () -> true, _ -> Collections.emptySortedSet()),
            new CatalogStore(store));
    registries.add(registry);
    registry.applyConfiguration(
        new LiveConfiguration(loader).getConfiguration().backends(), List.of());
    ClusterNode<?> cluster =
        Reflection.newProxy(
            ClusterNode.class,
            (_, method, arguments) ->
                method.getName().equals("getDefinitionStore")
                    ? store
                    : method.invoke(node, arguments));
    return new PrimaryResets(cluster, name, registry);
  }

  /** A {@link MemoryBackend} whose connectors add their resets to {@code resets}. */
  private record TrackingBackend(String nodeName, List<String> resets)
      implements ConnectorFactory<MemoryBackend.Keys> {
    @Override
    public String getType() {
      return "tracking";
    }

    @Override
    public Class<MemoryBackend.Keys> getConfigurationClass() {
      return MemoryBackend.Keys.class;
    }

    @Override
    public Connector createConnector(String backendName, MemoryBackend.Keys keys) {
      Connector delegate = new MemoryBackend().createConnector(backendName, keys);
      return Reflection.newProxy(
          PrimaryTrackingConnector.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "setPrimaryStore" -> null;
                case "resetPrimary" -> recordReset("resets");
                case "repeatReset" -> recordReset("accepts " + arguments[0]);
                default -> method.invoke(delegate, arguments);
              });
    }

    private String recordReset(String description) {
      resets.add(nodeName + " " + description);
      return "primary:5432";
    }
  }
}
