# REL46: version_columns of a view over shards needed a grant on system.clusters

**Found by** independent testing of REL1's fix.

**Symptom.** With the documented grants, a query that read such a view twice beside inserts got 40001.

**Cause.** A view cannot show which replica has a row, so the declaration was ignored unless `system.clusters` showed that there is no second replica.

**Fix.** The declaration applies whatever the grants, and the replicas that answer are a source of the snapshot. Each statement checks them in a subquery, and on the shards through a table filter where the user may set one.
With replicated engines, which can deliver a lower version late, the token also has a [checksum](REL1-replicas-lose-a-shard.md).

**Left.** Under `readonly = 1`, the subquery precedes the scan. A failover between them that is reversed before the next check is not noticed. The sandbox has no Keeper, so no test runs a replicated engine.

**Attempt.** Such a user cannot set a table filter, so the scans verified a checksum themselves, [as tried for REL1](REL1-replicas-lose-a-shard.md). The expected failure passed.
It was undone for the same reasons: a scan without rows is not checked, and every look-up must read and buffer the whole view.

**Cost.** One more statement on the shards for each reading of the tokens, and one subquery per statement. Not measured.

**Test.** `ClickHouseDerivedRelationTest.pinsTheVersionOfAViewOverShardsWithoutAGrantOnClusters`. `ClickHouseReplicaTest.noticesAFailoverBelowAVersionedViewWithoutAGrantOnClusters` and `hidesAnInsertBelowAVersionedViewOverReplicas`.
`ClickHouseReplicaTest.noticesAReversedFailoverBelowAVersionedViewAsAReadOnlyUser` is an expected failure: two statements of one snapshot count 4 and 3 rows.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): refuse `version_columns` where no table filter reaches the replicas. A query reads such a view once.

**Test.** `ClickHouseReplicaTest.readsAViewOverReplicasOnlyOnceAsAReadOnlyUserDespiteAVersionColumn`.
