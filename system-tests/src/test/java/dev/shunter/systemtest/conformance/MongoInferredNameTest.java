package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mongodb.MongoNamespace;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Updates;
import java.util.List;
import org.bson.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stability of inferred column names across replacements and reloads. */
final class MongoInferredNameTest extends MongoInferredFixture {
  /** DOC84. The nested field has the name because it appeared first. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsColumnNamesOfAReplacedCollection(boolean competesBeforeReplacement) throws Exception {
    String name = "events" + collectionCount++;
    String query = "SELECT user_id || '/' || user_id_ FROM store." + name;
    getCollection(name).insertOne(Document.parse("{_id: 1, user: {id: 'nested'}}"));
    assertThat(readValue("learned", "SELECT user_id FROM store." + name)).isEqualTo("nested");
    if (competesBeforeReplacement) {
      getCollection(name).updateOne(Filters.eq(1), Updates.set("user_id", "flat"));
      assertThat(readValue("learned", query)).isEqualTo("nested/flat");
    }

    for (int round = 0; round < 2; round++) {
      replaceCollection(name, "{$set: {user_id: 'flat'}}");
      assertThat(readValue("learned", query)).isEqualTo("nested/flat");
    }

    replaceCollection(name, "{$unset: 'user'}");
    assertThat(readValue("learned", "SELECT user_id_ FROM store." + name)).isEqualTo("flat");
    assertThat(catchThrowable(() -> readValue("learned", "SELECT user_id FROM store." + name)))
        .hasFieldOrPropertyWithValue("SQLState", "42703");

    replaceCollection(name, "{$unset: 'user_id'}");
    replaceCollection(name, "{$set: {user_id: 'flat', 'user.id': 'nested'}}");
    assertThat(readValue("learned", query)).isEqualTo("nested/flat");
  }

  /** DOC92. */
  @Test
  void keepsColumnNamesAcrossAnEmptyReplacement() throws Exception {
    String name = createCollection("{user: {id: 'nested'}}");
    getCollection(name).drop();
    client.getDatabase(BACKEND).createCollection(name);
    triggerDiscovery();

    getCollection("staging").insertOne(Document.parse("{user: {id: 'nested'}, user_id: 'flat'}"));
    getCollection("staging").aggregate(List.of(new Document("$out", name))).toCollection();
    getCollection("staging").drop();
    triggerDiscovery();

    assertThat(readValue("learned", "SELECT user_id FROM store." + name)).isEqualTo("nested");
  }

  /** DOC92. */
  @Test
  void keepsTheColumnNameOfAFieldThatAReloadInsertsLast() throws Exception {
    String name = createCollection("{user_id: 'flat'}");
    getCollection(name).drop();
    triggerDiscovery();
    getCollection(name).insertOne(Document.parse("{user: {id: 'nested'}}"));
    triggerDiscovery();

    getCollection(name).insertOne(Document.parse("{user_id: 'flat'}"));
    triggerDiscovery();

    assertThat(readValue("learned", "SELECT max(user_id) FROM store." + name)).isEqualTo("flat");
  }

  /** DOC95. */
  @Test
  void givesAMovedFieldItsFormerNameOnlyOnRequest() throws Exception {
    String name = createCollection("{user_id: 'moved'}");
    String query = "SELECT user_id FROM store." + name;
    String rename = "SELECT shunter.rename_column('store." + name + "', '%s', '%s')";

    replaceCollection(name, "{$project: {'user.id': '$user_id'}}");

    assertFailure(query, "42703", "its field \"user_id\" was not found");
    assertFailure(rename.formatted("user_id", "other"), "42703", "\"user_id\"");
    assertFailure(rename.formatted("user_id_", "_id"), "42701", "\"_id\"");
    assertFailure(rename.formatted("user_id_", "n".repeat(64)), "42602", "63 bytes");
    readValue("learned", rename.formatted("user_id_", "user_id"));
    assertThat(readValue("learned", query)).isEqualTo("moved");

    replaceCollection(name, "{$set: {user_id: 'flat'}}");
    assertThat(readValue("learned", "SELECT user_id || user_id__ FROM store." + name))
        .isEqualTo("movedflat");
    assertFailure("SELECT user_id_ FROM store." + name, "42703", "it was renamed");
  }

  @Test
  void reusesADormantNameThatAnAdministratorHasRemoved() throws Exception {
    String name = createCollection("{user_id: 'flat'}");
    replaceCollection(name, "{$unset: 'user_id'}");

    readValue("learned", "SELECT shunter.remove_dormant_names('store')");

    replaceCollection(name, "{$set: {'user.id': 'nested'}}");
    assertThat(readValue("learned", "SELECT user_id FROM store." + name)).isEqualTo("nested");
    assertFailure("SELECT shunter.remove_dormant_names('other')", "42704", "\"other\"");
    assertFailure("SELECT shunter.rename_column('pg_class', 'oid', 'id')", "42809", "pg_class");
  }

  /** LIM13. */
  @Test
  void reusesTheNamesOfADroppedCollectionAfterAnAdministratorHasRemovedThem() throws Exception {
    String name = createCollection("{user_id: 'flat'}");
    getCollection(name).drop();

    readValue("learned", "SELECT shunter.remove_dormant_names('store')");

    getCollection(name).insertOne(Document.parse("{user: {id: 'nested'}}"));
    assertThat(readValue("learned", "SELECT user_id FROM store." + name)).isEqualTo("nested");
  }

  /** OPS303. The restored collection has the older of the two stored versions. */
  @Test
  void removesNoNameOfACollectionThatWasRenamedBack() throws Exception {
    String name = createCollection("{user: {id: 'nested'}}");
    String query = "SELECT user_id || '/' || user_id_ FROM store." + name;
    getCollection(name).updateMany(new Document(), Updates.set("user_id", "flat"));
    assertThat(readValue("learned", query)).isEqualTo("nested/flat");
    getCollection(name).renameCollection(new MongoNamespace(BACKEND, name + "_original"));
    getCollection(name).insertOne(Document.parse("{other: 1}"));
    assertThat(readValue("learned", "SELECT other FROM store." + name)).isEqualTo("1");
    getCollection(name).drop();
    getCollection(name + "_original").renameCollection(new MongoNamespace(BACKEND, name));
    assertThat(readValue("learned", query)).isEqualTo("nested/flat");

    readValue("learned", "SELECT shunter.remove_dormant_names('store')");

    assertThat(readValue("learned", query)).isEqualTo("nested/flat");
  }

  /** DOC102. */
  @Test
  void keepsTheColumnNameOfASubdocumentInAReplacement() throws Exception {
    String name = createCollection("{user: {address: {city: 'Oslo'}}}");
    String query = "SELECT user_address::text FROM store." + name;
    assertThat(readValue("learned", query)).contains("Oslo");

    replaceCollection(name, "{$set: {user_address: 'other'}}");
    triggerDiscovery();

    assertThat(readValue("learned", query)).as("the value after the replacement").contains("Oslo");
  }
}
