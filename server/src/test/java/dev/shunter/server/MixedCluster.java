package dev.shunter.server;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.ModelMachine;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.testing.ReservedPorts;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/** A planner, and a member without a server that reads only the model formats of 98c91eca. */
public final class MixedCluster implements AutoCloseable {
  public final ClusterNode<?> earlier;
  public final TestNode current;

  public MixedCluster(Path directory) throws Exception {
    List<Member> members =
        List.of(
            new Member("current", "127.0.0.1", ReservedPorts.reservePort()),
            new Member("earlier", "127.0.0.1", ReservedPorts.reservePort()));
    ClusterOptions options =
        new ClusterOptions("earlier", directory.resolve("earlier"), members, null);
    String keys =
        "node: {name: current}\ncluster: {members: [{name: current, host: 127.0.0.1, port: %d}, {name: earlier, host: 127.0.0.1, port: %d}]}\n"
            .formatted(members.getFirst().port(), members.getLast().port());
    ModelAdapter adapter = new ModelAdapter();
    ModelMachine<?> earlierAdapter =
        Reflection.newProxy(
            ModelMachine.class,
            (_, method, arguments) ->
                method.getName().equals("getNewestFormat") ? 3 : method.invoke(adapter, arguments));
    earlier = new ReplicatedNode<>(options, earlierAdapter);
    current =
        new TestNode(
            directory.resolve("current"), keys + TestNode.BASE_CONFIGURATION, new MemoryBackend());
  }

  /**
   * Returns the definitions that {@link #earlier} has. Unlike the real release, it declares the
   * newest protocol, so this omits the revisions that a leader then stores in the background.
   */
  public Collection<byte[]> listEarlierDefinitions() {
    return Maps.filterKeys(
            earlier.getDefinitionStore().getDefinitions().values(),
            key -> !key.contains("table revisions"))
        .values();
  }

  @Override
  public void close() throws Exception {
    try (earlier) {
      current.close();
    }
  }
}
