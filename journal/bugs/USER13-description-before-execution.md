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
