# PUB5: COALESCE of a nullable partition key lost the NULL partition

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** `coalesce(region, '') = ''` missed the rows with NULL.

**Cause.** ClickHouse prunes as if every function of NULL were NULL.

**Fix.** `TablePruning` lists the key expressions and types that may prune. Any other key column is read as `tupleElement(tuple(c, c), 1)`, which ClickHouse matches with no key. `identity(c)` did not hide it.

**Cost.** Conditions on such a column prune nothing. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
