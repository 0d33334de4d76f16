# PUB4: a float comparison lost rows under two skipping indexes

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** `abs(x) <= 6 AND n >= 1` counted 0 rows instead of 117.

**Cause.** The NaN term of the comparison folds to a constant disjunct, under which ClickHouse's combination of indexes drops every granule.

**Fix.** Every statement disables skipping indexes. For a user who may not, the scan is below a `LIMIT`, which no condition passes, and each query verifies that no index was added.

**Cost.** Look-ups that relied on a skipping index read the whole column, and for a read-only user the whole table. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
