package dev.shunter.segments.load;

import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.Segment;
import java.util.List;

/**
 * A region that is not held, and whose load would pay.
 *
 * @param benefitNanos the backend time that it would recently have saved
 * @param gainNanos what it is expected to save, less the share of its load that it must repay
 * @param surplusNanos the part of the benefit from misses beyond the minimum for a load
 * @param scanNanos what its load takes beyond {@code loadNanos}, once for all regions of a batch
 * @param byteCount its estimated size
 * @param replacedSegments the held segments that it conflicts with
 * @param isObserved whether enough misses have shown which columns it needs
 */
record Candidate(
    TableDemand table,
    Region region,
    double benefitNanos,
    double gainNanos,
    double surplusNanos,
    long loadNanos,
    long scanNanos,
    long byteCount,
    long addedByteCount,
    List<Segment> replacedSegments,
    boolean isObserved) {

  double getBenefitPerByte() {
    return benefitNanos / addedByteCount;
  }
}
