package dev.shunter.engine.report;

/**
 * A row of {@code shunter.costs}: the learned cost of one unit of work at one site.
 *
 * @param uncertaintyFactor one standard deviation, as a factor
 * @param isMeasured false while the cost is as uncertain as one without measurements
 */
public record CostRow(
    String backend,
    String operator,
    double unitMicroseconds,
    double uncertaintyFactor,
    double loadFactor,
    boolean isMeasured) {}
