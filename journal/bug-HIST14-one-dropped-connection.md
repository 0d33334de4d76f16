# HIST14: one silently dropped connection blocked its query (partly fixed)

**Found by.** Independent testing of the fix of HIST2.

**Symptom.** A proxy discarded one connection's bytes, and its query waited for `statement_timeout`: on ClickHouse, on
Neo4j, and on PostgreSQL with a request over 64 kB.

**Cause.** `DropDetector` exists only for direct PostgreSQL connections, and skipped large requests, for which a server
on a slow link waits too.

**Fix.** It waits 2 s longer per 64 kB of the request, which assumes the same minimum rate as for a small one. Still
open: ClickHouse, Neo4j and poolers. A search of their process lists was not tried: behind a load balancer, it can reach
another server, and would then restart every slow statement. Cost: a large request on a link below 32 kB/s is restarted.

**Test.** `PostgresConnectionTest.recoversFromADroppedLargeRequest`. `recoversFromOneDroppedConnection` is expected to
fail in `ClickHouseConformanceTest`, `Neo4jConformanceTest` and `PostgresPoolerTest`.
