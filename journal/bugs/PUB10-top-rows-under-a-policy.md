# PUB10: ORDER BY with LIMIT returned nothing under a row policy

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** A pushed top-N query had no rows if the sort column had a minmax index.

**Cause.** ClickHouse selects the top granules before it applies the policy.

**Fix.** Every statement disables skipping indexes. For a user who may not, the scan is below a `LIMIT`, which no condition passes, and each query verifies that no index was added.

**Cost.** Look-ups that relied on a skipping index read the whole column, and for a read-only user the whole table. Not measured.

**Test.** `ClickHousePruningTest.findsTheTopRowsUnderARowPolicy`.
