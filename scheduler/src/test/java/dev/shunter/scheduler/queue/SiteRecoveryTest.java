package dev.shunter.scheduler.queue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** KC3: after a restart, one statement is still slow while the others are fast. */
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
    runBesideLookups(10, 5000);
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }

  @Test
  void recoveredSiteRefusesASlowStatementOnlyAfterThirtySeconds() {
    site.queue.recordRecovery();
    runBesideLookups(29, 5000);
    assertThat(site.queries).noneMatch(query -> query.isRefused);
    runBesideLookups(2, 5000);
    assertThat(site.queries).anyMatch(query -> query.isRefused);
  }
}
