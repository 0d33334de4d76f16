# REL22: a profile's join algorithm hid all Distributed tables

**Found by** independent testing of the ClickHouse fixes.

**Symptom.** With `join_algorithm = auto`, each Distributed table was unserved.

**Cause.** The shards' definitions are read by `RIGHT JOIN ... ON 0`, which only the hash join executes.

**Fix.** The statement assigns `join_algorithm = 'hash'`. If the profile fixes another algorithm, the join has a key and an empty `IN` list, under which no row is read either.
An equality with a constant that no row has read the whole table.
If a shard rejects the join, the discovery tries the one with a key, and then `cluster()`, which also serves a profile with only `direct`. That function needs a grant; without it, no statement reaches the shards' definitions.

**Cost.** Not measured.

**Test.** `ClickHouseDerivedRelationTest.servesADistributedTableWithoutHashJoinsInTheProfile`.  `servesADistributedTableIfTheProfileFixesTheDirectJoin` and `ClickHouseClusterTest.servesAShardWhoseProfileLacksTheHashJoin`.
