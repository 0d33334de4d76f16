package dev.shunter.engine.probe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.shunter.core.catalog.Table;
import dev.shunter.executor.Backend;
import dev.shunter.executor.ExecutorOptions;
import dev.shunter.executor.QueryExecutor;
import dev.shunter.model.Hashes;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.WorkFeature;
import dev.shunter.model.WorkSample;
import dev.shunter.planner.estimation.ValueHasher;
import dev.shunter.planner.staging.TableSamples;
import dev.shunter.server.query.SequenceBackend;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableProbeTest {
  private static final Table TABLE = SequenceBackend.createTable("t");
  private static final ValueHasher HASHER = new ValueHasher(new byte[16]);
  private static final long TEN_BILLION = 10_000_000_000L;

  private final SequenceBackend backend = new SequenceBackend();
  private QueryExecutor executor;

  @BeforeEach
  void createExecutor(@TempDir Path directory) {
    executor = new QueryExecutor(ExecutorOptions.createDefault(directory));
  }

  @Test
  void readsAsManyRowsOfTenBillionAsOfTenMillion() {
    probeTable(10_000_000, null);
    long expectedReadCount = backend.readCounts.remove("t");
    TableStatistics statistics = probeTable(TEN_BILLION, null);

    assertThat(backend.readCounts.get("t"))
        .isLessThan(40_000)
        .isCloseTo(expectedReadCount, withinPercentage(10));
    assertThat(statistics.rowCount()).isEqualTo(TEN_BILLION);
    assertThat(statistics.findColumn(Hashes.hashText("id")).maximum())
        .isCloseTo(1e10, withinPercentage(0.01));
    assertThat(statistics.findColumn(Hashes.hashText("bucket")).distinctCount()).isEqualTo(100);
  }

  @Test
  void measuresAnUnchangedTableWithFewRowsAndNoticesATripling() {
    TableStatistics first = probeTable(TEN_BILLION, null);
    backend.readCounts.clear();
    assertThat(probeTable(TEN_BILLION, first).columns()).isEmpty();
    assertThat(backend.readCounts.get("t")).isLessThan(1000);

    TableStatistics tripled = probeTable(3 * TEN_BILLION, first);
    assertThat(tripled.rowCount()).isEqualTo(3 * TEN_BILLION);
    assertThat(tripled.columns()).isNotEmpty();
  }

  @Test
  void reportsOnlyALowerBoundForALargeTableWithoutAnOrderedIndex() {
    backend.canSort = false;
    assertThat(probeTable(30_000, null))
        .returns(30_000L, TableStatistics::rowCount)
        .returns(0f, TableStatistics::logDeviation);
    TableStatistics statistics = probeTable(TEN_BILLION, null);
    assertThat(statistics.isLowerBound()).isTrue();
    assertThat(statistics.rowCount()).isEqualTo(TableProbe.MAXIMUM_COUNTED_ROW_COUNT);
  }

  @Test
  void timesOperatorsOnABoundedNumberOfRows() {
    TableStatistics statistics = probeTable(TEN_BILLION, null);
    List<WorkSample> samples =
        new CostProbe(createProbeExecutor(), TABLE, statistics, HASHER).measureOperators();

    assertThat(List.of(WorkFeature.SEARCHED_KEY, WorkFeature.INDEXED_ROW, WorkFeature.SCANNED_ROW))
        .allMatch(
            feature ->
                samples.stream().anyMatch(sample -> sample.features()[feature.ordinal()] > 0));
    assertThat(backend.readCounts.get("t")).isLessThan(2_000_000);
  }

  private TableStatistics probeTable(long rowCount, TableStatistics known) {
    backend.rowCounts.put("t", rowCount);
    return new TableProbe(createProbeExecutor(), TABLE, known, HASHER, new TableSamples())
        .measureTable(() -> 1);
  }

  private ProbeExecutor createProbeExecutor() {
    return new ProbeExecutor(
        executor,
        new Backend("store", backend),
        System.nanoTime() + Duration.ofMinutes(2).toNanos());
  }
}
