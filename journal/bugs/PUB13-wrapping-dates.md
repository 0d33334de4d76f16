# PUB13: a range lost times before 1970, or in a repeated hour

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** `at < '2000-01-01'` lost rows under an index or a projection on `toDate(at)`, as did a range under `PARTITION BY toYYYYMMDDhhmmss(at)`.

**Cause.** Only keys were checked for functions that wrap around, and every function was assumed to keep the order from 1971 to 2105.

**Fix.** Indexes and projections are disabled. `TablePruning` lists the key expressions and types that may prune. Any other key column is read as `tupleElement(tuple(c, c), 1)`, which ClickHouse matches with no key. `identity(c)` did not hide it.

**Cost.** Conditions on such a column prune nothing. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
