package dev.shunter.connector.lake.table;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The formats whose Parquet files include deleted or uncommitted rows, and their marker paths. */
public enum TableFormat {
  DELTA("Delta Lake", "_delta_log(/|$)"),
  ICEBERG("Iceberg", "metadata/[^/]*\\.metadata\\.json(\\.gz)?$"),
  HUDI("Hudi", "\\.hoodie(/|$|_partition_metadata)"),
  PAIMON("Paimon", "snapshot/snapshot-\\d+$"),
  SPARK_STREAMING("Spark streaming", "_spark_metadata(/|$)"),
  DUCKLAKE("DuckLake", "ducklake-[\\p{XDigit}-]{36}[^/]*$"),
  /** Only a padded number counts at the top level, where {@code base_2024} is a table's name. */
  HIVE_ACID(
      "Hive ACID",
      "([^/=]+=[^/]*/)*(base|delta|delete_delta)_\\d{7,}(_v?\\d+)*/|(?<=/)([^/=]+=[^/]*/)*(base|delta|delete_delta)_(?!(19|20)\\d\\d/)\\d+(_v?\\d+)*/");

  /** A table of {@code format} in the directory {@code prefix}. */
  public record Root(String prefix, TableFormat format) {}

  /** Each marker contains one of these. */
  private static final List<String> MARKER_PARTS =
      List.of("delta_", "base_", "metadata", "hoodie", "snapshot-", "ducklake-");

  private final String title;
  private final Pattern marker;

  TableFormat(String title, String marker) {
    this.title = title;
    this.marker = Pattern.compile("(?<![^/])(" + marker + ")");
  }

  /** Returns the table of which {@code path} is a marker, or null. */
  public static @Nullable Root findRoot(String path) {
    if (MARKER_PARTS.stream().anyMatch(path::contains)) {
      for (TableFormat format : values()) {
        Matcher matcher = format.marker.matcher(path);
        if (matcher.find()) {
          return new Root(path.substring(0, matcher.start()), format);
        }
      }
    }
    return null;
  }

  public String describeRefusal() {
    return "its files belong to a table in the %s format, and may include deleted or uncommitted rows"
        .formatted(title);
  }
}
