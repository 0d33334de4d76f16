# QRY1023: every query of a ClickHouse table with the engine `MongoDB` failed

**Found by.** Independent testing of the engines.

**Symptom.** Even `SELECT *` got HV000, "Only simple queries are supported".

**Cause.** The engine translates the `WHERE` clause for MongoDB, and rejects Shunter's check of the column types.

**Fix.** Such a scan has no condition, and lies below the `LIMIT` that already hides conditions from skipping indexes.
`mongodb_throw_on_unsupported_query = 0` was not used: a user with `readonly = 1` cannot set it, and MongoDB would still evaluate some conditions, although the engine returns a default for a missing field and converts other types.

**Cost.** Each query reads the whole collection, unless a `LIMIT` ends it. A ClickHouse view with its own `WHERE` still filters in MongoDB.

**Test.** `ClickHouseMongoEngineTest`.

[QRY1273](QRY1273-mongodb-engine-behind-other-tables.md) covers indirect reads.
