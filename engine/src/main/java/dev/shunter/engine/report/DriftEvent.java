package dev.shunter.engine.report;

import java.time.Instant;

/**
 * The latest drift of one table, backend or query class.
 *
 * @param kind table, backend or class
 */
public record DriftEvent(Instant detectedAt, String kind, String subject, String description) {}
