package dev.shunter.systemtest.clients;

import static dev.shunter.systemtest.clients.Manual.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.support.LocalFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of README.md from the archive. {@link ManualCommandsTest} runs its server
 * command, and bin/test needs a checkout.
 */
class ReadmeCommandsTest {
  @TempDir Path directory;

  @Test
  void runsTheDemoAndTheQueryOnASandbox() throws Exception {
    List<String> commands =
        Files.readAllLines(LocalFiles.getHomeDirectory().resolve("README.md")).stream()
            .filter(line -> line.startsWith("    bin/"))
            .map(line -> line.replaceAll("#.*", "").strip())
            .toList();
    assertThat(commands)
        .hasSize(4)
        .contains("bin/test", "bin/shunter server --config shunter.yaml");
    Path root = Manual.unpackArchive(directory);

    assertThat(runScript(root, commands.getFirst())).contains("No query failed");

    try {
      // The default ports may be in use.
      String output = runScript(root, commands.get(2) + " --port 0");
      Matcher url = Pattern.compile("postgresql://[^\\s\"']+").matcher(output);
      assertThat(url.find()).as(output).isTrue();
      assertThat(
              ClientPrograms.runPsql(url.group(), Manual.readBlocks("README.md", "sql").getFirst()))
          .containsPattern("Placement: .*warehouse\\(shipments");
    } finally {
      runScript(root, "bin/shunter sandbox down --dir .sandbox");
    }
  }
}
