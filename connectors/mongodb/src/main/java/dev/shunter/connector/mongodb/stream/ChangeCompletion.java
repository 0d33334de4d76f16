package dev.shunter.connector.mongodb.stream;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.shunter.connector.mongodb.codec.RowIds;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.FeedBudget;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.RowChange.Marker;
import dev.shunter.core.connector.TableChanges;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bson.BsonNull;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * Fills in the values that events lack from the documents after the last event. MongoDB's own
 * {@code updateLookup} returns a document of an unknown later time.
 */
public final class ChangeCompletion {
  private static final int BATCH_DOCUMENT_COUNT = 1000;

  /** A look-up costs about as much as loading this much of a copy again. */
  private static final int COPIED_BYTE_COUNT_PER_LOOKUP = 1024;

  private ChangeCompletion() {}

  /** {@code reader} finds documents by their ids, in the snapshot at the end of {@code events}. */
  public static TableChanges decodeEvents(
      EventDecoder decoder,
      List<RawBsonDocument> events,
      FeedBudget budget,
      Function<List<BsonValue>, List<BsonValue>> reader) {
    if (!(decoder.decodeEvents(events) instanceof TableChanges.Rows rows)) {
      return TableChanges.Gap.RESET;
    }
    List<BsonValue> ids =
        IntStream.range(0, events.size())
            .filter(index -> decoder.hasMarker(rows.changes().get(index)))
            .mapToObj(
                index -> events.get(index).getDocument("documentKey").get("_id", BsonNull.VALUE))
            .distinct()
            .limit(
                BATCH_DOCUMENT_COUNT + budget.getCopiedByteCount() / COPIED_BYTE_COUNT_PER_LOOKUP)
            .toList();
    Map<List<Object>, List<@Nullable Object>> laterRows = new HashMap<>();
    for (BsonValue document :
        Iterables.concat(
            Lists.transform(Lists.partition(ids, BATCH_DOCUMENT_COUNT), reader::apply))) {
      List<@Nullable Object> row = decoder.decodeDocument(document);
      WorkMeter.getCurrent().chargeBytes(RowChange.estimateByteCount(row));
      laterRows.put(RowIds.computeRowId(document.asDocument().get("_id", BsonNull.VALUE)), row);
    }
    for (RowChange change : rows.changes().reversed()) {
      List<@Nullable Object> row = change.newRow();
      if (row != null
          && laterRows.get(row.subList(row.size() - RowIds.PART_COUNT, row.size()))
              instanceof List<@Nullable Object> laterRow) {
        fillRow(row, laterRow);
      }
    }
    return rows;
  }

  /** Also turns {@code laterRow} into what is known about the row before this change. */
  private static void fillRow(List<@Nullable Object> row, List<@Nullable Object> laterRow) {
    for (int index = 0; index < laterRow.size(); index++) {
      Object reported = row.get(index);
      if (reported instanceof Marker && laterRow.get(index) != Marker.UNKNOWN) {
        row.set(index, laterRow.get(index));
      }
      if (reported != Marker.UNCHANGED) {
        laterRow.set(index, Marker.UNKNOWN);
      }
    }
  }
}
