package dev.shunter.engine.probe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.core.catalog.ProbeLimited;
import dev.shunter.core.catalog.Table;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.TableStatistics;
import dev.shunter.server.query.SequenceBackend;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProbeScheduleTest {
  private static final List<Table> TABLES =
      IntStream.range(0, 300).mapToObj(index -> SequenceBackend.createTable("t" + index)).toList();
  private static final Table USED = TABLES.getFirst();

  private final ProbeSchedule schedule = new ProbeSchedule(5_000);

  @Test
  void followerProbesTheTablesThatItReadsAfterItsDelay() {
    Model model = createModel(1_000);
    schedule.markUsed(USED);
    assertThat(schedule.listDueTables(TABLES, model, false, 2_000)).isEmpty();
    assertThat(schedule.listDueTables(TABLES, model, true, 12_000)).containsExactly(USED);
    assertThat(schedule.listDueTables(TABLES, model, false, 12_000)).isEmpty();
    assertThat(schedule.listDueTables(TABLES, model, false, 17_000)).containsExactly(USED);
  }

  @Test
  void probeOfAnotherNodeCoversEarlierUses() {
    schedule.markUsed(USED);
    assertThat(schedule.listDueTables(TABLES, createModel(1_000), false, 2_000)).isEmpty();
    assertThat(schedule.listDueTables(TABLES, createModel(11_000), false, 60_000)).isEmpty();
  }

  @Test
  void inspectsOnlyTheUsedTablesOfALargeCatalogThatAllowProbes() {
    Table limited = TABLES.getLast().withHandle((ProbeLimited) () -> false);
    List<Table> tables =
        IntStream.range(0, 5000)
            .mapToObj(index -> index == 299 ? limited : SequenceBackend.createTable("t" + index))
            .toList();
    schedule.markUsed(USED);
    schedule.markUsed(limited);
    assertThat(schedule.selectCandidates(tables)).containsExactly(USED);
  }

  @Test
  void costProbeRepeatsForALargerTable() {
    schedule.recordCostProbe("store", 1_000, 0);
    schedule.recordFirstSize("store", 10);
    assertThat(schedule.isCostProbeDue("store", Model.EMPTY, 1)).isFalse();
    schedule.recordFirstSize("store", 1_000_000);
    assertThat(schedule.isCostProbeDue("store", Model.EMPTY, 1)).isTrue();
  }

  private static Model createModel(long probeTime) {
    String name = USED.getQualifiedName();
    ModelDelta delta = ModelDelta.createEmpty();
    delta
        .tables()
        .put(
            Hashes.hashText(name),
            new TableStatistics(name, 9, 0, 1, 9, 0, 1, List.of(), 0, probeTime));
    return Model.EMPTY.applyDelta(delta);
  }
}
