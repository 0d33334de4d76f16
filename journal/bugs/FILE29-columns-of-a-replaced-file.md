# FILE29: a table lost a column or its wider type while one file was replaced

**Found by** independent testing of the lake fixes. Only one partition stored `extra`, or `id` as a double. While its file was replaced
every 10 ms, queries of other partitions lacked the column, or divided integers.

**Cause.** Discovery derived the columns from the files whose footer it could read. FILE24 made that read fail almost always, and FILE30
started a discovery.

**Fix.** `SchemaChanges` keeps the summary of the file that defines each column. Discovery uses it while that file has no readable footer,
or was truncated within the last 2 s.

**Cost.** A file that stays damaged keeps its columns in the table until it is removed, or the planner restarts.

**Test.** `ConcurrentWriterTest.keepsTheColumnsOfAFileWhileItsFooterIsUnreadable`.
