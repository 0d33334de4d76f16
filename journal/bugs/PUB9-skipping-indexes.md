# PUB9: three defects of skipping indexes lost rows

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** No row matched under a stale index of a subcolumn, an n-gram index with backslashes in `LIKE`, or a Bloom filter with a negative zero.

**Cause.** Every index took part in every pushed filter.

**Fix.** Every statement disables skipping indexes. For a user who may not, the scan is below a `LIMIT`, which no condition passes, and each query verifies that no index was added.

**Cost.** Look-ups that relied on a skipping index read the whole column, and for a read-only user the whole table. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
