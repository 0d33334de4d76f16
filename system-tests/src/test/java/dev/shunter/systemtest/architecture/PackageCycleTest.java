package dev.shunter.systemtest.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Forbids cycles of imports between packages. A package may use its subpackages, and they may use
 * it.
 */
class PackageCycleTest {
  private static final Pattern PACKAGE =
      Pattern.compile("(?m)^(?:package|import(?: static)?) dev\\.shunter\\.([a-z0-9.]+)[.;]");

  /** The dependencies that close the remaining cycles. Remove entries; add none. */
  private static final Set<String> EXEMPT_DEPENDENCIES =
      Set.of(
          "bench.answer -> bench.load",
          "bench.report -> bench.load",
          "bench.trino -> bench.placement",
          "core.plan -> core.connector",
          "server.system -> server.activity",
          "server.system -> server.monitoring");

  @Test
  void packagesFormNoCycle() throws Exception {
    MutableGraph<String> graph = GraphBuilder.directed().build();
    for (String module : ModuleDependencyTest.listModules()) {
      try (Stream<Path> files =
          Files.walk(Path.of(System.getProperty("shunter.home"), module, "src"))) {
        for (Path file :
            files
                .filter(path -> path.toString().matches(".*/src/main/java/dev/.*\\.java"))
                .toList()) {
          List<String> packages =
              PACKAGE
                  .matcher(Files.readString(file))
                  .results()
                  .map(match -> match.group(1))
                  .toList();
          packages.stream()
              .filter(target -> isChecked(packages.getFirst(), target))
              .forEach(target -> graph.putEdge(packages.getFirst(), target));
        }
      }
    }
    assertThat(graph.hasEdgeConnecting("sql.binder", "core.type")).isTrue();
    assertThat(graph.edges())
        .filteredOn(edge -> Graphs.reachableNodes(graph, edge.target()).contains(edge.source()))
        .isEmpty();
  }

  private static boolean isChecked(String source, String target) {
    return !(target + ".").startsWith(source + ".")
        && !source.startsWith(target + ".")
        && !EXEMPT_DEPENDENCIES.contains(source + " -> " + target);
  }
}
