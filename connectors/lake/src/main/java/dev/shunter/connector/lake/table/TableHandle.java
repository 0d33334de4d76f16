package dev.shunter.connector.lake.table;

import dev.shunter.core.type.Type;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The physical description of a table.
 *
 * @param prefix the table's directory with a trailing slash, or the path of its only file
 * @param partitionNames the columns whose directories state their values, so that no file differs
 * @param inferredTypes the types of the partition columns that no file stores
 * @param isListedByPartition whether to list only the directories that a predicate selects
 * @param log null for plain Parquet files
 */
public record TableHandle(
    String prefix,
    Set<String> partitionNames,
    Map<String, Type> inferredTypes,
    boolean isListedByPartition,
    @Nullable TableLog log) {}
