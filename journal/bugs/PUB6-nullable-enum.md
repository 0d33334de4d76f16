# PUB6: a nullable enum that was compared as text lost rows

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** `state::text = 'closed'` found no row if the column was a key or had an index.

**Cause.** ClickHouse takes `toString` of a nullable enum for monotonic.

**Fix.** `TablePruning` lists the key expressions and types that may prune. Any other key column is read as `tupleElement(tuple(c, c), 1)`, which ClickHouse matches with no key. `identity(c)` did not hide it.
Skipping indexes are disabled.

**Cost.** Conditions on such a column prune nothing. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
