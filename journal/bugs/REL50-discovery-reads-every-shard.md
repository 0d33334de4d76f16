# REL50: with many Distributed tables, DDL made ClickHouse queries fail for seconds

**Found by** independent testing of the ClickHouse connector.

**Symptom.** With 100 Distributed tables, or 10 under `readonly = 1`, a query of an altered or new local table got 40001 or 42P01 for 6 to 15 s.

**Cause.** Every discovery read the shards of each Distributed table again, in sequence. A query waits only 3 s for a discovery.

**Fix.** A discovery reads the shards of new tables, and of those whose query has met a schema change. It refreshes the others in turn, until it has waited 300 ms. Under random load balancing, a refresh that reaches the same replicas takes one reading instead of 16.
Every query verifies the definitions, so an old one causes no wrong answer.

**Cost.** A change on shards that no query contradicts, such as a new replica, can take several discoveries to be noticed. The first discovery still reads every table.

**Test.** `ClickHouseClusterTest.readsTheShardsOfOnlySomeTablesInEachLaterDiscovery`.
