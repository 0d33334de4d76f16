package dev.shunter.planner.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.model.Formats;
import dev.shunter.model.Hashes;
import dev.shunter.model.Model;
import dev.shunter.model.ModelDelta;
import dev.shunter.model.Observation;
import dev.shunter.model.PlanSample;
import dev.shunter.model.WorkSample;
import dev.shunter.model.training.Trainer;
import dev.shunter.planner.Decision;
import dev.shunter.planner.Planner;
import dev.shunter.planner.PlannerFixture;
import dev.shunter.planner.experiment.ExperimentSampler;
import dev.shunter.planner.fallback.StatementTimeouts;
import dev.shunter.planner.search.PhysicalPlan;
import dev.shunter.planner.search.Policy;
import dev.shunter.scheduler.queue.QueueLimits;
import dev.shunter.scheduler.queue.SiteQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Runs the planners, queues and trainer of a cluster over simulated backends, from one seed. */
final class Simulation {
  private static final int PLANNER_COUNT = 3;
  private static final double TRAINING_NANOS = 500e6;
  private static final double SEARCH_NANOS = 10e6;
  private static final double QUERY_SHARE = 0.05;
  private static final int QUERY_BURST = 200;
  private static final long LONGEST_PERMIT_NANOS = Duration.ofMinutes(5).toNanos();

  /** A query that arrives {@code rate} times per second on average. */
  record Traffic(String text, double rate) {}

  record Node(
      Planner planner,
      StatementTimeouts timeouts,
      ExperimentSampler sampler,
      Map<String, SiteQueue> queues) {}

  final EventLoop loop = new EventLoop();

  /** The delay of every check of a timeout. */
  long timerDelayNanos;

  boolean isExplorationPaused;

  private final PlannerFixture fixture;
  private final long seed;
  private final int workerCount;
  private final QueueLimits queueLimits;
  private final SplittableRandom random;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<String, SimulatedBackend> backends = new HashMap<>();
  private final List<Observation> untrained = new ArrayList<>();
  private Model model;
  private double permitTokens = QUERY_BURST;

  Simulation(PlannerFixture fixture, long seed) {
    this(fixture, seed, 64, new QueueLimits(32, 32, true));
  }

  /** Each backend has {@code workerCount} workers, and each planner {@code queueLimits} of it. */
  Simulation(PlannerFixture fixture, long seed, int workerCount, QueueLimits queueLimits) {
    this.workerCount = workerCount;
    this.queueLimits = queueLimits;
    this.fixture = fixture;
    this.seed = seed;
    random = new SplittableRandom(seed);
    model = fixture.getModel();
    while (nodes.size() < PLANNER_COUNT) {
      ExperimentSampler sampler = new ExperimentSampler(random::nextDouble, 2_000_000);
      sampler.setNodeCount(PLANNER_COUNT);
      nodes.add(
          new Node(
              new Planner(_ -> fixture, task -> loop.scheduleTask(SEARCH_NANOS, task)),
              new StatementTimeouts(),
              sampler,
              new TreeMap<>()));
    }
  }

  Model getModel() {
    return model;
  }

  SimulatedBackend getBackend(String name) {
    return backends.computeIfAbsent(
        name, _ -> new SimulatedBackend(Hashes.combine(seed, Hashes.hashText(name)), workerCount));
  }

  /** Runs Poisson arrivals, and returns the queries, some of which may still be running. */
  List<SimulatedQuery> runTraffic(List<Traffic> mix, Duration duration) {
    List<SimulatedQuery> queries = new ArrayList<>();
    for (Traffic traffic : mix) {
      double nanos = random.nextExponential() * 1e9 / traffic.rate();
      while (nanos < duration.toNanos()) {
        loop.scheduleTask(nanos, () -> queries.add(startQuery(traffic.text())));
        nanos += random.nextExponential() * 1e9 / traffic.rate();
      }
    }
    loop.runUntil(loop.getNanoTime() + duration.toNanos());
    return queries;
  }

  SimulatedQuery startQuery(String text) {
    return startQuery(text, nodes.get(random.nextInt(PLANNER_COUNT)), Policy.LEARNED);
  }

  /** Starts a query and a twin that is pinned to its best-known plan, on one node. */
  List<SimulatedQuery> startPair(String text) {
    Node node = nodes.get(random.nextInt(PLANNER_COUNT));
    return List.of(
        startQuery(text, node, Policy.LEARNED),
        startQuery(text, node, new Policy(Policy.Kind.PINNED, 0)));
  }

  private SimulatedQuery startQuery(String text, Node node, Policy policy) {
    Decision decision = fixture.choosePlan(node.planner(), model, text, policy, loop.getNanoTime());
    permitTokens = Math.min(QUERY_BURST, permitTokens + QUERY_SHARE);
    return new SimulatedQuery(this, text, decision, node);
  }

  SiteQueue getQueue(Node node, String site) {
    return node.queues()
        .computeIfAbsent(
            site,
            _ ->
                new SiteQueue(
                    site,
                    queueLimits,
                    loop::getNanoTime,
                    (task, delayNanos) -> loop.scheduleTask(delayNanos, task)));
  }

  /** Returns a plan's present time on idle backends, without noise. */
  double computeNanos(Decision decision, PhysicalPlan plan) {
    return SimulatedAttempt.listWorks(plan).stream()
        .mapToDouble(
            work -> getBackend(work.site()).computeNanos(work, decision.subject().estimation()))
        .sum();
  }

  /** Spreads a time by 30%, and delays one statement in 200 by up to 200 ms. */
  double addNoise(double nanos) {
    double delayNanos = random.nextInt(200) == 0 ? random.nextDouble(200e6) : 0;
    return nanos * Math.exp(0.3 * random.nextGaussian()) + delayNanos;
  }

  /** Returns the granted timeout, or 0. */
  long grantPermit(long timeoutNanos) {
    if (permitTokens < 1 || isExplorationPaused) {
      return 0;
    }
    permitTokens--;
    return Math.min(timeoutNanos, LONGEST_PERMIT_NANOS);
  }

  void addObservation(List<PlanSample> planSamples, List<WorkSample> workSamples) {
    if (untrained.isEmpty()) {
      loop.scheduleTask(TRAINING_NANOS, this::trainModel);
    }
    long time = 2 + loop.getNanoTime() / 1_000_000;
    untrained.add(new Observation(time, false, planSamples, List.of(), workSamples, List.of()));
  }

  private void trainModel() {
    ModelDelta delta =
        Trainer.trainModel(model, untrained, untrained.getLast().time(), Formats.NEWEST);
    untrained.clear();
    assertThat(delta.histories().values())
        .allMatch(history -> history.isValid() && history.findInvariantViolation() == null);
    model = model.applyDelta(delta);
  }
}
