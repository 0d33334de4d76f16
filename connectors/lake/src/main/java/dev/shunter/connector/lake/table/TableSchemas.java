package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.shunter.connector.lake.table.FileSummaries.Summary;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives a table's columns, which are the union of those of its files and directories. */
public final class TableSchemas {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableSchemas.class);
  private static final Pattern INTEGER = Pattern.compile("-?\\d{1,18}");

  /** Up to these sizes, one listing of a table costs less than two of its directories. */
  private static final int SMALL_TABLE_PARTITION_COUNT = 12;

  private static final int SMALL_TABLE_FILE_COUNT = 200;

  private final String backendName;
  private final Map<String, List<List<String>>> declaredAccessPaths;
  private final Map<String, List<String>> declaredPartitionNames;
  private final Map<String, List<TableColumn>> declaredColumns;
  private final Map<String, Table> previousTables = new ConcurrentHashMap<>();

  /**
   * Takes the column names of the declared keys and partitions, and the declared columns, by table
   * name.
   */
  public TableSchemas(
      String backendName,
      Map<String, List<List<String>>> declaredAccessPaths,
      Map<String, List<String>> declaredPartitionNames,
      Map<String, List<TableColumn>> declaredColumns) {
    this.declaredColumns = declaredColumns;
    this.backendName = backendName;
    this.declaredAccessPaths = declaredAccessPaths;
    this.declaredPartitionNames = declaredPartitionNames;
  }

  Table createTable(String tableName, String prefix, Map<DataFile, Summary> files) {
    if (files.values().stream().allMatch(summary -> summary.columns().isEmpty())) {
      SqlException failure = files.values().iterator().next().failure();
      // A table does not vanish while its only file is replaced; reading a bad file still fails.
      if (previousTables.get(prefix) instanceof Table previous) {
        return previous;
      }
      throw new UnservedTableException(
          failure == null ? "its files have no column" : requireNonNull(failure.getMessage()));
    }
    List<TableColumn> columns = declaredColumns.getOrDefault(tableName, List.of());
    Map<String, Type> inferredTypes =
        columns.isEmpty() ? inferPartitionTypes(files, mergeColumns(files)) : Map.of();
    Set<String> partitionNames = new LinkedHashSet<>();
    files.keySet().forEach(file -> partitionNames.addAll(file.partitionValues().keySet()));
    files.values().forEach(summary -> partitionNames.removeAll(summary.independentNames()));
    Set<String> listingNames =
        DataPaths.isDirectory(prefix) ? findListingNames(tableName, files) : Set.of();
    partitionNames.addAll(listingNames);

    return createTable(
        tableName,
        columns.isEmpty() ? deriveColumns(files) : columns,
        new TableHandle(
            prefix,
            Collections.unmodifiableSet(partitionNames),
            Map.copyOf(inferredTypes),
            listingNames,
            TableHandle.canSplitFiles(files.keySet()),
            columns.isEmpty()
                ? TableHandle.ColumnOrigin.LISTED_FILES
                : TableHandle.ColumnOrigin.DECLARATION,
            null));
  }

  /** Returns the warnings about the columns of a table that consists of {@code files}. */
  List<String> listWarnings(String tableName, Map<DataFile, Summary> files) {
    if (declaredColumns.getOrDefault(tableName, List.of()).isEmpty()
        && describeRespelledColumn(files) instanceof String description) {
      return List.of("table %s has two columns, since %s".formatted(tableName, description));
    }
    return describeAbsentColumns(tableName, files);
  }

  /**
   * Describes two columns whose names differ only in case and that no file has both of, or returns
   * null. Spark, Hive and DuckDB read them as one.
   */
  static @Nullable String describeRespelledColumn(Map<DataFile, Summary> files) {
    Map<Summary, DataFile> examples = new LinkedHashMap<>();
    Maps.filterValues(files, Summary::hasRows)
        .forEach((file, summary) -> examples.putIfAbsent(summary, file));
    Map<String, Map.Entry<String, DataFile>> firstSpellings =
        new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (Map.Entry<Summary, DataFile> example : examples.entrySet()) {
      for (TableColumn column : example.getKey().columns()) {
        Map.Entry<String, DataFile> first =
            firstSpellings.computeIfAbsent(
                column.name(), name -> Map.entry(name, example.getValue()));
        if (!first.getKey().equals(column.name())
            && examples.keySet().stream()
                .allMatch(
                    summary ->
                        summary.lacksColumn(first.getKey())
                            || summary.lacksColumn(column.name())
                            || summary.failure() != null)) {
          return "\"%s\" has the column \"%s\" and \"%s\" has \"%s\", which may be one column"
              .formatted(
                  first.getValue().object().path(),
                  first.getKey(),
                  example.getValue().object().path(),
                  column.name());
        }
      }
    }
    return null;
  }

  private List<String> describeAbsentColumns(String tableName, Map<DataFile, Summary> files) {
    List<TableColumn> columns = declaredColumns.getOrDefault(tableName, List.of());
    if (columns.isEmpty()
        || files.values().stream().anyMatch(summary -> summary.failure() != null)) {
      return List.of();
    }
    List<String> names = deriveColumns(files).stream().map(TableColumn::name).toList();
    return columns.stream()
        .filter(column -> !names.contains(column.name()))
        .map(
            column ->
                "tables.%s.columns declares \"%s\", which is always NULL, since the files have only the columns %s"
                    .formatted(tableName, column.name(), names))
        .toList();
  }

  /** Returns the columns of a table that consists of {@code files}. */
  static List<TableColumn> deriveColumns(Map<DataFile, Summary> files) {
    Map<String, Type> types = mergeColumns(files);
    types.putAll(inferPartitionTypes(files, types));
    List<TableColumn> columns = new ArrayList<>();
    types.forEach(
        (name, type) -> columns.add(new TableColumn(name, replaceUnknownType(type), true)));
    return columns;
  }

  /** Returns the types of the partition columns that have none in {@code storedTypes}. */
  private static Map<String, Type> inferPartitionTypes(
      Map<DataFile, Summary> files, Map<String, Type> storedTypes) {
    Map<String, Set<String>> directoryValues = new LinkedHashMap<>();
    for (DataFile file : files.keySet()) {
      file.partitionValues()
          .forEach(
              (name, value) ->
                  directoryValues.computeIfAbsent(name, _ -> new HashSet<>()).add(value));
    }
    Map<String, Type> inferredTypes = new LinkedHashMap<>();
    directoryValues.forEach(
        (name, values) -> {
          if (storedTypes.getOrDefault(name, Type.UNKNOWN).kind() == TypeKind.UNKNOWN) {
            inferredTypes.put(name, inferPartitionType(values));
          }
        });
    return inferredTypes;
  }

  /** Gives the type text to a column, or to the elements of a list, that no file has a value of. */
  private static Type replaceUnknownType(Type type) {
    return switch (type.kind()) {
      case UNKNOWN -> Type.TEXT;
      case ARRAY -> Type.createArray(replaceUnknownType(type.getElementType()));
      default -> type;
    };
  }

  private Set<String> findListingNames(String tableName, Map<DataFile, Summary> files) {
    if (files.size() <= SMALL_TABLE_FILE_COUNT
        && files.keySet().stream().map(DataFile::partitionValues).distinct().count()
            <= SMALL_TABLE_PARTITION_COUNT) {
      return Set.of();
    }
    List<String> declaredNames = declaredPartitionNames.get(tableName);
    Set<String> names = new LinkedHashSet<>();
    files.forEach(
        (file, summary) -> {
          for (String name : file.partitionValues().keySet()) {
            if (declaredNames == null ? summary.lacksColumn(name) : declaredNames.contains(name)) {
              names.add(name);
            }
          }
        });
    return Collections.unmodifiableSet(names);
  }

  /** A declared key is only an access path, because nothing enforces its uniqueness. */
  Table createTable(String tableName, List<TableColumn> columns, TableHandle handle) {
    List<String> names = columns.stream().map(TableColumn::name).toList();
    Map<Boolean, List<List<String>>> keysByValidity =
        Stream.concat(
                handle.partitionNames().stream().map(List::of),
                declaredAccessPaths.getOrDefault(tableName, List.of()).stream())
            .filter(key -> !key.isEmpty())
            .distinct()
            .collect(Collectors.partitioningBy(names::containsAll));
    List<List<Integer>> accessPaths =
        requireNonNull(keysByValidity.get(true)).stream()
            .map(key -> key.stream().map(names::indexOf).toList())
            .toList();
    Table table =
        new Table(
            backendName,
            backendName,
            tableName,
            List.copyOf(columns),
            List.of(),
            accessPaths,
            handle);
    if (!table.equals(previousTables.put(handle.prefix(), table))) {
      for (List<String> key : requireNonNull(keysByValidity.get(false))) {
        LOGGER.warn(
            "The declared key {} is ignored, since table {} has the columns {}", key, table, names);
      }
    }
    return table;
  }

  /**
   * Keeps the earlier type where two have no common one; reading the other file then fails. A file
   * without rows gives a type only to a column that gets none from a file with rows or its path.
   */
  static Map<String, Type> mergeColumns(Map<DataFile, Summary> files) {
    Set<Summary> distinctSummaries = new LinkedHashSet<>(files.values());
    Set<String> populatedNames = new HashSet<>();
    Maps.filterValues(files, Summary::hasRows)
        .keySet()
        .forEach(file -> populatedNames.addAll(file.partitionValues().keySet()));
    distinctSummaries.stream()
        .filter(Summary::hasRows)
        .flatMap(summary -> summary.columns().stream())
        .filter(column -> !column.type().containsKind(TypeKind.UNKNOWN))
        .forEach(column -> populatedNames.add(column.name()));
    Map<String, Type> types = new LinkedHashMap<>();
    for (Summary summary : distinctSummaries) {
      for (TableColumn column : summary.columns()) {
        types.merge(
            column.name(),
            summary.hasRows() || !populatedNames.contains(column.name())
                ? column.type()
                : Type.UNKNOWN,
            (earlier, later) ->
                Objects.requireNonNullElse(TypeWidening.findCommonType(earlier, later), earlier));
      }
    }
    return types;
  }

  /** Tests whether a directory's value would have left the {@code inferredType} as it is. */
  static boolean fitsInferredType(String value, Type inferredType) {
    return inferredType.equals(Type.TEXT)
        || DataFile.isNullValue(value, inferredType)
        || inferPartitionType(Set.of(value)).equals(inferredType);
  }

  private static Type inferPartitionType(Set<String> values) {
    List<String> presentValues =
        values.stream().filter(value -> !DataFile.isNullValue(value, Type.BIGINT)).toList();
    if (presentValues.isEmpty()) {
      return Type.TEXT;
    }
    if (presentValues.stream().allMatch(INTEGER.asMatchPredicate())) {
      return presentValues.stream().anyMatch(TableSchemas::isPaddedCode) ? Type.TEXT : Type.BIGINT;
    }
    return presentValues.stream().allMatch(TableSchemas::isDate) ? Type.DATE : Type.TEXT;
  }

  /** Padding of a month or a day is not significant; that of a longer code is. */
  private static boolean isPaddedCode(String digits) {
    return digits.length() > 2 && digits.startsWith("0");
  }

  private static boolean isDate(String text) {
    try {
      return text.length() == "YYYY-MM-DD".length() && LocalDate.parse(text).getYear() > 0;
    } catch (DateTimeParseException _) {
      return false;
    }
  }
}
