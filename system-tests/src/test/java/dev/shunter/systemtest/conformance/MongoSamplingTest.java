package dev.shunter.systemtest.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.SnapshotChangedException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The samples of views, of replaced collections and of fields that updates have filled. */
final class MongoSamplingTest extends MongoStandaloneFixture {
  /** DOC21. */
  @ParameterizedTest
  @ValueSource(strings = {"{$limit: 1}", "{$group: {_id: 1, price: {$first: '$price'}}}"})
  void infersAnOrderDependentViewFromTheDocumentsThatItReturns(String stage) {
    server.insertDocuments("prices", "{_id: 1, price: 7}", "{_id: 2, price: 7.5, late: 1}");
    createView("inner_view", "prices", stage);
    createView("outer_view", "inner_view", "{$match: {}}");
    harness.discoverTables();

    for (String view : List.of("inner_view", "outer_view")) {
      assertThat(harness.readRows("SELECT *, price / 2 FROM " + view)).containsExactly("1|7|3");
    }
  }

  /** DOC21 and DOC4. */
  @Test
  void findsANewFieldAtTheEndOfAnOrderDependentView() {
    server.insertSeries("items", 2000, "{_id: %d}");
    createView("sorted", "items", "{$sort: {_id: 1}}");
    harness.discoverTables();
    server.insertDocuments("items", "{_id: 2000, late: 1}");

    assertThat(harness.discoverTables().getTable("sorted").columns())
        .extracting(TableColumn::name)
        .contains("late");
  }

  /** DOC22. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{$geoNear: {near: {type: 'Point', coordinates: [1, 1]}, distanceField: 'distance'}}",
        "{$match: {$text: {$search: 'late'}}}",
        "{$addFields: {ratio: {$divide: [1, {$subtract: ['$_id', 2500]}]}}}"
      })
  void servesAViewThatCannotBeReadBackwards(String stage) {
    server.insertSeries("events", 3000, "{_id: %d, note: 'late', location: [1, 1]}");
    server.runCommand(
        """
        {createIndexes: 'events',
         indexes: [{key: {location: '2dsphere'}, name: 'a'}, {key: {note: 'text'}, name: 'b'}]}
        """);
    createView("selected", "events", stage);

    assertThat(harness.discoverTables().readRows("SELECT count(*) FROM selected WHERE _id < 10"))
        .containsExactly("10");
  }

  /** DOC23. */
  @ParameterizedTest
  @ValueSource(strings = {"summary", "summary_view"})
  void needsADiscoveryOnlyIfAReplacementHasOtherColumns(String table) {
    String replacement =
        "{aggregate: 1, cursor: {}, pipeline: [{$documents: [{n: %s}]}, {$out: 'summary'}]}";
    String query = "SELECT n FROM " + table;
    server.runCommand(replacement.formatted("1.5"));
    createView("summary_view", "summary", "{$match: {}}");
    harness.discoverTables();

    server.runCommand(replacement.formatted("2.5"));
    assertThat(harness.readRows(query)).containsExactly("2.5");

    server.runCommand(replacement.formatted("3"));
    assertThatThrownBy(() -> harness.readRows(query)).isInstanceOf(SnapshotChangedException.class);
  }

  /** DOC24. */
  @Test
  void typesAllNullFieldsThatUpdatesHaveFilledAfterOneMismatch() {
    server.insertSeries("items", 7000, "{_id: %d, f1: null, f2: null, f3: null, f4: null}");
    harness.discoverTables();
    for (int index = 1; index <= 4; index++) {
      server.runCommand(
          """
          {update: 'items',
           updates: [{q: {_id: {$gte: %d, $lt: %d}}, u: {$set: {f%d: 5}}, multi: true}]}
          """
              .formatted(index * 1200, (index + 1) * 1200, index));
    }
    assertThatThrownBy(() -> harness.readRows("SELECT f1 FROM items"))
        .hasMessageContaining("BSON int");

    assertThat(harness.discoverTables().readRows("SELECT sum(f3), sum(f4) FROM items"))
        .containsExactly("6000|6000");
  }

  private void createView(String name, String source, String stage) {
    server.runCommand(
        "{create: '%s', viewOn: '%s', pipeline: [%s]}".formatted(name, source, stage));
  }
}
