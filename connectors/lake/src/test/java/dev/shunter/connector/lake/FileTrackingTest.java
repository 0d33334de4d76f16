package dev.shunter.connector.lake;

import static dev.shunter.connector.lake.LakeFixture.compareColumn;
import static dev.shunter.connector.lake.LakeFixture.createScan;
import static dev.shunter.connector.lake.LakeFixture.readRows;
import static dev.shunter.connector.lake.LakeFixture.writeQuery;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.concurrent.CancellationToken;
import dev.shunter.core.connector.BarrierRequest;
import dev.shunter.core.connector.Connector;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.CopySource.KeyRange;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.PartRights;
import dev.shunter.core.connector.SnapshotChangedException;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.connector.StateSession;
import dev.shunter.core.connector.TableState;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.ComparisonOperator;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.plan.PlanNode;
import dev.shunter.core.plan.Plans;
import dev.shunter.core.vector.ValueDecoder;
import dev.shunter.core.vector.ValueEncoder;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The barriers and loads by which the store of copies follows plain Parquet tables. */
final class FileTrackingTest extends MockS3Suite {
  @BeforeEach
  void writeTable() throws Exception {
    writeQuery(directory.resolve("t/1.parquet"), "SELECT 1 AS v");
    writeQuery(directory.resolve("t/2.parquet"), "SELECT 2 AS v");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadsOnlyAddedAndReplacedFiles(boolean isS3) throws Exception {
    try (Connector own = isS3 ? server.openConnector() : LakeFixture.openDirectory(directory)) {
      TableMirror mirror = new TableMirror(own, "t");
      assertThat(mirror.refreshParts()).isEqualTo(2);
      assertThat(mirror.refreshParts()).isZero();
      writeQuery(directory.resolve("t/3.parquet"), "SELECT 3 AS v");
      writeQuery(directory.resolve("t/2.parquet"), "SELECT 4 AS v");
      assertThat(mirror.refreshParts()).isEqualTo(2);
      Files.delete(directory.resolve("t/1.parquet"));
      assertThat(mirror.refreshParts()).isZero();
      assertThat(mirror.listValues()).containsExactly(3L, 4L);
    }
  }

  /** HIST311: each of the concurrent queries sent its own request for every file. */
  @Test
  void checkOfARightServesOnlyTheQueriesThatBeganBeforeIt() {
    Set<?> parts = new TableMirror(connector, "t").readState(null).parts();
    server.takeReadLengths();
    long burstStartNanos = System.nanoTime();
    for (int query = 0; query < 6; query++) {
      assertThat(canReadParts(parts, burstStartNanos, new CancellationToken())).isTrue();
    }
    assertThat(server.takeReadLengths()).hasSize(2);
    server.forbidReads();
    assertThat(canReadParts(parts, System.nanoTime(), new CancellationToken())).isFalse();
  }

  @Test
  void cancelledCheckOfARightAffectsNoOtherQuery() {
    Set<?> parts =
        Set.of(new TableMirror(connector, "t").readState(null).parts().iterator().next());
    long startNanos = System.nanoTime();
    MockS3Server.Pause pause = server.pauseNextResponse(true);
    CancellationToken cancellation = new CancellationToken();
    var cancelled =
        CompletableFuture.supplyAsync(
            () -> canReadParts(parts, startNanos, cancellation), Thread::startVirtualThread);
    pause.reached().join();
    var other =
        CompletableFuture.supplyAsync(
            () -> canReadParts(parts, startNanos, new CancellationToken()),
            Thread::startVirtualThread);
    cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
    assertThatThrownBy(cancelled::join).hasMessageContaining("cancelled");
    assertThat(other.join()).isTrue();
    pause.released().complete(null);
  }

  private boolean canReadParts(Set<?> parts, long earliestNanos, CancellationToken cancellation) {
    return ((PartRights) connector.findCopySource())
        .canReadParts(parts, earliestNanos, TableMirror.createDeadline(), cancellation);
  }

  @Test
  void boundsANewFileBeforeItIsLoaded() throws Exception {
    String query =
        "SELECT range AS v, 'x' AS name, DATE '1970-01-01' + range::INT AS day, make_timestamp(range) AS time, NULL::INT AS unset FROM range(%d, %d)";
    writeQuery(directory.resolve("u/1.parquet"), query.formatted(0, 10));
    Table table = createScan(connector, "u").table();
    writeQuery(directory.resolve("u/2.parquet"), query.formatted(20, 30));

    assertThat(new TableMirror(connector, "u").readState(null).parts())
        .extracting(part -> connector.findCopySource().findKeyRanges(table, part))
        .contains(
            List.of(new KeyRange(0, 20, 29), new KeyRange(2, 20, 29), new KeyRange(3, 20, 29)));
  }

  @Test
  void answersOneScopeByOneListing() {
    CopySource.Scope scope = new CopySource.Scope(createScan(connector, "t").table(), null);
    TableState state = new TableMirror(connector, "t").readState(null);
    server.takeReadLengths();
    Map<CopySource.Scope, TableState> earlyStates = new ConcurrentHashMap<>();

    connector
        .findCopySource()
        .readBarrier(
            new BarrierRequest(
                Set.of(scope),
                Set.of(),
                TableMirror.createDeadline(),
                SpareConnections.NONE,
                earlyStates::putAll));

    assertThat(earlyStates).containsExactly(Map.entry(scope, state));
    assertThat(server.takeReadLengths()).isEmpty();
  }

  @Test
  void refusesToLoadAReplacedFile() throws Exception {
    PlanNode scan = createScan(connector, "t");
    Set<?> parts = new TableMirror(connector, "t").readState(null).parts();
    writeQuery(directory.resolve("t/2.parquet"), "SELECT 4 AS v");
    assertThatThrownBy(
            () ->
                connector
                    .findCopySource()
                    .loadParts(scan, parts, TableMirror.createDeadline(), (_, _) -> {}))
        .isInstanceOf(SnapshotChangedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 3 AS v, 4 AS added", "SELECT 3::BIGINT AS v"})
  void omitsATableWhoseColumnsHaveChanged(String query) throws Exception {
    TableMirror mirror = new TableMirror(connector, "t");
    writeQuery(directory.resolve("t/3.parquet"), query);
    assertThat(mirror.readState(null)).isNull();
  }

  @Test
  void omitsATableThatMayBeListedButNotRead() {
    TableMirror mirror = new TableMirror(connector, "t");
    assertThat(mirror.refreshParts()).isEqualTo(2);
    server.forbidReads();
    assertThat(mirror.readState(null)).isNull();
  }

  @Test
  void listsOnlyThePartitionsThatAFilterSelects() throws Exception {
    writeQuery(
        directory.resolve("u"),
        "SELECT range AS v, 0 AS w, range AS p FROM range(20)",
        "PARTITION_BY p");
    TableMirror mirror = new TableMirror(connector, "u");
    Set<?> allParts = mirror.readState(null).parts();
    PlanNode scan = Plans.createScan(createScan(connector, "u").table(), List.of(0, 2));
    Object partitions =
        connector
            .findCopySource()
            .findPartitions(
                new PlanNode.Filter(
                    scan, compareColumn(scan, "p", ComparisonOperator.GREATER, 18L)),
                FragmentArguments.NONE.context());
    writeQuery(directory.resolve("u/p=20/data_0.parquet"), "SELECT 20::BIGINT AS v, 0 AS w");
    server.takeListedPrefixes();

    TableState.Parts state = mirror.readState(partitions);
    assertThat(server.takeListedPrefixes()).containsOnly("u/", "u/p=19/*", "u/p=20/*");
    assertThat(state.parts()).hasSize(2);
    assertThat(Sets.filter(allParts, state.isInScope()::test))
        .hasSize(1)
        .allMatch(state.parts()::contains);
  }

  @Test
  void narrowsABarrierByTheConditionsOnPartitionsAlone() throws Exception {
    writeQuery(
        directory.resolve("u"),
        "SELECT range AS v, 0 AS w, range AS p FROM range(20)",
        "PARTITION_BY p");
    PlanNode scan = Plans.createScan(createScan(connector, "u").table(), List.of(0, 2));
    Expression first = compareColumn(scan, "p", ComparisonOperator.EQUAL, 3L);
    Expression last = new Expression.Not(compareColumn(scan, "p", ComparisonOperator.LESS, 18L));
    Function<Long, Object> finder =
        value -> {
          Expression other = compareColumn(scan, "v", ComparisonOperator.EQUAL, value);
          return findPartitions(
              scan, new Expression.Or(List.of(new Expression.And(List.of(first, other)), last)));
        };
    ValueEncoder encoder = new ValueEncoder(0);
    encoder.writeValue(finder.apply(1L));
    Object decoded = new ValueDecoder(encoder.ensureRemaining(0).flip()).readValue();

    assertThat(decoded).isEqualTo(finder.apply(2L));
    assertThat(new TableMirror(connector, "u").readState(decoded).parts()).hasSize(3);
    Expression stored = compareColumn(scan, "v", ComparisonOperator.EQUAL, 5L);
    assertThat(findPartitions(scan, new Expression.Or(List.of(first, stored)))).isNull();
    assertThat(findPartitions(scan, new Expression.Not(new Expression.And(List.of(first, stored)))))
        .isNull();
  }

  private Object findPartitions(PlanNode scan, Expression predicate) {
    return connector
        .findCopySource()
        .findPartitions(new PlanNode.Filter(scan, predicate), FragmentArguments.NONE.context());
  }

  @Test
  void reportsTheFilesOfTheInstantThatASessionSaw() throws Exception {
    writeQuery(directory.resolve("u/1.parquet"), "SELECT 1 AS v");
    Table table = createScan(connector, "t").table();
    try (StateSession session =
        connector.findCopySource().openSession(LakeFixture.createOptions(true), List.of(table))) {
      assertThat(readRows(connector, session, createScan(connector, "u"), 1)).containsExactly("1");
      writeQuery(directory.resolve("t/3.parquet"), "SELECT 3 AS v");
      assertThat(((TableState.Parts) session.readStates().get(table)).parts()).hasSize(2);
    }
  }
}
