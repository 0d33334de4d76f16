package dev.shunter.sandbox.engine;

import com.mongodb.MongoCommandException;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.IndexModel;
import com.mongodb.client.model.IndexOptions;
import com.mongodb.client.model.Indexes;
import com.mongodb.client.model.InsertManyOptions;
import dev.shunter.sandbox.data.ColumnDefinition;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/** MongoDB, the real document store: a replica set of one member, for snapshot reads. */
public final class MongoDbServer extends BackendServer {
  private static final String REPLICA_SET = "sandbox";
  private static final int ALREADY_INITIALIZED = 23;
  private static final int NANOS_PER_MILLI = 1_000_000;

  public MongoDbServer(ServerAddress address, DatasetSchema schema) {
    super(address, schema);
  }

  public MongoClient openClient() {
    return MongoClients.create(formatUri(address.port()) + "&serverSelectionTimeoutMS=2000");
  }

  @Override
  public void create(Dataset dataset) throws SQLException {
    // A standalone server writes no oplog, which doubles the speed of the initial load.
    launchServer(List.of());
    try (MongoClient client = openClient()) {
      MongoDatabase database = client.getDatabase(address.name());
      for (TableDefinition table : dataset.getTables()) {
        database.createCollection(table.name());
        insertRows(database.getCollection(table.name()), dataset, table);
        createIndexes(database.getCollection(table.name()), table);
      }
    }
    stop();
    start();
  }

  @Override
  public void start() {
    launchServer(List.of("--replSet", REPLICA_SET, "--oplogSize", "1024"));
    try (MongoClient client = openClient()) {
      MongoDatabase admin = client.getDatabase("admin");
      Document member =
          new Document("_id", 0).append("host", address.host() + ":" + address.port());
      process.waitUntilReady(
          () -> {
            try {
              admin.runCommand(
                  new Document(
                      "replSetInitiate",
                      new Document("_id", REPLICA_SET).append("members", List.of(member))));
            } catch (MongoCommandException exception) {
              if (exception.getErrorCode() != ALREADY_INITIALIZED) {
                throw exception;
              }
            }
            if (!admin.runCommand(new Document("hello", 1)).getBoolean("isWritablePrimary")) {
              throw new SandboxException("the server is not the primary yet");
            }
            commitSnapshot(client);
          });
    }
  }

  @Override
  public void addRows(Dataset rows) throws SQLException {
    try (MongoClient client = openClient()) {
      for (TableDefinition table : rows.getTables()) {
        insertRows(client.getDatabase(address.name()).getCollection(table.name()), rows, table);
      }
      commitSnapshot(client);
    }
  }

  @Override
  public WriteSession openWriteSession() {
    return new MongoDbWriteSession(openClient());
  }

  @Override
  public Map<String, Object> createConnectorConfiguration(int port) {
    Map<String, Object> tables = new LinkedHashMap<>();
    for (TableDefinition table : schema.tables()) {
      List<?> columns =
          table.columns().stream()
              .map(
                  column ->
                      Map.of(
                          "name",
                          column.name(),
                          "type",
                          column.getSqlType(),
                          "path",
                          column.documentPath(),
                          "nullable",
                          column.isNullable()))
              .toList();
      tables.put(table.name(), Map.of("columns", columns, "primary_key", table.primaryKey()));
    }
    return Map.of(
        "type", "mongodb", "uri", formatUri(port), "database", address.name(), "tables", tables);
  }

  private void launchServer(List<String> replicationOptions) {
    process.launch(
        Commands.createCommand(
            EngineInstaller.createDefault().installMongoDb(),
            "--dbpath",
            LocalFiles.createDirectories(address.directory().resolve("data")),
            "--bind_ip",
            address.host(),
            "--port",
            address.port(),
            "--nounixsocket",
            "--quiet",
            "--slowms",
            "10000",
            "--wiredTigerCacheSizeGB",
            cacheSizing.computeMegabytes(2048) / 1024,
            "--setParameter",
            "diagnosticDataCollectionEnabled=false",
            "--setParameter",
            "shutdownTimeoutMillisForSignaledShutdown=0",
            replicationOptions));
    process.waitUntilReady(
        () -> {
          try (MongoClient client =
              MongoClients.create(formatUri(address.port()) + "&serverSelectionTimeoutMS=100")) {
            client.getDatabase("admin").runCommand(new Document("ping", 1));
          }
        });
  }

  /** Snapshot reads see the majority commit point, which this write moves past all earlier ones. */
  private static void commitSnapshot(MongoClient client) {
    client
        .getDatabase("sandbox_control")
        .getCollection("commits")
        .withWriteConcern(WriteConcern.MAJORITY)
        .insertOne(new Document());
  }

  private String formatUri(int port) {
    return "mongodb://" + address.host() + ":" + port + "/?directConnection=true";
  }

  private static void insertRows(
      MongoCollection<Document> collection, Dataset rows, TableDefinition table)
      throws SQLException {
    MongoCollection<Document> target = collection.withWriteConcern(WriteConcern.W1);
    RowBatches.loadRows(
        rows.formatQuery(table),
        batch ->
            target.insertMany(
                createDocuments(table, batch), new InsertManyOptions().ordered(false)));
  }

  static List<Document> createDocuments(TableDefinition table, List<@Nullable Object[]> rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(index -> createDocument(table, rows.get(index), index))
        .toList();
  }

  /** Stores NULL as a null field in even rows, and as a missing field in odd rows. */
  private static Document createDocument(
      TableDefinition table, @Nullable Object[] row, int rowIndex) {
    Document document = new Document();
    for (int index = 0; index < row.length; index++) {
      ColumnDefinition column = table.columns().get(index);
      if (row[index] instanceof LocalDateTime time && time.getNano() % NANOS_PER_MILLI != 0) {
        throw new SandboxException(
            "MongoDB stores milliseconds, but %s.%s holds %s"
                .formatted(table.getQualifiedName(), column.name(), time));
      }
      if (row[index] != null || rowIndex % 2 == 0) {
        String[] fields = column.documentPath().split("\\.");
        Document parent = document;
        for (int depth = 0; depth < fields.length - 1; depth++) {
          parent = (Document) parent.computeIfAbsent(fields[depth], _ -> new Document());
        }
        parent.put(fields[fields.length - 1], row[index]);
      }
    }
    return document;
  }

  private static void createIndexes(MongoCollection<Document> collection, TableDefinition table) {
    List<IndexModel> indexes = new ArrayList<>();
    for (List<String> path : table.getAccessPaths()) {
      indexes.add(
          new IndexModel(
              Indexes.ascending(
                  path.stream().map(name -> table.getColumn(name).documentPath()).toList()),
              new IndexOptions().unique(path.equals(table.primaryKey()))));
    }
    if (!indexes.isEmpty()) {
      collection.createIndexes(indexes);
    }
  }
}
