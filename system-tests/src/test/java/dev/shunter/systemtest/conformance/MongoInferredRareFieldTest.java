package dev.shunter.systemtest.conformance;

import static dev.shunter.systemtest.conformance.MongoDeployment.waitUntilServed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import dev.shunter.systemtest.support.SharedFixtures;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGStatement;

/** Fields that no sample makes a column: rare fields, subdocuments and the keys of maps. */
final class MongoInferredRareFieldTest extends MongoInferredFixture {
  /** DOC41. */
  @ParameterizedTest
  @CsvSource({"3000, 1, false", "800, 1, true", "1, 1400, true"})
  void servesACollectionWithDottedKeys(int dottedKeyCount, int plainKeyCount, boolean fitsLimits)
      throws Exception {
    String name = "hosts" + collectionCount++;
    Document document = new Document("_id", 1);
    IntStream.range(0, dottedKeyCount).forEach(index -> document.append("host." + index, index));
    IntStream.range(0, plainKeyCount).forEach(index -> document.append("key" + index, index));
    getCollection(name).insertOne(document);
    waitUntilServed(() -> readValue("learned", "SELECT _id FROM store." + name));

    String starQuery = "SELECT * FROM store." + name + " WHERE _id = 1";
    if (fitsLimits) {
      assertThat(readValue("learned", starQuery)).isEqualTo("1");
    } else {
      assertFailure(starQuery, "54011", "more fields");
    }
    getCollection(name).insertOne(new Document("_id", 2).append("status", "late"));
    assertThat(readValue("learned", "SELECT max(status) FROM store." + name)).isEqualTo("late");
    assertThat(
            readValue(
                "learned",
                "SELECT max(\"host.%d\") FROM store.%s".formatted(dottedKeyCount - 1, name)))
        .isEqualTo(Integer.toString(dottedKeyCount - 1));
    getCollection(name).drop();
  }

