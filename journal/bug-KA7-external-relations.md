# KA7: dictionaries, foreign engines and `external_tables` have their own snapshot (open)

**Found by** a review of the snapshot protocol.

**Symptom.** A query saw a row of an external table without an earlier row of another table.

**Cause.** ClickHouse has no snapshot of another system, and shows no version of its data.

**Fix.** None. No reading can prove a common moment with rows whose changes are invisible, except for one such read while all other tables are unchanged.
Requiring that would fail the queries that `external_tables` exists to serve. `Buffer`, `Join` and `EmbeddedRocksDB` tables do have that rule.

**Cost.** None.

**Test.** `ClickHouseRaceTest.readsAnExternalTableInTheSnapshotOfTheOthers`, which is expected to fail.
