# KA11: a new column in an unlisted partition appears only at the next refresh (open)

**Found by** review of the lake connector. `SELECT * ... WHERE day = 3` lacks a column, NULL in all its rows, that a new file of another day
has. A wider type there is likewise late.

**Cause.** A query of a large table lists only the partitions that it reads.

**Fix.** Not applied. Nothing but a listing of the whole table shows such a file. That makes each look-up cost the whole table, and fails it
with 40001 beside any steady writer (KA13), so tables that are served would stop being served. Changes in listed partitions, and vanished or
narrowed columns, are detected (FILE5).

**Test.** `LayoutTest.noticesANewColumnInAnUnlistedPartition`, which is expected to fail.
