package dev.shunter.segments.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunter.core.catalog.Table;
import dev.shunter.core.catalog.TableColumn;
import dev.shunter.core.type.Type;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.table.BackendCopies;
import dev.shunter.segments.table.MemoryFeed;
import dev.shunter.segments.table.Segment;
import dev.shunter.segments.table.SegmentHits;
import dev.shunter.segments.table.SegmentLoad;
import dev.shunter.segments.table.TableCopy;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ranges on the columns of a table of 16 million rows, which has an index only on the first. */
final class ScannedRangeTest {
  private static final long ROW_COUNT = 16_000_000;
  private static final long BUDGET = 140 << 20;
  private static final Duration SHORT = Duration.ofMillis(20);
  private static final Duration SCAN = Duration.ofSeconds(7);

  private final BackendCopies backend = new MemoryFeed().createCopies();
  private final TableCopy copy =
      backend.findCopy(
          new Table(
              "b",
              "s",
              "t",
              Stream.of("id", "site", "period")
                  .map(name -> new TableColumn(name, Type.BIGINT, false))
                  .toList(),
              List.of(0),
              List.of(),
              null));
  private final TableDemand demand = new TableDemand(backend, copy, 2048);

  ScannedRangeTest() {
    demand.setSpace(new Space(BUDGET, BUDGET, true, false));
  }

  @Test
  void loadsNoRangeByAScanForMissesThatUseAnIndex() {
    recordMisses(20, SHORT);
    recordMisses(20, SHORT, 0, 1);

    assertThat(listCandidates(0)).isNotEmpty();
    assertThat(listCandidates(1)).isEmpty();
  }

  @Test
  void pricesAColumnByItsOwnMisses() {
    recordMisses(20, SCAN, 2);
    recordMisses(20, SHORT, 1);

    assertThat(listCandidates(1)).singleElement().returns(SHORT.toNanos(), Candidate::scanNanos);
    assertThat(listCandidates(2)).singleElement().returns(SCAN.toNanos(), Candidate::scanNanos);
  }

  @Test
  void scansOnlyForTheWholeTableIfThatFits() {
    demand.setSpace(new Space(100 * BUDGET, 100 * BUDGET, false, false));

    recordMisses(20, SCAN, 2);

    assertThat(demand.listCandidates())
        .singleElement()
        .matches(each -> each.region().isWholeTable());
  }

  @Test
  void widensTheRangesThatTakeAScan() {
    RegionEstimator estimator = new RegionEstimator(Type.BIGINT, 2048);
    recordMisses(20, SCAN, 2);

    estimator.recordRowCount(
        listCandidates(2).getFirst().region(), 4096, demand.computeRangeRowCount(2));

    assertThat(demand.computeRangeRowCount(0)).isEqualTo(2048);
    assertThat(4096L << estimator.getShift()).isBetween(250_000L, 1_000_000L);
  }

  @Test
  void creditsAHitWithTheMissesThatItPrevents() {
    recordMisses(20, SHORT, 0);
    recordMisses(20, SCAN, 2);
    Segment segment =
        demand.createSegment(listCandidates(2).getFirst(), null, FileStorage.IN_MEMORY);
    copy.loadSegments(
        new SegmentLoad(List.of(segment), BUDGET, System.nanoTime() + 100 * SCAN.toNanos()));
    IntStream.range(0, 2000).forEach(_ -> demand.decayDemand(0.5));

    copy.recordHits(Map.of(segment.getHeader().id(), new SegmentHits(3 * SHORT.toNanos(), 3)));

    assertThat(segment.getBenefitNanos()).isCloseTo(3 * SCAN.toNanos(), withinPercentage(1));
  }

  @Test
  void asksForTheSizeOfATableWhoseStatementsNeverComplete() {
    TableDemand wide = new TableDemand(backend, copy, 1 << 20);
    wide.setSpace(new Space(100 * BUDGET, 100 * BUDGET, false, false));
    for (int count = 0; count < 100; count++) {
      wide.recordMiss(
          new Miss(copy, List.of(), BitSet.valueOf(new long[] {7}), SCAN.toNanos(), Double.NaN, 0));
    }
    assertThat(wide.listCandidates()).isEmpty();
    assertThat(wide.takeSizeRequest()).isTrue();

    wide.setTableRowCount(ROW_COUNT);

    assertThat(wide.listCandidates()).singleElement().returns(true, Candidate::isObserved);
  }

  /** Each key is missed once, so no range is a candidate yet. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadsNoLargeTableIntoAContendedBudgetAtFirst(boolean isContended) {
    demand.setSpace(new Space(4 * BUDGET, 4 * BUDGET, isContended, true));
    for (long key = 0; key < 100; key++) {
      List<Constraint> constraints = List.of(new Constraint(1, KeyRanges.createRange(key, key)));
      demand.recordMiss(
          new Miss(copy, constraints, BitSet.valueOf(new long[] {7}), SCAN.toNanos(), ROW_COUNT));
    }

    assertThat(demand.listCandidates()).hasSize(isContended ? 0 : 1);
  }

  private List<Candidate> listCandidates(int columnIndex) {
    return demand.listCandidates().stream()
        .filter(candidate -> candidate.region().columnIndex() == columnIndex)
        .toList();
  }

  private void recordMisses(int count, Duration duration, int... searchedColumns) {
    List<Constraint> constraints =
        IntStream.of(searchedColumns)
            .mapToObj(index -> new Constraint(index, KeyRanges.createRange(7, 7)))
            .toList();
    for (int index = 0; index < count; index++) {
      demand.recordMiss(
          new Miss(
              copy, constraints, BitSet.valueOf(new long[] {7}), duration.toNanos(), ROW_COUNT));
    }
  }
}
