package dev.shunter.sql.rewrite;

import dev.shunter.sql.algebra.ViewFilters;
import java.util.List;
import java.util.Set;

/**
 * What the proofs of a query's barriers have found.
 *
 * @param hazards for each closed barrier, something that can fail on a hidden row
 * @param filteringBackends the backends that must get none of the reader's filters after a
 *     rejection. With only the reader's comparisons, they would return the hidden rows that match
 *     those
 */
public record BarrierVerdicts(
    List<String> hazards, Set<String> filteringBackends, ViewFilters viewFilters) {
  static final BarrierVerdicts NONE = new BarrierVerdicts(List.of(), Set.of(), ViewFilters.NONE);
}
