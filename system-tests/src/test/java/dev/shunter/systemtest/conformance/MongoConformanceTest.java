package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.support.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import dev.shunter.core.connector.BackendSession;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PushdownRejectedException;
import dev.shunter.core.expression.Column;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.vector.Batch;
import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.engine.MongoDbServer;
import dev.shunter.systemtest.conformance.ConnectorHarness.BoundFragment;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MongoConformanceTest extends ConnectorConformance {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int SPLIT_COUNT = 4;

  MongoConformanceTest() {
    super(Engines.REAL, BackendKind.DOCUMENT_STORE);
  }

  @Override
  protected Set<String> getPushedSections() {
    return Set.of(
        "scan",
        "comparison",
        "float-comparison",
        "mixed-comparison",
        "list",
        "list-value",
        "like",
        "integer-arithmetic",
        "decimal-arithmetic",
        "float-arithmetic",
        "cast",
        "text",
        "aggregate",
        "empty-aggregate",
        "grouping",
        "computed-grouping",
        "sort-order",
        "float-order",
        "nested-order",
        "union",
        "sent-table");
  }

  @Override
  protected String getSlowQuery() {
    return "SELECT count(*) FROM numbers a JOIN samples b ON b.small = a.bucket % 2"
        + " JOIN links c ON c.sample_id = b.id AND c.link_id <> a.id";
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, bucket + 1 FROM numbers WHERE id >= 17 AND id < 9000 AND bucket <> 3",
        "SELECT id FROM numbers WHERE id IN (1, 1, 5, NULL, 700, 701, 702, 9000, -4)",
        "SELECT bucket, count(*), sum(id), min(id), avg(id) FROM numbers WHERE id > 10 GROUP BY 1",
        "SELECT bucket % 3, count(DISTINCT bucket), max(id) FROM numbers GROUP BY 1",
        "SELECT count(*), sum(id), avg(bucket::float8) FROM numbers WHERE id > 9 AND bucket < 0",
        "SELECT bucket FROM numbers WHERE id < 999 GROUP BY 1 ORDER BY sum(id) DESC, 1 LIMIT 3",
        "SELECT flag, label, sum(amount), max(ratio), min(day) FROM samples WHERE id > 0 GROUP BY 1, 2",
        "SELECT s.id, l.link_id FROM samples s JOIN links l ON l.sample_id = s.id WHERE s.id > 0",
        // The groups are too many for the command that merges them.
        "SELECT id, max(padding), min(padding), sum(id) FROM numbers WHERE id > 0 GROUP BY 1"
      })
  void returnsTheSameRowsFromConcurrentParts(String query) {
    BoundFragment fragment = harness.prepareQuery(query);
    try (MongoClient client = ((MongoDbServer) getServer()).openClient();
        BackendSession session = harness.openSession(true, SPLIT_COUNT)) {
      List<String> expectedRows = fragment.readRows(session);
      List<String> rows = new ArrayList<>();
      MongoDatabase database = client.getDatabase("store");
      database.getCollection("system.profile").drop();
      database.runCommand(new Document("profile", 2));
      try {
        fragment.executeIn(
            session,
            SPLIT_COUNT,
            batch ->
                ConnectorHarness.formatRows(
                    batch, fragment.plan().columns(), ZoneOffset.UTC, rows));
      } finally {
        database.runCommand(new Document("profile", 0));
      }
      assertThat(rows.stream().sorted())
          .isNotEmpty()
          .isEqualTo(expectedRows.stream().sorted().toList());
      assertThat(
              database
                  .getCollection("system.profile")
                  .countDocuments(Document.parse("{'command.lsid': {$exists: true}}")))
          .isGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void seesAWriteThatOnlyThePrimaryHasAcknowledged() {
    try (MongoClient client = ((MongoDbServer) getServer()).openClient()) {
      MongoCollection<Document> counters =
          client.getDatabase("store").getCollection("counters").withWriteConcern(WriteConcern.W1);
      counters.insertOne(new Document("value", 0));
      try {
        harness.discoverTables();
        for (int value = 1; value <= 5; value++) {
          counters.replaceOne(new Document(), new Document("value", value));
          assertThat(harness.readRows("SELECT value FROM counters"))
              .containsExactly(Integer.toString(value));
        }
      } finally {
        counters.drop();
      }
    }
  }

  @Test
  void rejectsASentTableOfManyRows() {
    BoundFragment ids = harness.prepareQuery("SELECT id FROM numbers WHERE id <= 1001");
    List<Column> columns = ids.plan().columns();
    PlanNode union =
        new PlanNode.Union(List.of(new PlanNode.SentTable(0, columns), ids.plan()), columns);
    try (BackendSession session = harness.openSession(true, 1)) {
      List<Batch> batches = new ArrayList<>();
      ids.executeIn(session, 1, batches::add);
      FragmentArguments arguments = new FragmentArguments(ids.context(), List.of(batches), 1);
      assertThatThrownBy(
              () ->
                  session.executeFragment(
                      harness.getConnector().prepareFragment(union), arguments, _ -> {}))
          .isInstanceOf(PushdownRejectedException.class)
          .hasMessageContaining("more than 1000 rows");
    }
  }

  /** Cancellation closes a socket, which must not make the driver reset its other connections. */
  @Test
  void cancelsOneStatementWithoutDisturbingAnother() throws Exception {
    BoundFragment slowQuery = harness.prepareQuery(getSlowQuery());
    try (BackendSession cancelled = harness.openSession(false, 1);
        BackendSession surviving = harness.openSession(false, 1)) {
      FutureTask<?> survivor = startTask(() -> slowQuery.readRows(surviving));
      startTask(() -> slowQuery.readRows(cancelled));
      waitUntil("both statements run", TIMEOUT, () -> countRunningStatements() == 2);
      cancelled.cancel();
      waitUntil("one statement runs", TIMEOUT, () -> countRunningStatements() == 1);
      assertThat(harness.readRows("SELECT bucket FROM numbers WHERE id = 100"))
          .containsExactly("3");
      assertThat(survivor).isNotDone();
      surviving.cancel();
      waitUntil("no statement runs", TIMEOUT, () -> countRunningStatements() == 0);
    }
  }

  @Override
  protected long countRunningStatements() {
    try (MongoClient client = ((MongoDbServer) getServer()).openClient()) {
      List<Document> stages =
          List.of(
              Document.parse("{$currentOp: {}}"),
              Document.parse("{$match: {appName: 'shunter', ns: /^store\\./}}"));
      return client.getDatabase("admin").aggregate(stages).into(new ArrayList<>()).size();
    }
  }
}
