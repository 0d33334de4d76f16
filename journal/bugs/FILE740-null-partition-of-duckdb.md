# FILE740: the NULL partition of DuckDB 1.4 was read as the text 'NULL'

**Found by** independent testing with real writers. `count(country)` was 3 instead of 1, and `country IS NULL` matched no row.

**Cause.** DuckDB before 1.5 writes `country=NULL/`, which counted as NULL only in a column that is not text. For other writers, and DuckDB 1.5, that directory holds the text.

**Fix.** The footer's `created_by` decides. A directory of that name is not pruned before its footers are known, and a planner that reads a split consults them too.

**Cost.** One more listing for a filtered query of a large table with such a directory. The older DuckDB writes the text 'NULL' to the same directory; it is NULL too, unless the files store the column.

**Test.** `WriterOutputTest.readsTheNullPartitionOfAnOlderDuckDb` and `readsTheTextNullOfOtherWriters`.
