# HIST14: one silently dropped connection blocked its query

**Found by.** Independent testing of the fix of HIST2.

**Symptom.** A proxy discarded one connection's bytes, and its query waited for `statement_timeout`: on ClickHouse, on
Neo4j, and on PostgreSQL with a request over 64 kB.

**Cause.** `DropDetector` existed only for direct PostgreSQL connections, and skipped large requests, for which a server
on a slow link waits too.

**Fix.** It waits 2 s longer per 64 kB of the request, which assumes the same minimum rate as for a small one. [ClickHouse](HIST14-dropped-clickhouse-connection.md),
[Neo4j and routers](HIST14-neo4j-and-routers.md) and [poolers](HIST14-dropped-connection-behind-a-pooler.md) have their own fixes.
Cost: a large request on a link below 32 kB/s is restarted.

**Test.** `PostgresConnectionTest.recoversFromADroppedLargeRequest`.
