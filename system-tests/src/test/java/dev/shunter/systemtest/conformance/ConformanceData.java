package dev.shunter.systemtest.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shunter.sandbox.Engines;
import dev.shunter.sandbox.ReferenceDatabase;
import dev.shunter.sandbox.data.BackendKind;
import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.DatasetSchema;
import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.Tasks;
import dev.shunter.systemtest.support.SharedFixtures;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.duckdb.DuckDBConnection;

/** The suite's tables, as Parquet files and in a reference database. Both are created once. */
final class ConformanceData {
  static final String BACKEND = "store";
  static final long NUMBER_COUNT = 100_000;

  private static final Map<Boolean, ConformanceData> INSTANCES = new HashMap<>();

  private final Path directory;
  private final Connection connection;
  private final Map<List<String>, Outcome> expectedOutcomes = new HashMap<>();

  private ConformanceData(boolean hasOnlyFiniteDoubles) {
    directory = writeFiles(hasOnlyFiniteDoubles);
    ReferenceDatabase reference =
        ReferenceDatabase.start(
            SharedFixtures.createDirectory("conformance-reference"),
            getDataset(BackendKind.ROW_STORE));
    connection = Tasks.callStep("connect to the reference", reference::openConnection);
  }

  /** Returns the data that {@code engines} can store. MySQL has no NaN, infinities or -0. */
  static synchronized ConformanceData getFor(Engines engines) {
    return INSTANCES.computeIfAbsent(
        engines == Engines.MYSQL || engines == Engines.MARIADB, ConformanceData::new);
  }

  Dataset getDataset(BackendKind kind) {
    return new Dataset(parseSchema(kind), directory);
  }

  /** Creates a dataset that adds one row to the table {@code entries}. */
  static Dataset createEntry(BackendKind kind, long entryId, Path directory) throws SQLException {
    DatasetSchema schema = parseSchema(kind);
    TableDefinition table = schema.getTable(BACKEND + ".entries");
    Dataset rows =
        new Dataset(
            new DatasetSchema(schema.backends(), List.of(table)),
            LocalFiles.createDirectories(directory));
    try (DuckDBConnection duckDb = DuckDb.openInMemory()) {
      String query = "SELECT %1$d::BIGINT AS entry_id, %1$d::BIGINT AS amount".formatted(entryId);
      DuckDb.writeParquet(duckDb, query, rows.getFile(table));
    }
    return rows;
  }

  /** Returns what the reference answers to {@code query} in a session with this time zone. */
  synchronized Outcome getExpectedOutcome(String query, String timeZone) {
    return expectedOutcomes.computeIfAbsent(
        List.of(query, timeZone),
        _ ->
            Outcome.queryReference(
                connection,
                "SET search_path = %s; SET TIME ZONE '%s'".formatted(BACKEND, timeZone),
                query));
  }

  static String readResource(String name) {
    try (InputStream input = ConformanceData.class.getResourceAsStream("/conformance/" + name)) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static DatasetSchema parseSchema(BackendKind kind) {
    return DatasetSchema.parse(
        "CREATE SCHEMA %s; -- %s\n%s"
            .formatted(BACKEND, kind.getDescription(), readResource("tables.sql")));
  }

  private static Path writeFiles(boolean hasOnlyFiniteDoubles) {
    Dataset dataset =
        new Dataset(
            parseSchema(BackendKind.ROW_STORE), SharedFixtures.createDirectory("conformance-data"));
    String script = readResource("rows.sql");
    if (hasOnlyFiniteDoubles) {
      script =
          script
              .replace("'-0.0'", "'0.25'")
              .replace("'NaN'", "'5e-324'")
              .replace("Infinity'", "1.7976931348623157e308'");
    }
    String[] queries = script.split(";\n", -1);
    try (DuckDBConnection duckDb = DuckDb.openInMemory()) {
      for (int index = 0; index < dataset.getTables().size(); index++) {
        DuckDb.writeParquet(
            duckDb, queries[index], dataset.getFile(dataset.getTables().get(index)));
      }
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
    return dataset.directory();
  }
}
