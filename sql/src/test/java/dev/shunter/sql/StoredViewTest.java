package dev.shunter.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.View;
import dev.shunter.core.error.SqlState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** CORE18: 98c91eca stored inferred column names of over 63 bytes in created views. */
class StoredViewTest {
  private static final String TRUNCATED_NAME = "x".repeat(63);
  private static final String BOTH_COLUMNS =
      "id AS " + "x".repeat(61) + "_1, note AS " + TRUNCATED_NAME;

  private final TestDatabase database = new TestDatabase();

  @Test
  void findsAColumnByItsTruncatedName() {
    defineViews(List.of("id", TRUNCATED_NAME + "a"), "id, note AS " + TRUNCATED_NAME);
    assertThat(database.getTemplate("TABLE stored").getOutputNames())
        .containsExactly("id", TRUNCATED_NAME + "a");
  }

  /** CORE19. */
  @Test
  void findsTwoColumnsWithOneTruncatedNameByTheirOrder() {
    defineViews(List.of(TRUNCATED_NAME + "b", TRUNCATED_NAME + "a"), BOTH_COLUMNS);
    assertThat(database.getTemplate("TABLE stored").getOutputTypes())
        .isEqualTo(database.getTemplate("SELECT id, note FROM sales.orders").getOutputTypes());
  }

  /** CORE19. Either column could be the stored one. */
  @Test
  void refusesALongNameThatHasGainedASimilarOne() {
    defineViews(List.of(TRUNCATED_NAME + "a"), BOTH_COLUMNS);
    assertThat(database.catchError("TABLE stored").getState()).isEqualTo(SqlState.UNDEFINED_COLUMN);
  }

  /** QRY601. The outer view does not list the table, which has since gained columns. */
  @Test
  void expandsARowToTheColumnsThatAnInnerViewStores() {
    defineStoredView("order_rows", "item", "SELECT o FROM sales.orders o", "orders", "id");
    defineStoredView("fields", "id", "SELECT (item).* FROM order_rows", "order_rows", "item");
    assertThat(database.getTemplate("TABLE fields").getOutputNames()).containsExactly("id");
  }

  private void defineStoredView(
      String name, String columnName, String text, String sourceName, String sourceColumnName) {
    var dependency = new View.Dependency("sales", sourceName, List.of(sourceColumnName));
    var creation =
        new View.Creation(
            "owner", List.of(columnName), List.of("sales"), List.of(dependency), "UTC", 0, false);
    database.defineView(new View("sales", name, text, creation));
  }

  private void defineViews(List<String> storedNames, String sourceColumns) {
    database.defineView("source", "SELECT " + sourceColumns + " FROM sales.orders");
    var dependency = new View.Dependency("sales", "source", storedNames);
    var creation =
        new View.Creation(
            "owner", storedNames, List.of("sales"), List.of(dependency), "UTC", 0, false);
    database.defineView(new View("sales", "stored", "SELECT * FROM sales.source", creation));
  }
}
