# COPY580, FILE571: the checks of S3 rights delayed look-ups, and queries that need few files

**Found by.** Independent testing of the fix of [FILE70](FILE70-revoked-right-on-one-file.md). No release had it.

**Symptom.** Beside an aggregate over 300 copied files, a look-up took 1.1 to 1.3 s instead of 0.1 to 0.2 s. `LIMIT 1` and `count(*)` sent 300 requests each.

**Cause.** The checks ran inside the table's barrier, which ends with its slowest member. They covered every file that a scan might read.

**Fix.** A query's check runs on its own, in its own slot, and without the barrier's timeout. A scan under a limit checks only the files that it reached, afterwards. A scan without columns checked none, until [FILE570](FILE570-cached-footer-of-a-denied-object.md).

**Cost.** A limited scan takes one more round trip. Concurrent queries no longer shared the request for a file, until [HIST311](HIST311-late-refusals-on-saturated-cores.md#a-request-per-file-and-query).

**Test.** `LakeConformanceTest.servesNoCopyOfAFileThatIsDenied`.