  /** DOC44. Every read of this view meets a field that no earlier read has met. */
  @Test
  void refusesAQueryThatMeetsANewFieldInEveryRun() throws Exception {
    String name = "rotating" + collectionCount++;
    getCollection("rotation_source").insertOne(new Document("_id", 1));
    client
        .getDatabase(BACKEND)
        .createView(
            name,
            "rotation_source",
            List.of(
                Document.parse(
                    """
                    {$replaceWith: {$arrayToObject: [[
                      {k: '_id', v: '$_id'}, {k: {$concat: ['f', {$toString: {$toLong: '$$NOW'}}]}, v: 1}]]}}
                    """)));
    try {
      waitUntilServed(() -> readValue("learned", "SELECT _id FROM store." + name));
      try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
          Statement statement = connection.createStatement()) {
        statement.setQueryTimeout(30);
        assertThatThrownBy(() -> statement.executeQuery("SELECT * FROM store." + name))
            .hasFieldOrPropertyWithValue("SQLState", "40001");
        String columnCount =
            readValue(
                "learned",
                "SELECT count(*) FROM information_schema.columns WHERE table_name = '%s'"
                    .formatted(name));
        assertThat(Integer.parseInt(columnCount)).isLessThan(100);
      }
    } finally {
      getCollection(name).drop();
    }
  }

  /** Each read of the view returns one field with a random name, like a writer of new fields. */
  @Test
  void returnsAFieldThatOnlyTheSecondRunMeets() throws Exception {
    String name = "renaming" + collectionCount++;
    String stage =
        """
        {$replaceWith: {$arrayToObject: [[
          {k: '_id', v: '$_id'},
          {k: {$concat: ['f', {$toString: {$toLong: {$multiply: [{$rand: {}}, 1e15]}}}]}, v: 'new'}]]}}
        """;
    getCollection("renaming_source").insertOne(new Document("_id", 1));
    client.getDatabase(BACKEND).createView(name, "renaming_source", List.of(Document.parse(stage)));
    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        Statement statement = connection.createStatement()) {
      waitUntilServed(() -> readValue("learned", "SELECT _id FROM store." + name));
      ResultSet rows = statement.executeQuery("SELECT * FROM store." + name);
      assertThat(rows.next()).isTrue();
      List<String> values = new ArrayList<>();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        values.add(rows.getString(column));
      }
      assertThat(values).as("the values of the row").contains("new");
    } catch (SQLException exception) {
      assertThat(exception.getSQLState()).as(exception.toString()).isEqualTo("40001");
    } finally {
      getCollection(name).drop();
    }
  }

  /** USER841. The first documents flatten m, and the one that the query reads makes it a map. */
  @ParameterizedTest
  @CsvSource({"x.y, 1, 1", "key, 70, 1", "key, 10, 60"})
  void returnsTheFieldsOfAFlattenedSubdocumentThatBecomesAMap(
      String keyPrefix, int keyCount, int flattenedCount) throws Exception {
    Document flattened = new Document();
    IntStream.range(0, flattenedCount).forEach(index -> flattened.append("a" + index, 1));
    String name = createPrices(3000);
    getCollection(name).updateMany(Filters.lt("_id", 10), Updates.set("m", flattened));
    readValue("learned", "SELECT * FROM store.%s WHERE _id = 1".formatted(name));
    Document map = new Document();
    IntStream.range(0, keyCount).forEach(index -> map.append(keyPrefix + index, "rare"));
    getCollection(name).replaceOne(Filters.eq(1500), new Document("m", map));

    String row =
        readValue("learned", "SELECT to_jsonb(t) FROM store.%s t WHERE _id = 1500".formatted(name));

    map.keySet().forEach(key -> assertThat(row).contains(key + "\": \"rare\""));
  }

  @ParameterizedTest
  @CsvSource({"host., 65", "host., 800", "key, 1599"})
  void returnsTopLevelFieldsUpToTheColumnLimits(String keyPrefix, int keyCount) throws Exception {
    Document document = createWideDocument(keyPrefix, keyCount);
    String name = createCollection(document.toJson());
    try {
      String row = readValue("learned", "SELECT to_jsonb(t) FROM store.%s t".formatted(name));
      assertThat(document.keySet().stream().filter(key -> row.contains(key + "\": ")).count())
          .as("the number of fields in the whole row")
          .isEqualTo(keyCount);
    } finally {
      getCollection(name).drop();
    }
  }

  /** USER841. */
  @ParameterizedTest
  @CsvSource({"host., 801", "key, 1600", "key, 1601"})
  void refusesAllColumnsOfARowBeyondTheColumnLimits(String keyPrefix, int keyCount)
      throws Exception {
    String name = createCollection(createWideDocument(keyPrefix, keyCount).toJson());
    try {
      assertFailure("SELECT to_jsonb(t) FROM store.%s t".formatted(name), "54011", "more fields");
      assertFailure("TABLE store." + name, "54011", "Name the columns");
      assertThat(readValue("learned", "SELECT \"%s0\" FROM store.%s".formatted(keyPrefix, name)))
          .isEqualTo("present");
    } finally {
      getCollection(name).drop();
    }
  }

  private static Document createWideDocument(String keyPrefix, int keyCount) {
    Document document = new Document();
    IntStream.range(0, keyCount).forEach(index -> document.append(keyPrefix + index, "present"));
    return document;
  }

  /** DOC93. */
  @Test
  void searchesEachTableThatLacksAColumnOfOneName() throws Exception {
    List<String> selects = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      selects.add("SELECT address FROM store." + createCollection("{address: {city: 'Oslo'}}"));
    }
    String query =
        "SELECT count(address) FROM (%s) s".formatted(String.join(" UNION ALL ", selects));

    assertThat(readValue("learned", query)).isEqualTo("4");
  }

  /** KA15. The first query that returns the document has the column. */
  @Test
  void returnsARareFieldOfAnOldDocument() throws Exception {
    String name = createPrices(3000);
    getCollection(name).updateOne(Filters.eq(1500), Updates.set("rare", "x"));

    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery("SELECT * FROM store." + name + " WHERE _id = 1500")) {
      assertThat(rows.next()).isTrue();
      assertThat(rows.getString("rare")).isEqualTo("x");
    }
  }

  /**
   * KA15. The client has the columns before the query meets the field. No sample reaches its
   * document, since one that is repeated reads only the newest 100,000.
   */
  @Test
  void refusesADescribedQueryThatMeetsARareField() throws Exception {
    String name = createPrices(102_000);
    getCollection(name).updateOne(Filters.eq(1500), Updates.set("rare", "x"));

    try (Connection connection = SharedFixtures.openConnection(sandbox, 0);
        PreparedStatement statement =
            connection.prepareStatement("SELECT * FROM store." + name + " WHERE _id = 1500")) {
      // The driver repeats a statement that fails with 0A000 only outside a transaction.
      connection.setAutoCommit(false);
      statement.unwrap(PGStatement.class).setPrepareThreshold(-1);
      assertThat(statement.getMetaData().getColumnCount()).isEqualTo(3);
      assertThat(catchThrowable(statement::executeQuery))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
      connection.rollback();
      try (ResultSet rows = statement.executeQuery()) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString("rare")).isEqualTo("x");
      }
    }

    getCollection(name).updateOne(Filters.eq(1500), Updates.set("other", "y"));
    String volatileQuery = "SELECT *, random() FROM store." + name + " WHERE _id = 1500";
    assertFailure(volatileQuery, "0A000", "volatile");
    assertThat(readValue("learned", volatileQuery)).isEqualTo("1500");
  }

  /** STR2. A shape for each of the 6 million paths would exceed the planner's heap. */
  @Test
  void infersNestedMapsInBoundedMemory() throws Exception {
    for (int day = 0; day < 1000; day++) {
      Document shipments = new Document();
      for (int shipment = 0; shipment < 1500; shipment++) {
        shipments.append(day + "s" + shipment, new Document("a", 1).append("b", 1).append("c", 1));
      }
      getCollection("stats").insertOne(new Document("days", new Document("d" + day, shipments)));
    }
    try {
      waitUntilServed(() -> readValue("learned", "SELECT days_d7_7s9_a FROM store.stats LIMIT 1"));
      assertThat(readValue("learned", "SELECT pg_typeof(days)::text FROM store.stats LIMIT 1"))
          .isEqualTo("jsonb");
      assertThat(readValue("learned", "SELECT sum(days_d7_7s9_a) FROM store.stats")).isEqualTo("1");
    } finally {
      getCollection("stats").drop();
    }
  }
}
