package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** KC3, LIM22: a site is slow for a while after a start. All times are simulated. */
class SiteRecoveryTest {
  private final SimulatedSite site = new SimulatedSite();

  private void runBesideLookups(int seconds, double workMillis) {
    site.runSeconds(
        seconds,
        () -> {
          site.addArrivals("pool", 0, 75, 10);
          site.addArrivals("pool", 1, 25, workMillis);
        });
  }

  @Test
  void warmSiteRefusesASlowStatementWithinTenSeconds() {
    runBesideLookups(3, 10);
    runBesideLookups(10, 5000);
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }

  @Test
  void coldSiteRefusesOnlyTheSlowStatementOnceItWaitsForSeconds() {
    runBesideLookups(6, 5000);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
    runBesideLookups(25, 5000);
    assertThat(site.queries)
        .filteredOn(query -> query.isRefused)
        .isNotEmpty()
        .allMatch(query -> query.request.flowKey() == 1);
  }

  /** KC3: the backend has 1% of its speed for 35 s, and then drains its backlog within 20 s. */
  @Test
  void backendThatWarmsUpSlowlyCausesNoRefusal() {
    Runnable arrivals = () -> site.addArrivals("pool", site.queries.size() % 20, 200, 10);
    site.speed = 0.01;
    site.runSeconds(35, arrivals);
    site.speed = 1;
    site.runSeconds(20, arrivals);
    assertThatNoQueryIsRefused();
  }

  /** LIM22: a load of 80% meets half of the capacity, so the larger template waits in the queue. */
  @Test
  void coldBacklogMakesNoTemplateSlow() {
    site.openPool(213);
    Runnable arrivals =
        () -> {
          site.addArrivals("pool", 0, 200, 2);
          site.addArrivals("pool", 1, 60, 100);
        };
    site.speed = 0.5;
    site.runSeconds(40, arrivals);
    site.speed = 1;
    site.runSeconds(20, arrivals);
    assertThatNoQueryIsRefused();
  }

  private void assertThatNoQueryIsRefused() {
    assertThat(site.queries.stream().filter(query -> query.isRefused).count())
        .as("refused queries of a cold site")
        .isZero();
  }
}
