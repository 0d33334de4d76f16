package dev.shunter.segments.table;

/**
 * Identifies a {@link TableVersion} in the whole cluster.
 *
 * @param incarnation drawn at random when a publisher creates its copy of the table
 * @param sequence grows with each version of the incarnation
 */
public record VersionName(long incarnation, long sequence) {}
