# PUB14: projections and indexes stayed stale after an ALTER

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** `gross > 1000` missed a row whose MATERIALIZED `gross` was 10000.

**Cause.** ClickHouse does not rebuild what depends on a changed column only indirectly.

**Fix.** Statements that return rows disable projections. For a user who may not, a bare scan was not enough: any condition, even on `_part`, selects a projection
with fewer granules. So the conditions are in the select list of a scan below a `LIMIT`. Skipping indexes are disabled too.

**Cost.** No query uses a projection, nor the implicit one for `min`, `max` and filtered counts. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan. Also `neverScansAStaleProjection`.
