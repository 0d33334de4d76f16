package dev.shunter.engine.report;

/** A row of {@code shunter.usage}: what one user has caused in one backend since a node's start. */
public record UsageRow(
    String userName,
    String backend,
    String node,
    long statementCount,
    long transferredRows,
    double backendMs) {}
