package dev.shunter.systemtest.differential;

import static dev.shunter.systemtest.differential.GeneratedSchemaSuite.drawElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.shunter.sandbox.data.DuckDb;
import dev.shunter.sandbox.data.Sql;
import dev.shunter.sandbox.engine.SeaweedFsServer;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Writes one table with a random layout and random types, and tracks the rows of each file. */
final class LakeTableGenerator {
  /**
   * A column type.
   *
   * @param values in a syntax that DuckDB and PostgreSQL share
   * @param narrowerType a DuckDB type that some files use instead, with only the first value
   */
  private record ColumnType(
      String storedType, String narrowerType, String sqlType, List<String> values) {
    static ColumnType parseLine(String line) {
      String[] fields = line.split("; ", 4);
      return new ColumnType(fields[0], fields[1], fields[2], List.of(fields[3].split("\\|", -1)));
    }
  }

  private static final List<ColumnType> TYPES =
      """
      INTEGER; UTINYINT; integer; 7|0|-1|2147483647|-2147483648|12
      TINYINT; UTINYINT; smallint; 7|-128|127|0
      UINTEGER; SMALLINT; bigint; 7|4294967295|2147483648|0
      BIGINT; INTEGER; bigint; 7|9007199254740993|-9223372036854775808|9223372036854775807|0
      UBIGINT; BIGINT; numeric(20,0); 7|18446744073709551615|9223372036854775808|0
      DECIMAL(9,2); DECIMAL(3,1); numeric(9,2); 1.5|-9999999.99|0.01|0
      DECIMAL(18,6); INTEGER; numeric(18,6); 7|999999999999.999999|-0.000001|0
      DECIMAL(38,10); BIGINT; numeric(38,10); 7|-9999999999999999999999999999.9999999999|1.28|-1.28
      FLOAT; FLOAT; real; 0.1|NaN|Infinity|-Infinity|0|16777216
      DOUBLE; INTEGER; double precision; 7|0.1|NaN|Infinity|-Infinity|0|-2.5
      BOOLEAN; BOOLEAN; boolean; true|false
      TEXT; TEXT; text; a||A|a b |é|Ｚ|🚚|it's|%_|NULL
      DATE; DATE; date; 2024-02-29|0001-01-01|1582-10-10|1969-12-31|9999-12-31|infinity|-infinity
      TIMESTAMP; DATE; timestamp; 2024-03-31|1969-12-31 23:59:59.999999|2024-10-27 02:30:00|infinity
      TIMESTAMP_NS; TIMESTAMP_MS; timestamp; 1969-12-31 23:59:59.5|2262-01-01 00:00:00|1700-01-01 01:02:03.000004
      TIMESTAMPTZ; TIMESTAMPTZ; timestamptz; 2024-10-27 00:30:00+00|2024-10-27 01:30:00+00|1969-12-31 23:59:59.5+00
      TIME; TIME; time; 00:00:00|23:59:59.999999|12:00:00
      INTERVAL; INTERVAL; interval; 1 month|29 days|1 day 00:00:00.001|23:00:00
      UUID; UUID; uuid; 00000000-0000-0000-8000-000000000001|f0000000-0000-4000-8000-000000000001|00000000-0000-0000-0000-000000000002
      BLOB; BLOB; bytea; a||\\x00|\\xff|ab
      BIGINT[]; INTEGER[]; bigint[]; {7}|{}|{1,NULL,3}|{9007199254740993}
      """
          .lines()
          .map(ColumnType::parseLine)
          .toList();

  /** There are enough values for a table that is listed by partition. */
  private static final List<ColumnType> PARTITION_TYPES =
      """
      TEXT; TEXT; text; a-b|a b|a/b|a=b|é|a%b|a+b|A|a|ab|a.b|x:1|_a|b|c|d|e|f|g|h
      BIGINT; BIGINT; bigint; -5|0|1|2|3|4|5|6|7|8|9|10|11|12|13|14|15|100|2024|9007199254740993
      DATE; DATE; date; 2024-02-28|2024-02-29|2024-03-01|1969-12-31
      """
          .lines()
          .map(ColumnType::parseLine)
          .toList();

  private static final List<String> FILE_SUFFIXES =
      List.of(".parquet", ".snappy.parquet", ".parquet.gzip", ".PQ", ".c000", "");
  private static final List<String> HIDDEN_PATHS =
      List.of("_temporary/0/1.parquet", ".1.parquet", "1.parquet.tmp");
  private static final List<String> CODECS =
      List.of("uncompressed", "snappy", "gzip", "zstd", "lz4_raw", "brotli");

  private final String name;
  private final SeaweedFsServer server;
  private final Path scratchFile;
  private final String prefix;
  private final Map<String, ColumnType> storedColumns = new LinkedHashMap<>();
  private final Map<String, ColumnType> partitionColumns = new LinkedHashMap<>();
  private final TreeMap<String, List<Map<String, String>>> rowsByKey = new TreeMap<>();
  private final String hiddenKey;

  /** The file that has every column in its widest type, and so defines the table's types. */
  private String firstKey;

  private int fileCount;

