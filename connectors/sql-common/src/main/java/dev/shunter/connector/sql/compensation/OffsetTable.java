package dev.shunter.connector.sql.compensation;

import java.util.List;

/**
 * The periods in which a time zone has one offset.
 *
 * @param bounds the start of each period and the end of the last, in microseconds since 1970
 * @param offsetSeconds each period's offset east of UTC
 */
public record OffsetTable(List<Long> bounds, List<Integer> offsetSeconds) {}
