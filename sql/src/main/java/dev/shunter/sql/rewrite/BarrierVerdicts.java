package dev.shunter.sql.rewrite;

import java.util.List;
import java.util.Set;

/**
 * What the proofs of a query's barriers have found.
 *
 * @param hazards for each closed barrier, something that can fail on a hidden row
 * @param filteringBackends the backends that must get all filters of a scan or none. With only the
 *     reader's comparisons, they would return the hidden rows that match those
 */
public record BarrierVerdicts(List<String> hazards, Set<String> filteringBackends) {
  static final BarrierVerdicts NONE = new BarrierVerdicts(List.of(), Set.of());
}
