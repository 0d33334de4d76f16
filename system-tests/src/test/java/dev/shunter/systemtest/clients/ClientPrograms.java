package dev.shunter.systemtest.clients;

import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Installs and runs the clients that are not written in Java. */
public final class ClientPrograms {
  private static final List<String> PYTHON_PACKAGES =
      List.of(
          "python=3.13",
          "psycopg=3.2.3",
          "psycopg2=2.9.9",
          "sqlalchemy=2.1.4",
          "pandas=2.3.3",
          "pyodbc=5.3.0",
          "psqlodbc=17_00_0002");
  private static final List<String> ADBC_PACKAGES =
      List.of(
          "python=3.10",
          "adbc-driver-postgresql=0.11.0",
          "pyarrow=24.0.0",
          "importlib_resources=7.1.0");
  private static final List<String> NODE_PACKAGES =
      List.of("pg@8.23.1", "pg-cursor@2.22.0", "playwright-core@1.65.2");
  private static final EngineInstaller INSTALLER = EngineInstaller.createDefault();

  private ClientPrograms() {}

  /** Runs a command and returns its output, or fails with it. */
  public static String runProgram(Object... words) {
    return Commands.runCommand(Commands.createCommand(words));
  }

  public static Path getScript(String name) {
    return LocalFiles.getHomeDirectory().resolve("system-tests/src/test/resources/clients/" + name);
  }

  public static String runPsql(String url, String command) {
    return runProgram(
        INSTALLER.installPostgres().resolve("psql"), url, "--no-psqlrc", "--command", command);
  }

  public static String dumpSchema(String url, String... options) {
    Path program = INSTALLER.installPostgres().resolve("pg_dump");
    return runProgram(
        Stream.concat(Stream.of(program, "--schema-only", url), Stream.of(options)).toArray());
  }

  /** Returns the prefix of a conda environment with Python's clients and psqlODBC. */
  public static Path installPythonClients() {
    return installCondaPackages(PYTHON_PACKAGES);
  }

  /** Returns the prefix of a conda environment with ADBC, whose build needs an older Python. */
  public static Path installAdbc() {
    return installCondaPackages(ADBC_PACKAGES);
  }

  private static Path installCondaPackages(List<String> packages) {
    List<String> command =
        List.of("micromamba create --yes --quiet --override-channels".split(" "));
    return INSTALLER.installOnce(
        "python-clients-" + Integer.toHexString(packages.hashCode()),
        target -> runProgram(command, "--channel", "conda-forge", "--prefix", target, packages));
  }

  static String runNodeScript(String name, Object... arguments) {
    List<String> command = List.of("npm install --ignore-scripts --no-audit --no-fund".split(" "));
    Path prefix =
        INSTALLER.installOnce(
            "node-clients-" + Integer.toHexString(NODE_PACKAGES.hashCode()),
            target ->
                runProgram(
                    command, "--prefix", LocalFiles.createDirectories(target), NODE_PACKAGES));
    return runProgram(
        "env",
        "NODE_PATH=" + prefix.resolve("node_modules"),
        "node",
        "--test-reporter=tap",
        getScript(name),
        List.of(arguments));
  }

  /** Returns the Chromium on PATH, or else a private copy of Debian's. */
  static Path installChromium() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> Path.of(directory, "chromium"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseGet(
            () ->
                INSTALLER
                    .installOnce(
                        "chromium",
                        target -> runProgram("bash", getScript("install-chromium.sh"), target))
                    .resolve("chromium"));
  }
}
