package dev.shunter.pgcatalog.node;

import dev.shunter.catalog.backend.BackendStatus;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.ChunkList;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.TableCopy;
import dev.shunter.segments.table.TableVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code shunter.copies}: the segments of a table that are ranges of one column.
 *
 * @param rangeColumn null for a copy of the whole table
 * @param savedMs the backend time that they have recently saved; null except on the publisher
 * @param diskBytes the part of {@code bytes} that is on disk
 */
public record CopyRow(
    String tableName,
    @Nullable String rangeColumn,
    String tracking,
    int segmentCount,
    long rowCount,
    long bytes,
    @Nullable Double savedMs,
    long diskBytes,
    @Nullable String publisher) {

  public static List<CopyRow> listRows(NodeServices services) {
    List<TableCopy> ownCopies = services.backends().listCopies();
    List<CopyRow> rows = new ArrayList<>();
    for (BackendStatus status : services.backends().listStatuses()) {
      for (TableVersion version : status.sharing().versions()) {
        version.layout().getSegments().stream()
            .collect(Collectors.groupingBy(segment -> segment.region().columnIndex()))
            .values()
            .forEach(
                segments ->
                    rows.add(
                        createRow(version, segments, ownCopies, status.sharing().publisher())));
      }
    }
    return rows;
  }

  private static CopyRow createRow(
      TableVersion version,
      List<SegmentHeader> segments,
      List<TableCopy> ownCopies,
      @Nullable String publisher) {
    int columnIndex = segments.getFirst().region().columnIndex();
    List<ChunkList> chunkLists =
        segments.stream().map(segment -> version.chunksBySegmentId().get(segment.id())).toList();
    return new CopyRow(
        version.table().getQualifiedName(),
        columnIndex < 0 ? null : version.table().columns().get(columnIndex).name(),
        switch (version.state()) {
          case TableState.Position _ -> "rows";
          case TableState.Parts _ -> "parts";
          case TableState.Version _ -> "version";
        },
        segments.size(),
        chunkLists.stream().mapToLong(ChunkList::getRowCount).sum(),
        chunkLists.stream().mapToLong(ChunkList::getByteCount).sum(),
        ownCopies.stream()
            .filter(copy -> copy.getTable().equals(version.table()) && !copy.isEmpty())
            .map(copy -> sumBenefitMillis(copy, columnIndex))
            .findFirst()
            .orElse(null),
        chunkLists.stream().mapToLong(ChunkList::getDiskByteCount).sum(),
        publisher);
  }

  private static double sumBenefitMillis(TableCopy copy, int columnIndex) {
    return copy.getSegmentMap().getSegments().stream()
            .filter(segment -> segment.getRegion().columnIndex() == columnIndex)
            .mapToLong(Segment::getBenefitNanos)
            .sum()
        / 1e6;
  }
}
