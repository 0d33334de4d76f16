# REL1: a Distributed table with two replicas lost a shard

**Found by** independent testing of the relational connectors.

**Symptom.** About half of all queries counted 1,000 rows instead of 2,000, without a fault.

**Cause.** The pin filtered shards by the part names of one replica, and ClickHouse chose a random replica for each statement. On another one, the filter removed all rows.

**Fix.** Statements set `load_balancing = in_order`. A constant condition, which a shard folds before it plans, fails on any replica but the one that listed the parts.
`throwIf` was tried first: it is not evaluated on a replica without matching rows. Views over shards get the same condition as a table filter.
A read-only user with random load balancing gets no pin, and may read such a table once per query. 

With `version_columns`, the token of a Distributed table has the highest version of each replica, up to the highest of all that a subquery read first. The pin has the same replica check, and hides what a lagging
replica receives later. Above a Distributed table, the replicas are [tracked separately](REL46-version-column-without-clusters-grant.md).
A relation whose plan reads unknown servers, as with `cluster()`, has a checksum of its versions in the token. If the token has changed at the end, the rows up to the pinned version must still have that checksum.
That misses a statement on a lagging replica if the final reading finds all rows again, as it can under random load balancing.

**Attempt** at that rest. Only the scan itself shows which rows its replica had, so each scan computed the checksum as a window function, and threw if it differed. The expected failure below passed.
It was undone for two reasons. The check runs per row, so it cannot fail if the replicas return no row. And no condition can precede the window, so ClickHouse must buffer all rows of the view for every scan.
On 20 million rows, a look-up through a planner took 2.0 to 2.1 s instead of 1.3 to 1.5 s, on a busy machine. Memory was not measured.

**Cost.** The first replica gets all load. Each query reads the shards' definitions once more. A version token on shards scans its column, and a lone statement needs one too. A checksum takes up to three more scans of it. Not measured.

**Test.** `ClickHouseReplicaTest.readsEveryShardIfReplicasHaveDifferentParts`, `failsAStatementThatReachesAnotherReplica`, `noticesAFailoverToALaggingReplicaDespiteAVersionColumn` and `hidesTheRowsThatAReplicaReceivesLate`.
`noticesAFailoverToALaggingReplicaBelowAVersionedViewOfATableFunction` covers the checksum. `noticesALagThatEndsBelowAVersionedViewOfATableFunction` is an expected failure: one snapshot counts 3 rows, and then 2.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): refuse `version_columns` above `cluster()` and `remote()`. The checksum is deleted, and a query reads such a relation once.

**Test.** `ClickHouseReplicaTest.readsReplicasBelowATableFunctionOnlyOnceDespiteAVersionColumn`.
