package dev.shunter.model.training;

import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.Observation;
import dev.shunter.model.SchemaFacts;
import dev.shunter.model.TableStatistics;
import dev.shunter.model.WorkSample;
import java.util.List;

/** Folds one round of observations into a model. A pure function of its arguments. */
public final class Trainer {
  /** The change of a table's row count, beyond its sampling error, that starts a new epoch. */
  private static final double DRIFT_RATIO = 1.5;

  private Trainer() {}

  /**
   * Returns the changes of one round. Samples with non-finite values train nothing.
   *
   * @param time the {@linkplain dev.shunter.model.ModelClock model time} of the round
   */
  public static ModelDelta trainModel(
      Model stored, List<Observation> observations, long time, int formatVersion) {
    Model model = stored.removeInvalidEntries();
    List<Observation> trainable =
        observations.stream().filter(observation -> !observation.isDiagnostic()).toList();
    ModelDelta delta =
        ModelDelta.create(
            SchemaFacts.unite(trainable.stream().map(Observation::schemaFacts).toList()),
            formatVersion);
    CardinalityTrainer cardinalities = new CardinalityTrainer(model, delta.factors(), time);
    for (Observation observation : trainable) {
      long costMillis =
          observation.workSamples().stream()
              .mapToLong(sample -> Math.max(0, sample.nanos()) / 1_000_000)
              .sum();
      observation.rowSamples().forEach(sample -> cardinalities.addSample(sample, costMillis));
      observation.tables().stream()
          .filter(TableStatistics::isValid)
          .forEach(table -> addProbe(model, delta, table, time));
    }
    new CostTrainer(model, delta, time)
        .addSamples(
            trainable.stream()
                .flatMap(each -> each.workSamples().stream())
                .filter(WorkSample::isValid)
                .toList());
    new HistoryTrainer(model, delta.histories(), time)
        .addSamples(trainable.stream().flatMap(each -> each.plans().stream()).toList());
    return delta;
  }

  private static void addProbe(Model model, ModelDelta delta, TableStatistics probe, long time) {
    long key = Hashes.hashText(probe.name());
    TableStatistics known = delta.tables().getOrDefault(key, model.tables().find(key));
    if (known != null && known.updateTime() > probe.updateTime()) {
      return;
    }
    TableStatistics columnSource = known != null && probe.columns().isEmpty() ? known : probe;
    boolean isSameEpoch =
        known != null
            && known.columns().isEmpty() == columnSource.columns().isEmpty()
            && known.isLowerBound() == probe.isLowerBound()
            && Math.abs(Math.log1p(probe.rowCount()) - Math.log1p(known.epochRowCount()))
                < Math.log(DRIFT_RATIO) + probe.logDeviation();
    TableStatistics epochSource = known != null && isSameEpoch ? known : probe;
    delta
        .tables()
        .put(
            key,
            new TableStatistics(
                probe.name(),
                probe.rowCount(),
                probe.logDeviation(),
                (known == null ? 0 : known.epoch()) + (isSameEpoch ? 0 : 1),
                epochSource.epochRowCount(),
                Math.min(time, epochSource.epochTime()),
                probe.countMillis(),
                columnSource.columns(),
                Math.min(time, columnSource.columnTime()),
                Math.min(time, probe.updateTime())));
  }
}
