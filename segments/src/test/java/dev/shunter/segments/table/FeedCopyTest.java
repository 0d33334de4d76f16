package dev.shunter.segments.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.RowChange;
import dev.shunter.core.connector.RowChange.Marker;
import dev.shunter.core.connector.TableChanges;
import dev.shunter.core.type.Type;
import dev.shunter.core.vector.Vector;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.DataFile;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.file.DamagedFileException;
import dev.shunter.segments.file.StoredFile;
import dev.shunter.segments.replication.ReadRecord;
import dev.shunter.segments.replication.ReadTicket;
import dev.shunter.segments.replication.Replica;
import dev.shunter.segments.table.MemoryFeed.Sequence;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The proofs and the upkeep of a copy of {@code (tenant, id, status, body)}. */
@Timeout(300)
final class FeedCopyTest {
  private static final int STATUS_INDEX = 2;
  private static final int BODY_INDEX = 3;
  private static final BitSet ALL_COLUMNS = BitSet.valueOf(new long[] {0b1111});
  private static final Table TABLE =
      new Table(
          "b",
          "s",
          "t",
          Stream.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT)
              .map(type -> new TableColumn("c", type, false))
              .toList(),
          List.of(0, 1),
          List.of(),
          null);

  private final MemoryFeed feed = new MemoryFeed();
  private final BackendCopies copies = feed.createCopies();
  private final TableCopy copy = copies.findCopy(TABLE);
  private final Replica replica = MemoryFeed.connectReplica(copies);

  @AfterEach
  void stopPublisher() {
    copies.setByteLimit(0);
  }

  /** HIST300. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesNoReadAtAPositionWithAShortLivedRow(boolean isRange) {
    loadRows(isRange ? new Region(STATUS_INDEX, 2, 2) : Region.WHOLE_TABLE, 1, _ -> "");
    TableRead read = readStatus(2);

    applyChanges(
        2,
        new TableChanges.Rows(
            List.of(
                new RowChange(null, List.of(1L, 7L, 2L, "")),
                isRange ? createUpdate(7, 3) : new RowChange(List.of(1L, 7L), null))));

    assertThat(replica.isUnchangedAt(new ReadRecord(read), new Sequence(1))).isFalse();
  }

  /** HIST302. The status is 1, 2 and then 3; a short-lived row leaves no change at all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void provesNoReadBetweenTheEndsOfNetChanges(boolean hasChange) {
    loadRows(Region.WHOLE_TABLE, 1, _ -> "");
    TableRead earlier = readStatus(2);

    applyChanges(
        2, new TableChanges.Rows(hasChange ? List.of(createUpdate(0, 3)) : List.of(), true));
    applyChanges(3, new TableChanges.Rows(List.of(), true));

    for (TableRead read : List.of(earlier, readStatus(2))) {
      assertThat(
              IntStream.rangeClosed(0, 3)
                  .mapToObj(n -> replica.isUnchangedAt(new ReadRecord(read), new Sequence(n))))
          .containsExactly(true, false, true, true);
    }
  }

  /** STR301. The rows share few texts, which together exceed the heap once for each row. */
  @Test
  void dropsTheCopyIfItsChangedRowsExceedTheMemoryLimit() {
    int rowCount = 2000;
    int length = (int) (Runtime.getRuntime().maxMemory() / rowCount / 8);
    List<String> texts = Stream.of("a", "b", "c").map(text -> text.repeat(length)).toList();
    loadRows(Region.WHOLE_TABLE, rowCount, id -> texts.get((int) id % texts.size()));

    applyChanges(
        1,
        new TableChanges.Rows(
            LongStream.range(0, rowCount).mapToObj(id -> createUpdate(id, 2)).toList()));

    assertThat(copy.isEmpty()).isTrue();
    loadRows(Region.WHOLE_TABLE, 1, _ -> "");
    assertThat(readStatus(1).listChunks()).hasSize(1);
  }

  @Test
  void appliesChangesOnceAnUnreadableFileIsReplaced() {
    loadRows(Region.WHOLE_TABLE, 1, _ -> "");
    DataFile file = readStatus(1).listChunks().getFirst().chunk().getFile();
    StoredFile bytes = file.getBytes();
    file.evictBytes();
    TableChanges changes = new TableChanges.Rows(List.of(createUpdate(0, 2)));
    assertThatThrownBy(() -> applyChanges(1, changes)).isInstanceOf(DamagedFileException.class);

    file.replaceBytes(bytes);
    applyChanges(1, changes);

    assertThat(countRows(2)).isEqualTo(1);
  }

  /** Decoded all at once, the rows would exceed the limit. Each is changed in two slices. */
  @Test
  void keepsTheCopyThroughABulkChange() {
    int rowCount = 200_000;
    String text = "x".repeat((int) (Runtime.getRuntime().maxMemory() / 16 / rowCount));
    loadRows(Region.WHOLE_TABLE, rowCount, _ -> text);
    TableRead earlier = readStatus(3);
    List<RowChange> changes = new ArrayList<>();
    LongStream.range(0, rowCount).forEach(id -> changes.add(createUpdate(id, 2)));
    for (long id = 0; id < rowCount; id += 10) {
      changes.add(createUpdate(id, 3));
      changes.add(new RowChange(List.of(1L, id + 1), null));
    }
    applyChanges(1, new TableChanges.Rows(changes));

    assertThat(LongStream.of(1, 2, 3).mapToObj(this::countRows))
        .containsExactly(0, rowCount / 10 * 8, rowCount / 10);
    assertThat(replica.isUnchangedAt(new ReadRecord(earlier), new Sequence(1))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsASegmentUnlessTheLastVersionOfARowLacksAValue(boolean isRange) {
    loadRows(isRange ? new Region(STATUS_INDEX, 1, 2) : Region.WHOLE_TABLE, 1, _ -> "");
    TableRead read = readStatus(2);
    RowChange unknown = new RowChange(null, List.of(1L, 7L, Marker.UNKNOWN, ""));
    applyChanges(2, new TableChanges.Rows(List.of(unknown, new RowChange(List.of(1L, 7L), null))));
    assertThat(countRows(1)).isOne();
    assertThat(replica.isUnchangedAt(new ReadRecord(read), new Sequence(1))).isFalse();

    applyChanges(3, new TableChanges.Rows(List.of(unknown)));
    assertThat(copy.isEmpty()).isTrue();
  }

  /** COPY304 and COPY305. The feed has more changes than the heap holds. */
  @Test
  void dropsTheCopyIfTheFeedsChangesExceedTheMemoryLimit() {
    loadRows(Region.WHOLE_TABLE, 1, _ -> "");
    AtomicLong chargedByteCount = new AtomicLong();
    long heapByteCount = Runtime.getRuntime().maxMemory();
    RowChange change = new RowChange(null, List.of(1L, 7L, 2L, "x".repeat(1 << 20)));
    feed.changes =
        () -> {
          List<RowChange> changes = new ArrayList<>();
          while (changes.size() < heapByteCount >> 20) {
            change.addTo(changes);
            chargedByteCount.set(WorkMeter.getCurrent().getChargedByteCount());
          }
          return new TableChanges.Rows(changes);
        };

    advanceCopy(1);

    assertThat(copy.isEmpty()).isTrue();
    assertThat(chargedByteCount.get()).isBetween(heapByteCount / 32, heapByteCount / 16);
  }

  /** STR301. The rewrite of a chunk, as any read of it, must not multiply a repeated text. */
  @Test
  void decodesARepeatedTextOnce() {
    String text = "x".repeat(100);
    loadRows(Region.WHOLE_TABLE, 1000, id -> id % 2 == 0 ? text : Long.toString(id));
    Chunk chunk = readStatus(1).listChunks().getFirst().chunk();

    Vector vector = chunk.gatherColumn(BODY_INDEX, IntStream.range(0, 1000).toArray(), 1000);

    Set<Object> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    IntStream.range(0, 500).forEach(index -> instances.add(vector.getValue(2 * index)));
    assertThat(instances).containsExactly(text);
  }

  /** STR302. All rows have the same first key column. */
  @Test
  void decodesNoRowThatOnlySharesAPartOfTheKey() {
    int rowCount = 200_000;
    loadRows(Region.WHOLE_TABLE, rowCount, _ -> "");
    List<RowChange> changes = List.of(createUpdate(100, 2));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long earlierByteCount = threads.getCurrentThreadAllocatedBytes();

    var application = new ChangeApplication(copy, copy.getSegmentMap(), changes);

    assertThat(threads.getCurrentThreadAllocatedBytes() - earlierByteCount)
        .isLessThan(32L * rowCount);
    assertThat(application.getRowImages())
        .map(image -> image[STATUS_INDEX])
        .containsExactly(1L, 2L);
  }

  /** COPY305 and COPY306. The changes take for as long as the test withholds the permit. */
  @Test
  void letsNoQueryWaitForSlowChanges() {
    loadRows(Region.WHOLE_TABLE, 1, _ -> "");
    Semaphore permits = new Semaphore(0);
    Thread queryThread = Thread.currentThread();
    feed.changes =
        () -> {
          assertThat(Thread.currentThread()).isNotSameAs(queryThread);
          permits.acquireUninterruptibly();
          return new TableChanges.Rows(List.of(createUpdate(0, 2)));
        };

    feed.position = new Sequence(1);
    CopySource.Scope scope = new CopySource.Scope(TABLE, null);
    ReadTicket ticket = replica.requestReadIndex(Set.of(scope));
    ticket.getFirstAnswer().join();
    assertThat(ticket.getRound().pins().get(scope).isPending(List.of())).isTrue();
    assertThat(ticket.getFinalAnswer()).isNotDone();

    permits.release();
    ticket.getFinalAnswer().join();
    assertThat(readStatus(2).listChunks()).hasSize(1);
  }

  private static RowChange createUpdate(long id, long status) {
    return new RowChange(List.of(1L, id), List.of(1L, id, status, Marker.UNCHANGED));
  }

  private void loadRows(Region region, int rowCount, LongFunction<String> bodies) {
    feed.rows =
        LongStream.range(0, rowCount)
            .mapToObj(id -> List.<Object>of(1L, id, 1L, bodies.apply(id)))
            .toList();
    copy.loadSegments(
        new SegmentLoad(
            List.of(new Segment(region, ALL_COLUMNS)),
            Long.MAX_VALUE,
            System.nanoTime() + Duration.ofMinutes(5).toNanos()));
  }

  private TableRead readStatus(long status) {
    return replica
        .findLatestVersion(TABLE)
        .readRows(
            List.of(new Constraint(STATUS_INDEX, KeyRanges.createRange(status, status))),
            ALL_COLUMNS);
  }

  private int countRows(long status) {
    TableRead read = readStatus(status);
    return read.listChunks().stream()
        .mapToInt(rows -> rows.findRows(read.constraints()).size())
        .sum();
  }

  private void applyChanges(int sequenceNumber, TableChanges changes) {
    feed.changes = () -> changes;
    advanceCopy(sequenceNumber);
  }

  private void advanceCopy(int sequenceNumber) {
    feed.position = new Sequence(sequenceNumber);
    copy.advanceTo(feed.position);
  }
}
