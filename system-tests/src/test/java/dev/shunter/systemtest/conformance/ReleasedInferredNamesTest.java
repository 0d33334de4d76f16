package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.cluster.ClusterNode;
import dev.shunter.cluster.ClusterOptions;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.node.ReplicatedNode;
import dev.shunter.connector.neo4j.schema.GraphQueries;
import dev.shunter.connector.neo4j.schema.PropertySampler;
import dev.shunter.connector.neo4j.schema.SchemaReader;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.UnservedRelation;
import dev.shunter.core.connector.Discovery;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.inference.InferredTableStore;
import dev.shunter.core.inference.MemoryTableStore;
import dev.shunter.engine.ModelAdapter;
import dev.shunter.model.Model;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import dev.shunter.systemtest.support.Queries;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Migrates the data directory of a planner of release 38670cd3. Its tables and fields appeared in
 * an order that gave them other names than a first discovery would.
 */
final class ReleasedInferredNamesTest {
  private static final String LONG_NAME = "n".repeat(70);
  private static final String COLUMNS_QUERY =
      "SELECT string_agg(column_name || ' ' || data_type, ', ' ORDER BY ordinal_position)"
          + " FROM information_schema.columns WHERE table_name = 'events'";

  private final int port = PortAllocator.allocateRange(3);
  private final Path directory = SharedFixtures.createDirectory("released-names");

  @Test
  void commitsTheNamesAndTypesOfCollections() throws Exception {
    ManagedProcess planner = new ManagedProcess("planner1", directory);
    try (MongoDeployment deployment = new MongoDeployment()) {
      Server server = startMongoDb(deployment);
      startPlanner(planner, server);

      assertThat(readValue(COLUMNS_QUERY))
          .isEqualTo(
              "_id bigint, user_id text, price double precision, a.b bigint, address_city text,"
                  + " rare boolean, user_id_ text, address jsonb");
      assertThat(readValue("SELECT user_id || user_id_ FROM store.events")).isEqualTo("nestedflat");
      assertThat(readValue("SELECT letter FROM store." + LONG_NAME)).isEqualTo("b");
      assertThat(readValue("SELECT user_id_ || late FROM store.reloaded")).isEqualTo("flat1");
      assertThatThrownBy(() -> readValue("SELECT user_id FROM store.reloaded"))
          .hasMessageContaining("\"user.id\"");
    } finally {
      planner.kill();
    }
  }

