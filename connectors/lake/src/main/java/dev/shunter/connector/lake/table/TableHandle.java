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
 * @param prefix the table's directory with a trailing slash, the path of its only file, or its
 *     declared patterns
 * @param partitionNames the columns whose directories state their values, so that no file differs
 * @param inferredTypes the types of the partition columns that no file stores
 * @param listingNames the partition names by which listings are narrowed. An unlisted file could
 *     store any value, so their directories define these columns, and a file that differs is an
 *     error
 * @param isSplittable whether the files suffice for two splits
 * @param columnOrigin which files determine the columns
 * @param log null for plain Parquet files
 */
public record TableHandle(
    String prefix,
    Set<String> partitionNames,
    Map<String, Type> inferredTypes,
    Set<String> listingNames,
    boolean isSplittable,
    ColumnOrigin columnOrigin,
    @Nullable TableLog log)
    implements Table.DerivedTypes, Table.ColumnVerification, Table.Stored, ReadGuarantees.Handle {
  /** Where a table's columns come from, and so what a scan must verify. */
  public enum ColumnOrigin {
    /** The configuration or a log. */
    DECLARATION,
    /** The union of all files, of which a scan verifies those that it lists. */
    LISTED_FILES,
    /** The union of all files, which each scan verifies, also for new columns. */
    ALL_FILES
  }

  /** A smaller split would not repay the round trip to another planner. */
  public static final long MINIMUM_SPLIT_BYTE_COUNT = 32 << 20;

  static boolean canSplitFiles(Collection<DataFile> files) {
    return files.stream().mapToLong(file -> file.object().size()).sum()
        >= 2 * MINIMUM_SPLIT_BYTE_COUNT;
  }

  /** Tests whether the files determine the columns, and each scan lists all of them. */
  public boolean verifiesAllFiles() {
    return columnOrigin == ColumnOrigin.ALL_FILES
        || (columnOrigin == ColumnOrigin.LISTED_FILES && listingNames.isEmpty());
  }

  @Override
  public TableHandle withTypeVerification() {
    return listingNames.isEmpty() ? this : withColumnVerification(true);
  }

  @Override
  public TableHandle withColumnVerification(boolean isEnabled) {
    ColumnOrigin origin = isEnabled ? ColumnOrigin.ALL_FILES : ColumnOrigin.LISTED_FILES;
    return columnOrigin == origin || columnOrigin == ColumnOrigin.DECLARATION
        ? this
        : new TableHandle(
            prefix, partitionNames, inferredTypes, listingNames, isSplittable, origin, log);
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
