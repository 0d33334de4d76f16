package dev.shunter.bench.workload;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * The endless query stream of a mix, which depends only on the domains and the seed. Half of the
 * queries carry literals, and half carry bound parameters.
 */
public final class PeakWorkload implements Supplier<Query> {
  /** The percentage of traffic whose template is new. */
  public static final double GENERATED_WEIGHT = 2;

  private static final Map<Template, Double> WEIGHTS = Mix.PEAK.weights();

  private final WeightedChoice templateChoice;

  private final ParameterDomains domains;
  private final RandomGenerator random;
  private final TemplateGenerator generator;
  private final ShapeGenerator shapes;
  private final List<Template> templates;
  private final boolean hasStarJoins;

  public PeakWorkload(ParameterDomains domains, long seed) {
    this(Mix.PEAK, domains, seed, UnaryOperator.identity());
  }

  /** {@code rewrite} may replace each fixed template with an equivalent one. */
  public PeakWorkload(
      Mix mix, ParameterDomains domains, long seed, UnaryOperator<Template> rewrite) {
    this.domains = domains;
    Map<Template, Double> weights = mix.weights();
    weights.keySet().forEach(template -> template.validatePlaceholders(domains));
    hasStarJoins = mix.starJoinWeight() > 0;
    templateChoice =
        new WeightedChoice(
            DoubleStream.concat(
                weights.values().stream().mapToDouble(Double::doubleValue),
                DoubleStream.of(mix.starJoinWeight())));
    templates = weights.keySet().stream().map(rewrite).toList();
    random = new SplittableRandom(seed);
    generator = new TemplateGenerator(random);
    shapes = new ShapeGenerator(random);
  }

  /** Returns the peak mix's fixed templates, each with its percentage of all traffic. */
  public static Map<Template, Double> getWeights() {
    return WEIGHTS;
  }

  /** Returns the names of the fixed templates, followed by that of the generated ones. */
  public List<String> getTemplateNames() {
    return Stream.concat(
            templates.stream().map(Template::getName),
            hasStarJoins ? Stream.of(TemplateGenerator.TEMPLATE_NAME) : Stream.empty())
        .toList();
  }

  @Override
  public synchronized Query get() {
    return createQuery(templateChoice.drawIndex(random));
  }

  /** Draws a query of one of {@link #getTemplateNames}. */
  public synchronized Query drawQuery(String templateName) {
    return createQuery(getTemplateNames().indexOf(templateName));
  }

  /** Draws a query of a template that was never drawn before. */
  public Query createGeneratedQuery() {
    return drawQuery(TemplateGenerator.TEMPLATE_NAME);
  }

  private Query createQuery(int templateIndex) {
    Template template =
        templateIndex == templates.size()
            ? generator.generateTemplate()
            : drawShape(templates.get(templateIndex));
    return template.createQuery(domains, random, random.nextBoolean());
  }

  private Template drawShape(Template template) {
    return template.getQueryClass() == QueryClass.GENERATED ? shapes.drawShape(template) : template;
  }
}
