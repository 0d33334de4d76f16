package dev.shunter.tables;

import dev.shunter.core.catalog.View;
import java.time.Duration;

/**
 * The query of a materialized view.
 *
 * @param creation fixes the meaning of {@code queryText} as for a view; its owner is not used
 * @param refreshInterval zero if only REFRESH refreshes it
 */
record Materialization(
    String queryText, View.Creation creation, Duration refreshInterval, boolean isPopulated) {
  Materialization withPopulated(boolean hasRows) {
    return new Materialization(queryText, creation, refreshInterval, hasRows);
  }

  Materialization withInterval(Duration interval) {
    return new Materialization(queryText, creation, interval, isPopulated);
  }
}
