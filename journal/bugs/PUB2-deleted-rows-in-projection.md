# PUB2: deleted rows returned from a projection

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** After a lightweight `DELETE`, a filter still counted the deleted rows.

**Cause.** With `lightweight_mutation_projection_mode = 'rebuild'`, ClickHouse rebuilds the projection with them.

**Fix.** Statements that return rows disable projections. For a user who may not, a bare scan was not enough: any condition, even on `_part`, selects a projection
with fewer granules. So the conditions are in the select list of a scan below a `LIMIT`.

**Cost.** No query uses a projection, nor the implicit one for `min`, `max` and filtered counts. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
