package dev.shunter.bench.workload;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * The endless query stream of a mix, which depends only on the domains, their clock and the seed.
 * Half of the queries carry literals, and half carry bound parameters.
 *
 * <p>The tiles of a dashboard arrive together, with the same parameter values. Every tenth refresh
 * is postponed until 40 dashboards refresh at one instant, as displays on a common timer do.
 */
public final class PeakWorkload implements Supplier<Query>, ArrivalSource {
  /** The percentage of traffic whose template is new. */
  public static final double GENERATED_WEIGHT = 2;

  private static final int REFRESHES_PER_POSTPONED_REFRESH = 10;
  private static final int SIMULTANEOUS_REFRESH_COUNT = 40;

  private static final Map<Template, Double> WEIGHTS = Mix.PEAK.weights();

  private final ParameterDomains domains;
  private final RandomGenerator random;
  private final List<String> templateNames = new ArrayList<>();

  /** Supplies the next shape of each template of {@link #templateNames}. */
  private final List<Supplier<Template>> shapeSources = new ArrayList<>();

  /** The indexes of the templates that arrive together. */
  private final List<List<Integer>> arrivalGroups = new ArrayList<>();

  private final WeightedChoice groupChoice;
  private final double meanQueryCount;
  private final List<List<Integer>> postponedRefreshes = new ArrayList<>();
  private final Queue<Query> remainingQueries = new ArrayDeque<>();
  private long refreshCount;

  public PeakWorkload(ParameterDomains domains, long seed) {
    this(Mix.PEAK, domains, seed, UnaryOperator.identity());
  }

  /** {@code rewrite} may replace each fixed template with an equivalent one. */
  public PeakWorkload(
      Mix mix, ParameterDomains domains, long seed, UnaryOperator<Template> rewrite) {
    this.domains = domains;
    random = new SplittableRandom(seed);
    ShapeGenerator shapes = new ShapeGenerator(random);
    Map<String, List<Integer>> groupsByDashboard = new HashMap<>();
    List<Double> groupWeights = new ArrayList<>();
    mix.weights()
        .forEach(
            (template, weight) -> {
              template.validatePlaceholders(domains);
              List<Integer> group =
                  mix.dashboardNames().get(template) instanceof String dashboardName
                      ? groupsByDashboard.computeIfAbsent(dashboardName, _ -> new ArrayList<>())
                      : new ArrayList<>();
              if (group.isEmpty()) {
                arrivalGroups.add(group);
                groupWeights.add(weight);
              }
              group.add(templateNames.size());
              templateNames.add(template.getName());
              Template rewritten = rewrite.apply(template);
              if (mix.lifetimeSeconds().get(template) instanceof Long lifetime) {
                var sequence = new ShapeSequence(rewritten, lifetime, seed);
                shapeSources.add(
                    () -> sequence.getShape(domains.getClock().getSeconds(WorkloadClock.RUN)));
              } else if (template.getQueryClass() == QueryClass.GENERATED) {
                shapeSources.add(() -> shapes.drawShape(rewritten));
              } else {
                shapeSources.add(() -> rewritten);
              }
            });
    if (mix.starJoinWeight() > 0) {
      arrivalGroups.add(List.of(templateNames.size()));
      groupWeights.add(mix.starJoinWeight());
      templateNames.add(TemplateGenerator.TEMPLATE_NAME);
      shapeSources.add(new TemplateGenerator(random)::generateTemplate);
    }
    groupChoice = new WeightedChoice(streamValues(groupWeights.stream()));
    meanQueryCount =
        (streamValues(mix.weights().values().stream()).sum() + mix.starJoinWeight())
            / streamValues(groupWeights.stream()).sum();
  }

  /** Returns the peak mix's fixed templates, each with its percentage of all traffic. */
  public static Map<Template, Double> getWeights() {
    return WEIGHTS;
  }

  /** Returns the names of the fixed templates, followed by that of the generated ones. */
  public List<String> getTemplateNames() {
    return List.copyOf(templateNames);
  }

  @Override
  public synchronized Query get() {
    while (remainingQueries.isEmpty()) {
      remainingQueries.addAll(drawArrival());
    }
    return remainingQueries.remove();
  }

  @Override
  public synchronized List<Query> drawArrival() {
    List<Integer> group = arrivalGroups.get(groupChoice.drawIndex(random));
    if (group.size() == 1 || ++refreshCount % REFRESHES_PER_POSTPONED_REFRESH != 0) {
      return createQueries(group);
    }
    postponedRefreshes.add(group);
    if (postponedRefreshes.size() < SIMULTANEOUS_REFRESH_COUNT) {
      return List.of();
    }
    List<Query> queries =
        postponedRefreshes.stream().flatMap(tiles -> createQueries(tiles).stream()).toList();
    postponedRefreshes.clear();
    return queries;
  }

  @Override
  public double getMeanQueryCount() {
    return meanQueryCount;
  }

  /** Draws a query of one of {@link #getTemplateNames}. */
  public synchronized Query drawQuery(String templateName) {
    return createQueries(List.of(templateNames.indexOf(templateName))).getFirst();
  }

  /** Draws a query of a template that was never drawn before. */
  public Query createGeneratedQuery() {
    return drawQuery(TemplateGenerator.TEMPLATE_NAME);
  }

  private List<Query> createQueries(List<Integer> templateIndexes) {
    List<Template> templates =
        templateIndexes.stream().map(index -> shapeSources.get(index).get()).toList();
    boolean isBound = random.nextBoolean();
    Map<String, Object[]> sharedRows = new HashMap<>();
    return templates.stream()
        .map(template -> template.createQuery(domains, random, isBound, sharedRows))
        .toList();
  }

  private static DoubleStream streamValues(Stream<Double> values) {
    return values.mapToDouble(Double::doubleValue);
  }
}
