package dev.shunter.model.training;

import static java.util.stream.Collectors.groupingBy;

import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.SiteCosts;
import dev.shunter.model.WorkFeature;
import dev.shunter.model.WorkSample;
import dev.shunter.model.WorkSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Updates each site's load, its summaries per fragment shape, and the unit costs that are fitted to
 * those summaries. Fitting to summaries instead of samples keeps one frequent look-up from
 * outweighing every other shape.
 */
final class CostTrainer {
  private static final double MINIMUM_SUMMARY_GAIN = 0.15;
  private static final double LOAD_GAIN = 0.4;
  private static final double LOAD_RETENTION = 0.997;
  private static final double LOWEST_LOG_LOAD = Math.log(0.5);
  private static final double HIGHEST_LOG_LOAD = Math.log(64);
  private static final double RECOVERY_LOG_RATIO = 0.2;
  private static final int MINIMUM_LOAD_SHAPE_COUNT = 3;
  static final int ESTABLISHED_ROUND_COUNT = 4;
  static final double DRIFT_LOG_RATIO = Math.log(3);
  private static final int DRIFT_ROUND_COUNT = 3;
  private static final double NEGLIGIBLE_LOG_RATIO = 0.1;
  private static final double LOWER_BOUND_LOG_MULTIPLIER = Math.log(2);

  /** The samples of one shape in one round. {@code logNanos} is their median. */
  private record Round(
      long shapeKey,
      long accessKey,
      float[] features,
      double logNanos,
      double highestLogNanos,
      double workShare,
      int sampleCount) {}

  private final Model model;
  private final ModelDelta delta;
  private final long time;

  CostTrainer(Model model, ModelDelta delta, long time) {
    this.model = model;
    this.delta = delta;
    this.time = time;
  }

  void addSamples(List<WorkSample> samples) {
    samples.stream()
        .collect(groupingBy(WorkSample::site, TreeMap::new, Collectors.toList()))
        .forEach(this::updateSummaries);
    Map<Long, List<WorkSummary>> summariesBySite = new HashMap<>();
    model
        .summaries()
        .forEach(
            (key, summary) -> {
              if (!delta.summaries().containsKey(key)) {
                addForRegression(summariesBySite, summary);
              }
            });
    delta.summaries().values().forEach(summary -> addForRegression(summariesBySite, summary));
    delta
        .sites()
        .replaceAll(
            (key, site) ->
                CostRegression.fitUnitCosts(site, summariesBySite.getOrDefault(key, List.of())));
  }

  private static void addForRegression(Map<Long, List<WorkSummary>> bySite, WorkSummary summary) {
    if (!summary.isAlias()) {
      bySite.computeIfAbsent(summary.siteKey(), _ -> new ArrayList<>()).add(summary);
    }
  }

