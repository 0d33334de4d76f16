package dev.shunter.systemtest.differential;

import com.mongodb.client.MongoClient;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.MongoDbServer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AutoClose;

/** Generates collections and views with MongoDB's types, collations and kinds of index. */
class MongoSchemaTest extends InferredSchemaSuite {
  private static final List<Domain> DOMAINS =
      List.of(
          Domain.create(
              "numeric",
              text -> "NumberDecimal('" + text + "')",
              "1.50",
              "0",
              "-0.001",
              "7",
              "2.5",
              "NaN",
              "Infinity",
              "-Infinity",
              "1234567890123456789012345678901234",
              "0.000000000000000000000001"),
          Domain.create(
              "timestamptz",
              text -> "{$date: '" + text + "'}",
              "2024-03-31T01:00:00Z",
              "1969-12-31T23:59:59.999Z",
              "1970-01-01T00:00:00Z",
              "2024-10-27T00:30:00.001Z",
              "1582-10-10T12:00:00Z",
              "9999-12-30T23:59:59.999Z",
              "2018-11-04T03:00:00Z"),
          Domain.create(
              "text",
              text -> "ObjectId('" + text + "')",
              "65a000000000000000000001",
              "000000000000000000000000",
              "ffffffffffffffffffffffff"),
          Domain.create(
              "uuid",
              text -> "UUID('" + text + "')",
              "00000000-0000-0000-0000-00000000000a",
              "ffffffff-0000-4000-8000-000000000000"),
          Domain.createFromPairs(
              "bytea", "BinData(0, 'AQI=')", "\\x0102", "BinData(0, '/w==')", "\\xff"),
          Domain.createFromPairs(
              "bigint[]", "[1, 9]", "{1,9}", "[]", "{}", "[null]", "{NULL}", "[9]", "{9}"),
          Domain.create(
              "jsonb", text -> text, "[{\"n\": 1}]", "7", "\"7\"", "true", "[[1], 2]", "[]"));

  private static final List<String> COLLECTION_OPTIONS =
      List.of(
          "",
          ", collation: {locale: 'en', strength: 1}",
          ", clusteredIndex: {key: {_id: 1}, unique: true}");

  /** The argument of a form is a path. */
  private static final List<String> INDEX_FORMS =
      List.of(
          "key: {'%s': 1}",
          "key: {'%s': -1}",
          "key: {'%s': 1}, sparse: true",
          "key: {'%s': 1}, collation: {locale: 'simple'}",
          "key: {a: 1, '%s': -1}",
          "key: {'%s': 1}, partialFilterExpression: {a: {$gt: 1}}");

  private final Map<String, String> collectionsByTable = new HashMap<>();
  @AutoClose private MongoClient client;
  private int lastId;

  MongoSchemaTest() {
    super(BackendKind.DOCUMENT_STORE, DOMAINS);
  }

  @Override
  String drawPath(Random random, int number) {
    return "f" + number + (random.nextInt(3) == 0 ? ".v" : "");
  }

  @Override
  List<EngineTable.Column> createStorage(Random random, Entities table) {
    boolean isView = random.nextInt(4) == 0;
    String collection = table.name() + (isView ? "_base" : "");
    collectionsByTable.put(table.name(), collection);
    runCommand("{create: '%s'%s}", collection, drawElement(random, COLLECTION_OPTIONS));
    for (String path : table.domainsByPath().keySet()) {
      if (random.nextBoolean()) {
        String index = drawElement(random, INDEX_FORMS).formatted(path);
        runCommand("{createIndexes: '%s', indexes: [{name: '%s', %s}]}", collection, path, index);
      }
    }
    if (isView) {
      runCommand(
          "{create: '%s', viewOn: '%s', pipeline: [{$match: {_id: {$gt: 0}}}]%s}",
          table.name(), collection, drawElement(random, COLLECTION_OPTIONS.subList(0, 2)));
    }
    return List.of(new EngineTable.Column("_id", "bigint"));
  }

  @Override
  List<String> insertRow(Random random, Entities table, Map<String, Value> row) {
    StringJoiner fields = new StringJoiner(", ").add("_id: " + ++lastId);
    for (String path : table.domainsByPath().keySet()) {
      if (row.containsKey(path) || random.nextBoolean()) {
        String literal = row.containsKey(path) ? row.get(path).literal() : "null";
        fields.add(path.replace(".", ": {") + ": " + literal + (path.contains(".") ? "}" : ""));
      }
    }
    runCommand("{insert: '%s', documents: [{%s}]}", collectionsByTable.get(table.name()), fields);
    return List.of(Integer.toString(lastId));
  }

  @Override
  void deleteRows(Entities table, int bound) {
    runCommand(
        "{delete: '%s', deletes: [{q: {a: {$lt: %s}}, limit: 0}]}",
        collectionsByTable.get(table.name()), bound);
  }

  @Override
  void dropTables(List<EngineTable> tables) {
    runCommand("{dropDatabase: 1}");
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void runCommand(String format, Object... arguments) {
    if (client == null) {
      client = getServer(MongoDbServer.class).openClient();
    }
    client.getDatabase(BACKEND).runCommand(BsonDocument.parse(format.formatted(arguments)));
  }
}
