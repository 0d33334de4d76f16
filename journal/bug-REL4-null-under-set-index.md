# REL4: a NULL constant emptied a table with a set index

**Found by** independent testing of the relational connectors.

**Symptom.** `status IN ('open', NULL)` returned no rows, also for other queries that shared its statement.

**Cause.** ClickHouse 26.7's `set` index drops every granule under a disjunction with a typed NULL.

**Fix.** Every statement disables skipping indexes. For a user who may not, the scan is below a `LIMIT`, which no condition passes, and each query verifies that no index was added.
The query condition cache is disabled too. It is inactive in clickhouse-local, so it could not be tested, and a read-only user still has it.

**Cost.** Look-ups that relied on a skipping index read the whole column, and for a read-only user the whole table. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
