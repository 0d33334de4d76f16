# FILE742: one write with the partition values `01` and `1`, or `8` and `8.beta`, was refused

**Found by** independent testing with real writers. The fixes of [FILE560](FILE560-second-partitioning.md) and [FILE303](FILE303-temporary-directory.md) caused it.

**Cause.** Only the directories' names were compared, and a second export or a backup has the same ones.

**Fix.** Two such partitions are separate values if all their files store the directory's value as text, as those of Polars do. Two spellings also are if files in both share a UUID and none are equal:
Spark and pandas use one id per write, and one write puts each row into one partition.

**Failed attempt.** The UUID also excused a suffix, which [counted a backup twice](FILE856-backup-of-a-corrected-partition.md). Among numbers, `8.beta` from pandas or Spark needs a declaration again.

**Still refused, with a declaration.** DuckDB's `data_0` and pyarrow's `part-0` without the stored column: one write leaves the same files as two exports of a month in two spellings.
So are two partitions with exactly equal rows, as in the finder's script, since `cp -r` leaves the same files.

**Test.** `WriterOutputTest.servesSimilarValuesOfOneWrite` and `servesSimilarValuesThatTheFilesStore`. [FILE811](FILE811-output-of-hive-and-pandas.md) has the finding about Hive.
