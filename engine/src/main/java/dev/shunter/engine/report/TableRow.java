package dev.shunter.engine.report;

import java.time.Instant;

/**
 * A row of {@code shunter.tables}: the last probe of a table.
 *
 * @param epoch increases with each drift of the row count
 */
public record TableRow(String tableName, long rowCount, int epoch, Instant probedAt) {}
