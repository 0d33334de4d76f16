# KA11: a new column in an unlisted partition appears only at the next refresh

**Found by** review of the lake connector. `SELECT * ... WHERE day = 3` lacks a column, NULL in all its rows, that a new file of another day
has. A wider type there is likewise late.

**Cause.** A query of a large table lists only the partitions that it reads.

**Attempt.** Nothing but a listing of the whole table shows such a file. One such listing per scan, outside the snapshot, made the test pass. It was reverted:
a look-up of one of 200 local partitions with 100 files each took 411 ms instead of 60 (medians of 20, on a busy machine), and the cost grows with the table.
It also breaks the documented rule that a query lists only the directories that it selects, which `SnapshotTest.listsOnlyMatchingPartitionsInEverySpelling` checks.
No fix can keep that rule. Changes in listed partitions, and vanished or narrowed columns, are detected (FILE5).

**Test.** `LayoutTest.noticesANewColumnInAnUnlistedPartition`, which is expected to fail.

**Verdict.** Fixed: a scan of all columns, or of an operand of an integer division, lists the whole table outside its snapshot, unless the table declares `columns`. With 200 local partitions of 100 files, a look-up took 980 ms with `*`, 599 with a division, 130 with one column, and 38 with `*` and declared columns (medians of 15, at a load average above 100; the query of one column ran first, on a cold planner). Any other query keeps the narrower type until the next discovery. Tests: `LakeSchemaChangeTest` and `LayoutTest`.
