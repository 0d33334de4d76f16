# QRY1023: every query of a ClickHouse table with the engine `MongoDB` failed

**Found by.** Independent testing of the engines.

**Symptom.** Even `SELECT *` got HV000, "Only simple queries are supported".

**Cause.** The engine translates the `WHERE` clause for MongoDB, and rejects Shunter's check of the column types.

**Fix.** Such a scan has no condition, and lies below the `LIMIT` that already hides conditions from skipping indexes.
`mongodb_throw_on_unsupported_query = 0` was not used: a user with `readonly = 1` cannot set it, and MongoDB would still evaluate some conditions, although the engine returns a default for a missing field and converts other types.

**Cost.** Each query reads the whole collection, unless a `LIMIT` ends it. A ClickHouse view with its own `WHERE` still filters in MongoDB.

**Test.** `ClickHouseMongoEngineTest`.

**Open as QRY1273,** from independent testing of the fix: the error remains for a view of a `Distributed` table over that engine, whose outer condition reaches the shards, and for `AS merge(...)`, whose tables are unknown. No fix was tried, and it has no test.