  private void updateSummaries(String siteName, List<WorkSample> samples) {
    long siteKey = Hashes.hashText(siteName);
    SiteCosts known = model.sites().find(siteKey);
    SiteCosts site = known == null ? SiteCosts.createPrior(siteName) : known;
    List<Round> rounds =
        samples.stream()
            .filter(sample -> isInformative(site, sample))
            .collect(groupingBy(WorkSample::shapeKey, TreeMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(CostTrainer::summarizeRound)
            .toList();
    double loadChange = estimateLoadChange(site, rounds);
    long driftTime = site.driftTime();
    OperatorDrift drift = null;
    TrafficTrainer traffic = new TrafficTrainer(site, time);
    samples.forEach(traffic::addSample);
    for (Round round : rounds) {
      WorkSummary previous = findSummary(round.shapeKey());
      WorkSummary summary = mergeRound(siteKey, previous, round, site.logLoad() + loadChange);
      if (previous == null ? round.sampleCount() > 1 : previous.roundCount() == 1) {
        traffic.addFirstExecution(
            Math.exp(
                previous == null ? round.highestLogNanos() - site.logLoad() : previous.logNanos()),
            Math.exp(round.logNanos() - site.logLoad()));
      }
      if (previous != null && summary.roundCount() < previous.roundCount()) {
        driftTime = time;
        drift =
            drift != null
                ? drift
                : rescaleSummaries(
                    site, previous, summary.logNanos() - previous.logNanos(), round.shapeKey());
      }
      delta.summaries().put(round.shapeKey(), summary);
      delta.summaries().put(round.accessKey(), createAlias(summary));
    }
    float logLoad = (float) (LOAD_RETENTION * site.logLoad() + LOAD_GAIN * loadChange);
    delta
        .sites()
        .put(
            siteKey,
            new SiteCosts(
                siteName,
                drift == null ? site.unitNanos() : drift.rescaleUnitCosts(),
                site.logDeviations(),
                logLoad,
                traffic.buildTraffic(),
                driftTime,
                time));
  }

  private @Nullable WorkSummary findSummary(long key) {
    WorkSummary updated = delta.summaries().get(key);
    return updated != null ? updated : model.summaries().find(key);
  }

  /** Applies the drift of one shape to the site's other summaries, if it has a common cause. */
  private @Nullable OperatorDrift rescaleSummaries(
      SiteCosts site, WorkSummary drifted, double logRatio, long shapeKey) {
    Map<Long, WorkSummary> others = new TreeMap<>(model.summaries().toMap());
    others.putAll(delta.summaries());
    others.remove(shapeKey);
    others.values().removeIf(summary -> summary.siteKey() != drifted.siteKey());
    OperatorDrift drift = OperatorDrift.findCause(site, drifted, logRatio, others.values(), time);
    if (drift != null) {
      others.forEach(
          (key, summary) -> {
            if (Math.abs(drift.computeLogRatio(summary)) > NEGLIGIBLE_LOG_RATIO) {
              delta.summaries().put(key, drift.rescaleSummary(summary));
            }
          });
    }
    return drift;
  }

  /** A cancelled statement says something only if it ran longer than expected. */
  private boolean isInformative(SiteCosts site, WorkSample sample) {
    if (!sample.isLowerBound()) {
      return true;
    }
    WorkSummary summary = model.summaries().find(sample.shapeKey());
    double expectedLogNanos =
        summary == null ? Math.log(site.predictNanos(sample.features())) : summary.logNanos();
    return Math.log(sample.nanos()) > expectedLogNanos + site.logLoad();
  }

  private static Round summarizeRound(List<WorkSample> samples) {
    float[] features = new float[WorkFeature.COUNT];
    for (int index = 0; index < features.length; index++) {
      double sum = 0;
      for (WorkSample sample : samples) {
        sum += sample.features()[index];
      }
      features[index] = (float) (sum / samples.size());
    }
    double[] logNanos =
        samples.stream()
            .mapToDouble(
                sample ->
                    Math.log(Math.max(1, sample.nanos()))
                        + (sample.isLowerBound() ? LOWER_BOUND_LOG_MULTIPLIER : 0))
            .sorted()
            .toArray();
    WorkSample first = samples.getFirst();
    return new Round(
        first.shapeKey(),
        first.accessKey(),
        features,
        logNanos[(logNanos.length - 1) / 2],
        logNanos[logNanos.length - 1],
        samples.stream()
            .mapToDouble(sample -> sample.session().workShare())
            .average()
            .orElseThrow(),
        samples.size());
  }

  /**
   * Returns the slowdown or speedup that three quarters of the established shapes share. A change
   * that only some shapes show belongs to an operator or a table, not to the load.
   *
   * <p>Only the sum of the load and a summary can be measured, so the two could drift apart. Half
   * of the shapes therefore suffice for a change back toward no load, and the load is bounded.
   */
  private double estimateLoadChange(SiteCosts site, Collection<Round> rounds) {
    List<Double> errors = new ArrayList<>();
    for (Round round : rounds) {
      WorkSummary summary = model.summaries().find(round.shapeKey());
      if (summary != null && summary.roundCount() >= 2) {
        errors.add(round.logNanos() - summary.logNanos() - site.logLoad());
      }
    }
    if (errors.size() < MINIMUM_LOAD_SHAPE_COUNT) {
      return 0;
    }
    errors.sort(null);
    int quartile = errors.size() / 4;
    double change = Math.clamp(0, errors.get(quartile), errors.get(errors.size() - 1 - quartile));
    double median = errors.get(errors.size() / 2);
    if (Math.abs(median) > RECOVERY_LOG_RATIO && median * site.logLoad() < 0) {
      double recovery = Math.copySign(Math.min(Math.abs(median), Math.abs(site.logLoad())), median);
      change = Math.abs(recovery) > Math.abs(change) ? recovery : change;
    }
    return Math.clamp(site.logLoad() + change, LOWEST_LOG_LOAD, HIGHEST_LOG_LOAD) - site.logLoad();
  }

  private WorkSummary mergeRound(
      long siteKey, @Nullable WorkSummary previous, Round round, double logLoad) {
    double logNanos = round.logNanos() - logLoad;
    WorkSummary fresh =
        new WorkSummary(
            siteKey,
            round.features(),
            (float) logNanos,
            (float) round.workShare(),
            previous == null && round.sampleCount() == 1 ? 1 : 2,
            0,
            false,
            time);
    if (previous == null) {
      return fresh;
    }
    double error = logNanos - previous.logNanos();
    int shift = 0;
    if (Math.abs(error) > DRIFT_LOG_RATIO && previous.roundCount() >= ESTABLISHED_ROUND_COUNT) {
      int direction = (int) Math.signum(error);
      shift = direction + (direction * previous.shift() > 0 ? previous.shift() : 0);
      if (Math.abs(shift) >= DRIFT_ROUND_COUNT) {
        return fresh;
      }
    }
    double gain = Math.max(MINIMUM_SUMMARY_GAIN, 1.0 / (previous.roundCount() + 1));
    if (error < 0 && previous.roundCount() < ESTABLISHED_ROUND_COUNT) {
      // A first run pays for connections, compilation and cold caches, so a faster run replaces it.
      gain = 1;
    }
    float[] features = new float[WorkFeature.COUNT];
    for (int index = 0; index < features.length; index++) {
      features[index] =
          (float) ((1 - gain) * previous.features()[index] + gain * round.features()[index]);
    }
    float mergedLogNanos = (float) (previous.logNanos() + (shift == 0 ? gain * error : 0));
    float workShare = (float) ((1 - gain) * previous.workShare() + gain * round.workShare());
    return new WorkSummary(
        siteKey,
        features,
        mergedLogNanos,
        workShare,
        previous.roundCount() + 1,
        shift,
        false,
        time);
  }

  private static WorkSummary createAlias(WorkSummary summary) {
    return new WorkSummary(
        summary.siteKey(),
        summary.features(),
        summary.logNanos(),
        summary.workShare(),
        summary.roundCount(),
        0,
        true,
        summary.updateTime());
  }
}
