package dev.shunter.sandbox.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.sandbox.support.SandboxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DatasetValidatorTest {
  private static final String SCHEMA =
      """
      CREATE SCHEMA shop; -- row store

      CREATE TABLE shop.items (  -- fixed; indexes: (price), (price, id)
          id    integer PRIMARY KEY,
          price numeric(4,2)
      );
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "SELECT 1 AS id|column price is missing",
        "SELECT NULL::INTEGER AS id, 1 AS price|column id (integer NOT NULL) cannot hold the value NULL",
        "SELECT 5000000000 AS id, 1 AS price|cannot hold the value '5000000000'",
        "SELECT 1 AS id, 1.005 AS price|column price (numeric(4,2)) cannot hold the value '1.005'",
        "SELECT 1 AS id, 'cheap' AS price|cannot hold the value 'cheap'",
        "SELECT 7 AS id, 1 AS price FROM range(2)|primary key [id] has the duplicate value '7'"
      })
  void namesTheFileAndTheDefect(String rows, String expectedMessage) throws SQLException {
    Dataset dataset = writeItems(rows);
    assertThatThrownBy(() -> DatasetValidator.validateDataset(dataset))
        .isInstanceOf(SandboxException.class)
        .hasMessageContainingAll("shop.items.parquet", expectedMessage);
  }

  @Test
  void acceptsOtherTypesAndColumnOrdersThatLoseNothing() throws SQLException {
    Dataset dataset = writeItems("SELECT 12.34::DOUBLE AS price, 'x' AS extra, 1::BIGINT AS id");
    DatasetValidator.validateDataset(dataset);
    assertThat(dataset.countRows(dataset.getTables().getFirst())).isOne();
  }

  @Test
  void namesMissingAndUnreadableFiles() throws Exception {
    Dataset dataset = new Dataset(DatasetSchema.parse(SCHEMA), directory);
    assertThatThrownBy(() -> DatasetValidator.validateDataset(dataset))
        .hasMessageContaining("lacks shop.items.parquet");
    Files.writeString(directory.resolve("shop.items.parquet"), "id,price\n1,2\n3,4\n");
    assertThatThrownBy(() -> DatasetValidator.validateDataset(dataset))
        .isInstanceOf(SandboxException.class)
        .hasMessageContaining("shop.items.parquet");
  }

  @Test
  void parsesASchemaAsEditorsSaveIt() {
    DatasetSchema schema = DatasetSchema.parse("\uFEFF" + SCHEMA.replace("\n", "\r\n"));
    assertThat(schema).isEqualTo(DatasetSchema.parse(SCHEMA));
    assertThat(schema.getTable("shop.items").getAccessPaths())
        .containsExactly(List.of("id"), List.of("price"), List.of("price", "id"));
    assertThatThrownBy(() -> DatasetSchema.parse(SCHEMA + "DROP TABLE shop.items;"))
        .hasMessageContaining("DROP TABLE");
    assertThatThrownBy(() -> DatasetSchema.parse(SCHEMA.replace("integer", "money")))
        .hasMessageContaining("money");
  }

  private Dataset writeItems(String query) throws SQLException {
    Dataset dataset = new Dataset(DatasetSchema.parse(SCHEMA), directory);
    try (DuckDBConnection connection = DuckDb.openInMemory()) {
      DuckDb.writeParquet(connection, query, dataset.getFile(dataset.getTables().getFirst()));
    }
    return dataset;
  }
}
