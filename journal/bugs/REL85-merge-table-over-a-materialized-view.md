# REL85: a Merge table over a materialized view that lacks a summed column was not served

**Found by** independent testing of the ClickHouse connector.

**Symptom.** A materialized view lacks a summed column of its `SummingMergeTree`. Discovery refused a `Merge` table over that view with "FINAL could lose rows".
98c91eca answered it if no declared sums were zero.

**Cause.** [REL5's fix](REL5-materialized-sum.md) reaches undeclared sums by scanning the targets of the queried relation, or through a table filter on shards.
Neither reached below a materialized view in between, so `UndeclaredSums.createShardFilters` refused the relation, whatever its rows were.

**Fix.** The separate scans are recursive: a local materialized view or `Merge` table in between that lacks a sum is replaced by scans of its own targets, with its own column types.
Like the queried relation, it must have no row policy, and each query verifies that and its definition.

**Cost.** Discovery reads the columns once more for each such relation. Not measured.

**Test.** `ClickHouseDerivedRelationTest.servesAMergeTableOverARelationThatLacksASum` and `refusesAMergeTableOverARelationThatLacksASumAndHasARowPolicy`.
