# KA26, KA27, KA36, KC27, KC28: open limits of the PostgreSQL connector, connections and the history

**Found by** a review of the documented limits. No fix was attempted. Each test below is an expected failure.

| Id | Symptom | Cause | Test |
|---|---|---|---|
| KA26 | A copy of a table could be stale | Its version is a 64-bit digest ([table-copies](table-copies.md)) | None: it needs a hash collision or 2^32 transactions |
| KA27 | On a standby, a query waits for a lock on a partition that it does not read | See [postgresql-definitions](postgresql-definitions.md) | `PostgresStandbyTest.ignoresALockOnAPartitionThatIsNotRead` |
| KA36 | Text is ordered by code point, not by the database's default collation | The reference of P1 has the locale C.UTF-8, so a change would break that promise | `PostgresSetupTest.ordersTextByTheDefaultCollation` |
| KC27 | `max_connections` can be exceeded | Health checks, discovery and cancel requests take no slot | `PostgresConnectionTest.countsHealthChecksTowardsTheConnectionLimit` |
| KC28 | A crash loses the last second of the query history | It is written once per second ([query-history](query-history.md)) | `QueryArchiveTest.keepsAnEntryAcrossACrash` |
