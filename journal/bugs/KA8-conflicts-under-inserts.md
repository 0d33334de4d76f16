# KA8: 40001 under plain inserts (open)

**Found by** a review of the snapshot protocol.

**Symptom.** A query fails after its retries if merges keep mixing pinned parts with later ones. On shards, any merge is a conflict.
A query also fails if 100 readings of several changing tables or shards never agree: nothing shows the order of inserts into two of them, so a common moment needs a pause.

**Cause.** ClickHouse cannot keep a snapshot between statements. A shard's pin does not check its parts, so the final reading cannot tell whether a merge preceded the statement.

**Fix.** None. A pin that fails on shards would allow later merges, but a failure on one shard ended another shard's clickhouse-local within 26 statements,
in each of eight runs under four settings of connections. The sandbox survives that (KA9), but a shard that runs as clickhouse-local 26.7 elsewhere would end under plain inserts.
The pin would also be evaluated only on rows that pass the filter, so it could not notice a merge that removed them. `version_columns` avoids the conflict.

**Cost.** None.

**Test.** `ClickHouseRaceTest.acceptsAMergeOnAShardAfterTheLastStatement`, which is expected to fail. `ClickHouseSnapshotTest.readsTwoChangingTablesAtOneMoment` finds no pause at times, on a busy machine.

**Since then,** [local tables need no pause of a round trip, and a merge on a shard after a statement is no conflict](../part-barriers.md#cuts-beside-inserts). The first test passes.
The second remains, as `readsTwoChangingTablesWithUnlistedPartsAtOneMoment`, for shards and for a user who may not read `system.parts`.
