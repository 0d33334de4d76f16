package dev.shunter.server;

import dev.shunter.testing.ReservedPorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Starts several {@link TestNode}s as one cluster. */
public final class TestCluster {
  private TestCluster() {}

  /** Returns the nodes in the order of {@code names}, each in that subdirectory. */
  public static List<TestNode> startNodes(Path directory, String configuration, String... names)
      throws Exception {
    List<String> members = new ArrayList<>();
    for (String name : names) {
      members.add(
          "{name: %s, host: 127.0.0.1, port: %d}".formatted(name, ReservedPorts.reservePort()));
    }
    List<Callable<TestNode>> starts = new ArrayList<>();
    for (String name : names) {
      String keys = "node: {name: %s}\ncluster: {members: %s}\n".formatted(name, members);
      starts.add(
          () -> new TestNode(directory.resolve(name), keys + configuration, new MemoryBackend()));
    }
    return startConcurrently(starts);
  }

  /**
   * Starts the stopped nodes of {@link #startNodes} with the files that their directories have now.
   */
  public static List<TestNode> restartNodes(Path directory, String... names) throws Exception {
    List<Callable<TestNode>> starts = new ArrayList<>();
    for (String name : names) {
      String configuration = Files.readString(directory.resolve(name).resolve("shunter.yaml"));
      starts.add(() -> new TestNode(directory.resolve(name), configuration, new MemoryBackend()));
    }
    return startConcurrently(starts);
  }

  private static List<TestNode> startConcurrently(List<Callable<TestNode>> starts)
      throws Exception {
    List<TestNode> nodes = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<TestNode> start : threads.invokeAll(starts)) {
        nodes.add(start.get());
      }
    }
    return nodes;
  }
}
