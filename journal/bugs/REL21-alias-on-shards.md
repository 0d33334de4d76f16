# REL21: an ALIAS column of a Distributed table could not be read

**Found by** independent testing of the ClickHouse fixes.

**Symptom.** Every query of the column failed with `MULTIPLE_EXPRESSIONS_FOR_ALIAS`.

**Cause.** A scan gave the expression that hides a column from pruning the name of that column. For shards, ClickHouse expands an ALIAS column to `expression AS name`, so the name had two expressions.

**Fix.** The hiding expression has a name of its own, and an enclosing SELECT renames it.

**Cost.** One more subquery in scans with such a column. Not measured.

**Test.** `ClickHouseDerivedRelationTest.readsAnAliasColumnOfADistributedTable`.
