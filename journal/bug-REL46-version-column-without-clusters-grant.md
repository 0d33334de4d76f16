# REL46: version_columns of a view over shards needed a grant on system.clusters

**Found by** independent testing of REL1's fix.

**Symptom.** With the documented grants, a query that read such a view twice beside inserts got 40001.

**Cause.** A view cannot show which replica has a row, so the declaration was ignored unless `system.clusters` showed that there is no second replica.

**Fix.** Without that grant the declaration applies, and the replicas that answer are a source of the snapshot. If they differ in the final reading, the query is retried.

**Left.** Shards with a replicated engine still need the grant, since replication can deliver a lower version late. A failover that is reversed between two readings is not noticed by this source.

**Cost.** One more statement on the shards for each reading of the tokens. Not measured.

**Test.** `ClickHouseDerivedRelationTest.pinsTheVersionOfAViewOverShardsWithoutAGrantOnClusters`.
