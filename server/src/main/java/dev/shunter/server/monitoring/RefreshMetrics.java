package dev.shunter.server.monitoring;

import dev.shunter.access.User;
import dev.shunter.pgcatalog.SavedTableRow;
import dev.shunter.server.session.SessionManager;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.time.Instant;

/** The metrics that reveal stale materialized views. */
final class RefreshMetrics {
  private final SessionManager sessions;
  private final MultiGauge ages;

  RefreshMetrics(MeterRegistry registry, SessionManager sessions) {
    this.sessions = sessions;
    ages =
        MultiGauge.builder("shunter.materialized.view.age.seconds")
            .description("Time since the last refresh")
            .register(registry);
    Gauge.builder("shunter.refresh.delay.seconds", this::computeMaximumDelay)
        .description("The longest time by which a materialized view exceeds its refresh interval")
        .register(registry);
  }

  /** Makes the next scrape list the materialized views that {@code user} may read. */
  void updateAges(User user) {
    User reader = user.withOwnedViews(sessions.getCatalog());
    ages.register(
        sessions.listSavedTables().stream()
            .filter(SavedTableRow::isMaterializedView)
            .filter(row -> reader.canReadRelation(row.schemaName(), row.tableName()))
            .map(
                row ->
                    MultiGauge.Row.of(
                        Tags.of("schema", row.schemaName(), "view", row.tableName()),
                        computeAgeSeconds(row)))
            .toList(),
        true);
  }

  private double computeMaximumDelay() {
    double delay = 0;
    for (SavedTableRow row : sessions.listSavedTables()) {
      if (row.refreshSeconds() instanceof Double interval) {
        delay = Math.max(delay, computeAgeSeconds(row) - interval);
      }
    }
    return delay;
  }

  private static double computeAgeSeconds(SavedTableRow row) {
    return Duration.between(row.changedAt(), Instant.now()).toMillis() / 1000.0;
  }
}
