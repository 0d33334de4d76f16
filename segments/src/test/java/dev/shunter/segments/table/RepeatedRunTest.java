package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.type.Type;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.read.CopyReads;
import dev.shunter.segments.read.FragmentRead;
import dev.shunter.segments.read.FragmentScans;
import dev.shunter.segments.read.PlannedFragment;
import dev.shunter.segments.read.QueryReads;
import dev.shunter.segments.replication.ReadRecord;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.MemoryFeed.Sequence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run is not repeated if the copy can prove that its rows are current. */
@Timeout(300)
final class RepeatedRunTest {
  private static final long BYTE_LIMIT = 16 << 20;
  private static final BitSet ALL_COLUMNS = BitSet.valueOf(new long[] {1});
  static final Table TABLE =
      new Table(
          "b",
          "s",
          "t",
          List.of(new TableColumn("id", Type.BIGINT, false)),
          List.of(0),
          List.of(),
          null);

  private final MemoryFeed feed = new MemoryFeed();
  private final Segment segment = new Segment(Region.WHOLE_TABLE, ALL_COLUMNS);
  private final BackendCopies copies = feed.createCopies();
  private final Replica replica = MemoryFeed.connectReplica(copies);

  @AfterEach
  void stopPublisher() {
    copies.setByteLimit(0);
  }

  /** COPY661. The run starts at 1, and the copy moves from 0 to 2 while it runs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsNoRunBesideNetChanges(boolean hasChange) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    TableCopy copy = copies.findCopy(TABLE);
    feed.rows = List.of(List.of(1L));
    copy.loadSegments(new SegmentLoad(List.of(segment), BYTE_LIMIT, deadlineNanos));
    feed.position = new Sequence(1);
    var fragment = new FragmentScans(Plans.createScan(TABLE, List.of(0)));
    var queryReads = new QueryReads(_ -> 1);
    CopyReads reads =
        queryReads.addBackend(
            TABLE.backend(), copies, replica, List.of(new PlannedFragment(fragment, true)), false);
    FragmentRead read =
        queryReads.readFragment(
            fragment,
            FragmentArguments.NONE.context(),
            List.of(),
            Duration.ofMinutes(5).toNanos(),
            Runnable::run);

    List<RowChange> changes = hasChange ? List.of(new RowChange(null, List.of(2L))) : List.of();
    feed.changes = () -> new TableChanges.Rows(changes, true);
    feed.position = new Sequence(2);
    copy.advanceTo(feed.position);

    assertThat(read.getScanRead(0).getEstimatedRowCount()).isOne();
    assertThat(reads.validateReads(new CancellationToken(), deadlineNanos)).isTrue();
  }

  /** COPY662. The run reads the ids 1 to 5, and each part has one row, whose id is its name. */
  @ParameterizedTest
  @CsvSource({"1, 9, true", "1, 2, false", "8, 9, false"})
  void provesAReadWhoseChunkListWasReplaced(long firstId, long secondId, boolean isValid) {
    TableCopy copy = copies.findCopy(TABLE);
    TableState oldState = new TableState.Parts(Set.of(1L));
    TableState newState = new TableState.Parts(Set.of(firstId, secondId));
    segment.setChunks(createParts(copy, 1));
    copy.replaceSegments(List.of(segment), oldState);
    ReadRecord read =
        new ReadRecord(
            replica
                .findLatestVersion(TABLE)
                .readRows(List.of(new Constraint(0, KeyRanges.createRange(1, 5))), ALL_COLUMNS));

    List<VisibleRows> chunks = createParts(copy, firstId, secondId);
    if (firstId == 1) {
      chunks.set(0, segment.getChunks().getFirst());
    }
    copy.commitState(oldState, newState, Map.of(segment, chunks), List.of(), RowImages.NONE);
    System.gc();

    assertThat(replica.isUnchangedAt(read, newState)).isEqualTo(isValid);
  }

  private List<VisibleRows> createParts(TableCopy copy, long... ids) {
    List<VisibleRows> parts = new ArrayList<>();
    for (long id : ids) {
      var builder = copy.createChunkBuilder(segment, each -> parts.add(new VisibleRows(each, id)));
      builder.appendRow(new Object[] {id});
      builder.flushRows();
    }
    return parts;
  }
}
