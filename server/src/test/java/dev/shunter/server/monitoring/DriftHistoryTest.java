package dev.shunter.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.TableStatistics;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class DriftHistoryTest {
  @Test
  void keepsEachChangeOnceWithItsOldAndNewValue() {
    DriftHistory history = new DriftHistory(Instant.EPOCH);
    for (int epoch : List.of(1, 2, 2, 3)) {
      history.collectEvents(createModel(epoch, 1000L * epoch));
    }
    assertThat(history.listEntries())
        .extracting(DriftHistory.Entry::oldValue, DriftHistory.Entry::newValue)
        .containsExactly(tuple(2000.0, 3000.0), tuple(1000.0, 2000.0));
  }

  private static Model createModel(int epoch, long rowCount) {
    var table =
        new TableStatistics(
            "sales.orders", rowCount, 0, epoch, rowCount, epoch, 0, List.of(), 0, epoch);
    ModelDelta delta = ModelDelta.createEmpty();
    delta.tables().put(Hashes.hashText(table.name()), table);
    return Model.EMPTY.applyDelta(delta);
  }

  /** WEB24. */
  @Test
  void keepsTheGrowthOfATableAmongManyChangesOfSpeed() {
    DriftHistory history = new DriftHistory(Instant.EPOCH);
    Model model = createModel(2, 1000);
    SiteCosts prior = SiteCosts.createPrior("sales");
    for (long time = 10; time < 500; time++) {
      ModelDelta delta = ModelDelta.createEmpty();
      delta
          .sites()
          .put(
              Hashes.hashText("sales"),
              new SiteCosts(
                  "sales",
                  prior.unitNanos(),
                  prior.logDeviations(),
                  0,
                  prior.traffic(),
                  time,
                  time));
      model = model.applyDelta(delta);
      history.collectEvents(model);
    }
    assertThat(history.listEntries())
        .hasSize(201)
        .last()
        .returns("table", entry -> entry.event().kind());
  }

  /** WEB4. */
  @Test
  void hasNoValuesForAnEventBeforeTheStart() {
    DriftHistory history = new DriftHistory(Instant.ofEpochMilli(10));
    history.collectEvents(createModel(1, 1000));
    history.collectEvents(createModel(3, 3000));
    assertThat(history.listEntries())
        .extracting(DriftHistory.Entry::oldValue, DriftHistory.Entry::newValue)
        .containsExactly(tuple(null, null));
  }
}
