package dev.shunter.sandbox.data;

import dev.shunter.sandbox.support.LocalFiles;
import dev.shunter.sandbox.support.SandboxException;
import dev.shunter.sandbox.support.Tasks;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;

/** Generates Selwick Freight's tables. The rows depend only on the scale and the seed. */
public final class FreightGenerator {
  private static final double MAXIMUM_SCALE = 1000;

  /** The longest key sequence at scale 1, and that of the fixed tables. */
  private static final long SCALED_KEY_COUNT = 5_000_000;

  private static final long FIXED_KEY_COUNT = 20_000;

  private FreightGenerator() {}

  /** Writes every table into {@code outputDirectory}. */
  public static Dataset generate(Path outputDirectory, double scale, long seed) {
    Dataset dataset = new Dataset(DatasetSchema.loadFreight(), outputDirectory);
    generate(dataset, scale, seed);
    return dataset;
  }

  /** Writes the tables of {@code dataset}, which are freight tables in any backends. */
  public static void generate(Dataset dataset, double scale, long seed) {
    checkScale(scale);
    Path scratchDirectory = dataset.getScratchDirectory();
    LocalFiles.deleteRecursively(scratchDirectory);
    LocalFiles.createDirectories(scratchDirectory);
    try {
      Tasks.runStep("generate data", () -> writeTables(dataset, scale, seed, scratchDirectory));
    } finally {
      LocalFiles.deleteRecursively(scratchDirectory);
    }
  }

  /** Returns the row count of a freight table at {@code scale}, as schema.sql states it. */
  public static long estimateRowCount(TableDefinition table, double scale) {
    Matcher declaration =
        Pattern.compile(
                "CREATE TABLE " + Pattern.quote(table.sourceName()) + " \\( *-- ([\\d,]*\\d)")
            .matcher(LocalFiles.readResource("/freight/schema.sql"));
    if (!declaration.find()) {
      throw new SandboxException(table.sourceName() + " is not a freight table");
    }
    long rowCount = Long.parseLong(declaration.group(1).replace(",", ""));
    return table.isFixed() ? rowCount : Math.round(rowCount * scale);
  }

  public static void checkScale(double scale) {
    if (!(scale > 0 && scale <= MAXIMUM_SCALE)) {
      throw new SandboxException("scale must be above 0 and at most 1000, but is " + scale);
    }
  }

  private static void writeTables(Dataset dataset, double scale, long seed, Path scratchDirectory)
      throws SQLException {
    try (DuckDBConnection database = DuckDb.openFile(scratchDirectory.resolve("numbers.duckdb"))) {
      // DuckDB scans a stored table on all cores, but range() on one.
      Sql.executeStatement(
          database,
          """
          CREATE MACRO seed() AS (%s)::BIGINT;
          CREATE MACRO scale() AS (%s)::DOUBLE;
          CREATE TABLE numbers AS SELECT range + 1 AS id FROM range(%s);
          """
              .formatted(seed, scale, FIXED_KEY_COUNT + (long) (SCALED_KEY_COUNT * scale)));
      Sql.executeStatement(database, LocalFiles.readResource("/freight/generate.sql"));
      Tasks.runConcurrently(
          "generate data",
          dataset.getTables().stream()
              .collect(
                  Collectors.toMap(
                      TableDefinition::sourceName, table -> table, (first, _) -> first))
              .values(),
          table -> {
            try (DuckDBConnection connection = database.duplicate()) {
              String view = Sql.quoteIdentifier(table.sourceName());
              DuckDb.writeParquet(
                  connection, Dataset.formatTypedQuery(table, view), dataset.getFile(table));
            }
          });
    }
  }
}
