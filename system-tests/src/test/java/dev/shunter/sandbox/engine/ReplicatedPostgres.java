package dev.shunter.sandbox.engine;

import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** A PostgreSQL primary and its streaming standby, on loopback ports. */
public final class ReplicatedPostgres implements AutoCloseable {
  /** One of the two servers. */
  public static final class Server {
    private final int port = PortAllocator.allocateRange(1);
    private final ManagedProcess process;
    private final Path dataDirectory;

    private Server(Path directory) {
      process = new ManagedProcess("postgresql", directory);
      dataDirectory = directory.resolve("data");
    }

    public int getPort() {
      return port;
    }

    public Connection openConnection() throws SQLException {
      return DriverManager.getConnection(
          "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres");
    }

    public void executeStatement(String text) throws SQLException {
      try (Connection connection = openConnection()) {
        Sql.executeStatement(connection, text);
      }
    }

    public void start() {
      process.launch(
          createCommand(
              "postgres",
              "-p",
              port,
              "-h",
              "127.0.0.1",
              "-k",
              "",
              "--fsync=off",
              "--wal_level=logical",
              "--shunter.flush_wal=on",
              "--max_prepared_transactions=1"));
      process.waitUntilReady(() -> openConnection().close());
    }

    public void stop() {
      process.stop("INT");
      PostgresAccount.releaseDataDirectory(dataDirectory);
    }

    /** Stops the server without a checkpoint, so that its next start runs crash recovery. */
    public void crash() {
      process.stop("QUIT");
      PostgresAccount.releaseDataDirectory(dataDirectory);
    }

    private List<String> createCommand(String program, Object... arguments) {
      return PostgresAccount.createCommand(
          PostgresAccount.installPrograms(VersionedEngine.POSTGRESQL.getSelectedVersion())
              .resolve(program),
          "-D",
          PostgresAccount.acquireDataDirectory(dataDirectory),
          Commands.createCommand(arguments));
    }
  }

  public final Server primary;
  public final Server standby;

  public ReplicatedPostgres(Path directory) {
    primary = new Server(directory.resolve("primary"));
    Commands.runCommand(
        primary.createCommand(
            "initdb", "-U", "postgres", "--auth=trust", "--locale=C", "-E", "UTF8", "-N"));
    primary.start();
    standby = startStandby(directory.resolve("standby"));
  }

  /** Starts a standby of {@link #primary}. The caller must stop any other than {@link #standby}. */
  public Server startStandby(Path directory) {
    Server standby = new Server(directory);
    Commands.runCommand(
        standby.createCommand(
            "pg_basebackup",
            "-h",
            "127.0.0.1",
            "-p",
            primary.port,
            "-U",
            "postgres",
            "-RN",
            "-c",
            "fast"));
    Commands.runCommand(Commands.createCommand("chmod", "700", standby.dataDirectory + "/"));
    standby.start();
    return standby;
  }

  @Override
  public void close() {
    standby.stop();
    primary.stop();
  }
}
