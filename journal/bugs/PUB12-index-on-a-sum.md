# PUB12: a filter on a summed column lost rows

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** `total > 1000` missed a key whose two parts held 500 and 700.

**Cause.** A skipping index sees the rows before FINAL, and no part holds the sum.

**Fix.** Every statement disables skipping indexes. For a user who may not, the scan is below a `LIMIT`, which no condition passes, and each query verifies that no index was added.

**Cost.** Look-ups that relied on a skipping index read the whole column, and for a read-only user the whole table. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
