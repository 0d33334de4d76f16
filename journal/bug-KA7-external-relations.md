# KA7: dictionaries, foreign engines and `external_tables` have their own snapshot (open)

**Found by** a review of the snapshot protocol.

**Symptom.** A query saw a row of an external table without an earlier row of another table.

**Cause.** ClickHouse has no snapshot of another system, and shows no version of its data.

**Fix.** None is possible but a refusal of queries that are promised. Two reads of invisible changes return the same rows whether or not those rows ever existed together, so no protocol can tell the cases apart.
One such read is provable only if all other tables stay unchanged around it, as for `Buffer`, `Join` and `EmbeddedRocksDB` tables. That rule would fail every long query with a `dictGet` beside inserts,
and `external_tables` exists to switch it off. These relations are like another backend, with which no common snapshot is promised either.

**Cost.** None.

**Test.** `ClickHouseRaceTest.readsAnExternalTableInTheSnapshotOfTheOthers`, which is expected to fail.