  @Test
  void servesOnlyKnownColumnsDuringARollingUpgrade() throws Exception {
    try (MongoDeployment deployment = new MongoDeployment()) {
      Server server = startMongoDb(deployment);
      server.insertDocuments("late", "{n: 1}");
      try (ConnectorHarness harness = MongoDeployment.createHarness(server.getUri())) {
        harness
            .getConnector()
            .findInferredSchema()
            .getCatalog()
            .setStore(openStore("store", false));

        assertThat(harness.discoverTables().readRows("SELECT user_id, user_id_ FROM events"))
            .containsExactly("nested|flat");
        assertThat(harness.readRows("SELECT * FROM reloaded")).containsExactly("1|flat");
        assertThat(harness.readRows("SELECT letter FROM " + LONG_NAME)).containsExactly("b");
        assertThat(harness.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
            .map(UnservedRelation::formatMessage)
            .singleElement()
            .asString()
            .contains("store.late", "until every planner is upgraded");
      }
    }
  }

  /** A new server would have another database id, so the queries stand for the emptied graph. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheTablesAndColumnsOfAGraph(boolean isWritable) throws Exception {
    String databaseId = "D0489DB6C8257492B3282755CD9CB14C3C9B2CB4B9C7E6BA2D4FC05CE99E80AD";
    GraphQueries queries =
        (text, _, _) ->
            text.contains("db.info")
                ? List.of(List.of(databaseId))
                : text.contains("count(entity)") ? List.of(List.of(0L)) : List.of();
    PropertySampler sampler = new PropertySampler(queries);
    InferredTableStore store = openStore("graph", isWritable);
    sampler.getSchema().getCatalog().setStore(store);

    Discovery discovery =
        new SchemaReader("graph", queries, sampler)
            .readRelations(Map.of(), RelationFilter.ALL, _ -> true);

    assertThat(discovery.tables())
        .map(ReleasedInferredNamesTest::formatTable)
        .containsExactly(
            "account: element_id text, element_id_ text, n double precision, opens jsonb",
            "transfer: element_id text, start_element_id text, end_element_id text, amount bigint",
            "transfer_: element_id text, amount bigint");
    assertThat(store.getTables()).hasSize(isWritable ? 4 : 0);
  }

  private static String formatTable(Table table) {
    return table.columns().stream()
        .map(column -> column.name() + " " + column.type())
        .collect(Collectors.joining(", ", table.name() + ": ", ""));
  }

  /** Only "events" has the UUID that the released planner saw; the others count as replaced. */
  private static Server startMongoDb(MongoDeployment deployment) throws IOException {
    Server server = deployment.startServer();
    server.runAdminCommand(
        """
        {applyOps: [{op: 'c', ns: 'store.$cmd', o: {create: 'events'},
                     ui: {$binary: {base64: 'XXOH9MQuQ4+Oy/6cIbPfjA==', subType: '04'}}}]}
        """);
    server.insertDocuments("events", "{_id: 1, user_id: 'flat', user: {id: 'nested'}, price: 7}");
    server.insertDocuments("reloaded", "{_id: 1, user_id: 'flat', late: 1}");
    server.insertDocuments(LONG_NAME + "a", "{_id: 1, letter: 'a'}");
    server.insertDocuments(LONG_NAME + "b", "{_id: 1, letter: 'b'}");
    return server;
  }

  private void startPlanner(ManagedProcess planner, Server server) throws Exception {
    String configuration =
        """
        node: {name: planner1, data_directory: "%s"}
        listen: {host: 127.0.0.1, port: %d}
        console: {host: 127.0.0.1, port: %d}
        cluster: {members: [{name: planner1, host: 127.0.0.1, port: %d}]}
        backends: {store: {type: mongodb, uri: "%s", database: store}}
        """
            .formatted(extractArchive(), port, port + 1, port + 2, server.getUri());
    planner.launch(
        Commands.createCommand(
            "env",
            "JAVA_HOME=" + System.getProperty("java.home"),
            "SHUNTER_JAVA_OPTIONS=-Xmx512m",
            LocalFiles.getHomeDirectory().resolve("bin/shunter"),
            "server",
            "--config",
            Files.writeString(directory.resolve("shunter.yaml"), configuration)));
    waitUntilServed(() -> readValue("SELECT _id FROM store.events"));
  }

  /** Returns an empty store with the facts that the data directory has about {@code backend}. */
  private InferredTableStore openStore(String backend, boolean isWritable) throws Exception {
    List<Member> members = List.of(new Member("planner1", "127.0.0.1", port));
    SortedSet<String> facts;
    try (ClusterNode<Model> node =
        new ReplicatedNode<>(
            new ClusterOptions("planner1", extractArchive().resolve("cluster"), members, null),
            new ModelAdapter())) {
      waitUntil("the node is ready", MongoDeployment.TIMEOUT, node::isReady);
      facts = node.getCurrentModel().model().schemaFacts().getFacts(backend);
    }
    return new MemoryTableStore() {
      @Override
      public boolean isWritable() {
        return isWritable;
      }

      @Override
      public SortedSet<String> getReleasedFacts() {
        return facts;
      }
    };
  }

  private Path extractArchive() throws IOException {
    Path dataDirectory = directory.resolve("data");
    try (FileSystem archive =
            FileSystems.newFileSystem(Path.of("src/test/resources/inferred-38670cd3.zip"));
        var paths = Files.walk(archive.getPath(""))) {
      for (Path path : paths.toList()) {
        Files.copy(path, dataDirectory.resolve(path.toString()));
      }
    }
    return dataDirectory;
  }

  private String readValue(String query) throws SQLException {
    String url = "jdbc:postgresql://127.0.0.1:%d/shunter?user=admin".formatted(port);
    try (Connection connection = DriverManager.getConnection(url)) {
      return Queries.readValue(connection, query);
    }
  }
}
