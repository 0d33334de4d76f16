# REL45: a Distributed table with an empty database name is not served (open)

**Found by** independent testing of REL26's fix.

**Symptom.** 42P01 with `UNKNOWN_TABLE` for `Distributed(main, '', orders_local)`, if the configured server is a shard and the table is in its user's default database. 98c91eca served it.

**Cause.** Statements run in the backend's `database`. The local shard resolves the empty name there, and remote shards in their default database.

**Not fixed**, and not attempted in code. A statement has one current database, and views need the configured one. Undoing REL26's fix would bring back silently wrong rows, which is worse than this refusal.
`prefer_localhost_replica = 0` would read the local shard as the cluster's user, and so without the row policies of the backend's user.
Choosing the database for each statement would serve those that read no view; that is left to try.

**Remedy.** Name the database in the engine's arguments.

**Test.** `ClickHouseDerivedRelationTest.resolvesAnEmptyDatabaseNameInTheDefaultDatabaseOfEveryShard` is an expected failure.
