# REL42: a Distributed table over a materialized view failed every query

**Found by** independent testing of the ClickHouse connector's fixes.

**Symptom.** HV000 `ILLEGAL_PREWHERE`, if the view's target needs `FINAL`.

**Cause.** The discovery found that the shards have `_part`, and pinned their parts. Under `FINAL` the pin must be in `PREWHERE`, where a materialized view rejects virtual columns.

**Fix.** Such a table gets no pin, as in 98c91eca. The pin in `WHERE` was tried by a direct query: it follows `FINAL`, and returned no row.

**Cost.** The table's changes are invisible, so a query may read it once, unless it has `version_columns`.

**Test.** `ClickHouseDerivedRelationTest.readsADistributedTableOverAMaterializedView`.
