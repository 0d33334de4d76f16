# REL44: FINAL loses rows of a SummingMergeTree that the discovery does not reach

**Found by** independent testing of REL5's fix.

**Symptom.** A relation that lacks a summed column lost the rows whose declared sums are zero: 76 rows instead of 101.

**Cause.** The search for undeclared sums gave up if any relation below was a view or unknown. The tables below `cluster()`, `remote()`, `merge()` and a forwarding table on a shard were always unknown.

**Fix.** The search stops only at a view. A table `AS cluster()` or `remote()` has its shards read like a Distributed table, and the discovery follows the forwarding tables on shards. Each query verifies their layouts.
A table filter then names the missing columns. None reaches below a materialized view or a Merge table on a shard, or below `merge()`, so these are refused if they lack a sum. ClickHouse rejects a matcher in a table filter.
The list of summed columns follows measurements on 26.7. It includes `LowCardinality` numbers, and omits `Map` columns, arrays outside a nested structure named `...Map`, and tuples without `allow_tuple_element_aggregation`.

**No fix is possible** for a materialized view whose target the user cannot see. In an experiment, two such views got the same inserts, and only one target had a further sum with a default of 1. They returned the same rows and parts with and without FINAL,
although FINAL on the targets gave one row and two. Selecting `_part_data_version` keeps the row in both. So no read is exact, and a refusal would also hit the views that declare every sum.
Also unknown: an inner Distributed table that neither the configured server nor the last shards define.

**Cost.** A query of such a table function reads its shards' definitions once. Not measured.

**Test.** In `ClickHouseDerivedRelationTest`: `keepsAnUndeclaredSumBelowATableFunctionOrANestedTable`, `refusesAnUndeclaredSumThatIsOutOfReach`, `noticesANewUndeclaredSum` and `keepsAnUndeclaredSumBelowAMergeTableThatAlsoReadsAView`.
`keepsAnUndeclaredSumOfAnInvisibleTarget` is an expected failure.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): refuse a relation that accepts FINAL and has an unknown target, naming the grant.

**Test.** `ClickHouseDerivedRelationTest.refusesAMaterializedViewWhoseSummingTargetIsInvisible`.
