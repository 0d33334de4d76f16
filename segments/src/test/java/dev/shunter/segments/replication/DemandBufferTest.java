package dev.shunter.segments.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.type.Type;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.table.TableRead;
import dev.shunter.segments.table.VersionName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class DemandBufferTest {
  private static final Table TABLE =
      new Table(
          "b",
          "s",
          "t",
          List.of(new TableColumn("id", Type.BIGINT, false)),
          List.of(0),
          List.of(),
          null);

  @Test
  void sendsASampleThatHasTheTimeOfAllMisses() {
    List<ReplicaMessage.MissedScan> misses =
        sendMisses(
            LongStream.range(0, 30_000).mapToObj(key -> KeyRanges.createRange(key, key)).toList());

    assertThat(misses).hasSize(DemandBuffer.MAXIMUM_MISS_COUNT);
    assertThat(misses.stream().mapToLong(ReplicaMessage.MissedScan::savedNanos).sum())
        .isCloseTo(30_000L * 1000, withinPercentage(0.01));
    assertThat(misses).anyMatch(miss -> miss.constraints().getFirst().keys().getLow(0) > 15_000);
  }

  @Test
  void joinsTheNearestOfManyKeys() {
    long[] keys =
        LongStream.concat(
                LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE),
                LongStream.range(0, 100_000).map(index -> index / 1000 * 1_000_000 + 2 * index))
            .toArray();

    KeyRanges sent =
        sendMisses(List.of(KeyRanges.createFromKeys(keys.clone(), keys.length)))
            .getFirst()
            .constraints()
            .getFirst()
            .keys();

    assertThat(sent.getRangeCount()).isEqualTo(102);
    assertThat(LongStream.of(keys).allMatch(sent::containsKey)).isTrue();
  }

  @Test
  void creditsNoSegmentForAScanWithoutKeys() {
    SimulatedScheduler scheduler = new SimulatedScheduler(0);
    List<ReplicaMessage.Demand> messages = new ArrayList<>();
    DemandBuffer buffer =
        new DemandBuffer(scheduler, 1, message -> messages.add((ReplicaMessage.Demand) message));
    TableRead read =
        new TableRead(
            TABLE,
            new VersionName(0, 0),
            new TableState.Version(0),
            List.of(),
            List.of(),
            List.of());

    scheduler.runUntilIdle(() -> buffer.recordHit(new ReadRecord(read), 1000));

    assertThat(messages).allMatch(demand -> demand.hitsBySegmentId().isEmpty());
  }

  private static List<ReplicaMessage.MissedScan> sendMisses(List<KeyRanges> keySets) {
    SimulatedScheduler scheduler = new SimulatedScheduler(0);
    List<ReplicaMessage> messages = new ArrayList<>();
    DemandBuffer buffer = new DemandBuffer(scheduler, 1, messages::add);
    scheduler.runUntilIdle(
        () ->
            keySets.forEach(
                keys ->
                    buffer.recordMiss(
                        TABLE,
                        new ReplicaMessage.MissedScan(
                            List.of(new Constraint(0, keys)), new BitSet(), 1000, 1000, 1e6, 1))));
    assertThat(messages).hasSize(1);
    return ((ReplicaMessage.Demand) messages.getFirst()).misses();
  }
}
