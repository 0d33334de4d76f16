# KA3: two tables that are filled and emptied in turn

**Found by** a review of the snapshot protocol.

**Symptom.** A query saw no row, although one of two tables had one at every moment.

**Cause.** Two equal readings prove a common moment only if no token recurs, and an emptied table has its former token.

**Fix.** None is possible with the required grants. ClickHouse takes the snapshots of two tables one after the other, also within one statement, and has no lock for readers.
An experiment on 26.7 compared the system tables that name a table, the virtual columns and `EXPLAIN indexes = 1`, with all grants and with the required one.
After an insert and a `TRUNCATE`, `DROP PARTITION` or `DROP PART`, every value was as before. The control, `MOVE PARTITION`, left a trace. So a writer can make every statement return what it returns for two tables that were always empty,
for which the same answer is right and promised. More readings only demand more steps of that writer. The server's counter of statements needs an optional grant, and misses rows that expire or collapse.

**Cost.** None.

**Test.** `ClickHouseRaceTest.noticesTablesThatAreFilledAndEmptiedInTurn`, which is expected to fail.

## Verdict

The text above describes 38670cd3. [Since then](../clickhouse-proofs.md): fixed by equal counters of statements, mutations and merges across the cut. Without the grants, such a query gets 42501.

**Test.** `ClickHouseRaceTest.noticesTablesThatAreFilledAndEmptiedInTurn` and `namesTheGrantThatAQueryOfTwoTablesNeeds`.

**Open** for a replicated table. It applies another replica's `DROP PARTITION` from its queue, without a local statement, mutation or merge.
`ClickHouseRaceTest.noticesTablesThatAnotherReplicaEmpties` is an expected failure. It hides the counters by row policies, in place of a second replica.

## Attempts for replicated tables

No available server can replicate ([LIM11](LIM11-lagging-replicas.md)), so two prototypes treated every MergeTree table as replicated. Neither was kept.

**Refusal.** The changes of such a table count as invisible, so a query may read only one, once. That refuses every join of two replicated tables, also on an idle server, and 22 of the 41 cases of `ClickHouseSnapshotTest` failed.

**Counters of inserts.** A reversal also needs a new part, so the guard compared `InsertQuery`, `InsertedRows`, `InsertQueryTimeMicroseconds` and `ReplicatedPartFetches` too. The expected failure then passed, with local inserts; no fetch could be run.
But the counters cover the whole server. A join of two one-row tables ran for 10 s per rate beside inserts into an unrelated table, on 4 shared cores:

| Inserts per second | Without: joins, failures, mean | With the counters |
|---|---|---|
| 9 | 224, 0, 45 ms | 208, 0, 48 ms |
| 33 to 34 | 241, 0, 42 ms | 145, 0, 69 ms |
| 225 to 228 | 237, 0, 42 ms | 6, 4, 1,706 ms |

A busy cluster would lose its joins, and every read of a `Distributed` table needs the same guard. The wrong answer needs an insert and its removal in two tables, within the few milliseconds between two listings.

A third option was not built. Equal values of `log_pointer` and `queue_size` in `system.replicas` across the cut would show a drop, and are specific to a table.
But every such join would need a new grant, a responding Keeper, and a pause of its tables' inserts and merges for several statements, and no available server can test it.
