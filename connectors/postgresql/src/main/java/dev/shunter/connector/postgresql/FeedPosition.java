package dev.shunter.connector.postgresql;

import dev.shunter.connector.postgresql.feed.RowDecoder;
import dev.shunter.connector.postgresql.feed.Snapshot;
import dev.shunter.core.connector.History;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot in which a table has {@code signature}.
 *
 * @param proof null unless this planner's feed follows the table
 */
record FeedPosition(
    PublishedTable.Signature signature, Snapshot snapshot, @Nullable PublishedTable proof)
    implements TableState.Position {
  static FeedPosition decodeValues(List<?> values) {
    return new FeedPosition(
        new PublishedTable.Signature(
            History.createDecoded((String) values.get(0)),
            castElements(values.get(1), String.class),
            (String) values.get(2)),
        new Snapshot(
            (Long) values.get(3),
            Set.copyOf(castElements(values.get(4), Long.class)),
            (Long) values.get(5)),
        null);
  }

  List<?> encodeValues() {
    return List.of(
        signature.history().id(),
        signature.arguments(),
        signature.value(),
        snapshot.endXid(),
        List.copyOf(snapshot.runningXids()),
        snapshot.insertLsn());
  }

  @Override
  public int compareTo(TableState.Position other) {
    FeedPosition position = (FeedPosition) other;
    return signature
        .history()
        .comparePositions(
            position.signature.history(),
            Long.compare(snapshot.countFinishedXids(), position.snapshot.countFinishedXids()));
  }

  /** Implements {@link dev.shunter.core.connector.CopySource#readChanges}. */
  TableChanges readChangesSince(FeedPosition from, RowDecoder decoder, long timeoutNanos) {
    PublishedTable table = Objects.requireNonNull(proof);
    long firstXid =
        from.proof != null && from.proof.stream().equals(table.stream())
            ? from.proof.firstXid()
            : table.firstXid();
    long lowestXid = snapshot.streamXidsSince(from.snapshot).findFirst().orElse(Long.MAX_VALUE);
    return table.stream().sharesHistory(from.signature.history())
            && from.snapshot.countFinishedXids() <= snapshot.countFinishedXids()
            && signature.value().equals(from.signature.value())
            && lowestXid >= firstXid
        ? table.stream()
            .getLog()
            .readChanges(decoder, table.relationOids(), from.snapshot, snapshot, timeoutNanos)
        : TableChanges.Gap.RESET;
  }

  private static <T> List<T> castElements(Object list, Class<T> elementClass) {
    return ((List<?>) list).stream().map(elementClass::cast).toList();
  }
}
