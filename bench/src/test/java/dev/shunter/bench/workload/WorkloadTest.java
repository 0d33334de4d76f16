package dev.shunter.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shunter.bench.workload.suite.Suite;
import dev.shunter.sandbox.data.FreightGenerator;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stated properties of the peak mix and of the suites. */
final class WorkloadTest {
  private static final int SAMPLE_SIZE = 50_000;

  private static ParameterDomains domains;
  private static List<Query> sample;

  @BeforeAll
  static void drawSample(@TempDir Path directory) throws SQLException {
    domains = ParameterDomains.readDomains(FreightGenerator.generate(directory, 0.005, 3), 3);
    sample = Stream.generate(new PeakWorkload(domains, 3)).limit(SAMPLE_SIZE).toList();
  }

  @Test
  void hasTheStatedTrafficShares() {
    assertThat(PeakWorkload.getWeights()).hasSizeGreaterThanOrEqualTo(40);
    assertThat(
            PeakWorkload.getWeights().values().stream().mapToDouble(Double::doubleValue).sum()
                + PeakWorkload.GENERATED_WEIGHT)
        .isEqualTo(100);
    Map.of(
            QueryClass.LOOKUP,
            0.70,
            QueryClass.TILE,
            0.26,
            QueryClass.REPORT,
            0.02,
            QueryClass.GENERATED,
            0.02)
        .forEach(
            (queryClass, share) ->
                assertThat(getShare(query -> query.queryClass() == queryClass))
                    .isCloseTo(share, within(0.1 * share)));
    assertThat(getShare(query -> query.parameters().isEmpty())).isCloseTo(0.5, within(0.01));
    assertThat(
            getShare(
                query -> new Template("", query.queryClass(), query.text()).countBackends() > 1))
        .isCloseTo(0.75, within(0.02));
  }

  @Test
  void validationMixMostlyJoinsThreeOrMoreBackends() {
    Map<Template, Double> weights = Mix.VALIDATION.weights();
    assertThat(weights).hasSizeGreaterThanOrEqualTo(40);
    assertThat(weights.values().stream().mapToDouble(Double::doubleValue).sum())
        .isEqualTo(100 - PeakWorkload.GENERATED_WEIGHT);
    assertThat(
            Stream.generate(new PeakWorkload(Mix.VALIDATION, domains, 3, UnaryOperator.identity()))
                .limit(10_000)
                .filter(
                    query ->
                        new Template("", query.queryClass(), query.text()).countBackends() >= 3)
                .count())
        .isGreaterThan(6000);
  }

  @Test
  void dependsOnlyOnTheSeed() {
    assertThat(Stream.generate(new PeakWorkload(domains, 3)).limit(1000))
        .containsExactlyElementsOf(sample.subList(0, 1000));
    assertThat(Stream.generate(new PeakWorkload(domains, 4)).limit(1000).toList())
        .isNotEqualTo(sample.subList(0, 1000));
  }

  @Test
  void neverRepeatsGeneratedTemplate() {
    assertThat(
            sample.stream()
                .filter(
                    query ->
                        query.queryClass() == QueryClass.GENERATED && !query.parameters().isEmpty())
                .map(Query::text))
        .hasSizeGreaterThan(300)
        .doesNotHaveDuplicates();
  }

  @Test
  void drawsFewKeysFarMoreOften() {
    Map<Object, Long> counts =
        sample.stream()
            .filter(
                query ->
                    query.templateName().equals("order_route") && !query.parameters().isEmpty())
            .collect(
                Collectors.groupingBy(
                    query -> query.parameters().getFirst(), Collectors.counting()));
    assertThat(counts).hasSizeGreaterThan(200);
    assertThat(Collections.max(counts.values())).isGreaterThan(50);
  }

  @Test
  void ordersEveryLimitedResult() {
    List<Query> queries =
        Stream.of(Suite.values())
            .flatMap(suite -> suite.readTemplates(1, 1).stream())
            .map(template -> template.createFixedQuery(domains, 1))
            .toList();
    assertThat(queries).extracting(Query::templateName).doesNotHaveDuplicates();
    assertThat(queries)
        .filteredOn(query -> query.text().contains("LIMIT"))
        .isNotEmpty()
        .allMatch(Query::isOrdered);
    assertThat(
            Query.createAdHoc("", "SELECT rank() OVER (ORDER BY f(')')), 'order by'").isOrdered())
        .isFalse();
  }

  @Test
  void hasEnoughFederatedQueriesPerSuite() {
    assertThat(Suite.ADHOC.readTemplates(1, 1))
        .hasSizeGreaterThanOrEqualTo(60)
        .extracting(Template::countBackends)
        .containsOnly(2, 3, 4, 5);
    assertThat(Suite.TRAPS.readTemplates(1, 1)).hasSizeGreaterThanOrEqualTo(15);
  }

  private static double getShare(Predicate<Query> condition) {
    return (double) sample.stream().filter(condition).count() / SAMPLE_SIZE;
  }
}
