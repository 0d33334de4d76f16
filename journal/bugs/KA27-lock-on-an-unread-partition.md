# KA27: on a standby, a query waited for a lock on a partition that it did not read

**Found by.** A review of the documented limits.

**Symptom.** With one partition locked on the primary, a standby's query of another partition waited for the commit.

**Cause.** A query waits for a committed `ATTACH PARTITION` that still holds its lock
([postgresql-definitions](../postgresql-definitions.md)). A standby does not show a lock's holder, so it waited for any.

**Fix.** A standby replays a commit, its invalidations and the release of its locks as one record. The query waits only
until the replay position moves, and not at all if the replay is paused or has reached the received WAL. It still waits
while a standby that replays nothing has no replication connection or is behind. Cost: none without such a lock.

**Test.** `PostgresStandbyTest.ignoresALockOnAPartitionThatIsNotRead`.
