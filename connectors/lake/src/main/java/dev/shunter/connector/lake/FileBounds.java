package dev.shunter.connector.lake;

import static java.util.Objects.requireNonNull;

import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.parquet.ValueRange;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource.KeyRange;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.core.type.TypeKind;
import dev.shunter.core.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Reads the bounds of a file's integer, date and timestamp columns from its cached footer. */
final class FileBounds {
  private FileBounds() {}

  /** Omits the columns without statistics, and all if the footer is not cached. */
  static List<KeyRange> findKeyRanges(LakeResources resources, Table table, FilePart part) {
    if (part.lacksLogEntry()
        || !(resources.footers().findCachedFile(part.getFile().object())
            instanceof ParquetFile file)) {
      return List.of();
    }
    List<Integer> columnIndexes =
        IntStream.range(0, table.columns().size())
            .filter(index -> hasKeys(table.columns().get(index).type()))
            .boxed()
            .toList();
    PlanNode.Scan scan = Plans.createScan(table, columnIndexes);
    FileScan fileScan =
        new FileScan(
            resources,
            requireNonNull(LakeFragment.translateFragment(scan)),
            part.getFile(),
            file,
            FragmentArguments.NONE.context(),
            ReadScope.createWithoutDeadline());
    List<KeyRange> ranges = new ArrayList<>();
    try {
      for (int index = 0; index < columnIndexes.size(); index++) {
        ValueRange range = fileScan.readFileRange(scan.columns().get(index));
        if (range.minimum() instanceof Long low && range.maximum() instanceof Long high) {
          ranges.add(new KeyRange(columnIndexes.get(index), low, high));
        }
      }
    } catch (SqlException _) {
      // A query that reads such a column must wait, and then fail as its statement does.
      return List.of();
    }
    return ranges;
  }

  private static boolean hasKeys(Type type) {
    return Types.isInteger(type)
        || type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ;
  }
}
