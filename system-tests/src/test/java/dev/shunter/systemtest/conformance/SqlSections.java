package dev.shunter.systemtest.conformance;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The sections of conformance/cases.txt that the SQL connectors push. */
final class SqlSections {
  static final Set<String> COMMON =
      Set.of(
          """
          scan comparison float-comparison mixed-comparison list list-value like integer-arithmetic
          decimal-arithmetic float-arithmetic cast conditional text calendar aggregate
          empty-aggregate advanced-aggregate grouping computed-grouping sort-order float-order
          nested-order inner-join outer-join semi-join window union sent-table letter-case\
          """
              .split("\\s+", -1));

  private SqlSections() {}

  static Set<String> addToCommon(String... sections) {
    Set<String> all = new HashSet<>(COMMON);
    all.addAll(List.of(sections));
    return all;
  }
}
