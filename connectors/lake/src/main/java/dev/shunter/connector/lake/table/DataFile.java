package dev.shunter.connector.lake.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.conversion.TextCodec;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.net.URLDecoder;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file or a directory of a table.
 *
 * @param partitionValues the decoded {@code name=value} directories of its path, outermost first
 * @param logEntry null unless the file belongs to a table format
 */
public record DataFile(
    StoredObject object, Map<String, String> partitionValues, @Nullable LogEntry logEntry) {
  private static final Pattern ESCAPED_BYTES = Pattern.compile("(%\\p{XDigit}{2})+");
  private static final Pattern PADDING = Pattern.compile("^0(?=\\d$)");
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  /** Denotes NULL in a column of text only for some writers. */
  static final String NULL_TEXT = "NULL";

  /** Reads the partition values from the part of a path that follows the table's prefix. */
  public static DataFile parsePath(StoredObject object, String tablePrefix) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String directory :
        DataPaths.splitDirectories(
            object.path().substring(DataPaths.removePatterns(tablePrefix).length()))) {
      if (DataPaths.isPartition(directory)) {
        String[] pair = directory.split("=", 2);
        values.put(decodeEscapes(pair[0]), decodeEscapes(pair[1]));
      }
    }
    return new DataFile(object, values, null);
  }

  /** Returns the partition values without the leading zero that an integer column ignores. */
  public Map<String, String> removePadding() {
    return Map.copyOf(
        Maps.transformValues(partitionValues, value -> PADDING.matcher(value).replaceFirst("")));
  }

  /** Returns this file with NULL for each partition value that is {@link #NULL_TEXT}. */
  DataFile replaceNullText() {
    if (!partitionValues.containsValue(NULL_TEXT)) {
      return this;
    }
    Map<String, String> values = new LinkedHashMap<>(partitionValues);
    values.replaceAll((_, value) -> value.equals(NULL_TEXT) ? HIVE_NULL : value);
    return new DataFile(object, values, logEntry);
  }

  /** Tests whether a partition value denotes NULL in a column of {@code type}. */
  static boolean isNullValue(String text, Type type) {
    return text.equals(HIVE_NULL) || (text.equals(NULL_TEXT) && type.kind() != TypeKind.TEXT);
  }

  /**
   * Returns the boxed value of a column that the path defines.
   *
   * @throws SqlException HV004 if the value does not fit the column's type
   */
  public @Nullable Object parsePartitionValue(TableColumn column) {
    String text = requireNonNull(partitionValues.get(column.name()));
    try {
      return isNullValue(text, column.type())
          ? null
          : TextCodec.parse(column.type(), text, ZoneOffset.UTC);
    } catch (SqlException e) {
      throw new SqlException(
          SqlState.FDW_INVALID_DATA_TYPE,
          "the partition value of column \"%s\" in the path \"%s\" is not of type %s"
              .formatted(column.name(), object.path(), column.type()),
          e);
    }
  }

  public static String decodeEscapes(String text) {
    return text.indexOf('%') < 0
        ? text
        : ESCAPED_BYTES
            .matcher(text)
            .replaceAll(match -> Matcher.quoteReplacement(URLDecoder.decode(match.group(), UTF_8)));
  }
}
