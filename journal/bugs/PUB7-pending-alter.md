# PUB7: filters used stale statistics and indexes during an ALTER

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** `price = 2` matched nothing, although `min` and `max` were 2.

**Cause.** ClickHouse converts values when it reads them, but prunes by the files of the old part.

**Fix.** Every statement sets `use_statistics_for_part_pruning = 0`. For a user who may not, all columns outside the keys are hidden from pruning.
Every statement disables skipping indexes. For a user who may not, the scan is below a `LIMIT`, which no condition passes, and each query verifies that no index was added.

**Cost.** Look-ups that relied on a skipping index read the whole column, and for a read-only user the whole table. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
