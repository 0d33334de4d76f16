# REL23: a frozen shard delayed the discovery of local tables

**Found by** independent testing of the ClickHouse fixes.

**Symptom.** After an `ALTER` of a local table, its queries failed with 40001 for 30 seconds.

**Cause.** Every discovery read the shards' definitions with the catalog's timeout before it used the earlier ones.

**Fix.** `ShardTableReader` reads them in the background, one table of a cluster at a time. A discovery waits for 2 seconds if earlier definitions exist or the cluster was unreachable, and not at all behind an unfinished read.
Every query verifies the definitions, so outdated ones cause no wrong answer.
The first discovery of a table waits until its shards are silent for 4 seconds. The probes of table functions and of nested forwarding engines run in the same way.

**Cost.** A change on a slow shard is seen one discovery later. Not measured.

**Test.** `ClickHouseFrozenShardTest.discoversLocalChangesWhileAShardIsFrozen`. `completesTheFirstDiscoveryWhileAShardIsFrozen`. `discoversLocalChangesWhileTheShardOfATableFunctionIsFrozen`.
