package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.TransactionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoCollection;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.systemtest.conformance.MongoDeployment.Server;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bson.Document;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MongoCopyConformanceTest extends CopyConformance {
  private static final MongoDeployment DEPLOYMENT = new MongoDeployment();
  private static final String ROLE_COMMAND = "{%s: 'reader', roles: [{role: 'read', db: 'store'}]}";
  private static Server server;

  @BeforeAll
  static void startServer() throws Exception {
    server = DEPLOYMENT.startSecuredPrimary();
  }

  @AfterAll
  static void stopServer() {
    DEPLOYMENT.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "owner"})
  void loadsTheTableAsRanges(String columnName) throws Exception {
    checkLoadByRanges(columnName);
  }

  /** No range selects a value of another type, so the ranges together would lack its document. */
  @ParameterizedTest
  @ValueSource(strings = {"'text'", "true", "[1]", "{a: 1}", "NaN", "{$minKey: 1}", "{$date: 5}"})
  void joinsNoRangesBesideAValueOfAnotherType(String value) throws Exception {
    getCollection().insertOne(Document.parse("{id: -1, owner: %s, amount: 1}".formatted(value)));
    TableCopy copy = waitForFeed();

    assertThatThrownBy(createRangedLoad(copy, "owner")::run).isInstanceOf(SqlException.class);

    assertThat(copy.getSegmentMap().findWholeTable()).isNull();
  }

  @Override
  ConnectorHarness createTable(List<Item> items) {
    server.runAdminCommand(ROLE_COMMAND.formatted("grantRolesToUser"));
    truncateTable();
    getCollection()
        .insertMany(items.stream().map(MongoCopyConformanceTest::createDocument).toList());
    List<?> columns =
        Stream.of("id", "owner", "amount", "note")
            .map(name -> Map.of("name", name, "type", name.equals("note") ? "text" : "bigint"))
            .toList();
    Map<String, ?> tables =
        Map.of("item", Map.of("columns", columns, "primary_key", List.of("id")));
    return server.declareTables(tables);
  }

  @Override
  void commitWrites(List<Write> writes) {
    try (ClientSession session = server.client().startSession()) {
      session.withTransaction(
          () -> {
            writes.forEach(write -> applyWrite(session, write));
            return true;
          },
          TransactionOptions.builder().writeConcern(WriteConcern.W1).build());
    }
  }

  @Override
  boolean hasTransactions() {
    return true;
  }

  @Override
  void truncateTable() {
    server.getDatabase().drop();
    server.runCommand(
        "{createIndexes: 'item', indexes: [{key: {id: 1}, name: 'id', unique: true}, {key: {owner: 1}, name: 'owner'}]}");
  }

  @Override
  void revokeAccess() {
    server.runAdminCommand(ROLE_COMMAND.formatted("revokeRolesFromUser"));
  }

  @Override
  void changeDefinition() {
    server.runAdminCommand("{renameCollection: 'store.item', to: 'store.source'}");
    server.runCommand("{create: 'item', viewOn: 'source', pipeline: [{$set: {note: 'hidden'}}]}");
  }

  @Override
  void interruptFeed() {
    server.runAdminCommand("{killAllSessions: [{user: 'reader', db: 'admin'}]}");
  }

  private static void applyWrite(ClientSession session, Write write) {
    if (write.before() == null) {
      getCollection().insertOne(session, createDocument(write.after()));
    } else if (write.after() == null) {
      getCollection().deleteOne(session, new Document("id", write.before().id()));
    } else {
      getCollection()
          .updateOne(
              session,
              new Document("id", write.before().id()),
              new Document("$set", createDocument(write.after())));
    }
  }

  private static MongoCollection<Document> getCollection() {
    return server.getDatabase().getCollection("item");
  }

  private static Document createDocument(Item item) {
    return new Document("id", item.id())
        .append("owner", item.owner())
        .append("amount", item.amount())
        .append("note", item.note());
  }
}