  LakeTableGenerator(String name, SeaweedFsServer server, Path scratchDirectory, Random random) {
    this.name = name;
    this.server = server;
    scratchFile = scratchDirectory.resolve(name + ".parquet");
    prefix = (random.nextBoolean() ? name : name.replace('_', '/')) + "/";
    hiddenKey = prefix + drawElement(random, HIDDEN_PATHS);
    storedColumns.put("id", TYPES.getFirst());
    for (int index = random.nextInt(3); index > 0; index--) {
      ColumnType type = drawElement(random, PARTITION_TYPES);
      partitionColumns.put("p" + index, type);
      if (random.nextBoolean()) {
        storedColumns.put("p" + index, type);
      }
    }
    for (int index = 2 + random.nextInt(3); index > 0; index--) {
      storedColumns.put("c" + index, drawElement(random, TYPES));
    }
  }

  void createFiles(Random random) throws Exception {
    firstKey = addFile(random, true);
    server.putObject(hiddenKey, scratchFile);
    for (int count = random.nextBoolean() ? 3 : 30; count > 0; count--) {
      addFile(random, false);
    }
  }

  /** Adds a file, adds one with a new column, or removes one. */
  void changeOneFile(Random random) throws Exception {
    switch (random.nextInt(3)) {
      case 0 -> addFile(random, false);
      case 1 -> {
        storedColumns.put("added", drawElement(random, TYPES));
        addFile(random, true);
      }
      default -> {
        String key =
            rowsByKey.firstKey().equals(firstKey) ? rowsByKey.lastKey() : rowsByKey.firstKey();
        server.deleteObject(key);
        rowsByKey.remove(key);
      }
    }
  }

  void deleteFiles() throws Exception {
    server.deleteObject(hiddenKey);
    for (String key : rowsByKey.keySet()) {
      server.deleteObject(key);
    }
  }

  EngineTable describeTable() {
    Map<String, ColumnType> types = new LinkedHashMap<>(storedColumns);
    types.putAll(partitionColumns);
    return new EngineTable(
        name,
        types.keySet().stream()
            .map(column -> new EngineTable.Column(column, types.get(column).sqlType()))
            .toList(),
        rowsByKey.values().stream()
            .flatMap(List::stream)
            .map(row -> types.keySet().stream().map(row::get).toList())
            .toList());
  }

  /** Unless {@code isComplete}, the file may lack the last column and use narrower types. */
  private String addFile(Random random, boolean isComplete) throws Exception {
    Map<String, String> partitionValues = new HashMap<>();
    StringBuilder key = new StringBuilder(prefix).append(random.nextInt(8) == 0 ? "2024/" : "");
    partitionColumns.forEach(
        (column, type) -> {
          String value = isComplete ? type.values().getFirst() : drawValue(random, type.values());
          partitionValues.put(column, value);
          key.append(column).append('=').append(escapeValue(random, value)).append('/');
        });
    key.append("data-").append(fileCount++).append(drawElement(random, FILE_SUFFIXES));

    List<Map<String, String>> rows =
        Stream.<Map<String, String>>generate(() -> new HashMap<>(partitionValues))
            .limit(1 + random.nextInt(4))
            .toList();
    List<String> columns = List.copyOf(storedColumns.keySet());
    List<String> selections = new ArrayList<>();
    for (String column :
        columns.subList(0, columns.size() - (isComplete ? 0 : random.nextInt(2)))) {
      ColumnType type = storedColumns.get(column);
      boolean isNarrow = !isComplete && random.nextInt(5) == 0;
      if (!partitionColumns.containsKey(column)) {
        rows.forEach(
            row ->
                row.put(
                    column,
                    drawValue(random, isNarrow ? type.values().subList(0, 1) : type.values())));
      }
      selections.add(
          "unnest([%s]::TEXT[])::%s AS %s"
              .formatted(
                  rows.stream().map(row -> formatLiteral(row.get(column))).collect(joining(", ")),
                  isNarrow ? type.narrowerType() : type.storedType(),
                  column));
    }
    try (Connection connection = DuckDb.openInMemory()) {
      Sql.executeStatement(
          connection,
          "COPY (SELECT %s) TO %s (FORMAT parquet, COMPRESSION %s, PARQUET_VERSION V%d)"
              .formatted(
                  String.join(", ", selections),
                  Sql.quoteLiteral(scratchFile),
                  drawElement(random, CODECS),
                  1 + random.nextInt(2)));
    }
    server.putObject(key.toString(), scratchFile);
    rowsByKey.put(key.toString(), rows);
    return key.toString();
  }

  private static String drawValue(Random random, List<String> values) {
    return random.nextInt(7) == 0 ? null : drawElement(random, values);
  }

  private static String formatLiteral(String value) {
    return value == null ? "NULL" : Sql.quoteLiteral(value.replace('{', '[').replace('}', ']'));
  }

  /** Escapes what Hive must, or else every byte. */
  private static String escapeValue(Random random, String value) {
    if (value == null) {
      return "__HIVE_DEFAULT_PARTITION__";
    }
    return random.nextInt(4) == 0
        ? HexFormat.of().withPrefix("%").formatHex(value.getBytes(UTF_8))
        : URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }
}
