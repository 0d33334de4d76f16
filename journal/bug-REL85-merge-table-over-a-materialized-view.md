# REL85: a Merge table over a materialized view that lacks a summed column is not served (open)

**Found by** independent testing of the ClickHouse connector.

**Symptom.** A materialized view lacks a summed column of its `SummingMergeTree`. Discovery refuses a `Merge` table over that view with "FINAL could lose rows".
98c91eca answered it if no declared sums were zero.

**Cause.** [REL5's fix](bug-REL5-materialized-sum.md) reaches undeclared sums by scanning the targets of the queried relation, or through a table filter on shards.
Neither reaches below a materialized view in between, so `UndeclaredSums.createShardFilters` refuses the relation, whatever its rows are.

**Open.** No fix was attempted.

**Workaround.** Query the materialized view itself, or add the summed column to it.

**Test.** `ClickHouseDerivedRelationTest.servesAMergeTableOverAMaterializedViewThatLacksASum` is an expected failure.
