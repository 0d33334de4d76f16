# PUB3: an equality on a DateTime outside UTC lost its row

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** With `PARTITION BY toDayOfWeek(t)`, an equality found no row.

**Cause.** ClickHouse applies a key function that is not monotonic to the constant, in the constant's zone.

**Fix.** `TablePruning` lists the key expressions and types that may prune. Any other key column is read as `tupleElement(tuple(c, c), 1)`, which ClickHouse matches with no key. `identity(c)` did not hide it.

**Cost.** Conditions on such a column prune nothing. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
