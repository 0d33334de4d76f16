package dev.shunter.connector.lake.table;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.shunter.connector.lake.parquet.FooterCache;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.connector.lake.store.ObjectStore;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.BackendUnavailableException;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What each file version contributes to its table's schema. Much smaller than the footers. */
public final class FileSummaries {
  private static final int MAXIMUM_FILE_COUNT = 500_000;
  private static final int THREAD_COUNT = 8;

  /** The footer properties of pandas and Spark, which pass on the field ids of their input. */
  private static final List<String> PLAIN_WRITER_PROPERTIES =
      List.of("pandas", "org.apache.spark.sql.parquet.row.metadata");

  /** Spark's and Flink's plain files start with {@code part-}. */
  private static final Pattern ICEBERG_NAME =
      Pattern.compile("(?!part-).*\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}.*");

  private static final Pattern PANDAS_INDEX_NAME = Pattern.compile("__index_level_\\d+__");

  /**
   * The schema of a file.
   *
   * @param independentNames the stored columns that may differ from the directory of their name
   * @param mayBeIcebergData whether the file has field ids, and no sign of a plain table's writer
   * @param spellsNullPartition whether the directory {@code name=NULL} denotes NULL for any type
   * @param format the table format that the footer reveals
   * @param failure why the footer cannot be read
   */
  record Summary(
      List<TableColumn> columns,
      Set<String> independentNames,
      boolean hasRows,
      boolean hasFieldIds,
      boolean mayBeIcebergData,
      boolean spellsNullPartition,
      @Nullable TableFormat format,
      @Nullable SqlException failure) {
    boolean lacksColumn(String name) {
      return failure == null && columns.stream().noneMatch(column -> column.name().equals(name));
    }

    /** Omits an unnamed index of pandas, which it stores only if the index is not a range. */
    Set<String> getDataColumnNames() {
      return columns.stream()
          .map(TableColumn::name)
          .filter(name -> !PANDAS_INDEX_NAME.matcher(name).matches())
          .collect(Collectors.toSet());
    }

    boolean hasReadableRows() {
      return failure == null && hasRows;
    }

    boolean hasFailed(SqlState state) {
      return failure != null && failure.getState() == state;
    }
  }

  private final ObjectStore store;
  private final FooterCache footers;
  private final Interner<Summary> interner = Interners.newWeakInterner();
  private final Cache<StoredObject, Summary> summaries =
      Caffeine.newBuilder().maximumSize(MAXIMUM_FILE_COUNT).executor(Runnable::run).build();

  public FileSummaries(ObjectStore store, FooterCache footers) {
    this.store = store;
    this.footers = footers;
  }

  /**
   * Returns the summary of each file, in order, and reads the unknown footers concurrently. The
   * keys have the partition values that their writers meant.
   */
  Map<DataFile, Summary> summarizeFiles(List<DataFile> files, ReadScope scope) {
    Map<StoredObject, Summary> found =
        new ConcurrentHashMap<>(
            summaries.getAllPresent(files.stream().map(DataFile::object).toList()));
    List<DataFile> unknown =
        files.stream().filter(file -> !found.containsKey(file.object())).toList();
    try (ReadScope child = scope.createChild()) {
      child.runTasks(
          unknown.size(),
          THREAD_COUNT,
          index -> found.put(unknown.get(index).object(), loadSummary(unknown.get(index), child)));
    }
    Map<DataFile, Summary> result = new LinkedHashMap<>();
    for (DataFile file : files) {
      Summary summary = requireNonNull(found.get(file.object()));
      result.put(summary.spellsNullPartition() ? file.replaceNullText() : file, summary);
    }
    return result;
  }

  private Summary loadSummary(DataFile file, ReadScope scope) {
    boolean isStable = store.hasStableVersion(file.object());
    Summary summary;
    try {
      summary = interner.intern(createSummary(file, footers.probeFile(file.object(), scope)));
    } catch (BackendUnavailableException | BackendOverloadedException e) {
      throw e;
    } catch (SqlException e) {
      scope.throwIfAborted();
      if (e.getState() == SqlState.OUT_OF_MEMORY) {
        throw e;
      }
      summary = new Summary(List.of(), Set.of(), true, false, false, true, null, e);
    }
    // Rights can change without a new version.
    if (isStable
        && !summary.hasFailed(SqlState.INSUFFICIENT_PRIVILEGE)
        && !summary.hasFailed(SqlState.SERIALIZATION_FAILURE)) {
      summaries.put(file.object(), summary);
    }
    return summary;
  }

  private static Summary createSummary(DataFile file, ParquetFile footer) {
    List<TableColumn> columns = new ArrayList<>();
    footer.getColumnTypes().forEach((name, type) -> columns.add(new TableColumn(name, type, true)));
    Set<String> independentNames =
        columns.stream()
            .filter(
                column ->
                    file.partitionValues().containsKey(column.name())
                        && !repeatsDirectory(
                            footer.spellsNullPartition() ? file.replaceNullText() : file,
                            footer,
                            column))
            .map(TableColumn::name)
            .collect(Collectors.toUnmodifiableSet());
    TableFormat format = null;
    if (footer.hasProperty("iceberg.schema")) {
      format = TableFormat.ICEBERG;
    } else if (footer.hasProperty("hoodie_min_record_key")) {
      format = TableFormat.HUDI;
    }
    return new Summary(
        List.copyOf(columns),
        independentNames,
        footer.hasRows(),
        footer.hasFieldIds(),
        mayBeIcebergData(file, footer),
        footer.spellsNullPartition(),
        format,
        null);
  }

  /**
   * Iceberg's writers outside Java add no property, but field ids, and mostly a UUID to the name.
   * The Protobuf and Thrift writers of parquet-java also add field ids, and name their model.
   */
  private static boolean mayBeIcebergData(DataFile file, ParquetFile footer) {
    return footer.hasFieldIds()
        && !footer.hasProperty("writer.model.name")
        && (ICEBERG_NAME.matcher(file.object().getFileName()).matches()
            || PLAIN_WRITER_PROPERTIES.stream().noneMatch(footer::hasProperty));
  }

  /** Tests whether the statistics prove that every stored value is the directory's. */
  private static boolean repeatsDirectory(DataFile file, ParquetFile footer, TableColumn column) {
    TypeKind kind = column.type().kind();
    if (kind == TypeKind.UNKNOWN) {
      return true;
    }
    // Directories truncate timestamps, even if all values so far are midnights.
    if (kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ) {
      return false;
    }
    ValueRange range = requireNonNull(footer.findColumn(column.name())).getFileRange();
    try {
      return range.equals(ValueRange.createConstant(file.parsePartitionValue(column)))
          || !(range.canHaveValue() || range.canHaveNull());
    } catch (SqlException _) {
      return false;
    }
  }
}
