package dev.shunter.connector.clickhouse.copy;

import dev.shunter.connector.clickhouse.catalog.ClickHouseTable;
import dev.shunter.connector.clickhouse.snapshot.Part;
import dev.shunter.connector.sql.RowCollector.Row;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.type.Type;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Divides mutated parts into {@link PartPiece}s. See journal/part-barriers.md. */
public record PartDivider(Table table, PartLoader loader) {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartDivider.class);

  /** Hashing this many encoded bytes takes ClickHouse about two seconds of CPU. */
  private static final long MAXIMUM_BYTE_COUNT = 512 << 20;

  /** Loading a row takes about as long as hashing this many. */
  private static final int LOAD_COST_RATIO = 4;

  /** A statement holds its encoded rows in ClickHouse's memory. */
  private static final long STATEMENT_BYTE_COUNT = 64 << 20;

  private static final String DIGEST_QUERY =
      "SELECT toInt64(intDiv(_part_offset, %d)), %s FROM %s WHERE %s AND %s GROUP BY intDiv(_part_offset, %1$d)";

  /** Implements {@link CopySource#divideParts}. */
  public Map<Object, Set<?>> divideParts(Set<?> parts, long heldRowCount) {
    PieceDigest digest = PieceDigest.tryCreate(table);
    long remainingRowCount = digest == null ? 0 : MAXIMUM_BYTE_COUNT / digest.rowByteCount();
    Map<Object, Set<?>> piecesByPart = new HashMap<>();
    for (Object element : parts) {
      StoredPart stored = (StoredPart) element;
      long rowCount = stored.part().rowCount();
      piecesByPart.put(stored, Set.of(stored));
      // A merge moves all rows, so pieces pay only in a table that is mutated.
      if (digest != null
          && stored.part().mutation() > 0
          && rowCount > 2 * PartPiece.ROW_COUNT
          && rowCount / LOAD_COST_RATIO <= heldRowCount
          && rowCount <= remainingRowCount) {
        remainingRowCount -= rowCount;
        try {
          piecesByPart.put(stored, readPieces(stored, digest));
        } catch (SqlException error) {
          // For example, the profile's max_memory_usage allows a load, but not the aggregation.
          if (error.getState() != SqlState.FDW_ERROR) {
            throw error;
          }
          LOGGER.debug("Could not divide part {} of {}", stored.part().name(), table, error);
        }
      }
    }
    return piecesByPart;
  }

  private Set<PartPiece> readPieces(StoredPart stored, PieceDigest digest) {
    Part part = stored.part();
    long pieceCount = Math.ceilDiv(part.rowCount(), PartPiece.ROW_COUNT);
    long step = Math.max(1, STATEMENT_BYTE_COUNT / digest.rowByteCount() / PartPiece.ROW_COUNT);
    Set<PartPiece> pieces = new HashSet<>();
    loader.runChecked(
        () -> {
          for (long first = 0; first < pieceCount; first += step) {
            // The last range is open, so that no row depends on the listed count.
            String offsets =
                first + step < pieceCount
                    ? PartPiece.formatOffsetCondition(first, first + step)
                    : "_part_offset >= " + first * PartPiece.ROW_COUNT;
            for (Row row : readDigests(stored, digest, offsets)) {
              String identity =
                  row.getString(1).isEmpty() ? part.name() + part.hash() : row.getString(1);
              pieces.add(new PartPiece(stored, row.getLong(0), identity));
            }
          }
        });
    return pieces;
  }

  private List<Row> readDigests(StoredPart stored, PieceDigest digest, String offsetCondition) {
    List<String> settings = loader.runner().getSettings().listProjectionSettings();
    String query =
        DIGEST_QUERY.formatted(
                PartPiece.ROW_COUNT,
                digest.expression(),
                ClickHouseTable.getSqlTable(table).sqlName(),
                loader.formatPartCondition(stored.tableId(), List.of(stored.part())),
                offsetCondition)
            + (settings.isEmpty() ? "" : " SETTINGS " + String.join(", ", settings));
    return loader.runner().queryRows(query, Type.BIGINT, Type.TEXT);
  }
}
