# USER13 = DOC18: an unprepared query failed with "cached plan must not change result type"

**Found by.** Independent testing of clients, and of the MongoDB connector.

**Symptom.** The first query of the extended protocol after a DDL statement, or one that met a wider inferred
value, got 0A000.

**Cause.** Describe published the columns of the cached catalog, and Execute then discovered others.

**Fix.** If a statement's columns are not published yet, the answer to a Describe of its portal waits for the
next message. If that is the portal's Execute, the description is that of the result. A statement that was
described earlier still gets 0A000, as in PostgreSQL. Cost: none.

**Test.** `StaleCatalogTest.describesAnUnpreparedQueryWithTheColumnsOfItsResult`.

**Open.** A Describe of the statement, rather than its portal, is answered from the cached catalog, so its first
execution after DDL gets 0A000.
`StaleCatalogTest.describesANewStatementWithTheCurrentColumns` is an expected failure.

**Failed attempt.** A discovery at each first Describe passed that test, and was reverted. The median of 15 consecutive `prepare` calls of
asyncpg rose from 1 to 8 ms to 262 to 393 on PostgreSQL, and from under 3 to 593 to 726 on ClickHouse (two series, on a busy machine), because a
discovery reads all tables and is rate-limited. Not tried: a check of one table's definition, which each connector would have to implement.

**Verdict;** it replaces the open point above. Fixed for declared columns. A first Describe calls `Connector.findChangedTables`, and waits for a discovery only
after a change. PostgreSQL compares the digests of `TableDefinition`, ClickHouse reads those tables' rows of `system.columns`, and the lake reads a Delta or
Iceberg log. Concurrent Describes share one request per backend, so they add at most one connection. After a failure or 3 s, the cached columns are described.
Defined: columns that come from the data are not checked, since that would read the data or list all files.

**Cost.** asyncpg's `prepare` of a new statement on PostgreSQL; medians of 200 alternating calls, three series, at a load average of 50 to 80:

| Check | Without | With |
|---|---|---|
| Planned at each execution | 2.2 to 2.4 ms | 8.5 to 9.1 ms |
| Prepared; chosen | 1.9 to 2.0 ms | 5.3 to 5.9 ms |

After DDL it took 0.8 to 1.4 s, for a discovery of 5,001 tables. ClickHouse and the lake were not measured. A Describe of a portal that is then executed checks nothing.
Tests: `StaleCatalogTest.describesANewStatementWithTheCurrentColumns`, `PostgresSetupTest.findsTheTablesWhoseDefinitionHasChanged`,
`ClickHouseDerivedRelationTest.findsTheTablesWhoseColumnsHaveChanged` and `DeltaTest.followsARenamedColumn`.

**Plain Parquet.** A first Describe lists a table if the statement reads all its columns, or if its scans list all its files anyway. Cost: one more listing; not measured.
Test: `NewColumnTest.describesTheCurrentColumnsOfAPlainParquetTable`.

**Open** for a wider type in a large partitioned table, and for a MongoDB or Neo4j field or type that the sample before the Describe misses: the first execution gets 0A000.
Which rows that execution reads depends on parameters that arrive after the Describe, so only a read of the whole table would find them, and a write can still follow it.
`Neo4jInferenceTest.findsATableThatHasGainedAProperty` is an expected failure.
