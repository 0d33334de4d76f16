package dev.shunter.pgcatalog.settings;

import java.util.function.UnaryOperator;

/**
 * The definition of a run-time parameter.
 *
 * @param name in the spelling that SHOW and ParameterStatus use
 * @param isReported whether a change is sent as ParameterStatus
 * @param normalizer returns the canonical form of a value, or throws {@code SqlException}
 */
public record Setting(
    String name,
    String defaultValue,
    boolean isReported,
    UnaryOperator<String> normalizer,
    String description) {}
