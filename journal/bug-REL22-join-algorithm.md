# REL22: a profile's join algorithm hid all Distributed tables

**Found by** independent testing of the ClickHouse fixes.

**Symptom.** With `join_algorithm = auto`, each Distributed table was unserved.

**Cause.** The shards' definitions are read by `RIGHT JOIN ... ON 0`, which only the hash join executes.

**Fix.** The statement assigns `join_algorithm = 'hash'`. If the profile fixes another algorithm, the join has a key and an empty `IN` list, under which no row is read either.
An equality with a constant that no row has read the whole table.
Still open: a read-only profile with only `direct`, or a read-only profile on a shard that lacks `hash`.

**Cost.** Not measured.

**Test.** `ClickHouseDerivedRelationTest.servesADistributedTableWithoutHashJoinsInTheProfile`. `servesADistributedTableIfTheProfileFixesTheDirectJoin` is expected to fail.
