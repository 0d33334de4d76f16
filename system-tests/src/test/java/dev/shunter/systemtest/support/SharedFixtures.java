package dev.shunter.systemtest.support;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Servers that all system tests of a JVM share. Each starts on first use and stops when the JVM
 * exits. A test must leave them as it found them; to change data, it creates its own sandbox.
 */
public final class SharedFixtures {
  public static final double SCALE = 0.01;
  public static final long SEED = 1;

  private static final Map<String, Object> FIXTURES = new HashMap<>();

  private SharedFixtures() {}

  /** Returns the freight data that every shared server holds. */
  public static Dataset getDataset() {
    return getFixture(
        "data", () -> FreightGenerator.generate(createDirectory("data"), SCALE, SEED));
  }

  public static ReferenceDatabase getReference() {
    return getFixture(
        "reference", () -> ReferenceDatabase.start(createDirectory("reference"), getDataset()));
  }

  /** Returns three planners over the five stand-ins. */
  public static Sandbox getStandinSandbox() {
    return getFixture("standin", () -> Sandbox.up(createSandboxOptions("standin").build()));
  }

  /** Returns one planner over the five real engines. */
  public static Sandbox getRealSandbox() {
    return getFixture(
        "real",
        () ->
            Sandbox.up(createSandboxOptions("real").engines(Engines.REAL).plannerCount(1).build()));
  }

  /** Starts the options of a test's own sandbox, with the shared data and free ports. */
  public static SandboxOptions.Builder createSandboxOptions(String name) {
    return SandboxOptions.createBuilder(createDirectory(name))
        .dataDirectory(getDataset().directory());
  }

  /** Starts the options of one planner over real {@code backends} without tables. */
  public static SandboxOptions.Builder createEmptySandboxOptions(
      String name, Map<String, BackendKind> backends) {
    return SandboxOptions.createBuilder(createDirectory(name))
        .schema(new DatasetSchema(backends, List.of()))
        .dataDirectory(createDirectory(name + "-data"))
        .engines(Engines.REAL)
        .plannerCount(1);
  }

  /** Connects to a planner, counted from 0, as the administrator. */
  public static Connection openConnection(Sandbox sandbox, int plannerIndex) throws SQLException {
    return DriverManager.getConnection(sandbox.getCluster().planners().get(plannerIndex).jdbcUrl());
  }

  /** Creates an empty directory. After a failure, its logs remain until the next run. */
  public static Path createDirectory(String name) {
    Path runDirectory = getFixture("directory", SharedFixtures::createRunDirectory);
    return Tasks.callStep(
        "create a directory", () -> Files.createTempDirectory(runDirectory, name + "-"));
  }

  /** bin/test assigns the directory. Under Surefire or an IDE, it is target/runs/PID. */
  private static Path createRunDirectory() {
    String assignedDirectory = System.getProperty("shunter.test.directory");
    if (assignedDirectory != null) {
      return LocalFiles.createDirectories(Path.of(assignedDirectory));
    }
    Path parent =
        LocalFiles.createDirectories(
            LocalFiles.getHomeDirectory().resolve("system-tests/target/runs"));
    LocalFiles.runWithLock(
        parent.resolveSibling("runs.lock"),
        () -> {
          for (File run : parent.toFile().listFiles()) {
            if (ProcessHandle.of(Long.parseLong(run.getName())).isEmpty()) {
              LocalFiles.deleteRecursively(run.toPath());
            }
          }
        });
    return LocalFiles.createDirectories(
        parent.resolve(Long.toString(ProcessHandle.current().pid())));
  }

  @SuppressWarnings("unchecked")
  private static synchronized <T> T getFixture(String name, Supplier<T> factory) {
    if (!FIXTURES.containsKey(name)) {
      FIXTURES.put(name, factory.get());
    }
    return (T) FIXTURES.get(name);
  }
}
