package dev.shunter.engine.report;

/** What this node has asked of a backend since it started, and the backend's present slowdown. */
public record BackendUsage(
    String backend,
    long statementCount,
    long transferredRows,
    double busyMs,
    double loadFactor,
    double price) {}
