package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Installs pinned versions of the real engines, once, also when several processes ask at once. */
public final class EngineInstaller {
  private static final String CHDB_VERSION = "3.4.0";
  private static final String SEAWEEDFS_VERSION = "4.18";
  private static final String NEO4J_PROJECT =
      """
      <project xmlns="http://maven.apache.org/POM/4.0.0">
        <modelVersion>4.0.0</modelVersion>
        <groupId>dev.shunter</groupId>
        <artifactId>neo4j-installation</artifactId>
        <version>1</version>
        <dependencies>
          <dependency>
            <groupId>org.neo4j</groupId>
            <artifactId>neo4j</artifactId>
            <version>%s</version>
          </dependency>
        </dependencies>
      </project>
      """;

  private final Path directory;

  public EngineInstaller(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  /** Installs into {@code $SHUNTER_ENGINES_DIRECTORY}, or else .engines in the checkout. */
  public static EngineInstaller createDefault() {
    String override = System.getenv("SHUNTER_ENGINES_DIRECTORY");
    return new EngineInstaller(
        override == null || override.isEmpty()
            ? LocalFiles.getHomeDirectory().resolve(".engines")
            : Path.of(override));
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the directory of the newest PostgreSQL's programs. */
  public Path installPostgres() {
    return installPostgres(VersionedEngine.POSTGRESQL.getNewestVersion());
  }

  public Path installPostgres(String version) {
    return installCondaEngine(VersionedEngine.POSTGRESQL, version);
  }

  /** Returns the mongod executable. */
  public Path installMongoDb() {
    return installCondaEngine(VersionedEngine.MONGODB, VersionedEngine.MONGODB.getSelectedVersion())
        .resolve("mongod");
  }

  /** Returns the base directory of MySQL. */
  public Path installMySql() {
    String version = VersionedEngine.MYSQL.getSelectedVersion();
    return installCondaPackage(
            VersionedEngine.MYSQL.formatInstallationName(version), "mysql-server", version)
        .resolveSibling("");
  }

  /** Returns the base directory of the distribution's MariaDB, which conda-forge lacks. */
  public Path installMariaDb() {
    return installDebianPackages("mariadb-server-core", "mariadb-client-core");
  }

  /** Returns the unpacked /usr of the packages, whose lib has links to all their libraries. */
  public Path installDebianPackages(String... packages) {
    return installOnce(
            "debian-" + packages[0],
            target ->
                Commands.runCommand(
                    Commands.createCommand(
                        "bash",
                        "-c",
                        LocalFiles.readResource("/unpack-debian.sh"),
                        "unpack-debian.sh",
                        target,
                        List.of(packages))))
        .resolve("root/usr");
  }

  /** Returns the weed executable. */
  public Path installSeaweedFs() {
    return installCondaPackage("seaweedfs-" + SEAWEEDFS_VERSION, "seaweedfs", SEAWEEDFS_VERSION)
        .resolve("weed");
  }

  /** Returns chDB's shared library, which contains ClickHouse. */
  public Path installClickHouse() {
    Path prefix =
        installOnce(
            "chdb-" + CHDB_VERSION,
            target ->
                runInstaller(
                    "Node.js",
                    Commands.createCommand(
                        "npm",
                        "install",
                        "--ignore-scripts",
                        "--no-audit",
                        "--no-fund",
                        "--prefix",
                        LocalFiles.createDirectories(target),
                        "chdb@" + CHDB_VERSION)));
    return Tasks.callStep(
        "find libchdb.so",
        () -> {
          try (var files = Files.find(prefix, 4, (file, _) -> file.endsWith("libchdb.so"))) {
            return files
                .findFirst()
                .orElseThrow(
                    () ->
                        new SandboxException("chDB has no library for this platform in " + prefix));
          }
        });
  }

  /** Returns the directory of the Neo4j server's jars, which only its own process loads. */
  public Path installNeo4j() {
    String version = VersionedEngine.NEO4J.getSelectedVersion();
    return installOnce(
            VersionedEngine.NEO4J.formatInstallationName(version),
            target ->
                runDependencyPlugin(
                    "copy-dependencies",
                    "--file",
                    LocalFiles.writeText(
                        target.resolve("pom.xml"), NEO4J_PROJECT.formatted(version)),
                    "-DincludeScope=runtime",
                    "-DoutputDirectory=lib"))
        .resolve("lib");
  }

  /** Runs a goal of Maven's dependency plugin, which downloads as the build does. */
  public static void runDependencyPlugin(String goal, Object... options) {
    Commands.runCommand(
        Commands.createCommand(
            "env",
            "JAVA_HOME=" + System.getProperty("java.home"),
            LocalFiles.getHomeDirectory().resolve("mvnw"),
            "--batch-mode",
            "--quiet",
            "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:" + goal,
            Commands.createCommand(options)));
  }

  private Path installCondaEngine(VersionedEngine engine, String version) {
    return installCondaPackage(
        engine.formatInstallationName(version), engine.getPackageName(), version);
  }

  private Path installCondaPackage(String installationName, String name, String version) {
    return installOnce(
            installationName,
            target ->
                runInstaller(
                    "micromamba (https://mamba.readthedocs.io)",
                    Commands.createCommand(
                        "micromamba",
                        "create",
                        "--yes",
                        "--quiet",
                        "--prefix",
                        target,
                        "--override-channels",
                        "--channel",
                        "conda-forge",
                        name + "==" + version)))
        .resolve("bin");
  }

  /** Returns the directory {@code name}, after {@code installer} has once created and filled it. */
  public Path installOnce(String name, Tasks.ElementAction<Path> installer) {
    Path target = directory.resolve(name);
    Path completionMarker = target.resolve(".installed");
    if (!Files.exists(completionMarker)) {
      LocalFiles.runWithLock(
          LocalFiles.createDirectories(directory).resolve(name + ".lock"),
          () -> {
            if (!Files.exists(completionMarker)) {
              System.err.println("Installing " + name + " into " + directory);
              LocalFiles.deleteRecursively(target);
              installer.run(target);
              Files.createFile(completionMarker);
            }
          });
    }
    return target;
  }

  private static void runInstaller(String prerequisite, List<String> command) {
    try {
      Commands.runCommand(command);
    } catch (SandboxException exception) {
      if (exception.getCause() instanceof IOException) {
        throw new SandboxException(
            "real engines need " + command.getFirst() + " on PATH; install " + prerequisite,
            exception);
      }
      throw exception;
    }
  }
}
