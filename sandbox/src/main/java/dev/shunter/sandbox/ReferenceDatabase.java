package dev.shunter.sandbox;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.PostgresServer;
import dev.shunter.sandbox.engine.ServerAddress;
import dev.shunter.sandbox.engine.VersionedEngine;
import dev.shunter.sandbox.engine.WriteSession;
import dev.shunter.sandbox.process.HostAssignment;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/**
 * The reference evaluator: one PostgreSQL 18 server with collation C and time zone UTC that holds
 * all tables of a dataset. A started one stops, and its files are deleted, on close or when the JVM
 * exits.
 */
public final class ReferenceDatabase implements AutoCloseable {
  /** The data is temporary, so it need not survive a power loss. */
  private static final List<String> TUNED_SETTINGS =
      List.of(
          "--random_page_cost=1.1",
          "--jit=off",
          "--fsync=off",
          "--wal_level=minimal",
          "--max_wal_senders=0");

  private final PostgresServer server;
  private final boolean isTemporary;

  /** Unless {@code isTemporary}, the server belongs to a sandbox, and outlives {@link #close}. */
  ReferenceDatabase(PostgresServer server, boolean isTemporary) {
    this.server = server;
    this.isTemporary = isTemporary;
  }

  static PostgresServer createServer(ServerAddress address, DatasetSchema schema, String version) {
    return new PostgresServer(address, schema, version, TUNED_SETTINGS);
  }

  /** Starts a server on a free port, with its files in a new directory inside {@code directory}. */
  public static ReferenceDatabase start(Path directory, Dataset dataset) {
    return start(directory, dataset, VersionedEngine.POSTGRESQL.getNewestVersion());
  }

  private static ReferenceDatabase start(Path directory, Dataset dataset, String version) {
    Path serverDirectory =
        Tasks.callStep(
            "create a directory in " + directory,
            () ->
                Files.createTempDirectory(
                    Files.createDirectories(directory.toAbsolutePath()), "reference-"));
    ServerAddress address =
        new ServerAddress(
            "reference",
            serverDirectory,
            HostAssignment.LOOPBACK_HOST,
            PortAllocator.allocateRange(1));
    ReferenceDatabase database =
        new ReferenceDatabase(createServer(address, dataset.schema(), version), true);
    Runtime.getRuntime().addShutdownHook(new Thread(database::close));
    try {
      Tasks.runStep("start the reference database", () -> database.server.create(dataset));
    } catch (SandboxException exception) {
      database.close();
      throw exception;
    }
    return database;
  }

  /** Starts a server without tables. */
  public static ReferenceDatabase startEmpty(Path directory) {
    return startEmpty(directory, VersionedEngine.POSTGRESQL.getNewestVersion());
  }

  /** Starts a server of any {@code version} without tables, which a test can use as a backend. */
  public static ReferenceDatabase startEmpty(Path directory, String version) {
    return start(
        directory, new Dataset(new DatasetSchema(Map.of(), List.of()), directory), version);
  }

  public String getHost() {
    return server.getAddress().host();
  }

  /** The user and the database are postgres, with no password. */
  public int getPort() {
    return server.getAddress().port();
  }

  public long getPid() {
    return server.getProcess().getPid();
  }

  public String getJdbcUrl() {
    return server.getJdbcUrl();
  }

  /** Opens a superuser's connection, whose time zone is UTC whatever the JVM's is. */
  public Connection openConnection() throws SQLException {
    Connection connection = server.openConnection();
    Sql.executeStatement(connection, "SET TIME ZONE 'UTC'");
    return connection;
  }

  public WriteSession openWriteSession() throws SQLException {
    return server.openWriteSession();
  }

  /** Appends rows, such as those that {@link Sandbox#grow} returns. */
  public void addRows(Dataset rows) {
    Tasks.runStep("add rows to the reference database", () -> server.addRows(rows));
  }

  @Override
  public synchronized void close() {
    if (isTemporary) {
      server.stop();
      LocalFiles.deleteRecursively(server.getAddress().directory());
    }
  }
}
