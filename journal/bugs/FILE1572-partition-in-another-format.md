# FILE1572: a table lacked the partition that was exported as CSV

**Found by** a tester of the fix of [FILE1423](FILE1423-series-in-two-formats.md), on a real planner: `month=2/data_0.csv` beside `month=1/data_0.parquet`.

**Cause.** A Parquet file of the same name in any directory counted as the converted file.

**Fix.** A file is a source only if a Parquet file has its numbers, including those of the directories.

**Limit.** `region=us/orders.csv` beside `region=eu/orders.parquet` is left out, as `format=csv/` beside `format=parquet/` must be. That is part of FILE1423.

**Test.** `ExportDirectoryTest.refusesASeriesWithAFileInAnotherFormat`.
