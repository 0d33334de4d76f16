package dev.shunter.pgcatalog.node;

import dev.shunter.core.connector.ChangeTracking;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.TableCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code shunter.copies}: this planner's segments of a table that are ranges of one
 * column.
 *
 * @param rangeColumn null for a copy of the whole table
 * @param savedMs the backend time that they have recently saved
 * @param diskBytes the part of {@code bytes} that is on disk
 */
public record CopyRow(
    String tableName,
    @Nullable String rangeColumn,
    String tracking,
    int segmentCount,
    long rowCount,
    long bytes,
    double savedMs,
    long diskBytes) {
  public static List<CopyRow> listRows(NodeServices services) {
    List<CopyRow> rows = new ArrayList<>();
    for (TableCopy copy : services.backends().listCopies()) {
      copy.getSegmentMap().getSegments().stream()
          .collect(Collectors.groupingBy(segment -> segment.getRegion().columnIndex()))
          .forEach((columnIndex, segments) -> rows.add(createRow(copy, columnIndex, segments)));
    }
    return rows;
  }

  private static CopyRow createRow(TableCopy copy, int columnIndex, List<Segment> segments) {
    return new CopyRow(
        copy.getTable().getQualifiedName(),
        columnIndex < 0 ? null : copy.getTable().columns().get(columnIndex).name(),
        copy.getTracking() instanceof ChangeTracking.Coarse coarse
            ? coarse.name().toLowerCase(Locale.ROOT)
            : "rows",
        segments.size(),
        segments.stream().mapToLong(Segment::getRowCount).sum(),
        segments.stream().mapToLong(Segment::getByteCount).sum(),
        segments.stream().mapToLong(Segment::getBenefitNanos).sum() / 1e6,
        segments.stream().mapToLong(segment -> segment.getChunks().getDiskByteCount()).sum());
  }
}
