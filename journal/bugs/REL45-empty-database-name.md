# REL45: a Distributed table with an empty database name is not served

**Found by** independent testing of REL26's fix.

**Symptom.** 42P01 with `UNKNOWN_TABLE` for `Distributed(main, '', orders_local)`, if the configured server is a shard and the table is in its user's default database. 98c91eca served it.

**Cause.** Statements run in the backend's `database`. The local shard resolves the empty name there, and remote shards in their default database.

**Fix.** If the user's default database has the target, a statement that names the table, or a relation above it, runs in that database. A fragment that also scans another relation is rejected, and so joined by Shunter.
A view of the table that may itself need the backend's database is not served, and the reason names the remedy.
`prefer_localhost_replica = 0` was no option: it would read the local shard as the cluster's user, and so without the row policies of the backend's user.

**Cost.** No pushdown of joins between such a table and other relations. A row policy of the table resolves unqualified names in the default database. Not measured.

**Test.** `ClickHouseDerivedRelationTest.resolvesAnEmptyDatabaseNameInTheDefaultDatabaseOfEveryShard`.
