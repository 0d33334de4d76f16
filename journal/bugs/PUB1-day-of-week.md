# PUB1: `date_part('dow', day)` lost rows

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** A filter on the day of the week counted 0 rows instead of 100 in a table sorted by date.

**Cause.** ClickHouse takes `toDayOfWeek(x, 2)` for monotonic within a week that starts on Monday.

**Fix.** The operand of every calendar field but the year is hidden from pruning.

**Cost.** Filters on such fields prune nothing. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
