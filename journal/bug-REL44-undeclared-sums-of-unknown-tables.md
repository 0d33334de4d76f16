# REL44: FINAL loses rows of a SummingMergeTree that the discovery does not reach (partly open)

**Found by** independent testing of REL5's fix.

**Symptom.** A relation that lacks a summed column lost the rows whose declared sums are zero: 76 rows instead of 101.

**Cause.** The search for undeclared sums gave up if any relation below was a view or unknown.

**Fix.** The search follows every known target, and stops only at a view or at a forwarding table on a shard. That covers a Merge table over a summing table and a view.
The list of summed columns follows measurements on 26.7. It includes `LowCardinality` numbers. It omits `Map` columns, arrays outside a nested structure named `...Map`, and tuples without `allow_tuple_element_aggregation`, which had caused needless refusals.

**Open.** The columns are unknown below a materialized view whose target the user cannot see, a table `AS cluster(...)` or `remote(...)`, and a Distributed table over another or over a materialized view.
Table filters with `ignore(*)` and `ignore(COLUMNS('.*'))` were tried by direct queries: ClickHouse rejects a matcher there. A filter that names the column works for `cluster()` and nested Distributed tables, but needs a discovery of their shards' tables, which is not written.
No filter reaches the target of a materialized view. Refusing all these relations would also refuse those that declare every sum.

**Cost.** Such a Merge table is read through its tables, and so must not have a row policy. Not measured.

**Test.** In `ClickHouseDerivedRelationTest`: `keepsAnUndeclaredSumBelowAMergeTableThatAlsoReadsAView`, `keepsARowWithAnUndeclaredSumOfAnyType` and `servesADistributedTableThatOmitsOnlyUnsummedColumns`. `keepsAnUndeclaredSumOfAnUnknownTable` is an expected failure.
