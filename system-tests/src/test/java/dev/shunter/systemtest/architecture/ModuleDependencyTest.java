package dev.shunter.systemtest.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;

/** The compiler confines a module to its declared dependencies; this test confines those. */
class ModuleDependencyTest {
  private static final Path HOME = Path.of(System.getProperty("shunter.home"));

  static List<String> listModules() throws Exception {
    return selectTexts(HOME, "/project/modules/module");
  }

  @ParameterizedTest
  @MethodSource("listModules")
  void moduleDependsOnlyOnItsLayers(String module) throws Exception {
    List<String> dependencies =
        selectTexts(
            HOME.resolve(module),
            "/project/dependencies/dependency[groupId='dev.shunter' and not(scope='test')]/artifactId");
    assertThat(dependencies)
        .allMatch(artifact -> isAllowed(module, artifact.replace("shunter-", "")));
  }

  private static boolean isAllowed(String module, String dependency) {
    return switch (module) {
      case "core", "cluster" -> false;
      case "planner" -> Set.of("core", "sql", "model", "scheduler").contains(dependency);
      case "executor" -> Set.of("core", "scheduler", "segments").contains(dependency);
      case "configuration" -> Set.of("core", "pgwire", "cluster").contains(dependency);
      case "peers" -> Set.of("core", "pgwire", "cluster", "executor").contains(dependency);
      case "catalog" -> isSharedByServices(dependency);
      case "access" -> isSharedByServices(dependency) || dependency.equals("catalog");
      case "engine" ->
          isSharedByServices(dependency)
              || Set.of("model", "planner", "catalog").contains(dependency);
      case "pg-catalog" ->
          isAllowed("engine", dependency) || Set.of("access", "engine").contains(dependency);
      case "tables" -> isAllowed("pg-catalog", dependency) || dependency.equals("pg-catalog");
      case "connectors/postgresql",
          "connectors/clickhouse",
          "connectors/neo4j",
          "connectors/mysql" ->
          Set.of("core", "connector-sql-common").contains(dependency);
      case "connectors/standin" ->
          Set.of("core", "connector-sql-common", "connector-postgresql").contains(dependency);
      case "server" -> !Set.of("sandbox", "bench").contains(dependency);
      case "sandbox" -> Set.of("core", "pgwire").contains(dependency);
      case "bench" ->
          dependency.equals("sandbox")
              || dependency.equals("core")
              || dependency.startsWith("connector-");
      case "system-tests" -> true;
      default -> dependency.equals("core");
    };
  }

  private static boolean isSharedByServices(String module) {
    return Set.of(
            "core",
            "sql",
            "executor",
            "scheduler",
            "segments",
            "pgwire",
            "cluster",
            "configuration",
            "peers")
        .contains(module);
  }

  private static List<String> selectTexts(Path moduleDirectory, String path) throws Exception {
    Document pom =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(moduleDirectory.resolve("pom.xml").toFile());
    NodeList nodes =
        (NodeList)
            XPathFactory.newInstance().newXPath().evaluate(path, pom, XPathConstants.NODESET);
    List<String> texts = new ArrayList<>();
    for (int index = 0; index < nodes.getLength(); index++) {
      texts.add(nodes.item(index).getTextContent());
    }
    return texts;
  }
}
