package dev.shunter.systemtest.upgrade;

import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import java.nio.file.Path;
import java.util.List;

/** A version of the server that a test runs as a process. */
enum Release {
  /** The latest release, which is built from the git history on first use. */
  PREVIOUS,
  CURRENT;

  private static final String PREVIOUS_COMMIT = "ec65f4c2";
  private static final String BUILD_SCRIPT =
      """
      set -eo pipefail
      [ "$(git -C "$1" rev-parse --is-shallow-repository)" = false ] || git -C "$1" fetch --unshallow
      git -C "$1" archive "$2" | tar --extract --directory "$3"
      cd "$3"
      ./mvnw --quiet --batch-mode --threads 1C -Dmaven.test.skip --projects server --also-make package""";

  /** Returns the command line of {@code bin/shunter}. */
  List<String> createCommand(Object... arguments) {
    return Commands.createCommand(
        "env",
        "SHUNTER_SKIP_BUILD=1",
        "JAVA_HOME=" + System.getProperty("java.home"),
        "SHUNTER_JAVA_OPTIONS=-Xmx768m -XX:TieredStopAtLevel=1",
        (this == CURRENT ? LocalFiles.getHomeDirectory() : buildPrevious()).resolve("bin/shunter"),
        List.of(arguments));
  }

  private static Path buildPrevious() {
    return EngineInstaller.createDefault()
        .installOnce(
            "shunter-" + PREVIOUS_COMMIT,
            target ->
                Commands.runCommand(
                    Commands.createCommand(
                        "env",
                        "JAVA_HOME=" + System.getProperty("java.home"),
                        "bash",
                        "-c",
                        BUILD_SCRIPT,
                        "bash",
                        LocalFiles.getHomeDirectory(),
                        PREVIOUS_COMMIT,
                        LocalFiles.createDirectories(target.toAbsolutePath()))));
  }
}
