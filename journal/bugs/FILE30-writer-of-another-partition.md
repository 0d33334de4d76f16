# FILE30: a query waited for the writer of another partition

**Found by** independent testing of the lake fixes. A query of an old partition took 6 s while the only file with a new column was
overwritten.

**Cause.** The fix of FILE5 listed and interpreted the whole table once the defining file of a column had a new version, which awaited every
writer.

**Fix.** `TableFiles.verifyColumns` reads only the current footer of the defining file, outside the snapshot. If the file is gone or has
lost the column, it derives the columns of the whole table as discovery does, awaits no writer, and records the new defining files.

**Cost.** The listing of a defining file is not shared between scans; not measured.

**Test.** `ConcurrentWriterTest.waitsForNoWriterOfAnotherPartition`.
