# OPS1480: "invalid snapshot identifier" reached the client

**Found by.** Suspected in an independent test, and then reproduced.

**Symptom.** On PostgreSQL 14, a query with several connections got 22023 if the session that had exported its snapshot ended before another connection imported it. With a proxy that delayed the import, 5 of 5 queries failed; on version 18 the connector repeats the query.

**Cause.** Version 18 reports the missing snapshot as 42704, which repeats the query. Version 14 reports 22023, which counted as an error in a value.

**Fix.** `ServerErrorException.isEndedSnapshot` recognizes the error by its code and routine, which do not depend on the server's language. It also covers the 55000 for an exporter that has ended while its file still exists; no test forces that order. Cost: none.

**Test.** `PostgresConformanceTest.repeatsAQueryWhoseExportedSnapshotHasEnded`, which failed in `PostgresOldestConformanceTest`. The 5 queries through the proxy now succeed.
