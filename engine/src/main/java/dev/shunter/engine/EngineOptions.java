package dev.shunter.engine;

/**
 * The limits of one node's query engine.
 *
 * @param experimentRowCap the most rows that one statement of an experiment may move
 */
public record EngineOptions(long resultByteLimit, long experimentRowCap) {}
