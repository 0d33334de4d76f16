package dev.shunter.planner.race;

/**
 * The limits that all races of one node share.
 *
 * @param experimentRowCap the most rows that one statement of an experiment may move
 */
public record RaceLimits(
    HedgeLimiter hedges,
    StallRetests retests,
    ExperimentSampler experiments,
    long experimentRowCap) {}
