package dev.shunter.connector.lake.table;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.ReadGuarantees;
import dev.shunter.core.type.Type;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The physical description of a table.
 *
 * @param prefix the table's directory with a trailing slash, or the path of its only file
 * @param partitionNames the columns whose directories state their values, so that no file differs
 * @param inferredTypes the types of the partition columns that no file stores
 * @param listingNames the partition names by which listings are narrowed. An unlisted file could
 *     store any value, so their directories define these columns, and a file that differs is an
 *     error
 * @param isSplittable whether the files suffice for two splits
 * @param log null for plain Parquet files
 */
public record TableHandle(
    String prefix,
    Set<String> partitionNames,
    Map<String, Type> inferredTypes,
    Set<String> listingNames,
    boolean isSplittable,
    @Nullable TableLog log)
    implements Table.Stored, ReadGuarantees.Handle {
  /** A smaller split would not repay the round trip to another planner. */
  public static final long MINIMUM_SPLIT_BYTE_COUNT = 32 << 20;

  static boolean canSplitFiles(Collection<DataFile> files) {
    return files.stream().mapToLong(file -> file.object().size()).sum()
        >= 2 * MINIMUM_SPLIT_BYTE_COUNT;
  }

  @Override
  public ReadGuarantees findReadGuarantees() {
    return new LakeReadGuarantees(partitionNames);
  }

  @Override
  public boolean isStored() {
    return true;
  }
}
