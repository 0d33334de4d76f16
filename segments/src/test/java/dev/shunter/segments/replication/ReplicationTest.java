package dev.shunter.segments.replication;

import static dev.shunter.segments.replication.SimulatedScheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.error.SqlException;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.load.Miss;
import dev.shunter.segments.replication.ModelBackend.Call;
import dev.shunter.segments.replication.ModelBackend.Tracking;
import dev.shunter.segments.replication.ModelQuery.Lookup;
import dev.shunter.segments.replication.ModelQuery.Outcome;
import dev.shunter.segments.table.DropCause;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.RowImages;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.TableCopy;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What queries wait for, and what they cost a backend. All times are simulated. */
@Timeout(600)
final class ReplicationTest {
  private static final Table TABLE = ModelHistory.TABLES.getFirst();
  private static final Table OTHER_TABLE = ModelHistory.TABLES.getLast();
  private static final long SECOND = 1000 * MILLISECOND;

  private ModelCluster cluster;
  private SimulatedScheduler scheduler;
  private ModelBackend backend;
  private ModelCluster.PublisherNode publisher;
  private ModelCluster.ReplicaNode replica;

  @ParameterizedTest
  @EnumSource(names = "VERSION", mode = EnumSource.Mode.EXCLUDE)
  void repeatsNoHitBesideWritesOfItsRows(Tracking tracking) {
    runScenario(
        tracking,
        () -> {
          for (int count = 0; count < 200; count++) {
            List<Lookup> lookups = Lists.transform(ModelHistory.TABLES, table -> lookUp(table, 1));
            assertThat(replica.startQuery(lookups, true).runQuery(10 * SECOND, () -> writeRow(1)))
                .isEqualTo(Outcome.HIT);
          }
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "PARTS"})
  void waitsForAPendingRangeForHalfOfTheStatementAndItsQueue(Tracking tracking) {
    runScenario(
        tracking,
        () -> {
          delayUpdates(10 * SECOND);
          writeRow(1);
          long startNanos = scheduler.getNanos();
          assertThat(runLookup(TABLE, 1, 4 * SECOND)).isEqualTo(Outcome.STATEMENTS);
          assertThat(scheduler.getNanos() - startNanos).isBetween(2 * SECOND, 3 * SECOND);

          IntStream.range(0, 100).forEach(_ -> replica.copies.recordSlotWait(60 * SECOND));
          assertThat(runLookup(TABLE, 1, MILLISECOND)).isEqualTo(Outcome.HIT);
        });
  }

  @Test
  void waitsNoLongerThanTheQueryMay() {
    runScenario(
        Tracking.ROWS,
        () -> {
          delayUpdates(10 * SECOND);
          writeRow(1);
          ModelQuery query = replica.startQuery(List.of(lookUp(TABLE, 1)), true);
          query.remainingNanos = 100 * MILLISECOND;
          long startNanos = scheduler.getNanos();

          assertThat(query.runQuery(60 * SECOND, () -> {})).isEqualTo(Outcome.STATEMENTS);
          assertThat(scheduler.getNanos() - startNanos).isLessThan(SECOND);
        });
  }

  @Test
  void servesOtherRangesAndTablesBesideAPendingRange() {
    runScenario(
        Tracking.PARTS,
        () -> {
          delayUpdates(10 * SECOND);
          backend.history.mergeParts(TABLE, 0);

          assertThat(runLookup(TABLE, 1, MILLISECOND)).isEqualTo(Outcome.STATEMENTS);
          assertThat(runLookup(TABLE, ModelHistory.PARTITION_WIDTH, MILLISECOND))
              .isEqualTo(Outcome.HIT);
          assertThat(runLookup(OTHER_TABLE, 1, MILLISECOND)).isEqualTo(Outcome.HIT);
        });
  }

  @ParameterizedTest
  @CsvSource({"ROWS, false", "ROWS, true", "PARTS, false"})
  void keepsACopyWhileItsBackendIsOverloaded(Tracking tracking, boolean isFeedLate) {
    runScenario(
        tracking,
        () -> {
          overloadBackend(isFeedLate, 40 * SECOND);

          assertThat(runLookup(TABLE, 1, 10 * SECOND)).isEqualTo(Outcome.HIT);
          assertThat(publisher.copiesByTable.get(TABLE).getResetCount()).isZero();
        });
  }

  @ParameterizedTest
  @CsvSource({"ROWS, false", "ROWS, true", "PARTS, false"})
  void dropsACopyThatCannotBeUpdatedForOverAMinute(Tracking tracking, boolean isFeedLate) {
    runScenario(
        tracking,
        () -> {
          overloadBackend(isFeedLate, 80 * SECOND);

          assertThat(replica.replica.findLatestVersion(TABLE)).isNull();
        });
  }

  @ParameterizedTest
  @EnumSource
  void addsASegmentBesideAnEarlierOne(Tracking tracking) {
    runScenario(
        tracking,
        () -> {
          publisher.copiesByTable.get(TABLE).resetCopy(DropCause.EVICTION);
          publisher.loadSegments(TABLE, List.of(new Region(0, 0, 3)));
          publisher.loadSegments(TABLE, List.of(new Region(0, 4, 7)));
          scheduler.pauseTask(SECOND);

          assertThat(LongStream.of(1, 5, 9).mapToObj(id -> runLookup(TABLE, id, SECOND)))
              .containsExactly(Outcome.HIT, Outcome.HIT, Outcome.STATEMENTS);
        });
  }

  @Test
  void answersOneTableBeforeTheCutOfSeveral() {
    runScenario(
        Tracking.PARTS,
        () -> {
          CompletableFuture<Boolean> cutEnd = new CompletableFuture<>();
          // Both requests then wait for the same barrier.
          backend.callListener = (_, _) -> scheduler.pauseTask(10 * MILLISECOND);
          replica.replica.requestReadIndex(Set.of(createScope(OTHER_TABLE)));
          scheduler.pauseTask(5 * MILLISECOND);
          backend.callListener =
              (call, _) ->
                  scheduler.waitForSignal(
                      call == Call.CUT ? cutEnd : CompletableFuture.completedFuture(true));
          ReadTicket joint =
              replica.replica.requestReadIndex(
                  Set.of(createScope(TABLE), createScope(OTHER_TABLE)));
          ReadTicket single = replica.replica.requestReadIndex(Set.of(createScope(TABLE)));

          scheduler.pauseTask(40 * MILLISECOND);
          boolean isSingleAnswered = single.getFinalAnswer().isDone();
          boolean isJointAnswered = joint.getFirstAnswer().isDone();
          cutEnd.complete(true);
          assertThat(List.of(isSingleAnswered, isJointAnswered)).containsExactly(true, false);
        });
  }

  @Test
  void startsTheNextBarrierDuringTheProofOfACut() {
    runScenario(
        Tracking.PARTS,
        () -> {
          CompletableFuture<Boolean> cutEnd = new CompletableFuture<>();
          backend.callListener =
              (call, _) ->
                  scheduler.waitForSignal(
                      call == Call.CUT ? cutEnd : CompletableFuture.completedFuture(true));
          ReadTicket joint =
              replica.replica.requestReadIndex(
                  Set.of(createScope(TABLE), createScope(OTHER_TABLE)));
          scheduler.pauseTask(10 * MILLISECOND);
          ReadTicket later = replica.replica.requestReadIndex(Set.of(createScope(TABLE)));

          scheduler.pauseTask(20 * MILLISECOND);
          boolean isLaterAnswered = later.getFinalAnswer().isDone();
          boolean isJointAnswered = joint.getFirstAnswer().isDone();
          cutEnd.complete(true);
          assertThat(List.of(isLaterAnswered, isJointAnswered)).containsExactly(true, false);
          scheduler.waitForSignal(joint.getFinalAnswer());
          assertThat(joint.getRound().pins()).hasSize(2);
        });
  }

  @Test
  void readsTheBarriersOfOtherGroupsConcurrently() {
    runScenario(
        Tracking.FILES,
        () -> {
          backend.callListener =
              (_, table) -> scheduler.pauseTask(table.equals(TABLE) ? 40 * MILLISECOND : 0);
          ReadTicket slow = replica.replica.requestReadIndex(Set.of(createScope(TABLE)));
          scheduler.pauseTask(2 * MILLISECOND);
          ReadTicket fast = replica.replica.requestReadIndex(Set.of(createScope(OTHER_TABLE)));

          scheduler.waitForSignal(fast.getFinalAnswer());
          assertThat(slow.getFirstAnswer()).isNotDone();
        });
  }

  /** The backend is 100 times slower, and so its update of 1 s stands for 10 ms. */
  @Test
  void chargesACopyNoUpkeepForTheLoadOfItsBackend() {
    runScenario(
        Tracking.PARTS,
        () -> {
          backend.callListener =
              (call, _) -> scheduler.pauseTask(call == Call.UPDATE ? SECOND : 200 * MILLISECOND);
          for (int count = 0; count < 10; count++) {
            ModelHistory.TABLES.forEach(this::waitForRound);
          }
          writeRow(1);
          waitForRound(TABLE);
          scheduler.pauseTask(SECOND);

          assertThat(
                  publisher
                      .copiesByTable
                      .get(TABLE)
                      .getSegmentMap()
                      .findWholeTable()
                      .getBenefitNanos())
              .isBetween(-20 * MILLISECOND, -1L);
        });
  }

  @Test
  void advancesATableThatNoQueryReads() {
    runScenario(
        Tracking.ROWS,
        () -> {
          writeRow(1);
          scheduler.pauseTask(3 * SECOND);

          assertThat(replica.replica.findLatestVersion(TABLE).state())
              .isEqualTo(new ModelBackend.Index(backend.history.getLastIndex()));
        });
  }

  @Test
  void checksTheRightsBesideTheBarrier() {
    runScenario(
        Tracking.FILES,
        () -> {
          ModelQuery query = replica.startQuery(List.of(lookUp(TABLE, 1)), true);
          var _ = query.requestReadIndex();
          scheduler.pauseTask(SECOND);
          long startNanos = scheduler.getNanos();

          assertThat(query.runQuery(SECOND, () -> {})).isEqualTo(Outcome.HIT);
          assertThat(scheduler.getNanos()).isEqualTo(startNanos);
        });
  }

  @Test
  void checksOnePartForAReadThatExcludesAll() {
    runScenario(
        Tracking.FILES,
        () -> {
          assertThat(runLookup(TABLE, 1000, SECOND)).isEqualTo(Outcome.HIT);
          backend.history.setRights(TABLE, false, true);

          assertThat(runLookup(TABLE, 1000, SECOND)).isNotEqualTo(Outcome.HIT);
        });
  }

  @Test
  void sendsDemandToThePublisher() {
    runScenario(
        Tracking.ROWS,
        () -> {
          TableCopy copy = publisher.copiesByTable.get(OTHER_TABLE);
          copy.resetCopy(DropCause.EVICTION);
          runLookup(TABLE, 1, SECOND);
          runLookup(OTHER_TABLE, 5, SECOND);
          scheduler.pauseTask(SECOND);

          assertThat(publisher.copiesByTable.get(TABLE).getSegmentMap().findWholeTable())
              .returns(SECOND, Segment::getBenefitNanos);
          assertThat(publisher.misses)
              .singleElement()
              .returns(copy, Miss::copy)
              .returns(SECOND, Miss::nanos);
          assertThat(publisher.misses.getFirst().constraints().getFirst().keys())
              .returns(1, KeyRanges::getRangeCount)
              .returns(5L, keys -> keys.getLow(0))
              .returns(5L, keys -> keys.getHigh(0));
        });
  }

  @Test
  void ignoresAMissThatALoadHasCoveredSince() {
    runScenario(
        Tracking.ROWS,
        () -> {
          publisher.copiesByTable.get(TABLE).resetCopy(DropCause.EVICTION);
          assertThat(runLookup(TABLE, 1, SECOND)).isEqualTo(Outcome.STATEMENTS);
          publisher.loadSegments(TABLE, List.of(Region.WHOLE_TABLE));
          scheduler.pauseTask(SECOND);

          assertThat(publisher.misses).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"ROWS", "PARTS", "FILES"})
  void costsTheBackendNoMoreWith48ReplicasThanWith3(Tracking tracking) {
    Multiset<Call> fewCalls = countCalls(tracking, 3);
    Multiset<Call> manyCalls = countCalls(tracking, 48);

    assertThat(fewCalls.count(Call.BARRIER)).isPositive();
    // A round every 10 ms for 2 s.
    assertThat(manyCalls.count(Call.RIGHTS)).isLessThanOrEqualTo(200 + 5);
    for (Call call : List.of(Call.BARRIER, Call.UPDATE)) {
      assertThat(manyCalls.count(call))
          .as("%s", call)
          .isLessThanOrEqualTo(fewCalls.count(call) * 6 / 5);
    }
  }

  /** A request waits for the rest of the running barrier, and then for its own. */
  @ParameterizedTest
  @ValueSource(ints = {4, 10, 20})
  void waitsForOneAndAHalfBarriersUnderLoad(int delayMillis) {
    runScenario(
        Tracking.ROWS,
        () -> {
          backend.callListener = (_, _) -> scheduler.pauseTask(delayMillis * MILLISECOND);
          publisher = cluster.startPublisher();
          publisher.loadSegments(TABLE, List.of(Region.WHOLE_TABLE));
          replica.connectPublisher(publisher);
          long endNanos = scheduler.getNanos() + 10 * SECOND;
          LongSummaryStatistics waits = new LongSummaryStatistics();
          while (scheduler.getNanos() < endNanos) {
            scheduler.startTask(
                () -> {
                  long startNanos = scheduler.getNanos();
                  waitForRound(TABLE);
                  waits.accept(scheduler.getNanos() - startNanos);
                });
            scheduler.pauseTask(MILLISECOND);
          }

          // The model's barrier takes 2 ms by itself, as does the round trip.
          assertThat(waits.getAverage()).isLessThan((1.5 * (delayMillis + 2) + 3) * MILLISECOND);
        });
  }

  @Test
  void rejectsEveryTruncationOfAMessage() {
    runScenario(
        Tracking.PARTS,
        () -> {
          NumberedValues values = new NumberedValues();
          VersionDelta delta =
              VersionDelta.computeDelta(
                  null,
                  replica.replica.findLatestVersion(TABLE),
                  new RowImages(List.of(new long[] {1, RowImages.UNKNOWN_KEY}), true));
          byte[] bytes = values.encodeMessage(delta);

          assertThat(assertDoesNotThrow(values.createReader(bytes)::readPublisherMessage))
              .usingRecursiveComparison()
              .withEqualsForType(ChunkEdit::equals, ChunkEdit.class)
              .ignoringFields("table", "state")
              .isEqualTo(delta);
          assertThatThrownBy(values.createReader(bytes)::readReplicaMessage)
              .hasMessage("expected a replica's message, but the tag is VERSION_DELTA");
          for (int length = 0; length < bytes.length; length++) {
            assertThatThrownBy(
                    values.createReader(Arrays.copyOf(bytes, length))::readPublisherMessage)
                .isInstanceOf(IOException.class);
          }
        });
  }

  /** Counts the calls for 2 s of 48 clients, beside a write every 20 ms. */
  private Multiset<Call> countCalls(Tracking tracking, int replicaCount) {
    runScenario(
        tracking,
        () -> {
          List<ModelCluster.ReplicaNode> replicas =
              Stream.generate(() -> cluster.startReplica(publisher, 4 * MILLISECOND))
                  .limit(replicaCount)
                  .toList();
          scheduler.pauseTask(SECOND);
          backend.calls.clear();
          long endNanos = scheduler.getNanos() + 2 * SECOND;
          for (int index = 0; index < 48; index++) {
            ModelCluster.ReplicaNode node = replicas.get(index % replicaCount);
            scheduler.startTask(
                () -> {
                  while (scheduler.getNanos() < endNanos) {
                    node.startQuery(List.of(new Lookup(TABLE, 1, 1, false)), true)
                        .runQuery(SECOND, () -> {});
                  }
                });
          }
          while (scheduler.getNanos() < endNanos) {
            writeRow(scheduler.random.nextInt(ModelHistory.ID_COUNT));
            scheduler.pauseTask(20 * MILLISECOND);
          }
          scheduler.pauseTask(SECOND);
        });
    return backend.calls;
  }

  /** Runs a query each second while no update succeeds, and then lets the backend recover. */
  private void overloadBackend(boolean isFeedLate, long durationNanos) {
    backend.isFeedLate = isFeedLate;
    backend.callListener =
        (call, _) -> {
          if (call == Call.UPDATE && !isFeedLate) {
            throw SqlException.createStatementTimeout();
          }
        };
    for (long endNanos = scheduler.getNanos() + durationNanos; scheduler.getNanos() < endNanos; ) {
      writeRow(1);
      assertThat(runLookup(TABLE, 1, MILLISECOND)).isEqualTo(Outcome.STATEMENTS);
      scheduler.pauseTask(SECOND);
    }
    backend.isFeedLate = false;
    backend.callListener = (_, _) -> {};
    scheduler.pauseTask(12 * SECOND);
  }

  private void delayUpdates(long nanos) {
    backend.callListener = (call, _) -> scheduler.pauseTask(call == Call.UPDATE ? nanos : 0);
  }

  /** Writes the row {@code id} of both tables, and replaces the parts of their first partition. */
  private void writeRow(long id) {
    backend.history.writeRows(ModelHistory.TABLES, id);
    ModelHistory.TABLES.forEach(table -> backend.history.mergeParts(table, 0));
  }

  private void waitForRound(Table table) {
    scheduler.waitForSignal(
        replica.replica.requestReadIndex(Set.of(createScope(table))).getFinalAnswer());
  }

  private static CopySource.Scope createScope(Table table) {
    return new CopySource.Scope(table, null);
  }

  private static Lookup lookUp(Table table, long id) {
    return new Lookup(table, 0, id, false);
  }

  private Outcome runLookup(Table table, long id, long statementNanos) {
    return replica.startQuery(List.of(lookUp(table, id)), true).runQuery(statementNanos, () -> {});
  }

  /** Runs {@code scenario} once a replica has both tables. */
  private void runScenario(Tracking tracking, Runnable scenario) {
    cluster = new ModelCluster(1, tracking, SimulatedLink.Defect.NONE);
    scheduler = cluster.scheduler;
    backend = cluster.backend;
    cluster.runScenario(
        () -> {
          publisher = cluster.startPublisher();
          replica = cluster.startReplica(publisher, 0);
          for (Table table : ModelHistory.TABLES) {
            publisher.loadSegments(table, List.of(Region.WHOLE_TABLE));
          }
          scheduler.pauseTask(100 * MILLISECOND);
          scenario.run();
        });
  }
}
