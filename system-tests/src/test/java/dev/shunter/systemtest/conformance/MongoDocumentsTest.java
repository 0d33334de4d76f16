package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.Updates;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.connector.RelationFilter;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.Types;
import dev.shunter.sandbox.SandboxSecrets;
import dev.shunter.sandbox.engine.EngineInstaller;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.process.PortAllocator;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import dev.shunter.systemtest.conformance.ConnectorHarness.PushedRun;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A user's own database: a standalone server with TLS, a password and irregular documents. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class MongoDocumentsTest {
  private static final String PASSWORD = "p@ss:/word";

  private final Path directory = SharedFixtures.createDirectory("mongodb");
  private final ManagedProcess server = new ManagedProcess("mongodb", directory);
  private final SandboxSecrets secrets = new SandboxSecrets(directory.resolve("secrets"));
  private final int port = PortAllocator.allocateRange(1);
  private MongoClient client;
  private MongoDatabase database;

  @BeforeAll
  void startServer() throws IOException {
    secrets.createFiles();
    Path keyFile =
        Files.writeString(
            directory.resolve("server.pem"),
            Files.readString(secrets.getCertificateFile())
                + "\n"
                + Files.readString(secrets.getKeyFile()));
    server.launch(
        Commands.createCommand(
            EngineInstaller.createDefault().installMongoDb(),
            List.of("--dbpath", Files.createDirectory(directory.resolve("data")), "--auth"),
            List.of("--bind_ip", "127.0.0.1", "--port", port, "--nounixsocket"),
            List.of("--tlsMode", "preferTLS", "--tlsCertificateKeyFile", keyFile),
            List.of("--tlsCAFile", secrets.getAuthorityFile()),
            "--tlsAllowConnectionsWithoutCertificates"));
    String address = "127.0.0.1:" + port + "/?serverSelectionTimeoutMS=200";
    server.waitUntilReady(
        () -> {
          try (MongoClient anonymous = MongoClients.create("mongodb://" + address)) {
            runCommand(
                anonymous.getDatabase("admin"),
                "{createUser: 'root', pwd: 'root', roles: ['root']}");
          }
        });
    client = MongoClients.create("mongodb://root:root@127.0.0.1:" + port);
    database = client.getDatabase("shop");
    runCommand(database, "{createUser: 'reader', pwd: '" + PASSWORD + "', roles: ['read']}");
  }

  @AfterAll
  void stopServer() {
    try (MongoClient _ = client) {
      server.kill();
    }
  }

  @Test
  void infersColumnsFromAllSampledDocuments() {
    insertDocuments(
        "Orders",
        """
        {_id: ObjectId('65a000000000000000000001'), Total: 1, price: NumberDecimal('1.50'),
         ship: {city: 'Köln', geo: {lat: 1}}, tags: ['a', null], lines: [{n: 1}], mixed: 7,
         at: ISODate('2024-01-02T03:04:05.006Z'), 'a.b': 1}""",
        """
        {_id: ObjectId('65a000000000000000000002'), price: 2, ship: {geo: {lat: 1.5}}, mixed: '7',
         ship_city: true, token: UUID('00000000-0000-0000-0000-00000000000a'),
         blob: BinData(0, 'AQI=')}""");
    try (ConnectorHarness harness = connect(Map.of())) {
      Table table = harness.getTable("Orders");
      assertThat(table.columns())
          .map(column -> column.name() + " " + Types.formatName(column.type()))
          .containsExactly(
              "_id text",
              "Total bigint",
              "price numeric",
              "ship_city_ text",
              "ship_geo_lat double precision",
              "tags text[]",
              "lines jsonb",
              "mixed jsonb",
              "at timestamp with time zone",
              "a.b bigint",
              "ship_city boolean",
              "token uuid",
              "blob bytea");
      assertThat(table.primaryKey()).containsExactly(0);
      assertThat(readBothWays(harness, "SELECT * FROM \"Orders\" ORDER BY ship_geo_lat"))
          .containsExactly(
              "65a000000000000000000001|1|1.50|Köln|1|{a,NULL}|[{\"n\": 1}]|7"
                  + "|2024-01-02 03:04:05.006+00|1|<null>|<null>|<null>",
              "65a000000000000000000002|<null>|2|<null>|1.5|<null>|<null>|\"7\"|<null>|<null>|t"
                  + "|00000000-0000-0000-0000-00000000000a|\\x0102");
      for (String condition :
          List.of(
              "_id = '65a000000000000000000002'",
              "_id IN ('65A000000000000000000001', '65a000000000000000000002', 'x')",
              "_id > '65a000000000000000000001'",
              "token = '00000000-0000-0000-0000-00000000000a'",
              "ship_city_ IS NULL")) {
        assertThat(readBothWays(harness, "SELECT price FROM \"Orders\" WHERE " + condition))
            .containsExactly("2");
      }
      insertDocuments("Orders", "{added: 1}");
      assertThat(harness.discoverTables().readRows("SELECT sum(added) FROM \"Orders\""))
          .containsExactly("1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          bigint        | 7                       | '7'                     | string
          bigint        | 7.0                     | [1, 9]                  | array
          integer       | NumberLong(7)           | NumberLong(3000000000)  | long
          integer       | NumberDecimal('7.00')   | 7.5                     | double
          numeric(10,1) | 7                       | NumberDecimal('7.25')   | decimal
          numeric(10,1) | 7                       | NumberDecimal('Inf')    | decimal
          """)
  void reportsAMismatchAlikeWhetherPushedOrNot(
      String type, String validValue, String invalidValue, String bsonType) {
    database.getCollection("readings").drop();
    insertDocuments("readings", "{r: {x: " + validValue + "}}", "{r: {x: null}}", "{r: null}");
    Map<String, Object> column = Map.of("name", "x", "type", type, "path", "r.x");
    try (ConnectorHarness harness =
        connect(Map.of("tables", Map.of("readings", Map.of("columns", List.of(column)))))) {
      List<String> queries =
          List.of(
              "SELECT x FROM readings WHERE x <> 3",
              "SELECT count(*) FROM readings WHERE x <> 3",
              "SELECT sum(x) FROM readings");
      queries.forEach(query -> assertThat(readBothWays(harness, query)).hasSize(1));
      insertDocuments("readings", "{r: {x: " + invalidValue + "}}");
      for (String query : queries) {
        assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome().errorCode())
            .startsWith("HV004 column \"x\" of table \"shop.readings\" holds a BSON " + bsonType)
            .isEqualTo(harness.runUnpushed(query, ZoneOffset.UTC).errorCode());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAWrongTypeThatArrivesInAnIndexAfterDiscovery(boolean isDeclared) {
    List.of("parts", "uses").forEach(name -> database.getCollection(name).drop());
    insertDocuments("uses", "{x: 7}");
    List<?> columns =
        List.of(Map.of("name", "x", "type", "bigint"), Map.of("name", "y", "type", "bigint"));
    Map<String, Object> tables =
        isDeclared ? Map.of("parts", Map.of("columns", columns)) : Map.of();
    insertDocuments("parts", "{x: 7, y: 7}");
    database.getCollection("parts").createIndex(Indexes.ascending("x", "y"));
    try (ConnectorHarness harness = connect(Map.of("tables", tables))) {
      insertDocuments("parts", "{x: 7, y: '7'}");
      assertThatThrownBy(() -> harness.readRows("SELECT 1 FROM parts WHERE x = 7 AND y = 7"))
          .hasMessageContaining("BSON string");
      insertDocuments("parts", "{x: '7', y: '7'}");
      assertThatThrownBy(() -> harness.readRows("SELECT 1 FROM uses JOIN parts USING (x)"))
          .hasMessageContaining("BSON string");
      for (String condition : List.of("x = 7", "x > 1", "y = 7", "x IN (7, 8) AND y < 9")) {
        assertThatThrownBy(() -> harness.readRows("SELECT 1 FROM parts WHERE " + condition))
            .hasMessageContaining("BSON string");
      }
    }
  }

  @Test
  void findsFractionsBeyondTheTransferredSample() {
    runCommand(
        database,
        """
        {aggregate: 1, cursor: {}, pipeline: [
          {$documents: [{n: {$range: [0, 110000]}}]}, {$unwind: '$n'},
          {$set: {a: {$cond: [{$eq: ['$n', 2000]}, 7.5, 7]},
                  b: {$cond: [{$eq: ['$n', 3000]}, NumberDecimal('7.5'), 7]}}},
          {$out: 'large'}]}
        """);
    try (ConnectorHarness harness = connect(Map.of())) {
      assertThat(harness.getTable("large").columns())
          .map(column -> Types.formatName(column.type()))
          .containsExactly("text", "bigint", "double precision", "numeric");
    } finally {
      database.getCollection("large").drop();
    }
  }

  @Test
  void findsAWrongTypeThatAFilterWouldSkip() {
    insertDocuments("codes", "{x: 7, y: 7}", "{x: '7', y: '7'}");
    runCommand(database, "{createIndexes: 'codes', indexes: [{key: {y: 1}, name: 'y'}]}");
    List<?> columns =
        List.of(Map.of("name", "x", "type", "int"), Map.of("name", "y", "type", "int"));
    try (ConnectorHarness harness =
        connect(Map.of("tables", Map.of("codes", Map.of("columns", columns))))) {
      for (String condition : List.of("x = 7", "y = 7", "x + 1 = 8")) {
        assertThatThrownBy(() -> harness.readRows("SELECT 1 FROM codes WHERE " + condition))
            .hasMessageContaining("BSON string");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          integer | {x: NumberDecimal('Inf')} | x >= 1
          integer | {x: 7.5}                  | x = 7.5
          integer | {x: 7.7}                  | x > 7.6
          integer | 3                         | x IS NULL
          uuid    | 'text'                    | x IS NULL
          """)
  void reportsAMismatchThatAConditionSelects(String type, String parent, String condition) {
    database.getCollection("gauges").drop();
    insertDocuments("gauges", "{r: " + parent + "}");
    Map<String, Object> column = Map.of("name", "x", "type", type, "path", "r.x");
    for (String indexedPath : List.of("other", "r.x")) {
      database.getCollection("gauges").createIndex(Indexes.ascending(indexedPath));
      try (ConnectorHarness harness =
          connect(Map.of("tables", Map.of("gauges", Map.of("columns", List.of(column)))))) {
        for (String output : List.of("1", "count(*)")) {
          String query = "SELECT " + output + " FROM gauges WHERE " + condition;
          assertThat(harness.runPushed(query, ZoneOffset.UTC).outcome().errorCode())
              .startsWith("HV004")
              .isEqualTo(harness.runUnpushed(query, ZoneOffset.UTC).errorCode());
        }
      }
    }
  }

  @Test
  void keepsAndWidensColumnsWhenTheSampleMoves() {
    insertDocuments(
        "prices",
        IntStream.range(0, 2501)
            .mapToObj(index -> index == 2000 ? "{price: 7.5, rare: true}" : "{price: 7, n: 1}")
            .toArray(String[]::new));
    try (ConnectorHarness harness = connect(Map.of())) {
      assertThat(harness.readRows("SELECT price / 2 FROM prices LIMIT 1")).containsExactly("3.5");
      assertThat(harness.readRows("SELECT rare FROM prices WHERE price = 7.5"))
          .containsExactly("t");
      Table earlier = harness.getTable("prices");
      database.getCollection("prices").deleteMany(new BsonDocument());
      insertDocuments("prices", "{price: 'seven'}", "{price: {net: 7}}");
      assertThat(harness.discoverTables().getTable("prices").columns())
          .isEqualTo(earlier.columns());

      // A read widens a column, even if the value is gone before the next sample.
      insertDocuments("prices", "{n: 0.5}");
      assertThatThrownBy(() -> harness.readRows("SELECT sum(n) FROM prices"))
          .hasMessageContaining("double");
      database.getCollection("prices").deleteMany(new BsonDocument());
      assertThat(harness.discoverTables().getTable("prices").columns().get(2).type())
          .isEqualTo(Type.DOUBLE);

      database.getCollection("prices").drop();
      insertDocuments("prices", "{price: 'seven'}");
      assertThat(harness.discoverTables().readRows("SELECT price FROM prices"))
          .containsExactly("seven");
    }
  }

  @Test
  void usesADeclaredKeyOnlyWhileAnIndexEnforcesIt() {
    insertDocuments("skus", "{code: 1}");
    runCommand(
        database,
        "{createIndexes: 'skus', indexes: [{key: {code: 1}, name: 'code', unique: true}]}");
    Map<String, Object> table =
        Map.of(
            "columns",
            List.of(Map.of("name", "code", "type", "int")),
            "primary_key",
            List.of("code"));
    String query = "SELECT DISTINCT code FROM skus";
    try (ConnectorHarness harness = connect(Map.of("tables", Map.of("skus", table)))) {
      assertThat(harness.getTable("skus").primaryKey()).containsExactly(0);
      runCommand(database, "{dropIndexes: 'skus', index: 'code'}");
      insertDocuments("skus", "{code: 1}");
      assertThatThrownBy(() -> harness.readRows(query))
          .isInstanceOf(SnapshotChangedException.class);
      assertThat(harness.discoverTables().getTable("skus").primaryKey()).isEmpty();
      assertThat(harness.readRows(query)).containsExactly("1");
    }
  }

  /** COPY311. MongoDB logs out the connections of a dropped user, and keeps them open. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsInAgainAfterItsUserIsRecreated(boolean isCheckedWhileDropped) {
    String user = "recreated_" + isCheckedWhileDropped;
    String creation = "{createUser: '%s', pwd: '%s', roles: ['read']}".formatted(user, PASSWORD);
    insertDocuments(user, "{n: 1}");
    runCommand(database, creation);
    try (ConnectorHarness harness = connect(Map.of("user", user))) {
      assertThat(harness.readRows("SELECT n FROM " + user)).containsExactly("1");
      runCommand(database, "{dropUser: '%s'}".formatted(user));
      if (isCheckedWhileDropped) {
        assertThatThrownBy(harness.getConnector()::checkHealth)
            .isInstanceOf(BackendUnavailableException.class)
            .hasMessageContaining("authentication failed");
      }
      runCommand(database, creation);
      harness.getConnector().checkHealth();
      assertThat(harness.readRows("SELECT n FROM " + user)).containsExactly("1");
    }
  }

  @Test
  void servesTheReadableRelationsOfARestrictedUser() {
    insertDocuments("visible", "{n: 0}");
    insertDocuments("secret", "{n: 1}");
    runCommand(
        database,
        "{create: 'failing', viewOn: 'visible', pipeline: [{$project: {q: {$divide: [1, '$n']}}}]}");
    for (String action : List.of("listCollections", "killCursors")) {
      runCommand(
          database,
          """
          {createRole: '%1$s', roles: [], privileges: [
            {resource: {db: 'shop', collection: ''}, actions: ['%1$s', 'dbHash']},
            {resource: {db: 'shop', collection: 'failing'}, actions: ['find']},
            {resource: {db: 'shop', collection: 'visible'}, actions: ['find', 'collStats']}]}
          """
              .formatted(action));
      runCommand(
          database,
          "{createUser: '%1$s', pwd: '%2$s', roles: ['%1$s']}".formatted(action, PASSWORD));
      try (ConnectorHarness harness = connect(Map.of("user", action))) {
        assertThat(harness.readRows("SELECT n FROM visible")).containsExactly("0");
        assertThat(harness.getConnector().discoverRelations(RelationFilter.ALL).unservedRelations())
            .anyMatch(
                one -> one.name().equals("secret") && one.reason().endsWith("find on \"secret\""))
            .anyMatch(one -> one.name().equals("failing"));
      }
    }
  }

  @Test
  void detectsAWriteThatSpansTheWholeQuery() throws Exception {
    insertDocuments(
        "slow", IntStream.range(0, 2000).mapToObj(_ -> "{n: 0}").toArray(String[]::new));
    try (ConnectorHarness harness = connect(Map.of());
        BackendSession session = harness.openSession(false, 1)) {
      BsonDocument slowFilter = BsonDocument.parse("{$where: 'sleep(20) || true'}");
      Thread writer =
          Thread.startVirtualThread(
              () -> database.getCollection("slow").updateMany(slowFilter, Updates.set("n", 1)));
      harness.prepareQuery("SELECT sum(n) FROM slow").readRows(session);
      long updatedCount = database.getCollection("slow").countDocuments(Filters.eq("n", 1));
      waitUntil(
          "the update has progressed",
          Duration.ofSeconds(20),
          () ->
              database.getCollection("slow").countDocuments(Filters.eq("n", 1)) > updatedCount + 1);
      assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
      assertThat(writer.isAlive()).isTrue();
      database.getCollection("slow").deleteMany(new BsonDocument());
      writer.join();
    }
  }

  @Test
  void refusesTextWithAZeroByte() {
    database
        .getCollection("labels", BsonDocument.class)
        .insertOne(new BsonDocument("label", new BsonString("a\0b")));
    try (ConnectorHarness harness = connect(Map.of())) {
      assertThatThrownBy(() -> harness.readRows("SELECT label FROM labels"))
          .hasMessageContaining("BSON string value that does not fit type text");
    }
  }

  @Test
  void comparesBytewiseDespiteACollation() {
    String collation = "collation: {locale: 'en', strength: 1}";
    runCommand(database, "{create: 'names', " + collation + "}");
    runCommand(database, "{create: 'name_view', viewOn: 'names', pipeline: [], " + collation + "}");
    insertDocuments("names", "{name: 'a'}", "{name: 'B'}", "{name: 'A'}", "{name: '$name'}");
    try (ConnectorHarness harness = connect(Map.of())) {
      assertThat(readBothWays(harness, "SELECT name FROM names WHERE name <> 'a' ORDER BY name"))
          .containsExactly("$name", "A", "B");
      assertThat(readBothWays(harness, "SELECT count(*) FROM names WHERE name || '' = '$name'"))
          .containsExactly("1");
      assertThat(harness.readRows("SELECT name FROM name_view WHERE name = 'a'"))
          .containsExactly("a");
    }
  }

  @Test
  void joinsOnObjectIdsWithoutMatchingNulls() {
    String id = "ObjectId('65a000000000000000000001')";
    insertDocuments("parents", "{_id: " + id + ", code: 1}", "{code: null}", "{}");
    insertDocuments("children", "{parent: " + id + ", code: 1}", "{code: null}");
    runCommand(database, "{createIndexes: 'parents', indexes: [{key: {code: 1}, name: 'code'}]}");
    try (ConnectorHarness harness = connect(Map.of())) {
      for (String condition : List.of("p._id = c.parent", "p.code = c.code")) {
        String query = "SELECT p.code FROM children c LEFT JOIN parents p ON " + condition;
        assertThat(readBothWays(harness, query + " ORDER BY 1")).containsExactly("1", "<null>");
      }
    }
  }

  @Test
  void comparesLocalTimesWithInstantsInTheIndexLanguage() {
    insertDocuments(
        "visits",
        "{at: ISODate('2024-07-01T11:59:59.999Z')}",
        "{at: ISODate('2024-07-01T12:00:00Z')}");
    List<?> columns = List.of(Map.of("name", "at", "type", "timestamp"));
    try (ConnectorHarness harness =
        connect(Map.of("tables", Map.of("visits", Map.of("columns", columns))))) {
      String query = "SELECT at FROM visits WHERE at >= timestamptz '2024-07-01 15:59:59.9995+00'";
      PushedRun run = harness.runPushed(query, ZoneId.of("America/New_York"));
      assertThat(run.shortfall()).isNull();
      assertThat(run.outcome().rows()).containsExactly("2024-07-01 12:00:00");
    }
  }

  @Test
  void breaksTiesOfAnIndexedSortKeyWithoutSortingTheCollection() {
    // The 100 oldest documents share one time; the others tie in threes.
    insertDocuments(
        "pings",
        IntStream.range(0, 1000)
            .mapToObj(id -> "{_id: %d, at: %d}".formatted(id * 7 % 1000, id < 100 ? 0 : id / 3))
            .toArray(String[]::new));
    runCommand(database, "{createIndexes: 'pings', indexes: [{key: {at: 1}, name: 'at'}]}");
    try (ConnectorHarness harness = connect(Map.of())) {
      String query = "SELECT _id FROM pings ORDER BY at %s, _id DESC LIMIT 5 OFFSET %d";
      assertThat(readBothWays(harness, query.formatted("NULLS FIRST", 2))).hasSize(5);
      assertThat(readBothWays(harness, query.formatted("DESC NULLS LAST", 998))).hasSize(2);
      assertThat(readBothWays(harness, query.formatted("DESC NULLS LAST", 3))).hasSize(5);
      assertThat(
              countExaminedDocuments(
                  "pings", () -> harness.readRows(query.formatted("DESC NULLS LAST", 3))))
          .isLessThan(50);
    }
  }

  /** PUB41. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(at) FROM beats",
        "min(at) FROM beats",
        "min(at), max(at), max(_id) FROM beats",
        "min(at), max(at) FROM beats WHERE at > 500",
        "max(at) FROM beats WHERE at > 5000",
        "max(level) FROM beats WHERE device = 3"
      })
  void readsExtremaFromTheEndsOfAnIndex(String selection) {
    List.of("beats", "system.profile").forEach(name -> database.getCollection(name).drop());
    insertDocuments(
        "beats",
        IntStream.range(0, 1000)
            .mapToObj(
                id ->
                    "{_id: %1$d, device: %2$d, level: %1$d, at: %3$s}"
                        .formatted(id, id % 5, id % 7 == 0 ? null : id))
            .toArray(String[]::new));
    database.getCollection("beats").createIndex(Indexes.ascending("at"));
    database.getCollection("beats").createIndex(Indexes.ascending("device", "level"));
    try (ConnectorHarness harness = connect(Map.of())) {
      String query = "SELECT " + selection;
      List<String> expected = harness.runUnpushed(query, ZoneOffset.UTC).rows();
      assertThat(
              countExaminedDocuments(
                  "beats", () -> assertThat(harness.readRows(query)).isEqualTo(expected)))
          .isLessThan(10);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          items @> '[{"sku": "S7"}]'                       | 3 | 4
          items @> '[{"sku": "S7", "n": 0.1}]'             | 1 | 4
          items @> '[{"sku": "65a000000000000000000001"}]' | 1 | 2
          items @> '[{"sku": "AQI="}]'                     | 1 | 1
          items @> '[[{"sku": "S7"}]]'                     | 1 | 106
          items @> '[]'                                    | 105 | 106
          tags @> '{7}'                                    | 1 | 1
          7 = ANY (tags)                                   | 1 | 1
          '{7}' <@ tags                                    | 1 | 1
          tags && '{7,8,NULL}'                             | 2 | 2
          '{}' && tags                                     | 0 | 0
          7 = ANY (tags) OR items @> '[{"sku": "S8"}]'     | 2 | 2
          """)
  void searchesAnIndexForContainment(String condition, int rowCount, int maximumExaminedCount) {
    List.of("carts", "system.profile").forEach(name -> database.getCollection(name).drop());
    insertDocuments(
        "carts",
        IntStream.range(0, 100)
            .mapToObj(id -> "{items: [{sku: 'S%1$d'}], tags: [%1$d]}".formatted(id))
            .toArray(String[]::new));
    insertDocuments(
        "carts",
        "{items: [{sku: 'S7', n: 0.1}]}",
        "{items: [{sku: 'S7'}, {n: 0.1}]}",
        "{items: {sku: 'S7'}}",
        "{items: [[{sku: 'S7'}]]}",
        "{items: [{sku: ObjectId('65a000000000000000000001')}]}",
        "{items: [{sku: BinData(0, 'AQI=')}]}");
    List.of("items.sku", "tags")
        .forEach(path -> database.getCollection("carts").createIndex(Indexes.ascending(path)));
    try (ConnectorHarness harness = connect(Map.of())) {
      String query = "SELECT tags FROM carts WHERE " + condition;
      assertThat(harness.runUnpushed(query, ZoneOffset.UTC).rows()).hasSize(rowCount);
      assertThat(
              countExaminedDocuments(
                  "carts", () -> assertThat(harness.readRows(query)).hasSize(rowCount)))
          .isLessThanOrEqualTo(maximumExaminedCount);
    }
  }

  @Test
  void declinesAnExpressionWhosePipelineWouldExplode() {
    insertDocuments("notes", "{note: 'a'}");
    String nested = "replace(".repeat(30) + "note" + ", 'a', 'b')".repeat(30);
    try (ConnectorHarness harness = connect(Map.of())) {
      assertThat(harness.prepareQuery("SELECT " + nested + " FROM notes")).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"entries, entries", "entry_view, entries", "measurements, measurements"})
  void detectsAWriteDuringAStatementWithoutSnapshots(String table, String collection) {
    List.of("entry_view", "entries", "measurements")
        .forEach(name -> database.getCollection(name).drop());
    runCommand(database, "{create: 'entry_view', viewOn: 'entries', pipeline: []}");
    runCommand(database, "{create: 'measurements', timeseries: {timeField: 'at'}}");
    String document = "{n: 1, at: ISODate('2024-01-02T03:04:05Z')}";
    insertDocuments(collection, document);
    for (boolean allowsTornReads : List.of(false, true)) {
      try (ConnectorHarness harness = connect(Map.of("allow_torn_reads", allowsTornReads));
          BackendSession session = harness.openSession(false, 1)) {
        BoundFragment scan = harness.prepareQuery("SELECT n FROM " + table);
        assertThat(scan.readRows(session)).isNotEmpty();
        session.verifySnapshot();
        scan.executeIn(session, 1, _ -> insertDocuments(collection, document));
        session.cancel();
        if (allowsTornReads) {
          session.verifySnapshot();
        } else {
          assertThatThrownBy(session::verifySnapshot).isInstanceOf(SnapshotChangedException.class);
        }
      }
    }
  }

  @Test
  void refusesAWrongPasswordAndAnUntrustedCertificate() {
    SandboxSecrets strangers = new SandboxSecrets(directory.resolve("strangers"));
    strangers.createFiles();
    Map.of("password", "guess", "authority_file", strangers.getAuthorityFile().toString())
        .forEach(
            (key, value) -> {
              try (ConnectorHarness harness = createHarness(Map.of(key, value))) {
                assertThatThrownBy(harness::discoverTables)
                    .isInstanceOf(BackendUnavailableException.class)
                    .hasMessageMatching(
                        key.equals("password") ? ".*authentication failed" : ".*(PKIX|certif).*");
              }
            });
  }

  @Test
  void refusesAnUnsupportedDeclaredType() {
    List<?> columns = List.of(Map.of("name", "x", "type", "point"));
    assertThatThrownBy(
            () -> createHarness(Map.of("tables", Map.of("t", Map.of("columns", columns)))))
        .hasMessageContaining("type \"point\" is not one of");
  }

  /** Asserts that the query is pushed entirely and that this does not change its answer. */
  private static List<String> readBothWays(ConnectorHarness harness, String query) {
    PushedRun run = harness.runPushed(query, ZoneOffset.UTC);
    assertThat(run.shortfall()).as(query).isNull();
    assertThat(run.outcome().errorCode()).as(query).isNull();
    assertThat(run.outcome()).as(query).isEqualTo(harness.runUnpushed(query, ZoneOffset.UTC));
    return run.outcome().rows();
  }

  /** {@code query} must send one find command for {@code collection}. */
  private int countExaminedDocuments(String collection, Runnable query) {
    runCommand(database, "{profile: 2}");
    try {
      query.run();
    } finally {
      runCommand(database, "{profile: 0}");
    }
    var entries =
        database
            .getCollection("system.profile")
            .find(
                Filters.and(
                    Filters.exists("command.hint", false),
                    Filters.or(
                        Filters.eq("command.find", collection),
                        Filters.and(
                            Filters.eq("command.aggregate", collection),
                            Filters.exists("command.pipeline.0.$match")))));
    assertThat(entries).hasSize(1);
    return entries.first().getInteger("docsExamined");
  }

  private ConnectorHarness connect(Map<String, Object> extraKeys) {
    return createHarness(extraKeys).discoverTables();
  }

  private ConnectorHarness createHarness(Map<String, Object> extraKeys) {
    Map<String, Object> keys = new HashMap<>();
    // The sandbox's certificate names no host; its chain is still verified.
    String uri = "mongodb://127.0.0.1:" + port + "/?tlsAllowInvalidHostnames=true";
    keys.putAll(Map.of("type", "mongodb", "uri", uri, "database", "shop"));
    keys.putAll(Map.of("user", "reader", "password", PASSWORD, "authentication_database", "shop"));
    keys.put("authority_file", secrets.getAuthorityFile().toString());
    keys.putAll(extraKeys);
    return new ConnectorHarness("shop", keys);
  }

  private void insertDocuments(String collection, String... documents) {
    database
        .getCollection(collection, BsonDocument.class)
        .insertMany(Arrays.stream(documents).map(BsonDocument::parse).toList());
  }

  private static void runCommand(MongoDatabase target, String command) {
    target.runCommand(BsonDocument.parse(command));
  }
}
