package dev.shunter.connector.lake.table;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The names that writers give by default to the files of one table. A counter is too short for a
 * date. journal/lake-table-rule.md has the output of each writer.
 */
final class GeneratedNames {
  static final String UUID_TEXT = "\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  private static final Pattern FILE_NAME =
      Pattern.compile(
          """
          (?x)
          ( part-(?:[mr]-)?\\d{5,}-(?:tid-\\d+-)?UUID(?:[-_]\\d+)*(?:[-.]c\\d+)?  # Spark
          | 00\\d{4}_\\d{1,3}(?:_copy_\\d+)*                                      # Hive
          | QUERY_(?:UUID|bucket-\\d+) | 0\\d{5}_0_UUID_QUERY                     # Trino
          | (?:compacted-)?part-UUID(?:-(?:task|file|cp|\\d+))*                   # Flink
          | data_COUNTER | (?:data_)?UUID                                         # DuckDB
          | part[-.]COUNTER | \\p{XDigit}{32}(?:-\\d+)?                           # pyarrow, pandas
          | 0000\\p{XDigit}{4} | 0 | [1-9]\\d{0,2}                                # Polars
          )
          (?:(?:\\.(?:CODEC))?\\.parquet)?
          """
              .replace("UUID", UUID_TEXT)
              .replace("QUERY", "\\d{8}_\\d{6}_\\d{5}_[a-z\\d]{5}")
              .replace("COUNTER", "(?:0|[1-9]\\d{0,4}|00\\d{3})")
              .replace("CODEC", DataPaths.CODEC_NAMES));

  /** Hive's branches of a {@code UNION ALL}, and the hourly buckets of Flink's file sink. */
  private static final Pattern DIRECTORY_NAME =
      Pattern.compile("HIVE_UNION_SUBDIR_\\d+|\\d{4}-\\d\\d-\\d\\d--\\d\\d");

  private GeneratedNames() {}

  /** Returns {@code fileName} without its codec and extension; null unless it is generated. */
  static @Nullable String findBaseName(String fileName) {
    Matcher name = FILE_NAME.matcher(fileName);
    return name.matches() ? name.group(1) : null;
  }

  static boolean isFileName(String fileName) {
    return findBaseName(fileName) != null;
  }

  static boolean isDirectoryName(String directoryName) {
    return DIRECTORY_NAME.matcher(directoryName).matches();
  }
}
