package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.SandboxOptions;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bson.BsonDocument;

/** MongoDB processes with default query settings, which one test or test class owns. */
final class MongoDeployment implements AutoCloseable {
  static final String DATABASE = "store";
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** One process, and a direct connection to it. */
  record Server(ManagedProcess process, int port, MongoClient client) {
    String getAddress() {
      return "127.0.0.1:" + port;
    }

    String getUri() {
      return "mongodb://" + getAddress() + "/";
    }

    String getUri(String user) {
      return "mongodb://%1$s:%1$s@%2$s/".formatted(user, getAddress());
    }

    MongoDatabase getDatabase() {
      return client.getDatabase(DATABASE);
    }

    /** Connects as the user {@code reader} of a secured server. */
    ConnectorHarness declareTables(Map<String, ?> tables) {
      return new ConnectorHarness(
              "store",
              Map.of(
                  "type",
                  "mongodb",
                  "uri",
                  getUri("reader"),
                  "database",
                  DATABASE,
                  "tables",
                  tables))
          .discoverTables();
    }

    BsonDocument runCommand(String command) {
      return getDatabase().runCommand(BsonDocument.parse(command), BsonDocument.class);
    }

    BsonDocument runAdminCommand(String command) {
      return client
          .getDatabase("admin")
          .runCommand(BsonDocument.parse(command), BsonDocument.class);
    }

    void insertDocuments(String collection, String... documents) {
      getDatabase()
          .getCollection(collection, BsonDocument.class)
          .insertMany(Arrays.stream(documents).map(BsonDocument::parse).toList());
    }

    /** Inserts {@code template} formatted with each index from 0 to {@code count} - 1. */
    void insertSeries(String collection, int count, String template) {
      String[] documents = new String[count];
      Arrays.setAll(documents, template::formatted);
      insertDocuments(collection, documents);
    }

    void waitUntilPrimary() throws Exception {
      waitUntil(
          "the server is the primary",
          TIMEOUT,
          () -> runAdminCommand("{hello: 1}").getBoolean("isWritablePrimary").getValue());
    }
  }

  private final List<Server> servers = new ArrayList<>();

  static ConnectorHarness createHarness(String uri) {
    return new ConnectorHarness(
        DATABASE, Map.of("type", "mongodb", "uri", uri, "database", DATABASE));
  }

  /** Describes a sandbox whose only backend is an empty MongoDB. */
  static SandboxOptions.Builder createSandboxOptions() {
    return SandboxOptions.createBuilder(SharedFixtures.createDirectory("inferred"))
        .schema(new DatasetSchema(Map.of(DATABASE, BackendKind.DOCUMENT_STORE), List.of()))
        .dataDirectory(SharedFixtures.createDirectory("inferred-data"))
        .engines(Engines.REAL);
  }

  /** Repeats {@code query} until it succeeds, since a planner waits only 10 s for a discovery. */
  static void waitUntilServed(ThrowingCallable query) throws Exception {
    waitUntil("the query is answered", TIMEOUT, () -> catchThrowable(query) == null);
  }

  Server startServer(String... options) throws IOException {
    return startServer(PortAllocator.allocateRange(1), options);
  }

  Server startServer(int port, String... options) throws IOException {
    Path directory = SharedFixtures.createDirectory("mongod");
    return startProcess(
        directory,
        port,
        Commands.createCommand(
            EngineInstaller.createDefault().installMongoDb(),
            List.of("--dbpath", Files.createDirectory(directory.resolve("data"))),
            List.of("--wiredTigerCacheSizeGB", "1", "--setParameter", "enableTestCommands=1"),
            List.of(options)));
  }

  /** Starts the only member of the replica set {@code name}. */
  Server startPrimary(String name, int port, String... options) throws Exception {
    List<String> allOptions = new ArrayList<>(List.of("--replSet", name, "--oplogSize", "200"));
    allOptions.addAll(List.of(options));
    Server server = startServer(port, allOptions.toArray(String[]::new));
    server.runAdminCommand(
        "{replSetInitiate: {_id: '%s', configsvr: %s, members: [{_id: 0, host: '%s'}]}}"
            .formatted(name, allOptions.contains("--configsvr"), server.getAddress()));
    server.waitUntilPrimary();
    return server;
  }

  /**
   * Starts the only member of a replica set with access control. The result's client is {@code
   * root}, and the user {@code reader} has the role {@code read}. Passwords equal the names.
   */
  Server startSecuredPrimary() throws Exception {
    Path keyFile =
        Files.writeString(SharedFixtures.createDirectory("key").resolve("key"), "testkey");
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("r--------"));
    Server server =
        startPrimary("test", PortAllocator.allocateRange(1), "--keyFile", keyFile.toString());
    server.runAdminCommand("{createUser: 'root', pwd: 'root', roles: ['root']}");
    Server root =
        new Server(server.process, server.port, MongoClients.create(server.getUri("root")));
    servers.add(root);
    root.runAdminCommand(
        "{createUser: 'reader', pwd: 'reader', roles: [{role: 'read', db: '%s'}]}"
            .formatted(DATABASE));
    return root;
  }

  Server startRouter(Server configurationServer, String... options) {
    return startProcess(
        SharedFixtures.createDirectory("mongos"),
        PortAllocator.allocateRange(1),
        Commands.createCommand(
            EngineInstaller.createDefault().installMongoDb().resolveSibling("mongos"),
            List.of("--configdb", "config/" + configurationServer.getAddress()),
            List.of(options)));
  }

  private Server startProcess(Path directory, int port, List<String> command) {
    String uri = "mongodb://127.0.0.1:" + port + "/?directConnection=true&heartbeatFrequencyMS=500";
    Server server =
        new Server(new ManagedProcess("mongodb", directory), port, MongoClients.create(uri));
    servers.add(server);
    server.process.launch(
        Commands.createCommand(
            command,
            List.of("--bind_ip", "127.0.0.1", "--port", port, "--nounixsocket", "--quiet"),
            List.of("--setParameter", "diagnosticDataCollectionEnabled=false")));
    server.process.waitUntilReady(() -> server.runAdminCommand("{ping: 1}"));
    return server;
  }

  @Override
  public void close() {
    servers.forEach(server -> server.process.kill());
    servers.forEach(server -> Thread.startVirtualThread(server.client::close));
  }
}
