# HIST1601: restarted S3 requests used up their attempts

**Found by.** Independent testing of the fix of [HIST1300](HIST1300-dropped-s3-connections.md), which caused it.

**Symptom.** On a store with slow reads and unevenly slow listings, a single HTTP 500 failed a query with HV00N.

**Cause.** `S3Client.sendGet` counted the restart of a request on a possibly dropped connection as a failed attempt. Two restarts left no retry.

**Fix.** A restart counts as no attempt, and a request is restarted at most once.

**Cost.** A request is sent at most four times instead of three. If its connection is dropped again after the restart, it gets HV00N after 10 s of silence.

**Test.** `StoreFaultTest.keepsTheRetriesOfARestartedRequest`.
