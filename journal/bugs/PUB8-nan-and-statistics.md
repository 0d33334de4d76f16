# PUB8: `(x < c) IS FALSE` lost the rows with NaN

**Found by** independent testing of ClickHouse's public bug reports.

**Symptom.** The condition counted 0 rows instead of 10, in a table with default settings.

**Cause.** The bounds of automatic statistics, and of float keys, omit NaN.

**Fix.** Every statement sets `use_statistics_for_part_pruning = 0`. For a user who may not, all columns outside the keys are hidden from pruning.
A float column in a key is hidden for all users.

**Cost.** No part is skipped by its statistics. Not measured.

**Test.** `ClickHousePruningTest.findsEveryMatchingRow`, on the table, a Merge table, a Distributed table and a view, also as a read-only user. `ClickHouseGeneratedPruningTest` compares generated filters with a plain scan.
