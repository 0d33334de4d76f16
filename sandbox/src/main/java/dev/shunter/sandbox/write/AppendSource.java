package dev.shunter.sandbox.write;

import dev.shunter.sandbox.data.TableDefinition;
import dev.shunter.sandbox.engine.Change;
import dev.shunter.sandbox.engine.RowFilter;
import dev.shunter.sandbox.engine.TableRows;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The commits of a {@link WriteStream}, which change only rows that the dataset lacks. */
final class AppendSource implements CommitSource {
  private final WriteStream stream;
  private final RowFactory rows;
  private final ScheduleReservation reservation;
  private long commitCount;

  AppendSource(WriteStream stream, RowFactory rows, ScheduleReservation reservation) {
    this.stream = stream;
    this.rows = rows;
    this.reservation = reservation;
  }

  @Override
  public String getLabel() {
    return stream.getLabel();
  }

  @Override
  public String getBackend() {
    return stream.getBackend();
  }

  @Override
  public Duration getInterval() {
    return stream.getInterval();
  }

  @Override
  public List<Change> createChanges() throws IOException {
    long commitIndex = commitCount++;
    reservation.reserveCommit(stream.getInterval().multipliedBy(commitIndex));
    List<TableRows> batches = rows.createRows(stream, commitIndex);
    if (commitIndex > 0 && stream.getUpdatedColumn() instanceof String columnName) {
      TableDefinition table = batches.getFirst().table();
      @Nullable Object[] row = batches.getFirst().rows().getFirst();
      return List.of(
          Change.Update.createFromRow(
              RowFilter.createEqual(table, table.primaryKey(), row), List.of(columnName), row));
    }
    return batches.stream().<Change>map(Change.Insert::new).toList();
  }

  @Override
  public List<Change> createReversal() {
    List<TableRows> first = rows.createRows(stream, 0);
    List<TableRows> last = rows.createRows(stream, commitCount - 1);
    return IntStream.range(0, first.size())
        .<Change>mapToObj(
            index ->
                new Change.Delete(
                    RowFilter.createBetween(
                        first.get(index).table(),
                        List.of(stream.getKeyColumn()),
                        first.get(index).rows().getFirst(),
                        last.get(index).rows().getLast())))
        .toList();
  }
}
