package dev.shunter.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.FreightGenerator;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stated properties of the stationary mixes. */
final class StationaryMixTest {
  private static Dataset dataset;

  private final Map<String, Long> clockSeconds = new HashMap<>();

  @BeforeAll
  static void generateDataset(@TempDir Path directory) {
    dataset = FreightGenerator.generate(directory, 0.02, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stationary", "holdout"})
  void hasTheStatedSharesAndMeanArrivalSize(String mixName) throws SQLException {
    PeakWorkload workload = createWorkload(mixName);
    List<List<Query>> arrivals = Stream.generate(workload::drawArrival).limit(100_000).toList();
    List<Query> queries = arrivals.stream().flatMap(List::stream).toList();
    Map.of(
            QueryClass.LOOKUP, 0.60,
            QueryClass.TILE, 0.27,
            QueryClass.REPORT, 0.12,
            QueryClass.GENERATED, 0.01)
        .forEach(
            (queryClass, share) ->
                assertThat(computeShare(queries, query -> query.queryClass() == queryClass))
                    .isCloseTo(share, within(0.08 * share)));
    assertThat(computeShare(queries, query -> Template.listBackends(query.text()).size() > 1))
        .isGreaterThan(0.6);
    assertThat((double) queries.size() / arrivals.size())
        .isCloseTo(workload.getMeanQueryCount(), within(0.02));
    assertThat(arrivals).anyMatch(arrival -> arrival.size() >= 40 * 4);
  }

  @Test
  void sendsTheTilesOfADashboardTogetherWithOneCarrier() throws SQLException {
    List<List<Query>> refreshes =
        Stream.generate(createWorkload("stationary")::drawArrival)
            .limit(5000)
            .filter(arrival -> arrival.size() == 4)
            .filter(tiles -> tiles.getFirst().templateName().equals("carrier_daily_volume"))
            .filter(tiles -> !tiles.getFirst().parameters().isEmpty())
            .toList();
    assertThat(refreshes)
        .hasSizeGreaterThan(10)
        .allSatisfy(
            tiles ->
                assertThat(tiles)
                    .allMatch(
                        tile ->
                            tile.parameters().contains(tiles.getFirst().parameters().getFirst())));
  }

  @Test
  void movesEachWindowWithItsOwnClock() throws SQLException {
    PeakWorkload workload = createWorkload("stationary");
    LocalDateTime firstStart = drawWindowStart(workload, "desk_intake");
    clockSeconds.put(WorkloadClock.RUN, 90L);
    clockSeconds.put("orders", 65L);
    assertThat(drawWindowStart(workload, "desk_intake")).isEqualTo(firstStart.plusMinutes(90));
    assertThat(drawWindowStart(workload, "live_orders_by_region"))
        .isEqualTo(LocalDateTime.of(2027, 1, 1, 0, 1));
  }

  @Test
  void replacesAShapeAfterItsLifetime() throws SQLException {
    PeakWorkload workload = createWorkload("stationary");
    Set<String> firstTexts = drawBoundTexts(workload, "released_order_api");
    clockSeconds.put(WorkloadClock.RUN, 40L);
    assertThat(firstTexts).hasSize(1);
    assertThat(drawBoundTexts(workload, "released_order_api"))
        .hasSize(1)
        .doesNotContainAnyElementsOf(firstTexts);
  }

  private PeakWorkload createWorkload(String mixName) throws SQLException {
    Mix mix = Mix.readMix(mixName);
    return new PeakWorkload(
        mix,
        ParameterDomains.readDomains(dataset, 3, mix.domains())
            .withClock(name -> clockSeconds.getOrDefault(name, 0L)),
        3,
        UnaryOperator.identity());
  }

  private static Stream<Query> drawBoundQueries(PeakWorkload workload, String templateName) {
    return Stream.generate(() -> workload.drawQuery(templateName))
        .filter(query -> !query.parameters().isEmpty())
        .limit(20);
  }

  private static Set<String> drawBoundTexts(PeakWorkload workload, String templateName) {
    return drawBoundQueries(workload, templateName).map(Query::text).collect(Collectors.toSet());
  }

  private static LocalDateTime drawWindowStart(PeakWorkload workload, String templateName) {
    return (LocalDateTime)
        drawBoundQueries(workload, templateName).toList().getFirst().parameters().getFirst();
  }

  private static double computeShare(List<Query> queries, Predicate<Query> condition) {
    return (double) queries.stream().filter(condition).count() / queries.size();
  }
}
