# QRY1273: ClickHouse's `MongoDB` engine failed behind `merge()` and behind a view of shards

**Found by.** Independent testing of the fix of [QRY1023](QRY1023-mongodb-engine.md).

**Symptom.** HV000, "Only simple queries are supported", for a table `AS merge(...)` over that engine, and for a view of a `Distributed` table over it.

**Cause.** A view passes outer conditions on to shards, but no view counted as a reader of MongoDB. The tables of `merge()` were unknown, and its scan has `FINAL`, whose conditions stayed in `WHERE`.

**Fix.** Discovery looks for the engine on a view's shards and among the tables that match the pattern. Such a scan has no `WHERE` below its `LIMIT`, also with `FINAL`.

**Cost.** These relations are read whole, as the engine's own table is.

**Test.** `ClickHouseMongoEngineTest.evaluatesAConditionAboveAnIndirectRead`.
