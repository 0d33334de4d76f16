# FILE24: a query failed at once beside a growing file

**Found by** independent testing of the lake fixes. A Parquet file or a log that grew every 5 ms gave 40001 instead of a wait or an answer.

**Cause.** The fix of KA12 delayed every local read until the change time was 20 ms old. By then a growing file had another version, so no
read could show that it had no footer, or was not Parquet.

**Fix.** Only reads that are cached or that precede rows wait for a stable version. Schemas and the wait for a writer use
`FooterCache.probeFile`, which reads at once, and what they derive from an unstable version is not cached. A file that changes during that
read is awaited too.

**Cost.** The rows of a file that is replaced at least every 20 ms stay unreadable (40001). Without the wait, one query could mix two
contents of one version.

**Test.** `ConcurrentWriterTest.waitsForAFileThatGrowsEveryFewMilliseconds`; `returnsNoFooterWithinTheResolutionOfTheChangeTime` guards the
remaining wait.
